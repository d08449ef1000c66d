package io.lanecast;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What keeps the requests on a slow link within their timeouts. */
@Timeout(120)
class SlowLinkTest {
    private static final List<Call> CALLS = Collections.nCopies(100_000, new Call(Posting.transfer("a", 1, 2, 3), 0));
    private static final int CALL_BYTES = CALLS.get(0).json.length;

    private static long computeDeadline() {
        return System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    }

    /** Sends two requests that share a link with {@code bytesPerS}, and returns their duration in seconds. */
    private static double runRoundTrip(SendWindow window, double bytesPerS) throws InterruptedException {
        var requests =
                List.of(window.admitCalls(CALLS, computeDeadline()), window.admitCalls(CALLS, computeDeadline()));
        double durationS = 2.0 * requests.get(0).size() * CALL_BYTES / bytesPerS;
        requests.forEach(calls -> window.releaseCalls(calls, (long) (Math.min(durationS, 15) * 1e9), durationS < 15));
        return durationS;
    }

    @Test
    void windowFollowsTheRateOfTheLink() throws Exception {
        var window = new SendWindow();
        for (double bytesPerS : new double[] {500_000, 20_000, 2_000_000}) {
            for (int index = 0; index < 6; index++) {
                runRoundTrip(window, bytesPerS);
            }
            double durationS = runRoundTrip(window, bytesPerS);
            assertTrue(durationS > 2 && durationS < 4, "bytes_per_s=" + bytesPerS + " duration_s=" + durationS);
        }
    }

    @Test
    void fullWindowEndsAWaitAtItsDeadline() throws Exception {
        var window = new SendWindow();
        window.admitCalls(CALLS, computeDeadline());
        window.admitCalls(CALLS, computeDeadline());
        var error = assertThrows(LanecastException.class, () -> window.admitCalls(CALLS, System.nanoTime() + 1000_000));
        assertEquals(Status.UNAVAILABLE, error.getStatus());
    }

    @Test
    void responseThatTakesLongerThanBothTimeoutsArrives() throws Exception {
        var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.setExecutor(Executors.newCachedThreadPool());
        server.createContext("/v1/identity", exchange -> MockNode.sendAnswer(exchange, 200, "{}"));
        server.createContext("/v1/slow", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                for (char digit : "7".repeat(40).toCharArray()) {
                    exchange.getResponseBody().write(digit);
                    exchange.getResponseBody().flush();
                    LockSupport.parkNanos(100_000_000);
                }
            }
        });
        server.start();
        try {
            var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
            var pool = new NodePool(http, List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())));
            var answer = pool.repeatAttempts(null, computeDeadline(), selected -> {
                var exchange = new Exchange(selected, "slow", null);
                exchange.silenceTimeoutNs = TimeUnit.SECONDS.toNanos(2);
                exchange.mayFinishAfterDeadline = true;
                return selected.fetchJson(exchange, System.nanoTime() + TimeUnit.SECONDS.toNanos(3));
            });
            assertEquals("7".repeat(40), answer.toString());
        } finally {
            server.stop(0);
        }
    }
}
