package io.lanecast;

import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/** Reads the body of a response on demand, so that a slow consumer slows the sender. */
final class ResponseChunks implements Flow.Subscriber<List<ByteBuffer>> {
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private CompletableFuture<List<ByteBuffer>> chunk = CompletableFuture.completedFuture(List.of());
    /** Why there are no more buffers, or null. */
    private Throwable endCause;

    /** Returns the next buffers, and fails once the body has ended. Requires that the previous are done. */
    CompletableFuture<List<ByteBuffer>> requestChunk() {
        CompletableFuture<List<ByteBuffer>> next = new CompletableFuture<>();
        synchronized (this) {
            if (endCause != null) {
                return CompletableFuture.failedFuture(endCause);
            }
            chunk = next;
        }
        subscription.thenAccept(source -> source.request(1));
        return next;
    }

    void cancel() {
        subscription.thenAccept(Flow.Subscription::cancel);
        onComplete();
    }

    @Override
    public void onSubscribe(Flow.Subscription source) {
        subscription.complete(source);
    }

    @Override
    public synchronized void onNext(List<ByteBuffer> buffers) {
        chunk.complete(buffers);
    }

    @Override
    public synchronized void onError(Throwable error) {
        endCause = error;
        chunk.completeExceptionally(error);
    }

    @Override
    public void onComplete() {
        onError(new EOFException("the stream was cut off"));
    }
}
