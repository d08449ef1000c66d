package io.lanecast;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Reads the directory that the operator gives a client. */
public final class Credentials {
    private Credentials() {
    }

    /** {@code directory} has {@code ca.pem}, {@code certificate.pem}, and {@code private-key.pem} in PKCS #8. */
    public static SSLContext loadDirectory(Path directory) {
        try {
            Certificate[] chain = loadCertificates(directory.resolve("certificate.pem"));
            String keyText = Files.readString(directory.resolve("private-key.pem")).replaceAll("-----[A-Z ]+-----", "");
            var key = KeyFactory.getInstance(chain[0].getPublicKey().getAlgorithm())
                    .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(keyText)));
            KeyStore store = KeyStore.getInstance("PKCS12");
            store.load(null, null);
            for (Certificate authority : loadCertificates(directory.resolve("ca.pem"))) {
                store.setCertificateEntry("authority-" + store.size(), authority);
            }
            var trustManagers = TrustManagerFactory.getInstance("PKIX");
            trustManagers.init(store);
            store.setKeyEntry("client", key, new char[0], chain);
            var keyManagers = KeyManagerFactory.getInstance("PKIX");
            keyManagers.init(store, new char[0]);
            var context = SSLContext.getInstance("TLSv1.3");
            context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException | IllegalArgumentException error) {
            String message = "cannot load the credentials in " + directory + ": " + error;
            throw new LanecastException(Status.INVALID, message, error);
        }
    }

    private static Certificate[] loadCertificates(Path path) throws IOException, GeneralSecurityException {
        try (InputStream file = Files.newInputStream(path)) {
            var certificates = CertificateFactory.getInstance("X.509").generateCertificates(file);
            if (certificates.isEmpty()) {
                throw new IOException(path + " has no certificate");
            }
            return certificates.toArray(new Certificate[0]);
        }
    }
}
