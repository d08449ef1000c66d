package io.lanecast;

import static io.lanecast.LocalCluster.assertAllPosted;
import static io.lanecast.MockNode.sendAnswer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The client among mock nodes that are cut off, busy or slow. A stalled JVM may add failovers to any test. */
@Timeout(120)
class NodeSelectionTest {
    private static SSLContext nodeTls;
    private static SSLContext clientTls;

    private MockNode first;
    private MockNode second;
    private LanecastClient client;

    @BeforeAll
    static void createCredentials(@TempDir Path directory) throws Exception {
        Path cluster = directory.resolve("cluster");
        LocalCluster.runCommand(LocalCluster.BINARY, "init", "--dir", cluster.toString(), "--bank-count", "1",
                "--http-addresses", "127.0.0.1:1");
        nodeTls = Credentials.loadDirectory(cluster.resolve("nodes/replica-east-1/credentials"));
        clientTls = Credentials.loadDirectory(cluster.resolve("clients/bank-1"));
    }

    @BeforeEach
    void startNodes() throws Exception {
        first = new MockNode(nodeTls);
        second = new MockNode(nodeTls);
        client = new LanecastClient(List.of(first.address, second.address), clientTls, Duration.ofSeconds(30));
    }

    @AfterEach
    void stopNodes() {
        client.close();
        first.close();
        second.close();
    }

    private static String formatAnswers(String status, String result) {
        return "{\"answers\":[{\"transaction_id\":\"a\",\"status\":\"" + status + "\",\"result\":" + result + "}]}";
    }

    @Test
    void lookupLeavesANodeThatLacksTheStatus() throws Exception {
        first.addEndpoint("lookups", exchange -> sendAnswer(exchange, 200, formatAnswers("unavailable", null)));
        second.addEndpoint("lookups", exchange -> sendAnswer(exchange, 200, formatAnswers("final", "\"posted\"")));
        var fields = Map.of("transaction_id_date", LocalDate.EPOCH);
        assertEquals("final", client.lookUpIds(List.of("a"), fields).get(0).getStatus());
    }

    @Test
    void cancellationLeavesANodeThatLacksTheResult() throws Exception {
        first.addEndpoint("cancellations", exchange -> sendAnswer(exchange, 200, formatAnswers("final", null)));
        second.addEndpoint("cancellations",
                exchange -> sendAnswer(exchange, 200, formatAnswers("final", "\"cancelled\"")));
        assertEquals("cancelled", client.cancelIds(List.of("a")).get(0).findResult().orElseThrow());
    }

    @Test
    void subscriptionDoesNotReturnPaymentsToAFailedNode() throws Exception {
        var hasRequest = new CountDownLatch(1);
        var hasFailed = new CountDownLatch(1);
        first.addEndpoint("stream", exchange -> {
            hasRequest.countDown();
            hasFailed.await();
            MockNode.streamProgress(exchange);
        });
        second.addEndpoint("stream", MockNode::streamProgress);
        var refusalCount = first.addEndpoint("batches", exchange -> sendAnswer(exchange, 503, MockNode.UNAVAILABLE));
        var postCount = second.addEndpoint("batches", MockNode::postBatch);
        var reception = new FutureTask<>(client.subscribe(Cursor.START)::receiveTransactions);
        new Thread(reception).start();
        hasRequest.await();
        assertTrue(client.submit(Posting.transfer("a", 1, 2, 1)).join().isPosted());
        hasFailed.countDown();
        reception.get();
        refusalCount.set(0);
        postCount.set(0);
        assertTrue(client.submit(Posting.transfer("b", 1, 2, 1)).join().isPosted());
        assertTrue(refusalCount.get() < postCount.get(), refusalCount + " requests went to the failed node");
    }

    @Test
    void busySubscriptionMovesToTheNextNodeAndStaysThere() throws Exception {
        var refusalCount = first.addEndpoint(
                "stream", exchange -> sendAnswer(exchange, 429, "{\"status\":\"busy\",\"error\":\"limit\"}\n"));
        second.addEndpoint("stream", MockNode::streamProgress);
        Subscription subscription = client.subscribe(Cursor.START);
        for (int index = 0; index < 10; index++) {
            subscription.receiveTransactions();
        }
        assertTrue(refusalCount.get() < 10, "refusal_count=" + refusalCount);
    }

    @Test
    void interruptAtTheStartOfTheResponseLeavesNoStreamOpen() throws Exception {
        var receiver = new AtomicReference<Thread>();
        for (MockNode node : List.of(first, second)) {
            node.addEndpoint("stream", exchange -> {
                Thread thread = receiver.get();
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().flush();
                thread.interrupt();
                MockNode.writeProgress(exchange);
            });
        }
        for (int index = 0; index < 200; index++) {
            try (Subscription subscription = client.subscribe(Cursor.START)) {
                receiver.set(new Thread(new FutureTask<>(subscription::receiveTransactions)));
                receiver.get().start();
                receiver.get().join();
            }
        }
        LocalCluster.waitUntil("all streams are closed",
                () -> first.activeRequestCount.get() + second.activeRequestCount.get() == 0);
    }

    @Test
    void answerArrivesWhileTheCommonPoolIsOccupied() throws Exception {
        first.addEndpoint("batches", MockNode::postBatch);
        second.addEndpoint("batches", MockNode::postBatch);
        int threadCount = ForkJoinPool.getCommonPoolParallelism();
        var started = new CountDownLatch(threadCount);
        var release = new Semaphore(0);
        try {
            for (int index = 0; index < threadCount; index++) {
                ForkJoinPool.commonPool().execute(() -> {
                    started.countDown();
                    release.acquireUninterruptibly();
                });
            }
            started.await();
            assertTrue(client.submit(Posting.transfer("a", 1, 2, 1)).join().isPosted());
        } finally {
            release.release(threadCount);
        }
    }

    @Test
    void requestThatMissesAShortTimeoutKeepsItsConnection() throws Exception {
        first.addEndpoint("slow", exchange -> {
            Thread.sleep(100);
            sendAnswer(exchange, 200, "{}");
        });
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(clientTls).build();
        var node = new Node(http, first.address);
        LocalCluster.waitUntil("an abandoned request completes", () -> {
            var exchange = new Exchange(node, "slow", null);
            try {
                node.fetchJson(exchange, System.nanoTime());
                return false;
            } catch (IOException timeout) {
                return exchange.completion.handle((end, error) -> error == null)
                        .completeOnTimeout(false, 3, TimeUnit.SECONDS).get();
            }
        });
    }

    @Test
    void unansweredPostingsAreLimitedToTheWindow() throws Exception {
        var byteCount = new AtomicLong();
        var mayAnswer = new CountDownLatch(1);
        first.addEndpoint("batches", exchange -> {
            byte[] request = exchange.getRequestBody().readAllBytes();
            byteCount.addAndGet(request.length);
            mayAnswer.await();
            MockNode.postBatch(exchange, request);
        });
        second.addEndpoint("batches", exchange -> {
            mayAnswer.await();
            MockNode.postBatch(exchange);
        });
        var futures = LocalCluster.submitTransfers(client, "a", 1, 1, 30_000);
        Thread.sleep(2000);
        long unansweredBytes = byteCount.get();
        mayAnswer.countDown();
        assertAllPosted(futures);
        assertTrue(unansweredBytes < 1_500_000, "unanswered_bytes=" + unansweredBytes);
    }
}
