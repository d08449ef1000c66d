package io.lanecast;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.URI;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Flow;
import org.junit.jupiter.api.Test;

/** What the HTTP client gets when it subscribes to a request's body. No request is sent. */
class ExchangeTest {
    private final Exchange exchange = new Exchange(
            new Node(HttpClient.newHttpClient(), URI.create("https://127.0.0.1:1")), "batches", new byte[] {'{', '}'});

    private String readBody() {
        var body = new CompletableFuture<String>();
        exchange.publishBody(new Flow.Subscriber<>() {
            private final StringBuilder text = new StringBuilder();

            @Override
            public void onSubscribe(Flow.Subscription subscription) {
                subscription.request(Long.MAX_VALUE);
            }

            @Override
            public void onNext(ByteBuffer buffer) {
                text.append(StandardCharsets.UTF_8.decode(buffer));
            }

            @Override
            public void onError(Throwable error) {
                body.completeExceptionally(error);
            }

            @Override
            public void onComplete() {
                body.complete(text.toString());
            }
        }, 2);
        return body.join();
    }

    @Test
    void sentBodyIsNeitherRepeatedNorWithdrawn() {
        assertEquals("{}", readBody());
        assertThrows(CompletionException.class, this::readBody);
        assertFalse(exchange.withdrawBody());
    }

    @Test
    void withdrawnBodyIsNeverSent() {
        assertTrue(exchange.withdrawBody());
        assertEquals("\0\0", readBody());
        assertEquals("\0\0", readBody());
    }
}
