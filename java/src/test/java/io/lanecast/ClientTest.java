package io.lanecast;

import static io.lanecast.LocalCluster.assertAllPosted;
import static io.lanecast.LocalCluster.submitPosted;
import static io.lanecast.LocalCluster.submitTransfers;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each call against a healthy cluster. Each test has its own accounts. */
@Timeout(120)
class ClientTest {
    private static LocalCluster cluster;
    private static LanecastClient operator;
    private static LanecastClient payer;
    private static LanecastClient payee;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new LocalCluster(directory.resolve("cluster"));
        operator = cluster.openClient("operator");
        payer = cluster.openClient("bank-1");
        payee = cluster.openClient("bank-2");
    }

    @AfterAll
    static void stopCluster() {
        List.of(operator, payer, payee).forEach(LanecastClient::close);
        cluster.close();
    }

    private static List<Transaction> readToEnd(LanecastClient client, long start) throws InterruptedException {
        List<Transaction> transactions = new ArrayList<>();
        try (Subscription subscription = client.catchUp(new Cursor(start, 0))) {
            while (!subscription.isAtEnd()) {
                transactions.addAll(subscription.receiveTransactions());
            }
        }
        return transactions;
    }

    private static long fetchBalance(long account) throws InterruptedException {
        return operator.fetchBalances(List.of(account)).get(0).getBalance();
    }

    @Test
    void repeatedIdIsPaidOnceAndLookedUp() throws Exception {
        cluster.openAccounts(10);
        long position = submitPosted(payer, Posting.transfer("once", 10, 11, 250));
        Outcome duplicate = payer.submit(Posting.transfer("once", 10, 11, 250)).join();
        assertEquals(Status.DUPLICATE, duplicate.getStatus());
        assertEquals(position, duplicate.findPosition().orElseThrow());
        assertEquals(Status.CONFLICT, payer.submit(Posting.transfer("once", 10, 11, 251)).join().getStatus());
        Outcome rejected = payee.submit(Posting.transfer("uncovered", 11, 10, 251)).join();
        assertEquals("overdraft_limit_exceeded", rejected.findResult().orElseThrow());
        assertEquals(250, fetchBalance(11));

        List<LookupAnswer> answers = payer.lookUpIds(List.of("once", "never"));
        assertEquals(List.of("final", "not_seen"), answers.stream().map(LookupAnswer::getStatus).toList());
        LookupAnswer answer = operator.lookUpIds(List.of("once"), Map.of("client_id", 1)).get(0);
        assertEquals(position, answer.findPosition().orElseThrow());
    }

    @Test
    void invalidPostingsDoNotAffectTheirBatch() throws Exception {
        cluster.openAccounts(20);
        List<CompletableFuture<Outcome>> valid = submitTransfers(payer, "before-invalid", 20, 1, 100);
        List<CompletableFuture<Outcome>> invalid = List.of(
                Posting.transfer("negative", 20, 21, -1), Posting.transfer("", 20, 21, 1),
                Posting.transfer("surrogate-\ud800", 20, 21, 1), Posting.of("unknown", "mint"),
                Posting.transfer("repeated-field", 20, 21, 1).with("amount", 2),
                Posting.transfer("large", 20, 21, 1).withMemo("x".repeat(40_000)),
                Posting.transfer("huge", 20, 21, 1).withMemo("x".repeat(9 << 20)))
                .stream().map(payer::submit).toList();
        valid.addAll(submitTransfers(payer, "after-invalid", 20, 1, 100));
        assertAllPosted(valid);
        invalid.forEach(future -> assertEquals(Status.INVALID, future.join().getStatus(), future.join()::toString));
        assertTrue(invalid.get(0).join().findError().orElseThrow().contains("amount \"-1\""));
        assertEquals(200, fetchBalance(21));
    }

    @Test
    void manyInvalidPostingsMakeNoValidOneTimeOut() throws Exception {
        cluster.openAccounts(110);
        List<CompletableFuture<Outcome>> futures = new ArrayList<>();
        for (int index = 0; index < 100_000; index++) {
            futures.add(payer.submit(Posting.transfer("mixed-" + index, 110, 111, index % 10 == 0 ? 1 : -index)));
        }
        for (int index = 0; index < futures.size(); index++) {
            Outcome outcome = futures.get(index).join();
            assertEquals("mixed-" + index, outcome.getTransactionId());
            assertTrue(index % 10 == 0 ? outcome.isPosted() : outcome.getStatus() == Status.INVALID
                    && outcome.findError().orElseThrow().contains("amount \"-" + index + "\""), outcome::toString);
        }
        assertEquals(10_000, fetchBalance(111));
    }

    @Test
    void largeValuesAndBinaryMemosArriveUnchanged() throws Exception {
        long account = -10;
        long amount = (1L << 53) + 1;
        long start = cluster.openAccounts(account);
        byte[] memo = {0, -1, '\n'};
        String id = "\"\n\u00e9\ud83d\ude00";
        submitPosted(payer, Posting.transfer(id, account, account + 1, amount).withMemo(memo));
        Transaction transaction = readToEnd(payee, start).get(0);
        assertEquals(List.of(new Leg(account, account + 1, amount)), transaction.listPostedLegs());
        assertEquals(id, transaction.getTransactionId());
        assertArrayEquals(memo, transaction.getBytes("memo"));
        assertEquals(-amount, fetchBalance(account));
    }

    @Test
    void statementAndAccountListSpanPages() throws Exception {
        long start = cluster.openAccounts(30);
        assertAllPosted(submitTransfers(payer, "paged", 30, 2, 10_500));
        List<StatementPage> pages = new ArrayList<>();
        StatementQuery query = StatementQuery.of(31).withPositions(start, null).withTimes(Instant.EPOCH, null);
        payee.readStatement(query, pages::add);
        assertEquals(List.of(10_000, 500), pages.stream().map(page -> page.getEntries().size()).toList());
        assertEquals(20_000, pages.get(1).getOpeningBalance());
        List<Boolean> interimMarks = new ArrayList<>(List.of(pages.get(1).isInterim()));
        StatementQuery openPeriod = query.withTimes(null, Instant.parse("2200-01-01T00:00:00Z"));
        payee.readStatement(openPeriod, page -> interimMarks.add(page.isInterim()));
        assertEquals(List.of(false, true, true), interimMarks);
        assertEquals(21_000, pages.get(1).getClosingBalance());

        submitPosted(operator, Posting.openAccounts("open-many", 100_000, 10_001, 3, 0));
        List<Balance> accounts = new ArrayList<>();
        try (var owner = cluster.openClient("bank-3")) {
            owner.readAccounts(accounts::add);
        }
        assertEquals(10_001, accounts.size());
        assertEquals(110_000, accounts.get(10_000).getAccount());
    }

    @Test
    void otherOperationsArePosted() throws Exception {
        long start = cluster.openAccounts(40);
        List<Leg> legs = List.of(new Leg(40, 41, 5), new Leg(40, 41, 7));
        submitPosted(payer, Posting.multiTransfer("legs", legs));
        assertEquals(legs, readToEnd(payee, start).get(0).listPostedLegs());
        submitPosted(operator, Posting.setLimit("limit", 41, 9));
        assertEquals(9, payee.fetchBalances(List.of(41L)).get(0).getOverdraftLimit());
        submitPosted(operator, Posting.openAccounts("open-funding", 42, 1, 0, 0));
        submitPosted(operator, Posting.interestRun("interest", 0, LocalDate.of(2026, 3, 31), 42));
    }

    @Test
    void holdsAndControlsReachThePayee() throws Exception {
        long start = cluster.openAccounts(70);
        var leg = new Leg(70, 71, 100);
        submitPosted(payer, Posting.reserve("reserve-1", leg, 1, Duration.ofHours(1)));
        submitPosted(payer, Posting.reserve("reserve-2", leg, -2, Duration.ofHours(1)));
        assertEquals(200, payer.fetchBalances(List.of(70L)).get(0).getReserved());
        submitPosted(payee, Posting.postHold("post-1", new Leg(70, 71, 60), 1));
        submitPosted(payee, Posting.voidHold("void-2", 70, 71, -2));
        submitPosted(payer, Posting.reserve("reserve-3", leg, 3, Duration.ofMillis(1)));
        LocalCluster.waitUntil("the hold expires", () -> payer.fetchBalances(List.of(70L)).get(0).getReserved() == 0);
        submitPosted(operator, Posting.of("freeze", "freeze_account").with("account", 71).with("frozen", "debits"));
        submitPosted(operator,
                Posting.of("move", "move_balance").withAccounts(71, 70).with("amount", 60).with("reason", "order"));
        submitPosted(operator, Posting.of("close", "close_account").with("account", 71));

        List<Transaction> transactions = readToEnd(payee, start);
        assertEquals("reserve reserve post void reserve expire freeze_account move_balance close_account",
                String.join(" ", transactions.stream().map(row -> row.getText("operation")).toList()));
        assertEquals(List.of(new Leg(70, 71, 60), new Leg(71, 70, 60)),
                transactions.stream().flatMap(row -> row.listPostedLegs().stream()).toList());
        assertEquals(List.of("posted", "cancelled"),
                payer.cancelIds(List.of("reserve-1", "doubtful")).stream().map(row -> row.getText("result")).toList());
        assertEquals(Status.CONFLICT, payer.submit(Posting.transfer("doubtful", 70, 71, 1)).join().getStatus());
    }

    @Test
    void exchangePostsBothCurrencies() throws Exception {
        for (int account = 80; account < 84; account++) {
            Posting opening = Posting.openAccounts("open-" + account, account, 1, 1 + account % 2, 1000);
            submitPosted(operator, opening.with("currency", account < 82 ? "EUR" : "USD"));
        }
        List<Leg> legs = List.of(new Leg(80, 81, 900), new Leg(83, 82, 1000));
        for (int index = 0; index < 2; index++) {
            Leg own = legs.get(index);
            Leg other = legs.get(1 - index);
            submitPosted(index == 0 ? payer : payee, Posting.of("exchange", "reserve_exchange")
                    .withAccounts(own.debit(), own.credit()).with("amount", own.amount()).with("hold", 1)
                    .with("timeout_ms", 3_600_000).with("counter_account", other.credit())
                    .with("counter_amount", other.amount()));
        }
        long position = submitPosted(payer, Posting.of("swap", "post_exchange").with("hold", 1).withLegs(legs));
        assertEquals(legs, readToEnd(payee, position).get(0).listPostedLegs());
        assertEquals("USD", payer.fetchBalances(List.of(82L)).get(0).findCurrency().orElseThrow());
    }

    @Test
    void datedIdsAreDistinct() throws Exception {
        submitPosted(operator, Posting.openAccounts("open-dated", 90, 2, 4, 10));
        cluster.runSubcommand("set-id-policy", "business-date", "4");
        LocalDate date = LocalDate.of(2026, 3, 31);
        Posting posting = Posting.transfer("dated", 90, 91, 1);
        try (var bank = cluster.openClient("bank-4")) {
            long position = submitPosted(bank, posting.withIdDate(date));
            submitPosted(bank, posting.withIdDate(date.plusDays(1)));
            assertEquals(position, submitPosted(bank, posting.withIdDate(date)));
            assertEquals(Status.INVALID, bank.submit(posting).join().getStatus());
            assertEquals(position, bank.lookUpIds(List.of("dated"), date).get(0).findPosition().orElseThrow());
            assertThrows(LanecastException.class, () -> bank.cancelIds(List.of("dated"), date.minusDays(1)));
            assertEquals("posted", bank.cancelIds(List.of("dated"), date).get(0).getText("result"));
            assertEquals("cancelled", bank.cancelIds(List.of("lost"), date).get(0).getText("result"));
        }
        assertEquals(2, fetchBalance(91));
    }

    @Test
    void refusedReadsThrowTheirStatus() {
        cluster.openAccounts(50);
        var foreign = assertThrows(LanecastException.class, () -> payer.fetchBalances(List.of(51L)));
        assertEquals(Status.UNAUTHORIZED, foreign.getStatus());
        StatementQuery reversed = StatementQuery.of(50).withPositions(1L, 0L);
        var invalid = assertThrows(LanecastException.class, () -> payer.readStatement(reversed, page -> { }));
        assertEquals(Status.INVALID, invalid.getStatus());
        assertThrows(LanecastException.class, () -> cluster.openClient("missing"));
    }

    @Test
    void closeFinishesPostingsAndEndsSubscriptions() throws Exception {
        long start = cluster.openAccounts(60);
        var client = cluster.openClient("bank-1");
        Subscription subscription = client.subscribe(new Cursor(start, 0));
        var reader = new FutureTask<Void>(() -> {
            while (true) {
                subscription.receiveTransactions();
            }
        });
        new Thread(reader).start();
        assertTrue(client.submit(Posting.transfer("first", 60, 61, 1))
                .thenCompose(outcome -> client.submit(Posting.transfer("from-callback", 60, 61, 1))).join().isPosted());
        List<CompletableFuture<Outcome>> futures = submitTransfers(client, "closing", 60, 1, 5000);
        client.close();
        assertTrue(futures.stream().allMatch(CompletableFuture::isDone));
        assertAllPosted(futures);
        assertInstanceOf(IllegalStateException.class, assertThrows(ExecutionException.class, reader::get).getCause());
        assertThrows(IllegalStateException.class, () -> client.submit(Posting.transfer("late", 60, 61, 1)));
    }
}
