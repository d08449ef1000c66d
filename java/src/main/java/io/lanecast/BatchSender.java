package io.lanecast;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** A thread that sends one batch at a time, and repeats its unfinished calls. */
final class BatchSender extends Thread {
    private final NodePool pool;
    private final CallQueue queue;
    private List<Call> unfinishedCalls;

    BatchSender(NodePool pool, CallQueue queue) {
        super("lanecast-sender");
        this.pool = pool;
        this.queue = queue;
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
            long deadline = unfinishedCalls.get(0).deadline;
            try {
                pool.repeatAttempts(deadline, node -> sendUntilFinished(node, deadline));
            } catch (InterruptedException | RuntimeException error) {
                unfinishedCalls.forEach(call -> call.completeFuture(String.valueOf(error.getMessage())));
            } finally {
                queue.releaseMemory(costBytes);
            }
        }
    }

    private Void sendUntilFinished(NodePool.Node node, long deadline) throws IOException, InterruptedException {
        while (true) {
            unfinishedCalls.removeIf(call -> call.future.isDone());
            if (unfinishedCalls.isEmpty()) {
                return null;
            }
            sendBatch(node, deadline);
        }
    }

    /** Returns normally if all calls are finished, or invalid ones have kept the others from being submitted. */
    private void sendBatch(NodePool.Node node, long deadline) throws IOException, InterruptedException {
        var body = new AtomicReference<>(encodeBatch());
        // The HTTP client takes the body once it has a connection. After a failure, it can no longer take it.
        var publisher = HttpRequest.BodyPublishers.fromPublisher(subscriber -> {
            byte[] bytes = body.getAndSet(null);
            HttpRequest.BodyPublishers.ofByteArray(bytes == null ? new byte[0] : bytes).subscribe(subscriber);
        }, body.get().length);
        HttpResponse<byte[]> response;
        Row answer;
        List<Outcome> outcomes;
        try {
            HttpRequest request = node.buildRequest("batches").POST(publisher).build();
            response = pool.sendRequest(node, request, HttpResponse.BodyHandlers.ofByteArray(), deadline);
            answer = new Row(Row.MAPPER.readTree(response.body()));
            outcomes = answer.convertRows("outcomes", Outcome::new);
            if (outcomes.size() != unfinishedCalls.size() && answer.findText("error").isEmpty()) {
                throw new IOException("HTTP " + response.statusCode() + " has outcome_count=" + outcomes.size());
            }
        } catch (IOException | InterruptedException | RuntimeException error) {
            Status status = body.getAndSet(null) == null ? Status.UNKNOWN : Status.UNAVAILABLE;
            unfinishedCalls.forEach(call -> call.recordStatus(status, error.toString()));
            throw error;
        }
        if (outcomes.isEmpty()) {
            handleRefusal(response, answer);
        } else {
            handleOutcomes(response, outcomes);
        }
    }

    private byte[] encodeBatch() {
        int postingBytes = unfinishedCalls.stream().mapToInt(call -> call.json.length + 1).sum();
        var output = new ByteArrayOutputStream(postingBytes + 32);
        output.writeBytes("{\"transactions\":".getBytes(StandardCharsets.UTF_8));
        char separator = '[';
        for (Call call : unfinishedCalls) {
            output.write(separator);
            output.writeBytes(call.json);
            separator = ',';
        }
        output.write(']');
        output.write('}');
        return output.toByteArray();
    }

    /** The request has submitted nothing. */
    private void handleRefusal(HttpResponse<?> response, Row answer) throws IOException {
        Status status = response.statusCode() == 408 ? Status.UNAVAILABLE : Status.parseName(answer.getText("status"));
        String error = answer.getText("error");
        if (answer.findLong("index").isPresent()) {
            refuseCall(status, answer);
            answer.getRows("further_errors").forEach(row -> refuseCall(status, row));
            return;
        }
        unfinishedCalls.forEach(call -> call.recordStatus(status, error));
        NodePool.throwError(response, answer);
    }

    private void refuseCall(Status status, Row refusal) {
        Call call = unfinishedCalls.get((int) refusal.getLong("index"));
        call.recordStatus(status, refusal.getText("error"));
        call.completeFuture(null);
    }

    private void handleOutcomes(HttpResponse<?> response, List<Outcome> outcomes) throws IOException {
        List<Call> calls = unfinishedCalls;
        unfinishedCalls = new ArrayList<>();
        Outcome failure = null;
        for (int index = 0; index < calls.size(); index++) {
            Call call = calls.get(index);
            Outcome outcome = outcomes.get(index);
            if (call.recordAnswer(outcome)) {
                call.completeFuture(null);
            } else {
                unfinishedCalls.add(call);
                failure = failure == null || failure.getStatus() == Status.BUSY ? outcome : failure;
            }
        }
        if (failure != null) {
            throw failure.getStatus() == Status.BUSY
                    ? new NodePool.BusyException(failure.toString(), response) : new IOException(failure.toString());
        }
    }
}
