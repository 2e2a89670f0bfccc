package dev.weft.server.cli;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Properties;

/** A gateway, and who talks to it. */
public record Gateway(URI uri, String user, String schema) {
    public static final int DEFAULT_PORT = 8080;

    private static final int CONNECT_TIMEOUT_MILLIS = 5000;

    public static Gateway onThisMachine(int port) {
        return new Gateway(URI.create("http://127.0.0.1:" + port), System.getProperty("user.name"), "main");
    }

    /** The driver would retry a closed port for minutes, so knock first. */
    public void checkReachable() {
        int port = uri.getPort() >= 0 ? uri.getPort() : uri.getScheme().equals("https") ? 443 : 80;
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(uri.getHost(), port), CONNECT_TIMEOUT_MILLIS);
        } catch (IOException e) {
            throw new CommandException("cannot reach a gateway at " + uri + " (" + e.getMessage() + ")", e);
        }
    }

    public Optional<String> password() {
        return Optional.ofNullable(System.getenv("WEFT_PASSWORD"));
    }

    public Connection connect() throws SQLException {
        checkReachable();
        var properties = new Properties();
        properties.setProperty("user", user);
        properties.setProperty("source", "weft");
        properties.setProperty("SSL", String.valueOf(uri.getScheme().equals("https")));
        password().ifPresent(password -> properties.setProperty("password", password));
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
