package io.lanecast;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * One HTTP request and its response. It calls the blocking {@code send} on a thread of the library, because
 * {@code sendAsync} completes in the common pool, which the application may occupy.
 */
final class Exchange {
    /** A node answers within 12 s, also if it is cut off from the cluster. */
    static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);
    private static final byte[] WITHDRAWN_BODY = new byte[0];
    private static final ExecutorService THREADS = Executors.newCachedThreadPool(task -> {
        var thread = new Thread(task, "lanecast-request");
        thread.setDaemon(true);
        return thread;
    });

    final Node node;
    /** Completes at the end of the response's body. */
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    /** The longest time without a byte in either direction. */
    long silenceTimeoutNs = SILENCE_TIMEOUT_NS;
    /** Whether a response that has started is read to its end, which on a slow link no retry would reach. */
    boolean mayFinishAfterDeadline;
    private final HttpRequest.Builder request;
    /** The request's body or {@link #WITHDRAWN_BODY}, until the HTTP client takes it. */
    private final AtomicReference<byte[]> unsentBody;
    private final ByteArrayOutputStream responseBody = new ByteArrayOutputStream();
    private volatile HttpResponse.ResponseInfo responseInfo;
    private volatile long progressTime = System.nanoTime();
    private Future<?> task;
    private boolean isCancelled;

    /** Prepares a GET request if {@code body} is null, and otherwise a POST request. */
    Exchange(Node node, String path, byte[] body) {
        this.node = node;
        unsentBody = new AtomicReference<>(body);
        request = HttpRequest.newBuilder(node.address.resolve("/v1/" + path));
        if (body != null) {
            int byteCount = body.length;
            request.header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.fromPublisher(
                    subscriber -> publishBody(subscriber, byteCount), byteCount));
        }
    }

    /** Sends the request, and collects the response for {@link #getResponseBody}. */
    void sendRequest(HttpClient http) {
        sendRequest(http, HttpResponse.BodySubscribers.ofByteArrayConsumer(chunk -> {
            recordInput();
            chunk.ifPresent(responseBody::writeBytes);
        }));
    }

    synchronized void sendRequest(HttpClient http, HttpResponse.BodySubscriber<Void> subscriber) {
        if (isCancelled) {
            return;
        }
        task = THREADS.submit(() -> {
            try {
                http.send(request.build(), info -> {
                    responseInfo = info;
                    recordInput();
                    return subscriber;
                });
                completion.complete(null);
            } catch (IOException | InterruptedException | RuntimeException error) {
                completion.completeExceptionally(error);
            }
        });
    }

    /** Closes the connection, unless the response is complete. */
    synchronized void cancelRequest() {
        isCancelled = true;
        if (task != null && !completion.isDone()) {
            task.cancel(true);
        }
    }

    /** Ensures that no byte of the body is sent from now on, and returns true, unless some may have been sent. */
    boolean withdrawBody() {
        return unsentBody.getAndUpdate(body -> body == null ? null : WITHDRAWN_BODY) != null;
    }

    /** Returns when a part of either body was last transferred. */
    long getProgressTime() {
        return progressTime;
    }

    /** Returns null until the response has started. */
    HttpResponse.ResponseInfo getResponseInfo() {
        return responseInfo;
    }

    byte[] getResponseBody() {
        return responseBody.toByteArray();
    }

    private void recordInput() {
        progressTime = System.nanoTime();
        node.inputTime = progressTime;
    }

    /** The HTTP client calls this once it has a connection, and asks for each buffer when its socket has room. */
    void publishBody(Flow.Subscriber<? super ByteBuffer> subscriber, int byteCount) {
        byte[] body = unsentBody.getAndUpdate(value -> value == WITHDRAWN_BODY ? value : null);
        if (body == null) {
            // With jdk.httpclient.enableAllMethodRetry, a refusal of the second request would hide the first.
            var publisher = new SubmissionPublisher<ByteBuffer>(Runnable::run, 1);
            publisher.closeExceptionally(new IOException("the connection closed after the body was sent"));
            publisher.subscribe(subscriber);
            return;
        }
        // The node refuses zeros in place of a withdrawn body, and keeps the connection.
        byte[] bytes = body == WITHDRAWN_BODY ? new byte[byteCount] : body;
        HttpRequest.BodyPublishers.ofByteArray(bytes).subscribe(new Flow.Subscriber<>() {
            @Override
            public void onSubscribe(Flow.Subscription subscription) {
                subscriber.onSubscribe(subscription);
            }

            @Override
            public void onNext(ByteBuffer buffer) {
                progressTime = System.nanoTime();
                subscriber.onNext(buffer);
            }

            @Override
            public void onError(Throwable error) {
                subscriber.onError(error);
            }

            @Override
            public void onComplete() {
                subscriber.onComplete();
            }
        });
    }
}
