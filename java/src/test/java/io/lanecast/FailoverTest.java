package io.lanecast;

import static io.lanecast.LocalCluster.assertAllPosted;
import static io.lanecast.LocalCluster.submitTransfers;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Submissions and a subscription while nodes are paused and killed. */
@Timeout(180)
class FailoverTest {
    private static final int BURST_COUNT = 10_000;

    /** Returns the position of each of the next {@code count} IDs. */
    private static Map<String, Long> receivePositions(Subscription subscription, int count) throws Exception {
        Map<String, Long> positions = new HashMap<>();
        long previous = -1;
        while (positions.size() < count) {
            for (Transaction transaction : subscription.receiveTransactions()) {
                assertTrue(transaction.getPosition() > previous, transaction::toString);
                previous = transaction.getPosition();
                assertEquals(null, positions.put(transaction.getTransactionId(), previous));
            }
        }
        return positions;
    }

    @Test
    void paymentsAreOrderedAndReceivedOnceAcrossFaults(@TempDir Path directory) throws Exception {
        try (var cluster = new LocalCluster(directory.resolve("cluster"));
                var payer = cluster.openClient("bank-1"); var payee = cluster.openClient("bank-2")) {
            Subscription subscription = payee.subscribe(new Cursor(cluster.openAccounts(1), 0));
            var received = new FutureTask<>(() -> receivePositions(subscription, 6 * BURST_COUNT));
            new Thread(received).start();
            List<CompletableFuture<Outcome>> futures = new ArrayList<>();
            // The clients use the first HTTP node, and then the second.
            String[][] faults = {
                {cluster.httpNodeNames.get(0), "STOP"}, {cluster.httpNodeNames.get(1), "KILL"}, {"lane-east-1", "KILL"},
            };
            for (String[] fault : faults) {
                int firstIndex = futures.size();
                futures.addAll(submitTransfers(payer, "before-" + fault[0], 1, 1, BURST_COUNT));
                futures.get(firstIndex).join();
                cluster.signalNode(fault[0], fault[1]);
                futures.addAll(submitTransfers(payer, "after-" + fault[0], 1, 1, BURST_COUNT));
                assertAllPosted(futures);
                assertEquals(futures.size(), payee.fetchBalances(List.of(2L)).get(0).getBalance());
                cluster.signalNode(cluster.httpNodeNames.get(0), "CONT");
            }
            Map<String, Long> expected = new HashMap<>();
            futures.stream().map(CompletableFuture::join)
                    .forEach(outcome -> expected.put(outcome.getTransactionId(), outcome.findPosition().orElseThrow()));
            assertTrue(expected.equals(received.get()), "the subscription differs from the outcomes");
        }
    }

    private static void copyAfterDelay(Socket source, Socket destination, long delayMs) {
        new Thread(new FutureTask<>(() -> {
            try (source; destination) {
                Thread.sleep(delayMs);
                return source.getInputStream().transferTo(destination.getOutputStream());
            }
        })).start();
    }

    @Test
    void linkThatIsSlowerThanTheFirstProbeIsUsed(@TempDir Path directory) throws Exception {
        try (var cluster = new LocalCluster(directory.resolve("cluster"));
                var proxy = new ServerSocket(0, 0, InetAddress.getByName(cluster.addresses.get(0).getHost()))) {
            cluster.openAccounts(1);
            URI node = cluster.addresses.get(0);
            new Thread(new FutureTask<Void>(() -> {
                while (true) {
                    Socket incoming = proxy.accept();
                    var outgoing = new Socket(node.getHost(), node.getPort());
                    copyAfterDelay(incoming, outgoing, 0);
                    copyAfterDelay(outgoing, incoming, 2200);
                }
            })).start();
            URI address = URI.create("https://" + node.getHost() + ":" + proxy.getLocalPort());
            try (var client = new LanecastClient(List.of(address), cluster.getCredentials("bank-1"))) {
                LocalCluster.submitPosted(client, Posting.transfer("slow", 1, 2, 1));
            }
        }
    }

    @Test
    void onlyAnUnsentPostingIsUnavailable(@TempDir Path directory) throws Exception {
        try (var cluster = new LocalCluster(directory.resolve("cluster"));
                var client = new LanecastClient(cluster.addresses.subList(0, 1),
                        Credentials.loadDirectory(cluster.getCredentials("bank-1")), Duration.ofSeconds(3))) {
            cluster.openAccounts(1);
            LocalCluster.waitUntil("the client is connected",
                    () -> client.submit(Posting.transfer("connect", 1, 2, 1)).join().isPosted());
            // Without a majority, the node holds the request beyond the timeout.
            cluster.signalNode("lane-east-1", "KILL");
            cluster.signalNode("lane-west-1", "KILL");
            CompletableFuture<Outcome> sent = client.submit(Posting.transfer("sent", 1, 2, 1));
            assertEquals(Status.UNKNOWN, sent.join().getStatus(), sent.join()::toString);

            cluster.signalNode(cluster.httpNodeNames.get(0), "KILL");
            var error = assertThrows(LanecastException.class, () -> client.fetchBalances(List.of(1L)));
            assertEquals(Status.UNAVAILABLE, error.getStatus());
            assertEquals(Status.UNAVAILABLE, client.submit(Posting.transfer("unsent", 1, 2, 1)).join().getStatus());
        }
    }
}
