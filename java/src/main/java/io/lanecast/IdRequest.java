package io.lanecast;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A lookup or a cancellation. Its answers have the code 200 also if the node cannot reach the cluster. */
final class IdRequest implements NodePool.Attempt<List<LookupAnswer>> {
    /** A cancellation is a submission and two lookups, each of which may take the node 12 s. */
    private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(36);

    private final String path;
    private final byte[] body;
    private final long deadline;
    /** Those of the latest response, or null. */
    private List<LookupAnswer> answers;

    IdRequest(String path, List<String> transactionIds, Map<String, ?> fields, long deadline) {
        this.path = path;
        this.deadline = deadline;
        var json = Row.MAPPER.createObjectNode().putPOJO("transaction_ids", transactionIds);
        fields.forEach((name, value) -> json.putPOJO(name, value instanceof LocalDate ? value.toString() : value));
        try {
            body = Row.MAPPER.writeValueAsBytes(json);
        } catch (JsonProcessingException error) {
            throw new IllegalArgumentException("fields=" + fields + " has a value that is not JSON", error);
        }
    }

    /** Returns the first complete answers, or at the deadline the latest ones. */
    List<LookupAnswer> fetchAnswers(NodePool pool) throws InterruptedException {
        try {
            return pool.repeatAttempts(null, deadline, this);
        } catch (LanecastException error) {
            if (answers == null || error.getStatus() != Status.UNAVAILABLE) {
                throw error;
            }
            return answers;
        }
    }

    @Override
    public List<LookupAnswer> runAttempt(Node node) throws IOException, InterruptedException {
        var exchange = new Exchange(node, path, body);
        exchange.silenceTimeoutNs = SILENCE_TIMEOUT_NS;
        answers = new Row(NodePool.fetchSuccess(exchange, deadline)).convertRows("answers", LookupAnswer::new);
        for (LookupAnswer answer : answers) {
            String status = answer.getStatus();
            if (status.equals("unavailable") || status.equals("final") && answer.findResult().isEmpty()) {
                throw new IOException(answer.toString());
            }
        }
        return answers;
    }
}
