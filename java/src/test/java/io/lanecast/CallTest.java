package io.lanecast;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The status of a call with several attempts. */
class CallTest {
    private static Status mergeStatuses(Status... statuses) {
        var call = new Call(Posting.transfer("a", 1, 2, 3), 0);
        for (Status status : statuses) {
            call.recordStatus(status, "cause");
        }
        call.completeFuture("unsent");
        return call.future.join().getStatus();
    }

    @Test
    void refusalDoesNotUndoAnAttemptThatMayBeRecorded() {
        for (Status refusal
                : List.of(Status.BUSY, Status.UNAVAILABLE, Status.INVALID, Status.UNAUTHORIZED, Status.TOO_OLD)) {
            assertEquals(refusal, mergeStatuses(Status.BUSY, refusal));
            assertEquals(Status.UNKNOWN, mergeStatuses(Status.UNKNOWN, Status.BUSY, refusal));
            assertEquals(Status.UNKNOWN, mergeStatuses(Status.ORDERED, refusal));
        }
        assertEquals(Status.CONFLICT, mergeStatuses(Status.UNKNOWN, Status.CONFLICT));
        assertEquals(Status.DUPLICATE, mergeStatuses(Status.UNKNOWN, Status.DUPLICATE));
        assertEquals(Status.UNAVAILABLE, mergeStatuses());
    }

    @Test
    void acknowledgementWithoutResultIsRepeated() {
        assertFalse(new Call(Posting.transfer("a", 1, 2, 3), 0).recordStatus(Status.ORDERED, null));
    }
}
