package io.lanecast;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A thread that sends one batch at a time, in the parts that the window admits, and repeats its unfinished calls. */
final class BatchSender extends Thread implements NodePool.Attempt<Void> {
    private static final long STALL_DURATION_NS = TimeUnit.SECONDS.toNanos(5);

    private final NodePool pool;
    private final CallQueue queue;
    private final SendWindow window;
    private List<Call> unfinishedCalls;
    private long deadline;
    /** Those of the current request. */
    private List<Call> sentCalls;

    BatchSender(NodePool pool, CallQueue queue, SendWindow window) {
        super("lanecast-sender");
        this.pool = pool;
        this.queue = queue;
        this.window = window;
        setDaemon(true);
    }

    @Override
    public void run() {
        while (true) {
            try {
                unfinishedCalls = queue.takeBatch();
            } catch (InterruptedException error) {
                // A callback has set the flag. Only a closed queue ends this thread.
                continue;
            }
            if (unfinishedCalls.isEmpty()) {
                return;
            }
            long costBytes = unfinishedCalls.stream().mapToLong(Call::getCostBytes).sum();
            deadline = unfinishedCalls.get(0).deadline;
            try {
                while (!unfinishedCalls.stream().allMatch(call -> call.future.isDone())) {
                    pool.repeatAttempts(null, deadline, this);
                }
            } catch (InterruptedException | RuntimeException error) {
                unfinishedCalls.forEach(call -> call.completeFuture(String.valueOf(error.getMessage())));
            } finally {
                queue.releaseMemory(costBytes);
            }
        }
    }

    @Override
    public void prepareAttempt() throws InterruptedException {
        unfinishedCalls.removeIf(call -> call.future.isDone());
        sentCalls = window.admitCalls(unfinishedCalls, deadline);
    }

    /** Returns normally if all sent calls are finished, or invalid ones have kept the others from being submitted. */
    @Override
    public Void runAttempt(Node node) throws IOException, InterruptedException {
        if (sentCalls.isEmpty()) {
            return null;
        }
        long startTime = System.nanoTime();
        var exchange = new Exchange(node, "batches", encodeBatch());
        Row answer = null;
        List<Outcome> outcomes;
        try {
            answer = new Row(node.fetchJson(exchange, deadline));
            outcomes = answer.convertRows("outcomes", Outcome::new);
            if (outcomes.size() != sentCalls.size() && answer.findText("error").isEmpty()) {
                int statusCode = exchange.getResponseInfo().statusCode();
                throw new IOException("HTTP " + statusCode + " has outcome_count=" + outcomes.size());
            }
        } catch (IOException | InterruptedException | RuntimeException error) {
            Status status = exchange.withdrawBody() ? Status.UNAVAILABLE : Status.UNKNOWN;
            sentCalls.forEach(call -> call.recordStatus(status, error.toString()));
            throw error;
        } finally {
            window.releaseCalls(sentCalls, System.nanoTime() - startTime, answer != null);
        }
        if (outcomes.isEmpty()) {
            handleRefusal(exchange, answer);
        } else {
            handleOutcomes(exchange, outcomes, System.nanoTime() - startTime);
        }
        return null;
    }

    private byte[] encodeBatch() {
        int postingBytes = sentCalls.stream().mapToInt(call -> call.json.length + 1).sum();
        var output = new ByteArrayOutputStream(postingBytes + 32);
        output.writeBytes("{\"transactions\":".getBytes(StandardCharsets.UTF_8));
        char separator = '[';
        for (Call call : sentCalls) {
            output.write(separator);
            output.writeBytes(call.json);
            separator = ',';
        }
        output.write(']');
        output.write('}');
        return output.toByteArray();
    }

    /** The request has submitted nothing. */
    private void handleRefusal(Exchange exchange, Row answer) throws IOException {
        boolean isLate = exchange.getResponseInfo().statusCode() == 408;
        Status status = isLate ? Status.UNAVAILABLE : Status.parseName(answer.getText("status"));
        String error = answer.getText("error");
        if (answer.findLong("index").isPresent()) {
            refuseCall(status, answer);
            answer.getRows("further_errors").forEach(row -> refuseCall(status, row));
            return;
        }
        unfinishedCalls.forEach(call -> call.recordStatus(status, error));
        NodePool.throwError(exchange, answer);
    }

    private void refuseCall(Status status, Row refusal) {
        Call call = sentCalls.get((int) refusal.getLong("index"));
        call.recordStatus(status, refusal.getText("error"));
        call.completeFuture(null);
    }

    private void handleOutcomes(Exchange exchange, List<Outcome> outcomes, long durationNs) throws IOException {
        Outcome failure = null;
        boolean hasFinishedCall = false;
        for (int index = 0; index < sentCalls.size(); index++) {
            Call call = sentCalls.get(index);
            Outcome outcome = outcomes.get(index);
            if (call.recordAnswer(outcome)) {
                call.completeFuture(null);
                hasFinishedCall = true;
            } else {
                failure = failure == null || failure.getStatus() == Status.BUSY ? outcome : failure;
            }
        }
        if (failure != null) {
            // A node whose gateways see a stalled order answers `busy` too, after retries that finish nothing.
            boolean isStalled = !hasFinishedCall && durationNs > STALL_DURATION_NS;
            throw failure.getStatus() == Status.BUSY && !isStalled
                    ? new NodePool.BusyException(failure.toString(), exchange) : new IOException(failure.toString());
        }
    }
}
