import io.lanecast.Cursor;
import io.lanecast.LanecastClient;
import io.lanecast.LanecastException;
import io.lanecast.Leg;
import io.lanecast.RestoredException;
import io.lanecast.Status;
import io.lanecast.Subscription;
import io.lanecast.Transaction;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;

/**
 * Books the credits to a range of a bank's accounts into PostgreSQL, exactly once: the credits, their totals and the
 * cursor change in one database transaction. It may be killed at any time.
 */
public final class BookCredits {
    private static final String SCHEMA = """
            CREATE TABLE IF NOT EXISTS credits (
                position bigint, leg_index int, client_id bigint NOT NULL, transaction_id bytea NOT NULL,
                account bigint NOT NULL, amount bigint NOT NULL, PRIMARY KEY (position, leg_index));
            CREATE TABLE IF NOT EXISTS credit_totals (account bigint PRIMARY KEY, total numeric NOT NULL);
            CREATE TABLE IF NOT EXISTS credit_cursor (
                id int PRIMARY KEY, next_position bigint NOT NULL, epoch bigint NOT NULL);
            INSERT INTO credit_cursor VALUES (0, 0, 0) ON CONFLICT DO NOTHING""";
    private static final String ADD_TOTALS = """
            INSERT INTO credit_totals SELECT account, sum(amount) FROM credits WHERE position >= ? GROUP BY account
            ON CONFLICT (account) DO UPDATE SET total = credit_totals.total + excluded.total""";
    private static final String REVERSE_CREDITS = """
            WITH removed AS (DELETE FROM credits WHERE position >= ? RETURNING account, amount)
            UPDATE credit_totals SET total = total - lost.amount
            FROM (SELECT account, sum(amount) AS amount FROM removed GROUP BY account) AS lost
            WHERE credit_totals.account = lost.account""";

    private final Connection database;
    private final long firstAccount;
    private final long lastAccount;
    /** The cursor that the database has. */
    private Cursor cursor;

    private BookCredits(Connection database, long firstAccount, long lastAccount) throws SQLException {
        this.database = database;
        this.firstAccount = firstAccount;
        this.lastAccount = lastAccount;
        database.setAutoCommit(false);
        try (var statement = database.createStatement()) {
            statement.execute(SCHEMA);
            // The lock waits for a transaction that a killed predecessor has left in progress.
            var row = statement.executeQuery("SELECT next_position, epoch FROM credit_cursor FOR UPDATE");
            row.next();
            cursor = new Cursor(row.getLong(1), row.getLong(2));
        }
        database.commit();
    }

    public static void main(String[] arguments) throws SQLException, InterruptedException {
        if (arguments.length != 5) {
            System.err.println("usage: BookCredits URL[,URL...] CREDENTIALS JDBC_URL FIRST_ACCOUNT LAST_ACCOUNT");
            System.exit(2);
        }
        List<URI> addresses = Arrays.stream(arguments[0].split(",")).map(URI::create).toList();
        try (var client = new LanecastClient(addresses, Path.of(arguments[1]));
                Connection database = DriverManager.getConnection(arguments[2])) {
            var booker = new BookCredits(
                    database, Long.parseUnsignedLong(arguments[3]), Long.parseUnsignedLong(arguments[4]));
            while (true) {
                booker.followOrder(client);
            }
        }
    }

    /** Returns after a restore or an outage. */
    private void followOrder(LanecastClient client) throws SQLException, InterruptedException {
        try (Subscription subscription = client.subscribe(cursor)) {
            while (true) {
                List<Transaction> transactions = subscription.receiveTransactions();
                if (!subscription.getCursor().equals(cursor)) {
                    bookTransactions(transactions, subscription.getCursor());
                }
            }
        } catch (RestoredException restored) {
            System.err.println(restored.getMessage());
            moveCursor(restored.getResumeCursor());
            executeUpdate(REVERSE_CREDITS, cursor.nextPosition());
            database.commit();
        } catch (LanecastException error) {
            if (error.getStatus() != Status.UNAVAILABLE) {
                throw error;
            }
            System.err.println("retrying: " + error.getMessage());
        }
    }

    private void bookTransactions(List<Transaction> transactions, Cursor end) throws SQLException {
        long startPosition = cursor.nextPosition();
        moveCursor(end);
        try (var insertion = database.prepareStatement("INSERT INTO credits VALUES (?, ?, ?, ?, ?, ?)")) {
            for (Transaction transaction : transactions) {
                List<Leg> legs = transaction.listPostedLegs();
                for (int index = 0; index < legs.size(); index++) {
                    Leg leg = legs.get(index);
                    if (Long.compareUnsigned(leg.credit(), firstAccount) >= 0
                            && Long.compareUnsigned(leg.credit(), lastAccount) <= 0) {
                        insertion.setLong(1, transaction.getPosition());
                        insertion.setInt(2, index);
                        insertion.setLong(3, transaction.getClientId());
                        insertion.setBytes(4, transaction.getBytes("transaction_id"));
                        insertion.setLong(5, leg.credit());
                        insertion.setLong(6, leg.amount());
                        insertion.addBatch();
                    }
                }
            }
            insertion.executeBatch();
        }
        executeUpdate(ADD_TOTALS, startPosition);
        database.commit();
    }

    /** Fails if another instance has moved the cursor, so that two never book the same credit. */
    private void moveCursor(Cursor next) throws SQLException {
        String sql = "UPDATE credit_cursor SET next_position = ?, epoch = ? WHERE next_position = ? AND epoch = ?";
        if (executeUpdate(sql, next.nextPosition(), next.epoch(), cursor.nextPosition(), cursor.epoch()) != 1) {
            throw new SQLException("another instance has moved the cursor from " + cursor);
        }
        cursor = next;
    }

    private int executeUpdate(String sql, long... parameters) throws SQLException {
        try (var statement = database.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setLong(index + 1, parameters[index]);
            }
            return statement.executeUpdate();
        }
    }
}
