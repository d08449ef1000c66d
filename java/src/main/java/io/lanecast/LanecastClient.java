package io.lanecast;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;

/** A thread-safe client of a cluster's HTTP nodes. See {@code docs/java.md}. */
public final class LanecastClient implements AutoCloseable {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
    private static final int PAGE_ROW_COUNT = 10_000;
    /** A node closes the connection of an oversized request, which would leave its status unknown. */
    private static final int POSTING_BYTES_MAX = 256 << 10;

    private final NodePool pool;
    private final long timeoutNs;
    private final CallQueue queue;
    private final List<BatchSender> senders = new ArrayList<>();
    private final Set<Subscription> subscriptions = ConcurrentHashMap.newKeySet();
    private volatile boolean isClosed;

    /** Uses the credentials in a directory, and {@link #DEFAULT_TIMEOUT}. */
    public LanecastClient(List<URI> addresses, Path credentialsDirectory) {
        this(addresses, Credentials.loadDirectory(credentialsDirectory), DEFAULT_TIMEOUT);
    }

    /**
     * Connects on demand.
     *
     * @param addresses the HTTP nodes as {@code https://HOST:PORT}, the preferred one first
     * @param tls has the client's certificate, and trusts the cluster's authority
     * @param timeout the limit on each submission and each read, with its retries; an arriving page may finish
     */
    public LanecastClient(List<URI> addresses, SSLContext tls, Duration timeout) {
        if (addresses.isEmpty() || !addresses.stream().allMatch(
                address -> "https".equalsIgnoreCase(address.getScheme()) && address.getHost() != null)) {
            throw new IllegalArgumentException("addresses=" + addresses + " is not a list of https://HOST:PORT");
        }
        if (timeout.isNegative() || timeout.isZero() || timeout.toDays() > 365) {
            throw new IllegalArgumentException("timeout=" + timeout + " is not positive and at most a year");
        }
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(tls).build();
        pool = new NodePool(http, addresses);
        timeoutNs = timeout.toNanos();
        queue = new CallQueue(timeoutNs);
        var window = new SendWindow();
        for (int index = 0; index < CallQueue.SENDER_COUNT; index++) {
            senders.add(new BatchSender(pool, queue, window));
        }
        senders.forEach(Thread::start);
    }

    /**
     * Adds {@code posting} to the next batch, after waiting for its memory quota. Store its ID durably first.
     * Postings that are in flight together may be ordered either way.
     *
     * <p>The future completes within the timeout, and never exceptionally. Its callbacks run on a thread of the client,
     * and must not block; they may call this method, which then does not wait. After the future is cancelled, an
     * attempt in flight may still be recorded, and no other is sent.
     */
    public CompletableFuture<Outcome> submit(Posting posting) {
        var call = new Call(posting, System.nanoTime() + timeoutNs);
        if (call.json.length > POSTING_BYTES_MAX) {
            call.recordStatus(Status.INVALID, "json_bytes=" + call.json.length + " exceeds " + POSTING_BYTES_MAX);
            call.completeFuture(null);
            return call.future;
        }
        try {
            queue.addCall(call, !(Thread.currentThread() instanceof BatchSender));
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
            call.completeFuture("the thread was interrupted while it waited for memory");
        }
        return call.future;
    }

    /** Returns one answer for each of at most 10,000 of this client's IDs. */
    public List<LookupAnswer> lookUpIds(List<String> transactionIds) throws InterruptedException {
        return lookUpIds(transactionIds, Map.of());
    }

    /** Looks up IDs that were submitted with {@link Posting#withIdDate}. */
    public List<LookupAnswer> lookUpIds(List<String> transactionIds, LocalDate date) throws InterruptedException {
        return lookUpIds(transactionIds, Map.of("transaction_id_date", date.toString()));
    }

    /** The request also has {@code fields}, such as {@code client_id} or {@code transaction_id_date}. */
    public List<LookupAnswer> lookUpIds(List<String> transactionIds, Map<String, ?> fields)
            throws InterruptedException {
        return fetchIdAnswers("lookups", transactionIds, fields);
    }

    /**
     * Cancels each of at most 10,000 IDs that was not ordered, and then looks all up. The result {@code cancelled}
     * means that this client never posts under that exact ID. Repeat the call for an ID that has no result and is not
     * {@code expired}.
     *
     * @throws LanecastException if an ID is unused, but posted with another date or spelling
     */
    public List<LookupAnswer> cancelIds(List<String> transactionIds) throws InterruptedException {
        return repeatCancellations(transactionIds, Map.of());
    }

    /** Cancels IDs that were submitted with {@link Posting#withIdDate}. */
    public List<LookupAnswer> cancelIds(List<String> transactionIds, LocalDate date) throws InterruptedException {
        return repeatCancellations(transactionIds, Map.of("transaction_id_date", date.toString()));
    }

    /** Repeats the request while each leaves fewer IDs without a result, as under a rate limit. */
    private List<LookupAnswer> repeatCancellations(List<String> transactionIds, Map<String, ?> fields)
            throws InterruptedException {
        long previousCount = transactionIds.size();
        while (true) {
            List<LookupAnswer> answers = fetchIdAnswers("cancellations", transactionIds, fields);
            long openCount = answers.stream()
                    .filter(answer -> answer.findResult().isEmpty() && !answer.getStatus().equals("expired"))
                    .count();
            if (openCount == 0 || openCount >= previousCount) {
                return answers;
            }
            previousCount = openCount;
        }
    }

    private List<LookupAnswer> fetchIdAnswers(String path, List<String> transactionIds, Map<String, ?> fields)
            throws InterruptedException {
        requireOpen();
        return new IdRequest(path, transactionIds, fields, System.nanoTime() + timeoutNs).fetchAnswers(pool);
    }

    /** Reads up to 1,000 accounts from one state, which includes all that was acknowledged before the call. */
    public List<Balance> fetchBalances(List<Long> accounts) throws InterruptedException {
        String numbers = accounts.stream().map(Long::toUnsignedString).collect(Collectors.joining(","));
        return convertBalances(new Row(fetchJson("balances?accounts=" + numbers)), "balances");
    }

    /** Passes each account that the client may read to {@code consumer}, in ascending order. */
    public void readAccounts(Consumer<Balance> consumer) throws InterruptedException {
        readPages("accounts", "from=0", page -> convertBalances(new Row(page), "accounts").forEach(consumer));
    }

    /**
     * Passes each page of a statement to {@code consumer}. The statement is complete if this method returns.
     *
     * @throws RestoredException if a restore has changed the range between two pages
     */
    public void readStatement(StatementQuery query, Consumer<StatementPage> consumer) throws InterruptedException {
        readPages("statement", query.formatParameters(), page -> consumer.accept(new StatementPage(page)));
    }

    /** Returns a subscription from {@code start} that waits for further transactions. */
    public Subscription subscribe(Cursor start) {
        return openSubscription(start, true);
    }

    /** Returns a subscription from {@code start} that stops at the end of the order. */
    public Subscription catchUp(Cursor start) {
        return openSubscription(start, false);
    }

    /** Closes the subscriptions, and waits until each submitted posting has its outcome, unless it is interrupted. */
    @Override
    public void close() {
        isClosed = true;
        queue.close();
        subscriptions.forEach(Subscription::close);
        if (Thread.currentThread() instanceof BatchSender) {
            return;
        }
        try {
            for (BatchSender sender : senders) {
                sender.join();
            }
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
        }
    }

    private void requireOpen() {
        if (isClosed) {
            throw new IllegalStateException("the client is closed");
        }
    }

    private Subscription openSubscription(Cursor start, boolean follows) {
        var subscription = new Subscription(pool, timeoutNs, start, follows, subscriptions::remove);
        subscriptions.add(subscription);
        requireOpen();
        return subscription;
    }

    private static List<Balance> convertBalances(Row answer, String field) {
        return answer.convertRows(field, json -> new Balance(json, answer.getLong("position")));
    }

    private void readPages(String path, String parameters, Consumer<JsonNode> consumer) throws InterruptedException {
        Optional<String> next = Optional.of(parameters + "&limit=" + PAGE_ROW_COUNT);
        while (next.isPresent()) {
            JsonNode page = fetchJson(path + "?" + next.get());
            consumer.accept(page);
            next = new Row(page).findText("next");
        }
    }

    private JsonNode fetchJson(String path) throws InterruptedException {
        long deadline = System.nanoTime() + timeoutNs;
        return pool.repeatAttempts(null, deadline, node -> {
            requireOpen();
            var exchange = new Exchange(node, path, null);
            exchange.mayFinishAfterDeadline = true;
            return NodePool.fetchSuccess(exchange, deadline);
        });
    }
}
