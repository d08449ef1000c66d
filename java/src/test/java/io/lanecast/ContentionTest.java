package io.lanecast;

import static io.lanecast.LocalCluster.assertAllPosted;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Postings that compete with each other. */
@Timeout(180)
class ContentionTest {
    private static final int HOLD_COUNT = 3000;

    @Test
    void eachHoldEndsOnceWhileItsHttpNodeIsKilled(@TempDir Path directory) throws Exception {
        try (var cluster = new LocalCluster(directory.resolve("cluster"));
                var payer = cluster.openClient("bank-1"); var payee = cluster.openClient("bank-2")) {
            Subscription subscription = payee.subscribe(new Cursor(cluster.openAccounts(1), 0));
            var leg = new Leg(1, 2, 3);
            List<CompletableFuture<Outcome>> reserves = new ArrayList<>();
            for (int hold = 0; hold < HOLD_COUNT; hold++) {
                reserves.add(payer.submit(Posting.reserve("r" + hold, leg, hold, Duration.ofMillis(1 + 2 * hold))));
            }
            assertAllPosted(reserves);
            List<CompletableFuture<Outcome>> endings = new ArrayList<>();
            for (int hold = 0; hold < HOLD_COUNT; hold++) {
                endings.add(payee.submit(Posting.postHold("accept" + hold, leg, hold)));
                endings.add(payee.submit(Posting.voidHold("reject" + hold, 1, 2, hold)));
                endings.add(payer.submit(Posting.postHold("pay" + hold, leg, hold)));
            }
            cluster.signalNode(cluster.httpNodeNames.get(0), "KILL");
            Map<String, Long> expected = new HashMap<>();
            for (Outcome outcome : endings.stream().map(CompletableFuture::join).toList()) {
                assertTrue(outcome.findResult().isPresent(), outcome::toString);
                if (outcome.isPosted()) {
                    expected.put(outcome.getTransactionId(), outcome.findPosition().orElseThrow());
                }
            }
            Map<Long, Transaction> ends = new HashMap<>();
            while (ends.size() < HOLD_COUNT) {
                for (Transaction row : subscription.receiveTransactions()) {
                    if (row.isPosted() && !row.getText("operation").equals("reserve")) {
                        assertEquals(null, ends.put(row.getLong("hold"), row));
                    }
                }
            }
            Map<String, Long> actual = new HashMap<>();
            ends.values().stream().filter(row -> row.getClientId() != 0)
                    .forEach(row -> actual.put(row.getTransactionId(), row.getPosition()));
            assertTrue(expected.equals(actual), "the subscription differs from the outcomes");
            long credits = ends.values().stream().flatMap(row -> row.listPostedLegs().stream())
                    .mapToLong(Leg::amount).sum();
            Balance balance = payer.fetchBalances(List.of(1L)).get(0);
            assertEquals(List.of(-credits, 0L), List.of(balance.getBalance(), balance.getLong("reserved")));
        }
    }
}
