package io.lanecast;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** The processes of {@code lanecast local start}. {@code LANECAST_BINARY} names the command; the default is on PATH. */
final class LocalCluster implements AutoCloseable {
    static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);
    static final String BINARY = System.getenv().getOrDefault("LANECAST_BINARY", "lanecast");
    private static final Pattern HTTP_ADDRESS = Pattern.compile("(?m)^http_address = \"(.*)\"");
    private static final Pattern NAME = Pattern.compile("(?m)^name = \"(.*)\"");

    final Path directory;
    final List<URI> addresses = new ArrayList<>();
    /** The node of each address. */
    final List<String> httpNodeNames = new ArrayList<>();
    private final Process process;

    LocalCluster(Path directory) throws IOException {
        this.directory = directory;
        process = new ProcessBuilder(BINARY, "local", "start", "--dir", directory.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT).start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        String firstLine = process.inputReader().readLine();
        assertTrue(firstLine != null && firstLine.startsWith("The cluster is ready"), firstLine);
        for (String table : Files.readString(directory.resolve("cluster.toml")).split("\\[\\[nodes]]")) {
            HTTP_ADDRESS.matcher(table).results().forEach(address -> {
                addresses.add(URI.create("https://" + address.group(1)));
                httpNodeNames.add(NAME.matcher(table).results().findFirst().orElseThrow().group(1));
            });
        }
    }

    Path getCredentials(String clientName) {
        return directory.resolve("clients").resolve(clientName);
    }

    LanecastClient openClient(String clientName) {
        return new LanecastClient(addresses, Credentials.loadDirectory(getCredentials(clientName)), WAIT_TIMEOUT);
    }

    /** Opens {@code first} for bank 1, and the next account for bank 2. Returns the position after them. */
    long openAccounts(long first) {
        try (var operator = openClient("operator")) {
            submitPosted(operator, Posting.openAccounts("open-" + first, first, 1, 1, 1L << 62));
            return submitPosted(operator, Posting.openAccounts("open-" + (first + 1), first + 1, 1, 2, 0)) + 1;
        }
    }

    void signalNode(String name, String signal) throws IOException, InterruptedException {
        JsonNode nodes = Row.MAPPER.readTree(directory.resolve("processes.json").toFile());
        String pid = nodes.findParents("pid").stream().filter(node -> node.get("name").asText().equals(name))
                .findFirst().orElseThrow().get("pid").asText();
        runCommand("sh", "-c", "kill -" + signal + " " + pid);
    }

    String runSubcommand(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(BINARY));
        command.addAll(List.of(arguments));
        command.add("--cluster=" + directory.resolve("cluster.toml"));
        return runCommand(command.toArray(String[]::new));
    }

    @Override
    public void close() {
        process.toHandle().destroy();
        process.onExit().join();
    }

    static String runCommand(String... command) throws IOException, InterruptedException {
        Process child = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
        String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertEquals(0, child.waitFor(), String.join(" ", command) + ": " + output);
        return output;
    }

    /** Returns the position of {@code posting}. */
    static long submitPosted(LanecastClient client, Posting posting) {
        Outcome outcome = client.submit(posting).join();
        assertTrue(outcome.isPosted(), outcome::toString);
        return outcome.findPosition().orElseThrow();
    }

    /** Pays {@code amount} from {@code debit} to the next account, {@code count} times. */
    static List<CompletableFuture<Outcome>> submitTransfers(
            LanecastClient client, String idPrefix, long debit, long amount, int count) {
        List<CompletableFuture<Outcome>> futures = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            futures.add(client.submit(Posting.transfer(idPrefix + "-" + index, debit, debit + 1, amount)));
        }
        return futures;
    }

    static void assertAllPosted(List<CompletableFuture<Outcome>> futures) {
        futures.forEach(future -> assertTrue(future.join().isPosted(), future.join()::toString));
    }

    static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + WAIT_TIMEOUT.toNanos();
        while (!condition.call()) {
            assertTrue(System.nanoTime() - deadline < 0, "timed out until " + description);
            Thread.sleep(10);
        }
    }
}
