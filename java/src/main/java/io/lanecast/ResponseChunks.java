package io.lanecast;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/** Reads the body of a response on demand, so that a slow consumer slows the sender. */
final class ResponseChunks implements Flow.Subscriber<List<ByteBuffer>> {
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private CompletableFuture<List<ByteBuffer>> chunk = CompletableFuture.completedFuture(List.of());
    private boolean isEnded;

    /** Returns the next buffers, or null once the body has ended or failed. Requires that the previous are done. */
    CompletableFuture<List<ByteBuffer>> requestChunk() {
        CompletableFuture<List<ByteBuffer>> next = new CompletableFuture<>();
        synchronized (this) {
            if (isEnded) {
                return CompletableFuture.completedFuture(null);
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
    public void onError(Throwable error) {
        onComplete();
    }

    @Override
    public synchronized void onComplete() {
        isEnded = true;
        chunk.complete(null);
    }
}
