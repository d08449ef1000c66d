package io.lanecast;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes of the postings in flight to what the link and the cluster complete in a few seconds. Requests share
 * the link, so without this limit all of them could exceed their timeouts together, and start again.
 */
final class SendWindow {
    static final long TARGET_DURATION_NS = TimeUnit.SECONDS.toNanos(3);
    static final long INITIAL_BYTES = 256 << 10;
    static final long BYTES_MIN = 32 << 10;
    /** The most by which one round trip multiplies the window. */
    private static final double GROWTH_FACTOR_MAX = 4;

    private long windowBytes = INITIAL_BYTES;
    private long inFlightBytes;

    /**
     * Waits for room, and returns the first of {@code calls}, at least one, for {@link #releaseCalls}.
     *
     * @throws LanecastException at the {@code deadline}
     */
    synchronized List<Call> admitCalls(List<Call> calls, long deadline) throws InterruptedException {
        while (inFlightBytes >= windowBytes && deadline - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        if (deadline - System.nanoTime() <= 0) {
            throw new LanecastException(
                    Status.UNAVAILABLE, "the timeout has passed while earlier postings were in flight", null);
        }
        int count = 0;
        for (long byteCount = 0; count < calls.size() && byteCount < windowBytes / 2; count++) {
            byteCount += calls.get(count).json.length;
        }
        List<Call> admitted = List.copyOf(calls.subList(0, count));
        inFlightBytes += countBytes(admitted);
        return admitted;
    }

    /** Ends a request that took {@code durationNs}, and has failed unless {@code isAnswered}. */
    synchronized void releaseCalls(List<Call> calls, long durationNs, boolean isAnswered) {
        long byteCount = countBytes(calls);
        double factor = Math.min((double) TARGET_DURATION_NS / durationNs, GROWTH_FACTOR_MAX);
        long changeBytes = (long) (byteCount * (factor - 1));
        if (factor < 1) {
            long usedBytes = Math.min(windowBytes, 2 * inFlightBytes);
            windowBytes = Math.max(BYTES_MIN, isAnswered ? usedBytes + changeBytes : usedBytes / 2);
        } else if (isAnswered && windowBytes <= 4 * inFlightBytes) {
            windowBytes += changeBytes;
        }
        inFlightBytes -= byteCount;
        notifyAll();
    }

    private static long countBytes(List<Call> calls) {
        return calls.stream().mapToLong(call -> call.json.length).sum();
    }
}
