package dev.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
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
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/**
 * A gateway's address, and the user who talks to it.
 *
 * @param certificate the one to trust, in place of this machine's usual authorities
 * @param patienceSeconds for how long the gateway may give no sign of life: see {@link GatewayWatchdog}
 */
public record Gateway(
        URI uri,
        String user,
        String schema,
        Optional<String> password,
        Optional<Path> certificate,
        int patienceSeconds) {
    public static final int DEFAULT_PORT = 8080;
    static final int DEFAULT_PATIENCE_SECONDS = 30;

    private static final int CONNECT_TIMEOUT_MILLIS = 5000;

    public static Gateway onThisMachine(int port) {
        return new Gateway(
                URI.create("http://127.0.0.1:" + port),
                System.getProperty("user.name"),
                "main",
                Optional.empty(),
                Optional.empty(),
                DEFAULT_PATIENCE_SECONDS);
    }

    public Gateway withPatience(int seconds) {
        return new Gateway(uri, user, schema, password, certificate, seconds);
    }

    Socket open() {
        boolean tls = uri.getScheme().equals("https");
        int port = uri.getPort() >= 0 ? uri.getPort() : tls ? 443 : 80;
        var socket = new Socket();
        try {
            socket.connect(new InetSocketAddress(uri.getHost(), port), CONNECT_TIMEOUT_MILLIS);
            return tls ? secured(socket, port) : socket;
        } catch (IOException e) {
            throw unreachable(socket, e);
        }
    }

    /** Closes the socket, and returns the error that says that the gateway cannot be reached. */
    GatewayLost unreachable(Socket socket, IOException failure) {
        try {
            socket.close();
        } catch (IOException e) {
            failure.addSuppressed(e);
        }
        return new GatewayLost("cannot reach a gateway at " + uri + " (" + failure.getMessage() + ")", failure);
    }

    /** A client for the requests that are not SQL. It trusts the same certificate as the JDBC connection. */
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

    private Socket secured(Socket plain, int port) throws IOException {
        var sockets = certificate.map(file -> trusting(file).getSocketFactory()).orElseGet(() ->
                (SSLSocketFactory) SSLSocketFactory.getDefault());
        try {
            var socket = (SSLSocket) sockets.createSocket(plain, uri.getHost(), port, true);
            socket.setSoTimeout(Ints.saturatedCast(patienceSeconds * 1000L));
            socket.startHandshake();
            return socket;
        } catch (SSLException e) {
            throw new GatewayLost(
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
        // The driver would retry a closed port or a failed handshake for minutes, so first check that the gateway
        // answers.
        new GatewayWatchdog(this).close();
        var properties = new Properties();
        properties.setProperty("user", user);
        properties.setProperty("source", "weft");
        properties.setProperty("sessionProperties", "training_as_updates:false");
        properties.setProperty("SSL", String.valueOf(uri.getScheme().equals("https")));
        password.ifPresent(text -> properties.setProperty("password", text));
        certificate.ifPresent(file -> properties.setProperty("SSLTrustStorePath", file.toString()));
        return DriverManager.getConnection("jdbc:trino://" + uri.getAuthority() + "/weft/" + schema, properties);
    }

    /** Whether the failure is a lost connection, in which case the statement may or may not have taken effect. */
    public static boolean isLostConnection(SQLException failure) {
        return !String.valueOf(failure.getMessage()).startsWith("Query failed")
                && (Throwables.getRootCause(failure) instanceof IOException || isForgotten(failure));
    }

    /** Whether the driver got no further reply to a statement that had been taken up. After a break, a busy gateway may no longer know it. */
    private static boolean isForgotten(SQLException failure) {
        return Throwables.getCausalChain(failure).stream()
                .anyMatch(cause -> String.valueOf(cause.getMessage()).startsWith("Error fetching next"));
    }

    /** In what way a connection was lost. */
    static String lossOf(SQLException failure) {
        Throwable cause = Throwables.getRootCause(failure);
        return cause instanceof IOException
                ? CommandException.describe(cause)
                : "it no longer answers for this statement";
    }

    /** The server's own words, without the driver's wrapping. */
    public static String describe(SQLException failure) {
        return isLostConnection(failure)
                ? "lost the connection to the gateway (" + lossOf(failure) + ")"
                : String.valueOf(failure.getMessage()).replaceFirst("^Query failed \\(#\\w+\\): ", "");
    }
}
