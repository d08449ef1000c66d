package io.lanecast;

import java.util.concurrent.CompletableFuture;

/** One submitted posting, and what its attempts have shown so far. */
final class Call {
    final String transactionId;
    /** Null if the ID has no date. */
    final String idDate;
    final byte[] json;
    final long deadline;
    final CompletableFuture<Outcome> future = new CompletableFuture<>();
    /** The outcome if no further attempt is made. It is null before the first. */
    private Outcome outcome;

    Call(Posting posting, long deadline) {
        transactionId = posting.getTransactionId();
        idDate = posting.findIdDate();
        json = posting.encodeJson();
        this.deadline = deadline;
    }

    /** Returns what an HTTP node counts against the client's memory quota; see {@code docs/http.md}. */
    int getCostBytes() {
        return 3 * json.length + 768;
    }

    /** Returns whether a further attempt cannot change the answer. */
    boolean recordAnswer(Outcome answer) {
        Status status = answer.getStatus();
        boolean isRefusal = !status.isAcknowledged() && status != Status.CONFLICT && status != Status.UNKNOWN;
        boolean mayBeRecorded = outcome != null
                && (outcome.getStatus() == Status.UNKNOWN || outcome.getStatus().isAcknowledged());
        // A refusal covers only its own request. An earlier position is not kept: a restore may have discarded it.
        outcome = isRefusal && mayBeRecorded
                ? Outcome.buildUnacknowledged(transactionId, idDate, Status.UNKNOWN,
                        "an earlier attempt may be recorded; the last was refused: " + answer.findError().orElse(""))
                : answer;
        return switch (status) {
            case ORDERED, DUPLICATE -> answer.findResult().isPresent();
            case CONFLICT, INVALID, UNAUTHORIZED, TOO_OLD -> true;
            case BUSY, UNAVAILABLE, UNKNOWN -> false;
        };
    }

    boolean recordStatus(Status status, String error) {
        return recordAnswer(Outcome.buildUnacknowledged(transactionId, idDate, status, error));
    }

    /** {@code cause} explains a call without an attempt. */
    void completeFuture(String cause) {
        future.complete(outcome != null
                ? outcome : Outcome.buildUnacknowledged(transactionId, idDate, Status.UNAVAILABLE, cause));
    }
}
