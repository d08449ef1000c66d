import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** A bank that pays each transfer exactly once, at whatever point its process is killed. */
public final class Bank {
    private static final String USAGE = """
        usage: Bank URL[,URL...] CREDENTIALS_DIRECTORY STATE_DIRECTORY COMMAND
          pay ID DEBIT CREDIT AMOUNT   store a transfer, then submit it
          recover                      finish the stored transfers
          catch-up, follow             print the transactions after the stored position
        -Dcrash=before-submit or -Dcrash=after-submit halts `pay` at that point.""";
    private static final int LOOK_UP_ID_COUNT_MAX = 10_000;

    private final LanecastClient client;
    private final Path stateDirectory;
    /** One file per transfer without a recorded outcome. Its name is the ID in hex. */
    private final Path pendingDirectory;

    private Bank(LanecastClient client, Path stateDirectory) throws IOException {
        this.client = client;
        this.stateDirectory = stateDirectory;
        this.pendingDirectory = Files.createDirectories(stateDirectory.resolve("pending"));
        syncPath(stateDirectory);
    }

    public static void main(String[] arguments) throws Exception {
        if (arguments.length < 4 || arguments.length != (arguments[3].equals("pay") ? 8 : 4)) exitWithUsage();
        var client = new LanecastClient(List.of(arguments[0].split(",")), Path.of(arguments[1]));
        var bank = new Bank(client, Path.of(arguments[2]));
        switch (arguments[3]) {
            case "pay" -> bank.payTransfer(arguments[4], arguments[5], arguments[6], arguments[7]);
            case "recover" -> bank.recoverTransfers();
            case "catch-up", "follow" -> bank.printTransactions(arguments[3].equals("follow"));
            default -> exitWithUsage();
        }
    }

    private void payTransfer(String id, String debit, String credit, String amount) throws Exception {
        int idBytes = id.getBytes(UTF_8).length;
        if (idBytes < 1 || idBytes > 64) throw new IllegalArgumentException("the ID must have 1 to 64 bytes");
        // The JVM decodes each byte that is invalid in the locale as U+FFFD, so different IDs would become equal.
        if (id.contains("\uFFFD")) throw new IllegalArgumentException("the ID is not valid in the locale's encoding");
        String posting = """
            {"transaction_id":%s,"operation":"transfer","debit":"%s","credit":"%s","amount":"%s"}"""
            .formatted(Json.quoteString(id), validateInteger(debit), validateInteger(credit), validateInteger(amount));
        Path path = getPendingPath(id);
        if (Files.exists(path) && !Files.readString(path).equals(posting)) {
            throw new IllegalArgumentException("another transfer with id=" + id + " is pending");
        }
        // The ID and the payload must be durable before the first attempt.
        writeDurably(path, posting);
        crashIfRequested("before-submit");
        Map<?, ?> outcome = client.submitPosting(posting);
        crashIfRequested("after-submit");
        recordOutcome(id, outcome);
    }

    /** A look-up does not compare payloads, so this requires that no ID is used for two transfers. */
    private void recoverTransfers() throws Exception {
        for (List<String> ids; !(ids = listPendingIds()).isEmpty(); ) {
            for (Object element : client.lookUpIds(ids)) {
                Map<?, ?> answer = (Map<?, ?>) element;
                String id = (String) answer.get("transaction_id");
                System.out.println(id + " is " + answer.get("status"));
                // Only a result is conclusive. An earlier attempt may still be in transit.
                if (answer.get("result") == null) answer = client.submitPosting(Files.readString(getPendingPath(id)));
                recordOutcome(id, answer);
            }
        }
    }

    private void recordOutcome(String id, Map<?, ?> outcome) throws IOException {
        if (outcome.get("status").equals("too_old")) {
            Path path = stateDirectory.resolve("expired-" + getPendingPath(id).getFileName());
            System.out.println(id + " is too_old and may have been paid; reconcile " + path + " with a statement");
            Files.move(getPendingPath(id), path, StandardCopyOption.ATOMIC_MOVE);
            return;
        }
        Object result = outcome.get("result") == null ? outcome.get("status") : outcome.get("result");
        System.out.println(id + " at position " + outcome.get("position") + ": " + result);
        Files.delete(getPendingPath(id));
    }

    /** A real bank stores each effect, `next_position` and `epoch` in one database transaction. */
    private void printTransactions(boolean follow) throws Exception {
        Path cursor = stateDirectory.resolve("cursor");
        client.readStream(Files.exists(cursor) ? Files.readString(cursor) : "from=0", follow, line -> {
            if (line.get("type").equals("transaction")) {
                System.out.println(line.get("position") + " client=" + line.get("client_id")
                    + " id=" + Json.quoteString((String) line.get("transaction_id")) + " " + line.get("result"));
            }
            writeDurably(cursor, LanecastClient.formatCursor(line));
        });
    }

    private Path getPendingPath(String id) {
        return pendingDirectory.resolve(HexFormat.of().formatHex(id.getBytes(UTF_8)));
    }

    private List<String> listPendingIds() throws IOException {
        try (var paths = Files.list(pendingDirectory)) {
            return paths.map(path -> new String(HexFormat.of().parseHex(path.getFileName().toString()), UTF_8))
                .sorted().limit(LOOK_UP_ID_COUNT_MAX).toList();
        }
    }

    private void writeDurably(Path path, String text) throws IOException {
        Path temporaryPath = Files.writeString(Files.createTempFile(stateDirectory, null, null), text);
        syncPath(temporaryPath);
        syncPath(Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE).getParent());
    }

    private static void syncPath(Path path) throws IOException {
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static String validateInteger(String text) {
        return Long.toUnsignedString(Long.parseUnsignedLong(text));
    }

    private static void crashIfRequested(String point) {
        if (point.equals(System.getProperty("crash"))) Runtime.getRuntime().halt(137);
    }

    private static void exitWithUsage() {
        System.err.println(USAGE);
        System.exit(2);
    }
}
