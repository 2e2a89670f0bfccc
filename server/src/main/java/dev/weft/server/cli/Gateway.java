package dev.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import io.airlift.security.pem.PemReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Base64;
import java.util.Optional;
import java.util.Properties;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/**
 * A gateway, and who talks to it.
 *
 * @param certificate the one to trust, in place of this machine's usual authorities
 */
public record Gateway(URI uri, String user, String schema, Optional<String> password, Optional<Path> certificate) {
    public static final int DEFAULT_PORT = 8080;

    private static final int CONNECT_TIMEOUT_MILLIS = 5000;
    private static final int HANDSHAKE_TIMEOUT_MILLIS = 30_000;

    public static Gateway onThisMachine(int port) {
        return new Gateway(
                URI.create("http://127.0.0.1:" + port),
                System.getProperty("user.name"),
                "main",
                Optional.empty(),
                Optional.empty());
    }

    /** The driver would retry a closed port for minutes, so knock first. */
    public void checkReachable() {
        int port = uri.getPort() >= 0 ? uri.getPort() : uri.getScheme().equals("https") ? 443 : 80;
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(uri.getHost(), port), CONNECT_TIMEOUT_MILLIS);
            if (uri.getScheme().equals("https")) {
                checkTls(socket, port);
            }
        } catch (IOException e) {
            throw new CommandException("cannot reach a gateway at " + uri + " (" + e.getMessage() + ")", e);
        }
    }

    /** For what is not SQL. It trusts the same certificate. */
    public HttpClient httpClient() {
        HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        certificate.map(Gateway::trusting).ifPresent(client::sslContext);
        return client.build();
    }

    /** A request that is signed in as this user. */
    public HttpRequest.Builder request(String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(uri.resolve(path)).header("X-Trino-User", user);
        password.map(text -> Base64.getEncoder().encodeToString((user + ":" + text).getBytes(UTF_8)))
                .ifPresent(credentials -> request.header("Authorization", "Basic " + credentials));
        return request;
    }

    private static SSLContext trusting(Path certificate) {
        try {
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(PemReader.loadTrustStore(certificate.toFile()));
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new CommandException("cannot read a certificate from " + certificate, e);
        }
    }

    /** The driver would retry a failed handshake for minutes too. */
    private void checkTls(Socket plain, int port) {
        var sockets = certificate.map(file -> trusting(file).getSocketFactory()).orElseGet(() ->
                (SSLSocketFactory) SSLSocketFactory.getDefault());
        try (var socket = (SSLSocket) sockets.createSocket(plain, uri.getHost(), port, true)) {
            socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
            socket.startHandshake();
        } catch (IOException e) {
            throw new CommandException(
                    Throwables.getRootCause(e) instanceof GeneralSecurityException
                            ? "the certificate of " + uri + " is not trusted; give the cluster's with --certificate"
                            : "cannot speak TLS with " + uri + " (" + e.getMessage() + ")",
                    e);
        }
    }

    @Override
    public String toString() {
        return user + " at " + uri;
    }

    public Connection connect() throws SQLException {
        checkReachable();
        var properties = new Properties();
        properties.setProperty("user", user);
        properties.setProperty("source", "weft");
        properties.setProperty("SSL", String.valueOf(uri.getScheme().equals("https")));
        password.ifPresent(text -> properties.setProperty("password", text));
        certificate.ifPresent(file -> properties.setProperty("SSLTrustStorePath", file.toString()));
        return DriverManager.getConnection("jdbc:trino://" + uri.getAuthority() + "/weft/" + schema, properties);
    }

    /** If so, the statement may or may not have taken effect. */
    public static boolean isLostConnection(SQLException failure) {
        return !String.valueOf(failure.getMessage()).startsWith("Query failed")
                && Throwables.getRootCause(failure) instanceof IOException;
    }

    /** The server's own words, without the driver's wrapping. */
    public static String describe(SQLException failure) {
        return isLostConnection(failure)
                ? "lost the connection to the gateway ("
                        + Throwables.getRootCause(failure).getMessage() + ")"
                : String.valueOf(failure.getMessage()).replaceFirst("^Query failed \\(#\\w+\\): ", "");
    }
}
