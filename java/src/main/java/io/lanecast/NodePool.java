package io.lanecast;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Repeats a request until an HTTP node answers it. That node retries within the cluster, through the Rust client.
 * Deadlines are values of {@link System#nanoTime}.
 */
final class NodePool {
    /** A node gets a probe after this time without an answer, and has failed if that times out. */
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    /** A node answers within 12 s, also if it is cut off from the cluster. */
    private static final long ANSWER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);
    /** The time between the probes of a failed node, after a successful one of which it is preferred again. */
    private static final long RECOVERY_INTERVAL_NS = 2 * ANSWER_TIMEOUT_NS;
    private static final long BACKOFF_MS = 200;

    /** One request to {@code node}. It throws an {@link IOException} if a repetition may succeed. */
    interface Attempt<T> {
        T runAttempt(Node node) throws IOException, InterruptedException;
    }

    /** The node works, but the client is at a limit. */
    static final class BusyException extends IOException {
        private static final long serialVersionUID = 1;

        private final long delayMs;

        BusyException(String message, HttpResponse<?> response) {
            super(message);
            delayMs = TimeUnit.SECONDS.toMillis(response.headers().firstValueAsLong("Retry-After").orElse(1));
        }
    }

    /** The pool's monitor guards the mutable fields. */
    static final class Node {
        private final URI address;
        /** The number of the node's latest failure within the pool, or 0 if it has answered since. */
        private long failureNumber;
        private long recoveryTime;
        private CompletableFuture<?> probe;
        private long probeTimeoutNs = PROBE_INTERVAL.toNanos();

        private Node(URI address) {
            this.address = address;
        }

        HttpRequest.Builder buildRequest(String path) {
            return HttpRequest.newBuilder(address.resolve("/v1/" + path)).header("Content-Type", "application/json");
        }
    }

    private final HttpClient http;
    private final List<Node> nodes;
    private long failureCount;

    NodePool(HttpClient http, List<URI> addresses) {
        this.http = http;
        nodes = addresses.stream().map(Node::new).toList();
    }

    /** Throws a {@link LanecastException} with the last failure at the {@code deadline}. */
    <T> T repeatAttempts(long deadline, Attempt<T> attempt) throws InterruptedException {
        IOException failure = null;
        String cause = "no request was sent";
        for (int attemptCount = 1; deadline - System.nanoTime() > 0; attemptCount++) {
            Node node = selectNode();
            long delayMs = attemptCount % nodes.size() == 0 ? BACKOFF_MS : 0;
            try {
                T answer = attempt.runAttempt(node);
                recordSuccess(node);
                return answer;
            } catch (BusyException busy) {
                failure = busy;
                delayMs = busy.delayMs;
            } catch (IOException error) {
                failure = error;
                recordFailure(node);
            }
            cause = node.address + ": " + failure;
            long delayNs = (long) (delayMs * ThreadLocalRandom.current().nextDouble(1e6, 1.5e6));
            TimeUnit.NANOSECONDS.sleep(Math.min(delayNs, deadline - System.nanoTime()));
        }
        throw new LanecastException(Status.UNAVAILABLE, "the timeout has passed; last failure: " + cause, failure);
    }

    <T> HttpResponse<T> sendRequest(Node node, HttpRequest request, HttpResponse.BodyHandler<T> handler, long deadline)
            throws IOException, InterruptedException {
        CompletableFuture<HttpResponse<T>> response = http.sendAsync(request, handler);
        try {
            return waitForAnswer(node, response, deadline);
        } finally {
            response.cancel(true);
        }
    }

    /** Waits while {@code node} answers probes, so that a slow answer causes no second request. */
    <T> T waitForAnswer(Node node, CompletableFuture<T> answer, long deadline)
            throws IOException, InterruptedException {
        long end = System.nanoTime() + Math.min(deadline - System.nanoTime(), ANSWER_TIMEOUT_NS);
        CompletableFuture<?> probe = null;
        while (true) {
            try {
                long intervalNs = probe == null ? PROBE_INTERVAL.toNanos() : ANSWER_TIMEOUT_NS;
                CompletableFuture<?> event = probe == null ? answer : CompletableFuture.anyOf(answer, probe);
                event.get(Math.min(intervalNs, end - System.nanoTime()), TimeUnit.NANOSECONDS);
                if (answer.isDone()) {
                    return answer.get();
                }
                probe = null;
            } catch (ExecutionException error) {
                throw new IOException((answer.isDone() ? "" : "no answer to a probe: ") + error.getCause(), error);
            } catch (TimeoutException error) {
                if (end - System.nanoTime() <= 0) {
                    throw new IOException("no answer before the timeout", error);
                }
                probe = startProbe(node);
            }
        }
    }

    /** Throws the exception for the error {@code body} of {@code response}. */
    static void throwError(HttpResponse<?> response, Row body) throws IOException {
        if (body.findText("error").isEmpty()) {
            throw new LanecastException(Status.INVALID, "the node answered HTTP " + response.statusCode(), null);
        }
        LanecastException error = LanecastException.fromErrorBody(body);
        if (error.getStatus() == Status.BUSY) {
            throw new BusyException(error.getMessage(), response);
        }
        if (error.getStatus() == Status.UNAVAILABLE || response.statusCode() == 408) {
            throw new IOException(error.getMessage());
        }
        throw error;
    }

    /** Returns the first node that has not failed, or else the one with the oldest failure. */
    private synchronized Node selectNode() {
        for (Node node : nodes) {
            if (node.failureNumber > 0 && System.nanoTime() - node.recoveryTime >= 0) {
                node.recoveryTime = System.nanoTime() + RECOVERY_INTERVAL_NS;
                startProbe(node).thenRun(() -> recordSuccess(node));
            }
        }
        return nodes.stream().min(Comparator.comparingLong(node -> node.failureNumber)).orElseThrow();
    }

    private synchronized void recordSuccess(Node node) {
        node.failureNumber = 0;
    }

    private synchronized void recordFailure(Node node) {
        node.failureNumber = ++failureCount;
        node.recoveryTime = System.nanoTime() + RECOVERY_INTERVAL_NS;
    }

    /** All requests that wait for {@code node} share one probe. */
    private synchronized CompletableFuture<?> startProbe(Node node) {
        if (node.probe == null || node.probe.isDone()) {
            long startTime = System.nanoTime();
            HttpRequest request = node.buildRequest("identity").timeout(Duration.ofNanos(node.probeTimeoutNs)).build();
            node.probe = http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                    .orTimeout(node.probeTimeoutNs, TimeUnit.NANOSECONDS)
                    .whenComplete((response, error) -> recordProbeDuration(node, System.nanoTime() - startTime));
        }
        return node.probe;
    }

    /** The timeout follows the link, so that a slow or congested one does not have all its requests cancelled. */
    private synchronized void recordProbeDuration(Node node, long durationNs) {
        node.probeTimeoutNs = Math.min(Math.max(3 * durationNs, PROBE_INTERVAL.toNanos()), ANSWER_TIMEOUT_NS);
    }
}
