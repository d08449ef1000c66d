package io.lanecast;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Repeats a request until an HTTP node answers it. That node retries within the cluster, through the Rust client.
 * Deadlines are values of {@link System#nanoTime}.
 */
final class NodePool {
    /** The time between the probes of a failed node, after a successful one of which it is preferred again. */
    private static final long RECOVERY_INTERVAL_NS = 2 * Exchange.SILENCE_TIMEOUT_NS;
    private static final long BACKOFF_MS = 200;

    /** One request to {@code node}. It throws an {@link IOException} if a repetition may succeed. */
    interface Attempt<T> {
        T runAttempt(Node node) throws IOException, InterruptedException;

        /** Waits until the attempt may start. Its node is selected afterwards. */
        default void prepareAttempt() throws InterruptedException {
        }
    }

    /** The node works, but the client is at a limit. */
    static final class BusyException extends IOException {
        private static final long serialVersionUID = 1;

        private final long delayMs;

        BusyException(String message, Exchange exchange) {
            super(message);
            long delayS = exchange.getResponseInfo().headers().firstValueAsLong("Retry-After").orElse(1);
            delayMs = TimeUnit.SECONDS.toMillis(delayS);
        }
    }

    private final List<Node> nodes;
    private long failureCount;

    NodePool(HttpClient http, List<URI> addresses) {
        nodes = addresses.stream().map(address -> new Node(http, address)).toList();
    }

    /**
     * Starts on {@code firstNode} unless that is null or has failed. Throws a {@link LanecastException} with the last
     * failure at the {@code deadline}.
     */
    <T> T repeatAttempts(Node firstNode, long deadline, Attempt<T> attempt) throws InterruptedException {
        IOException failure = null;
        String cause = "no request was sent";
        int firstIndex = firstNode == null ? 0 : nodes.indexOf(firstNode);
        for (int attemptCount = 1; deadline - System.nanoTime() > 0; attemptCount++) {
            attempt.prepareAttempt();
            Selection selection = selectNode(firstIndex);
            Node node = selection.node();
            long delayMs = attemptCount % nodes.size() == 0 ? BACKOFF_MS : 0;
            try {
                T answer = attempt.runAttempt(node);
                recordSuccess(selection);
                return answer;
            } catch (BusyException busy) {
                failure = busy;
                delayMs = busy.delayMs;
                // Most limits are those of one node.
                firstIndex = nodes.indexOf(node) + 1;
            } catch (IOException error) {
                failure = error;
                firstIndex = 0;
                recordFailure(node);
            }
            cause = node.address + ": " + failure;
            long delayNs = (long) (delayMs * ThreadLocalRandom.current().nextDouble(1e6, 1.5e6));
            TimeUnit.NANOSECONDS.sleep(Math.min(delayNs, deadline - System.nanoTime()));
        }
        throw new LanecastException(Status.UNAVAILABLE, "the timeout has passed; last failure: " + cause, failure);
    }

    /** Sends the request of {@code exchange}, and returns the answer if its code is 200. */
    static JsonNode fetchSuccess(Exchange exchange, long deadline) throws IOException, InterruptedException {
        JsonNode answer = exchange.node.fetchJson(exchange, deadline);
        if (exchange.getResponseInfo().statusCode() != 200) {
            throwError(exchange, new Row(answer));
        }
        return answer;
    }

    /** Throws the exception for the error {@code body} of the response of {@code exchange}. */
    static void throwError(Exchange exchange, Row body) throws IOException {
        int statusCode = exchange.getResponseInfo().statusCode();
        if (body.findText("error").isEmpty()) {
            throw new LanecastException(Status.INVALID, "the node answered HTTP " + statusCode, null);
        }
        LanecastException error = LanecastException.fromErrorBody(body);
        if (error.getStatus() == Status.BUSY) {
            throw new BusyException(error.getMessage(), exchange);
        }
        if (error.getStatus() == Status.UNAVAILABLE || statusCode == 408) {
            throw new IOException(error.getMessage());
        }
        throw error;
    }

    /** A node, and its failure number at the start of a request. */
    private record Selection(Node node, long failureNumber) {
        Selection(Node node) {
            this(node, node.failureNumber);
        }
    }

    /** Returns the next node from {@code firstIndex} that has not failed, or else the one with the oldest failure. */
    private synchronized Selection selectNode(int firstIndex) {
        for (Node node : nodes) {
            if (node.failureNumber > 0 && System.nanoTime() - node.recoveryTime >= 0) {
                node.recoveryTime = System.nanoTime() + RECOVERY_INTERVAL_NS;
                var selection = new Selection(node);
                node.probeCluster().thenAccept(hasRecovered -> {
                    if (hasRecovered) {
                        recordSuccess(selection);
                    }
                });
            }
        }
        Comparator<Node> ranking = Comparator.<Node>comparingLong(node -> node.failureNumber)
                .thenComparingInt(node -> Math.floorMod(nodes.indexOf(node) - firstIndex, nodes.size()));
        return new Selection(nodes.stream().min(ranking).orElseThrow());
    }

    /** A request that has started before the node's latest failure does not show that this has ended. */
    private synchronized void recordSuccess(Selection selection) {
        if (selection.node().failureNumber == selection.failureNumber()) {
            selection.node().failureNumber = 0;
        }
    }

    private synchronized void recordFailure(Node node) {
        node.failureNumber = ++failureCount;
        node.recoveryTime = System.nanoTime() + RECOVERY_INTERVAL_NS;
    }
}
