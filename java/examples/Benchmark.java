import io.lanecast.LanecastClient;
import io.lanecast.Posting;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** Submits transfers as bank 1 of a local cluster as fast as it can, and checks each outcome and balance. */
public final class Benchmark {
    private static final int ACCOUNT_COUNT = 10_000;

    private Benchmark() {
    }

    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length != 3) {
            System.err.println("usage: Benchmark URL[,URL...] CLUSTER_DIRECTORY PAYMENT_COUNT");
            System.exit(2);
        }
        List<URI> addresses = Arrays.stream(arguments[0].split(",")).map(URI::create).toList();
        Path clients = Path.of(arguments[1], "clients");
        int paymentCount = Integer.parseInt(arguments[2]);
        Random random = ThreadLocalRandom.current();
        long first = random.nextLong(1L << 40, 1L << 50);
        long[] expectedBalances = new long[ACCOUNT_COUNT];
        var postedCount = new LongAdder();
        try (var operator = new LanecastClient(addresses, clients.resolve("operator"))) {
            operator.submit(Posting.openAccounts("open-" + first, first, ACCOUNT_COUNT, 1, 1L << 60)).join();
            long startTime = System.nanoTime();
            try (var bank = new LanecastClient(addresses, clients.resolve("bank-1"))) {
                for (int index = 0; index < paymentCount; index++) {
                    // The lowest accounts are by far the busiest.
                    int debit = (int) Math.pow(ACCOUNT_COUNT, random.nextDouble()) - 1;
                    int credit = (debit + random.nextInt(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT;
                    long amount = random.nextLong(1, 1_000_000);
                    expectedBalances[debit] -= amount;
                    expectedBalances[credit] += amount;
                    String id = new UUID(random.nextLong(), random.nextLong()).toString();
                    bank.submit(Posting.transfer(id, first + debit, first + credit, amount))
                            .thenAccept(outcome -> postedCount.add(outcome.isPosted() ? 1 : 0));
                }
            }
            double durationS = (System.nanoTime() - startTime) / 1e9;
            long[] balances = new long[ACCOUNT_COUNT];
            operator.readAccounts(row -> {
                if (row.getAccount() >= first && row.getAccount() < first + ACCOUNT_COUNT) {
                    balances[(int) (row.getAccount() - first)] = row.getBalance();
                }
            });
            if (postedCount.sum() != paymentCount || !Arrays.equals(balances, expectedBalances)) {
                throw new IllegalStateException("a balance is wrong, or posted_count=" + postedCount + " is");
            }
            double cpuS = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
            System.out.printf("%.0f payments/s, duration_s=%.1f, cpu_s=%.1f%n",
                    paymentCount / durationS, durationS, cpuS);
        }
    }
}
