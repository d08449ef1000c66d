package io.lanecast;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** One HTTP node, and the waits for its answers. Times and deadlines are values of {@link System#nanoTime}. */
final class Node {
    /** A node gets a probe after this time without a byte, and has failed if that times out. */
    private static final long PROBE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    /**
     * A request that its caller gives up may run until it is this old. Cancelling it would close its connection, and
     * with a short timeout the handshakes of the next requests would make those late too.
     */
    private static final long GRACE_PERIOD_NS = TimeUnit.SECONDS.toNanos(2);

    final URI address;
    /** When a byte of any response last arrived. */
    volatile long inputTime = System.nanoTime();
    /** The number of its latest failure within its pool, or 0 if it has recovered. The pool guards both fields. */
    long failureNumber;
    long recoveryTime;
    private final HttpClient http;
    private final Semaphore gracePermits = new Semaphore(CallQueue.SENDER_COUNT);
    private CompletableFuture<?> sharedProbe;
    private long probeTimeoutNs = PROBE_INTERVAL_NS;

    Node(HttpClient http, URI address) {
        this.http = http;
        this.address = address;
    }

    /** Sends the request of {@code exchange}, and returns the JSON object of the response. */
    JsonNode fetchJson(Exchange exchange, long deadline) throws IOException, InterruptedException {
        long startTime = System.nanoTime();
        try {
            exchange.sendRequest(http);
            waitForAnswer(exchange, exchange.completion, deadline);
        } finally {
            abandonRequest(exchange, startTime + GRACE_PERIOD_NS - System.nanoTime());
        }
        return Row.MAPPER.readTree(exchange.getResponseBody());
    }

    /** Sends the request of {@code exchange}, and passes the response to {@code chunks}. */
    void openStream(Exchange exchange, ResponseChunks chunks) {
        exchange.sendRequest(http, HttpResponse.BodySubscribers.fromSubscriber(chunks));
        // The subscriber does not learn of a failure that precedes the response.
        exchange.completion.exceptionally(error -> {
            chunks.onError(error);
            return null;
        });
    }

    /** Waits while bytes are transferred or the node answers probes, so that a slow answer causes no second request. */
    <T> T waitForAnswer(Exchange exchange, CompletableFuture<T> answer, long deadline)
            throws IOException, InterruptedException {
        long startTime = System.nanoTime();
        CompletableFuture<?> probe = null;
        while (!answer.isDone()) {
            long now = System.nanoTime();
            long silenceNs = Math.min(now - startTime, now - exchange.getProgressTime());
            long remainingNs = exchange.silenceTimeoutNs - silenceNs;
            if (!exchange.mayFinishAfterDeadline || exchange.getResponseInfo() == null) {
                remainingNs = Math.min(remainingNs, deadline - now);
            }
            if (remainingNs <= 0) {
                throw new IOException("no answer before the timeout");
            }
            // Any byte shows that the node runs, also if a probe has waited behind it for too long.
            long probeDelayNs = PROBE_INTERVAL_NS - Math.min(silenceNs, now - inputTime);
            if (probeDelayNs > 0) {
                probe = null;
            } else if (probe == null) {
                probe = startProbe();
            } else if (probe.isDone()) {
                getResult(probe, "no answer to a probe: ");
                probe = null;
            }
            if (probe == null) {
                waitForCompletion(answer, Math.min(probeDelayNs, remainingNs));
            } else {
                waitForCompletion(CompletableFuture.anyOf(answer, probe), remainingNs);
            }
        }
        return getResult(answer, "");
    }

    /** Returns whether the node can read the present state of the cluster. One that is cut off cannot. */
    CompletableFuture<Boolean> probeCluster() {
        return sendProbe("accounts?limit=1", Exchange.SILENCE_TIMEOUT_NS).thenApply(code -> code == 200);
    }

    /** Cancels the request after {@code graceNs}, unless it has ended by then. */
    private void abandonRequest(Exchange exchange, long graceNs) {
        if (exchange.completion.isDone() || graceNs <= 0 || !gracePermits.tryAcquire()) {
            exchange.cancelRequest();
            return;
        }
        exchange.completion.copy().orTimeout(graceNs, TimeUnit.NANOSECONDS).whenComplete((end, error) -> {
            exchange.cancelRequest();
            gracePermits.release();
        });
    }

    /** All requests that wait for the node share one probe. */
    private synchronized CompletableFuture<?> startProbe() {
        if (sharedProbe == null || sharedProbe.isDone()) {
            long startTime = System.nanoTime();
            sharedProbe = sendProbe("identity", probeTimeoutNs)
                    .whenComplete((code, error) -> recordProbeDuration(System.nanoTime() - startTime));
        }
        return sharedProbe;
    }

    /** Returns the status code. */
    private CompletableFuture<Integer> sendProbe(String path, long timeoutNs) {
        var exchange = new Exchange(this, path, null);
        exchange.sendRequest(http);
        return exchange.completion.thenApply(end -> exchange.getResponseInfo().statusCode())
                .orTimeout(timeoutNs, TimeUnit.NANOSECONDS).whenComplete((code, error) -> exchange.cancelRequest());
    }

    /** The timeout follows the link, so that a slow or congested one does not have all its requests cancelled. */
    private synchronized void recordProbeDuration(long durationNs) {
        probeTimeoutNs = Math.min(Math.max(3 * durationNs, PROBE_INTERVAL_NS), Exchange.SILENCE_TIMEOUT_NS);
    }

    private static void waitForCompletion(CompletableFuture<?> future, long timeoutNs) throws InterruptedException {
        try {
            future.get(timeoutNs, TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException error) {
            // The caller inspects the future.
        }
    }

    private static <T> T getResult(CompletableFuture<T> future, String failurePrefix)
            throws IOException, InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException error) {
            throw new IOException(failurePrefix + error.getCause(), error);
        }
    }
}
