package dev.weft.faults.client;

import dev.weft.harness.Distribution;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import okhttp3.OkHttpClient;

/** What a client needs where passwords are asked. */
public record Login(String user, String password, Path certificate) {
    /** The login of the first administrator, with the certificate kept in the folder. */
    public static Login fromSecret(Path secret, Path folder) throws IOException {
        return new Login(
                "admin",
                credentials("password", secret).strip(),
                Files.writeString(folder.resolve("weft.pem"), credentials("certificate", secret)));
    }

    private static String credentials(String what, Path secret) {
        return Distribution.weft("credentials", what, "--secret-file=" + secret)
                .orThrow()
                .out();
    }

    /** For connections that trust the gateways' certificate. */
    public SocketFactory sockets() {
        return trusting(new OkHttpClient()).sslSocketFactory();
    }

    OkHttpClient trusting(OkHttpClient client) {
        try (InputStream pem = Files.newInputStream(certificate)) {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            trusted.setCertificateEntry(
                    "weft", CertificateFactory.getInstance("X.509").generateCertificate(pem));
            var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            managers.init(trusted);
            var tls = SSLContext.getInstance("TLS");
            tls.init(null, managers.getTrustManagers(), null);
            return client.newBuilder()
                    .sslSocketFactory(tls.getSocketFactory(), (X509TrustManager) managers.getTrustManagers()[0])
                    .build();
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("Cannot trust " + certificate, e);
        }
    }
}
