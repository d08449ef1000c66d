import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** A single-threaded client of the HTTP API, which repeats a failed request on the next node. */
final class LanecastClient {
    private static final int ATTEMPT_COUNT_MAX = 30;
    /** Above the server's longest deadline. A subscription gets a line about once per second. */
    private static final int READ_TIMEOUT_MS = 30_000;
    private static final int CONNECT_TIMEOUT_MS = 2_000;

    interface LineHandler {
        void handleLine(Map<?, ?> line) throws IOException;
    }

    private interface Attempt<T> {
        T runAttempt() throws IOException;
    }

    private final List<String> urls;
    private final SSLSocketFactory socketFactory;
    private int urlIndex;
    private int failureCount;
    private long retryDelayMs;

    LanecastClient(List<String> urls, Path credentials) throws IOException, GeneralSecurityException {
        this.urls = urls;
        this.socketFactory = loadCredentials(credentials).getSocketFactory();
    }

    /** Returns the acknowledgement of the JSON object `posting`, with its result, or `conflict` or `too_old`. */
    Map<?, ?> submitPosting(String posting) throws IOException, InterruptedException {
        return retryAttempts(() -> {
            Map<?, ?> outcome = postJson("/v1/transactions", posting);
            if (outcome.get("result") != null || List.of("conflict", "too_old").contains(outcome.get("status"))) return outcome;
            throw new IOException("the result is not yet known");
        });
    }

    /** Returns one answer for each of at most 10,000 `ids`. */
    List<?> lookUpIds(List<String> ids) throws IOException, InterruptedException {
        String body = ids.stream().map(Json::quoteString).collect(Collectors.joining(",", "{\"transaction_ids\":[", "]}"));
        return (List<?>) retryAttempts(() -> postJson("/v1/lookups", body)).get("answers");
    }

    /** Returns the query parameters that resume a stream after `line`. */
    static String formatCursor(Map<?, ?> line) {
        return "from=" + line.get("next_position") + "&epoch=" + line.get("epoch");
    }

    /** Passes each line from `start` to `handler`, and resumes after a failure other than a restore. */
    void readStream(String start, boolean follow, LineHandler handler) throws IOException, InterruptedException {
        String[] cursor = {start};
        retryAttempts(() -> {
            InputStream body = sendRequest("/v1/stream?" + cursor[0] + "&follow=" + follow, null);
            try (var lines = new BufferedReader(new InputStreamReader(body, UTF_8))) {
                for (String text; (text = lines.readLine()) != null; failureCount = 0) {
                    Map<?, ?> line = Json.parseObject(text);
                    if (line.get("type").equals("error")) throw new IOException(text);
                    handler.handleLine(line);
                    cursor[0] = formatCursor(line);
                    if (line.get("type").equals("end")) return null;
                }
            }
            throw new IOException("the stream has no end line");
        });
    }

    private <T> T retryAttempts(Attempt<T> attempt) throws IOException, InterruptedException {
        for (failureCount = 0; ; Thread.sleep(retryDelayMs)) {
            try {
                retryDelayMs = 100L * (failureCount + 1);
                return attempt.runAttempt();
            } catch (IOException failure) {
                if (++failureCount == ATTEMPT_COUNT_MAX) throw failure;
                System.err.println("retrying after a failure of " + urls.get(urlIndex) + ": " + failure);
                urlIndex = (urlIndex + 1) % urls.size();
            }
        }
    }

    private Map<?, ?> postJson(String path, String body) throws IOException {
        try (InputStream response = sendRequest(path, body)) {
            return Json.parseObject(new String(response.readAllBytes(), UTF_8));
        }
    }

    /** Throws an IOException if a retry can succeed, and otherwise an IllegalStateException. */
    private InputStream sendRequest(String path, String body) throws IOException {
        // Unlike java.net.http.HttpClient, this class has a timeout for each read of a body.
        var connection = (HttpsURLConnection) URI.create(urls.get(urlIndex) + path).toURL().openConnection();
        connection.setSSLSocketFactory(socketFactory);
        connection.setConnectTimeout(CONNECT_TIMEOUT_MS);
        connection.setReadTimeout(READ_TIMEOUT_MS);
        if (body != null) {
            connection.setDoOutput(true);
            connection.setRequestProperty("Content-Type", "application/json");
            connection.getOutputStream().write(body.getBytes(UTF_8));
        }
        int code = connection.getResponseCode();
        if (code == 200) return connection.getInputStream();
        if (code == 409 || code == 410 && path.equals("/v1/transactions")) return connection.getErrorStream();
        try (InputStream error = connection.getErrorStream()) {
            String message = "HTTP " + code + " " + (error == null ? "" : new String(error.readAllBytes(), UTF_8));
            if (code < 500 && code != 429 && code != 408) throw new IllegalStateException(message);
            retryDelayMs = 1000 * connection.getHeaderFieldLong("Retry-After", 1);
            throw new IOException(message);
        }
    }

    private static SSLContext loadCredentials(Path directory) throws IOException, GeneralSecurityException {
        String keyText = Files.readString(directory.resolve("private-key.pem")).replaceAll("-----[A-Z ]+-----", "");
        var key = KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(keyText)));
        KeyStore identity = createKeyStore();
        identity.setKeyEntry("client", key, new char[0], loadCertificates(directory.resolve("certificate.pem")));
        var keyManagers = KeyManagerFactory.getInstance("PKIX");
        keyManagers.init(identity, new char[0]);

        KeyStore authorities = createKeyStore();
        for (Certificate authority : loadCertificates(directory.resolve("ca.pem"))) {
            authorities.setCertificateEntry("authority-" + authorities.size(), authority);
        }
        var trustManagers = TrustManagerFactory.getInstance("PKIX");
        trustManagers.init(authorities);

        var context = SSLContext.getInstance("TLSv1.3");
        context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
        return context;
    }

    private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
        var store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        return store;
    }

    private static Certificate[] loadCertificates(Path path) throws IOException, GeneralSecurityException {
        try (InputStream file = Files.newInputStream(path)) {
            return CertificateFactory.getInstance("X.509").generateCertificates(file).toArray(new Certificate[0]);
        }
    }
}
