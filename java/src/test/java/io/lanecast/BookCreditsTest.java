package io.lanecast;

import static io.lanecast.LocalCluster.assertAllPosted;
import static io.lanecast.LocalCluster.runCommand;
import static io.lanecast.LocalCluster.submitTransfers;
import static io.lanecast.LocalCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code examples/BookCredits.java} as a process, on the empty database of {@code pg_virtualenv}. */
@Timeout(240)
@EnabledIfEnvironmentVariable(named = "LANECAST_TEST_JDBC_URL", matches = ".+")
class BookCreditsTest {
    private static final String JDBC_URL = System.getenv("LANECAST_TEST_JDBC_URL");
    private static final String CLASS_PATH = System.getProperty("java.class.path");
    private static final int BURST_COUNT = 3000;

    @TempDir
    private Path directory;
    private Connection database;
    private Process booker;

    @AfterEach
    void killBooker() {
        if (booker != null) {
            booker.destroyForcibly().onExit().join();
        }
    }

    private void startBooker(LocalCluster cluster) throws Exception {
        String urls = cluster.addresses.stream().map(URI::toString).collect(Collectors.joining(","));
        booker = new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp", CLASS_PATH + File.pathSeparator + directory, "BookCredits",
                urls, cluster.getCredentials("bank-2").toString(), JDBC_URL, "2", "2")
                .redirectError(ProcessBuilder.Redirect.INHERIT).start();
    }

    private long queryNumber(String sql) throws SQLException {
        try (var statement = database.createStatement(); var row = statement.executeQuery(sql)) {
            return row.next() ? row.getLong(1) : 0;
        }
    }

    /** Compares the database with the ledger's statement, row by row. */
    private void assertBooked(LocalCluster cluster, long expectedTotal) throws Exception {
        List<String> expected = new ArrayList<>();
        try (var payee = cluster.openClient("bank-2")) {
            payee.readStatement(StatementQuery.of(2), page -> page.getEntries().stream()
                    .filter(entry -> entry.getLong("amount") > 0).forEach(entry -> expected.add(
                            entry.getText("position") + entry.getText("transaction_id") + entry.getText("amount"))));
        }
        waitUntil("total=" + expectedTotal, () -> queryNumber("SELECT total FROM credit_totals") == expectedTotal);
        List<String> actual = new ArrayList<>();
        String sql = "SELECT position || convert_from(transaction_id, 'UTF8') || amount FROM credits ORDER BY position";
        try (var statement = database.createStatement(); var rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                actual.add(rows.getString(1));
            }
        }
        assertTrue(expected.equals(actual), "expected_count=" + expected.size() + ", actual_count=" + actual.size());
    }

    /** Kills the example after it has written a batch's credits, and before it has committed them. */
    private void killBookerWithinTransaction(LanecastClient payer) throws Exception {
        try (Connection blocker = DriverManager.getConnection(JDBC_URL); var statement = blocker.createStatement()) {
            blocker.setAutoCommit(false);
            statement.execute("SELECT total FROM credit_totals FOR UPDATE");
            assertAllPosted(submitTransfers(payer, "uncommitted", 1, 1, BURST_COUNT));
            waitUntil("the example is blocked",
                    () -> queryNumber("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0);
            killBooker();
        }
    }

    private static long[] fetchCommitIndexes(LocalCluster cluster) throws Exception {
        var status = new Row(Row.MAPPER.readTree(cluster.runSubcommand("status", "--json", "--timeout=30")));
        return status.getRows("lanes").stream().mapToLong(lane -> lane.getLong("commit_index")).toArray();
    }

    /** A restore keeps only the positions that the logs state, a few entries after their batches. */
    private static void waitUntilPositionsAreLogged(LocalCluster cluster) throws Exception {
        long[] start = fetchCommitIndexes(cluster);
        waitUntil("each lane has 50 further entries", () -> {
            long[] current = fetchCommitIndexes(cluster);
            return IntStream.range(0, start.length).allMatch(lane -> current[lane] >= start[lane] + 50);
        });
    }

    @Test
    void creditsAreBookedOnceAcrossKillsAndARestore() throws Exception {
        assertEquals(0, ToolProvider.getSystemJavaCompiler().run(null, null, null, "-cp", CLASS_PATH,
                "-d", directory.toString(), "examples/BookCredits.java", "examples/Benchmark.java"));
        database = DriverManager.getConnection(JDBC_URL);
        Path clusterDirectory = directory.resolve("cluster");
        String nodes = clusterDirectory.resolve("nodes").toString();
        String backup = directory.resolve("backup").toString();
        try (var cluster = new LocalCluster(clusterDirectory); var payer = cluster.openClient("bank-1")) {
            cluster.openAccounts(1);
            startBooker(cluster);
            assertAllPosted(submitTransfers(payer, "first", 1, 1, BURST_COUNT));
            waitUntil("the tables exist", () -> queryNumber("SELECT count(to_regclass('credit_totals'))") == 1);
            assertBooked(cluster, BURST_COUNT);
            killBookerWithinTransaction(payer);
            assertEquals(BURST_COUNT, queryNumber("SELECT count(*) FROM credits"));

            startBooker(cluster);
            var futures = submitTransfers(payer, "concurrent", 1, 1, BURST_COUNT);
            waitUntil("a batch is booked", () -> queryNumber("SELECT count(*) FROM credits") > BURST_COUNT);
            killBooker();
            startBooker(cluster);
            assertAllPosted(futures);
            assertBooked(cluster, 3 * BURST_COUNT);
            waitUntilPositionsAreLogged(cluster);
        }
        runCommand("cp", "-a", nodes, backup);
        var stoppedCluster = new LocalCluster(clusterDirectory);
        try (stoppedCluster; var payer = stoppedCluster.openClient("bank-1")) {
            assertAllPosted(submitTransfers(payer, "lost", 1, 1000, 100));
            assertBooked(stoppedCluster, 3 * BURST_COUNT + 100_000);
        }
        runCommand("rm", "-r", nodes);
        runCommand("mv", backup, nodes);
        stoppedCluster.runSubcommand("restore", "--new-epoch");

        // The running example reverses the lost credits. Half of them are paid again, at other positions.
        try (var cluster = new LocalCluster(clusterDirectory); var payer = cluster.openClient("bank-1")) {
            assertAllPosted(submitTransfers(payer, "new", 1, 7, 200));
            assertAllPosted(submitTransfers(payer, "lost", 1, 1000, 50));
            assertBooked(cluster, 3 * BURST_COUNT + 1400 + 50_000);
            killBooker();
            startBooker(cluster);
            assertAllPosted(submitTransfers(payer, "last", 1, 1, 1));
            assertBooked(cluster, 3 * BURST_COUNT + 1400 + 50_000 + 1);
        }
    }
}
