package io.lanecast;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** Groups calls into batches, and limits the memory of the unfinished ones. */
final class CallQueue {
    /** The most batches in flight. */
    static final int SENDER_COUNT = 32;
    /** The limit on the cost of the unfinished calls. It leaves an eighth of a node's quota to reads. */
    private static final int MEMORY_BYTES_MAX = 112 << 20;
    private static final int BATCH_BYTES_MAX = MEMORY_BYTES_MAX / SENDER_COUNT;
    /** The least time between two batches that are not full. */
    private static final long LINGER_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition batchReady = lock.newCondition();
    private final Condition memoryFree = lock.newCondition();
    private final ArrayDeque<Call> calls = new ArrayDeque<>();
    /** The most by which the deadlines within a batch differ. */
    private final long deadlineSpreadNs;
    private long queuedBytes;
    private long unfinishedBytes;
    private long nextBatchTime = System.nanoTime();
    private boolean isClosed;

    CallQueue(long timeoutNs) {
        deadlineSpreadNs = timeoutNs / 32;
    }

    void addCall(Call call, boolean waitsForMemory) throws InterruptedException {
        lock.lock();
        try {
            while (waitsForMemory && unfinishedBytes >= MEMORY_BYTES_MAX && !isClosed) {
                memoryFree.await();
            }
            if (isClosed) {
                throw new IllegalStateException("the client is closed");
            }
            boolean wasFull = queuedBytes >= BATCH_BYTES_MAX;
            calls.add(call);
            queuedBytes += call.getCostBytes();
            unfinishedBytes += call.getCostBytes();
            if (calls.size() == 1 || !wasFull && queuedBytes >= BATCH_BYTES_MAX) {
                batchReady.signal();
            }
        } finally {
            lock.unlock();
        }
    }

    /** Waits for a batch. It is empty once the queue is closed and empty. */
    List<Call> takeBatch() throws InterruptedException {
        lock.lock();
        try {
            while (!isClosed && queuedBytes < BATCH_BYTES_MAX) {
                if (calls.isEmpty()) {
                    batchReady.await();
                } else if (nextBatchTime - System.nanoTime() > 0) {
                    batchReady.awaitNanos(nextBatchTime - System.nanoTime());
                } else {
                    break;
                }
            }
            List<Call> batch = new ArrayList<>();
            long batchBytes = 0;
            while (!calls.isEmpty() && (batch.isEmpty() || batchBytes + calls.peek().getCostBytes() <= BATCH_BYTES_MAX
                    && Math.abs(calls.peek().deadline - batch.get(0).deadline) <= deadlineSpreadNs)) {
                batchBytes += calls.peek().getCostBytes();
                batch.add(calls.remove());
            }
            queuedBytes -= batchBytes;
            // A short timeout cuts batches at less than the linger, and their rest must not wait for it again.
            boolean isCutByDeadline = !calls.isEmpty() && batchBytes + calls.peek().getCostBytes() <= BATCH_BYTES_MAX;
            nextBatchTime = System.nanoTime() + (isCutByDeadline ? 0 : LINGER_NS);
            if (!calls.isEmpty()) {
                batchReady.signal();
            }
            return batch;
        } finally {
            lock.unlock();
        }
    }

    void releaseMemory(long byteCount) {
        lock.lock();
        try {
            unfinishedBytes -= byteCount;
            memoryFree.signalAll();
        } finally {
            lock.unlock();
        }
    }

    void close() {
        lock.lock();
        try {
            isClosed = true;
            batchReady.signalAll();
            memoryFree.signalAll();
        } finally {
            lock.unlock();
        }
    }
}
