import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lanecast.Balance;
import io.lanecast.Credentials;
import io.lanecast.Cursor;
import io.lanecast.LanecastClient;
import io.lanecast.LanecastException;
import io.lanecast.Leg;
import io.lanecast.Posting;
import io.lanecast.RestoredException;
import io.lanecast.Row;
import io.lanecast.StatementQuery;
import io.lanecast.Subscription;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Makes each line of standard input a concurrent call of the Java client, and prints its rows. */
public final class JavaBridge {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final Map<JsonNode, LanecastClient> CLIENTS = new ConcurrentHashMap<>();
    private static final Map<String, Subscription> SUBSCRIPTIONS = new ConcurrentHashMap<>();

    public static void main(String[] arguments) throws IOException {
        var threads = Executors.newCachedThreadPool();
        var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line; (line = input.readLine()) != null;) {
            JsonNode request = MAPPER.readTree(line);
            threads.execute(() -> System.out.println(answerRequest(request)));
        }
        System.exit(0);
    }

    /** A documented failure gives no rows. Any other exception is an `error`. */
    private static ObjectNode answerRequest(JsonNode request) {
        ObjectNode answer = MAPPER.createObjectNode().set("id", request.get("id"));
        ArrayNode rows = answer.putArray("rows");
        try {
            callClient(CLIENTS.computeIfAbsent(request.get("client"), JavaBridge::openClient), request, rows);
        } catch (LanecastException error) {
            rows.removeAll();
        } catch (InterruptedException | RuntimeException error) {
            answer.put("error", error.toString());
        }
        return answer;
    }

    private static LanecastClient openClient(JsonNode settings) {
        return new LanecastClient(convertArray(settings.get("addresses"), address -> URI.create(address.asText())),
                Credentials.loadDirectory(Path.of(settings.get("directory").asText())),
                Duration.ofSeconds(settings.get("timeout_s").asLong()));
    }

    private static void callClient(LanecastClient client, JsonNode request, ArrayNode rows)
            throws InterruptedException {
        String name = request.path("subscription").asText();
        switch (request.get("method").asText()) {
            case "submit" -> convertArray(request.get("postings"), fields -> client.submit(buildPosting(fields)))
                    .forEach(future -> rows.add(parseRow(future.join())));
            case "look_up" -> client.lookUpIds(convertArray(request.get("transaction_ids"), JsonNode::asText),
                    MAPPER.<Map<String, Object>>convertValue(request.get("fields"), MAPPER.constructType(Map.class)))
                    .forEach(answer -> rows.add(parseRow(answer)));
            case "balances" -> client.fetchBalances(convertArray(request.get("accounts"), JsonNode::asLong))
                    .forEach(balance -> rows.add(parseBalance(balance)));
            case "accounts" -> client.readAccounts(balance -> rows.add(parseBalance(balance)));
            case "statement" -> client.readStatement(buildQuery(request), page -> rows.add(parseRow(page)));
            case "subscribe" -> {
                var start = new Cursor(request.get("from").asLong(), request.get("epoch").asLong());
                boolean follows = request.get("follow").asBoolean();
                SUBSCRIPTIONS.put(name, follows ? client.subscribe(start) : client.catchUp(start));
                rows.addObject();
            }
            case "receive" -> receiveLines(SUBSCRIPTIONS.get(name), rows);
            case "close" -> SUBSCRIPTIONS.remove(name).close();
            default -> throw new IllegalArgumentException("unknown method in " + request);
        }
    }

    /** Adds lines in the form of the HTTP API. The last has the subscription's own cursor. */
    private static void receiveLines(Subscription subscription, ArrayNode rows) throws InterruptedException {
        try {
            subscription.receiveTransactions().forEach(transaction -> rows.add(parseRow(transaction)));
            Cursor cursor = subscription.getCursor();
            rows.addObject().put("type", subscription.isAtEnd() ? "end" : "progress")
                    .put("next_position", cursor.nextPosition()).put("epoch", cursor.epoch());
        } catch (RestoredException error) {
            Cursor cursor = error.getResumeCursor();
            rows.addObject().put("type", "error")
                    .put("resume_position", cursor.nextPosition()).put("resume_epoch", cursor.epoch());
        }
    }

    private static Posting buildPosting(JsonNode fields) {
        Posting posting = Posting.of(fields.get("transaction_id").asText(), fields.get("operation").asText());
        for (String name : (Iterable<String>) fields::fieldNames) {
            posting = switch (name) {
                case "transaction_id", "operation" -> posting;
                case "legs" -> posting.withLegs(convertArray(fields.get(name), leg -> new Leg(
                        leg.get("debit").asLong(), leg.get("credit").asLong(), leg.get("amount").asLong())));
                default -> posting.with(name, fields.get(name).asText());
            };
        }
        return posting;
    }

    private static StatementQuery buildQuery(JsonNode request) {
        JsonNode bounds = request.get("bounds");
        Function<String, Long> findPosition = name -> bounds.has(name) ? bounds.get(name).asLong() : null;
        Function<String, Instant> findTime =
                name -> bounds.has(name) ? OffsetDateTime.parse(bounds.get(name).asText()).toInstant() : null;
        return StatementQuery.of(request.get("account").asLong())
                .withPositions(findPosition.apply("from"), findPosition.apply("to"))
                .withTimes(findTime.apply("since"), findTime.apply("until"));
    }

    private static <T> List<T> convertArray(JsonNode array, Function<JsonNode, T> conversion) {
        List<T> elements = new ArrayList<>();
        array.forEach(element -> elements.add(conversion.apply(element)));
        return elements;
    }

    private static ObjectNode parseBalance(Balance balance) {
        return parseRow(balance).put("position", balance.getPosition());
    }

    private static ObjectNode parseRow(Row row) {
        try {
            return (ObjectNode) MAPPER.readTree(row.toString());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
