package io.lanecast;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The transactions that a client may read, once each and in order, across failovers. One thread at a time receives;
 * any may close it.
 */
public final class Subscription implements AutoCloseable {
    private final NodePool pool;
    private final long timeoutNs;
    private final boolean follows;
    private final Consumer<Subscription> closeListener;
    private final ByteArrayOutputStream partialLine = new ByteArrayOutputStream();
    private final ArrayDeque<JsonNode> lines = new ArrayDeque<>();
    private Cursor cursor;
    private boolean isAtEnd;
    private volatile boolean isClosed;
    /** The connection, or null. */
    private volatile Connection connection;

    private record Connection(Exchange exchange, ResponseChunks chunks) {
    }

    Subscription(NodePool pool, long timeoutNs, Cursor start, boolean follows, Consumer<Subscription> closeListener) {
        this.pool = pool;
        this.timeoutNs = timeoutNs;
        this.cursor = start;
        this.follows = follows;
        this.closeListener = closeListener;
    }

    /**
     * Returns the next transactions, and advances {@link #getCursor} past them. While there are none, it returns an
     * empty list about once per second. After an exception, the cursor is unchanged and the next call continues there.
     *
     * @throws RestoredException if a restore has changed the order below the cursor
     * @throws HistoryUnavailableException if the cluster no longer has the cursor's position
     * @throws LanecastException if no node has answered within the client's timeout
     */
    public List<Transaction> receiveTransactions() throws InterruptedException {
        if (isAtEnd) {
            return List.of();
        }
        long deadline = System.nanoTime() + timeoutNs;
        Connection current = connection;
        return pool.repeatAttempts(current == null ? null : current.exchange().node, deadline, node -> {
            try {
                return readTransactions(node, deadline);
            } catch (IOException | InterruptedException | RuntimeException error) {
                disconnectNode();
                requireOpen();
                throw error;
            }
        });
    }

    public Cursor getCursor() {
        return cursor;
    }

    /** Returns whether a subscription of {@link LanecastClient#catchUp} has reached the end of the order. */
    public boolean isAtEnd() {
        return isAtEnd;
    }

    /** A waiting or later {@link #receiveTransactions} throws an {@link IllegalStateException}. */
    @Override
    public void close() {
        isClosed = true;
        disconnectNode();
        closeListener.accept(this);
    }

    private void requireOpen() {
        if (isClosed) {
            throw new IllegalStateException("the subscription is closed");
        }
    }

    private void disconnectNode() {
        Connection previous = connection;
        connection = null;
        if (previous != null) {
            previous.chunks().cancel();
            previous.exchange().cancelRequest();
        }
    }

    private List<Transaction> readTransactions(Node node, long deadline) throws IOException, InterruptedException {
        requireOpen();
        Connection source = connection;
        if (source == null || node != source.exchange().node) {
            source = connectNode(node);
        }
        while (lines.isEmpty()) {
            List<ByteBuffer> buffers = node.waitForAnswer(source.exchange(), source.chunks().requestChunk(), deadline);
            for (ByteBuffer buffer : buffers) {
                splitLines(buffer);
            }
        }
        if (lines.peek().has("error")) {
            NodePool.throwError(source.exchange(), new Row(lines.peek()));
        }
        List<Transaction> transactions = new ArrayList<>();
        JsonNode line = null;
        while (!lines.isEmpty() && !lines.peek().has("error")) {
            line = lines.remove();
            if (line.path("type").asText().equals("transaction")) {
                transactions.add(new Transaction(line));
            }
        }
        Row lastLine = new Row(line);
        cursor = new Cursor(lastLine.getLong("next_position"), lastLine.getLong("epoch"));
        isAtEnd = lastLine.getText("type").equals("end");
        return transactions;
    }

    private Connection connectNode(Node node) {
        disconnectNode();
        partialLine.reset();
        lines.clear();
        String path = "stream?from=" + Long.toUnsignedString(cursor.nextPosition())
                + "&epoch=" + Long.toUnsignedString(cursor.epoch()) + "&follow=" + follows;
        // It is stored before the request starts, so that every failure and `close` can cancel it.
        var source = new Connection(new Exchange(node, path, null), new ResponseChunks());
        connection = source;
        requireOpen();
        node.openStream(source.exchange(), source.chunks());
        return source;
    }

    private void splitLines(ByteBuffer buffer) throws IOException {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        int start = 0;
        for (int index = 0; index < bytes.length; index++) {
            if (bytes[index] == '\n') {
                partialLine.write(bytes, start, index - start);
                lines.add(Row.MAPPER.readTree(partialLine.toByteArray()));
                partialLine.reset();
                start = index + 1;
            }
        }
        partialLine.write(bytes, start, bytes.length - start);
    }
}
