package io.lanecast;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;

/** An HTTPS server on the loopback address, with handlers in place of a node's endpoints. */
final class MockNode implements AutoCloseable {
    static final String UNAVAILABLE = "{\"status\":\"unavailable\",\"error\":\"cut off\"}\n";

    /** Answers one request. */
    interface Handler {
        void handleRequest(HttpExchange exchange) throws IOException, InterruptedException;
    }

    final URI address;
    final AtomicInteger activeRequestCount = new AtomicInteger();
    private final HttpsServer server;
    private final ExecutorService threads = Executors.newCachedThreadPool();

    MockNode(SSLContext tls) throws IOException {
        server = HttpsServer.create(new InetSocketAddress("127.0.0.1", 0), 1024);
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        server.setExecutor(threads);
        server.start();
        address = URI.create("https://127.0.0.1:" + server.getAddress().getPort());
        addEndpoint("identity", exchange -> sendAnswer(exchange, 200, "{}"));
    }

    /** Returns the number of the endpoint's requests. */
    AtomicInteger addEndpoint(String path, Handler handler) {
        var requestCount = new AtomicInteger();
        server.createContext("/v1/" + path, exchange -> {
            requestCount.incrementAndGet();
            activeRequestCount.incrementAndGet();
            try (exchange) {
                handler.handleRequest(exchange);
            } catch (InterruptedException error) {
                throw new IOException(error);
            } finally {
                activeRequestCount.decrementAndGet();
            }
        });
        return requestCount;
    }

    static void sendAnswer(HttpExchange exchange, int code, String body) throws IOException {
        exchange.getRequestBody().readAllBytes();
        byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
        exchange.sendResponseHeaders(code, bytes.length);
        exchange.getResponseBody().write(bytes);
    }

    /** Answers that each posting of the batch {@code request} is posted. */
    static void postBatch(HttpExchange exchange, byte[] request) throws IOException {
        var answer = Row.MAPPER.createObjectNode();
        var outcomes = answer.putArray("outcomes");
        Row.MAPPER.readTree(request).get("transactions").forEach(posting -> outcomes.addObject()
                .put("status", "ordered").put("result", "posted").set("transaction_id", posting.get("transaction_id")));
        sendAnswer(exchange, 200, answer.toString());
    }

    static void postBatch(HttpExchange exchange) throws IOException {
        postBatch(exchange, exchange.getRequestBody().readAllBytes());
    }

    /** Writes a line every 20 ms, until the client closes the connection. Requires that the headers are sent. */
    static void writeProgress(HttpExchange exchange) throws IOException, InterruptedException {
        while (true) {
            String line = "{\"type\":\"progress\",\"next_position\":\"0\",\"epoch\":\"0\"}\n";
            exchange.getResponseBody().write(line.getBytes(StandardCharsets.UTF_8));
            exchange.getResponseBody().flush();
            Thread.sleep(20);
        }
    }

    static void streamProgress(HttpExchange exchange) throws IOException, InterruptedException {
        exchange.sendResponseHeaders(200, 0);
        writeProgress(exchange);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        server.stop(0);
    }
}
