package dev.weft.faults.client;

import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.sql.Timestamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import jdk.net.ExtendedSocketOptions;
import okhttp3.Credentials;
import okhttp3.Interceptor;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import okhttp3.Request;
import okhttp3.Response;

/**
 * A gateway, under the name by which faults refer to it, and the three ways to talk to it: JDBC, HTTP and {@code weft}.
 *
 * @param trustedUser the user's name where no password is asked
 * @param sharesResults whether queries have a client's defaults. Otherwise each is computed anew, and so reads its files
 * @param onShortcut is given each statement that was answered without a query
 */
public record Gateway(
        String name,
        URI url,
        Optional<Login> login,
        String trustedUser,
        boolean sharesResults,
        Consumer<String> onShortcut) {
    /** The time limit for connecting. Left alone, the driver tries a dead or frozen gateway for two minutes. */
    private static final Duration CONNECTING = Duration.ofSeconds(8);

    private static final int PROBE_SECONDS = 5;

    /**
     * The setting for half of the statements that share no results. Ours are so small that a gateway would otherwise run
     * them alone, out of most faults' way.
     */
    private static final String ON_ALL_NODES = "&sessionProperties=small_queries_on_gateway:false";

    /**
     * This client has no limit on reading and never asks twice, so a gateway that lives and does not answer shows as a
     * hang.
     */
    private static final OkHttpClient HTTP = new OkHttpClient.Builder()
            .protocols(List.of(Protocol.HTTP_1_1))
            .connectTimeout(CONNECTING)
            .readTimeout(Duration.ZERO)
            .retryOnConnectionFailure(false)
            .addNetworkInterceptor(Gateway::probing)
            .build();

    public Gateway(String name, URI url, Optional<Login> login) {
        this(name, url, login, System.getProperty("user.name"), false, _ -> {});
    }

    public Gateway as(String user, String password) {
        return new Gateway(
                name,
                url,
                login.map(own -> new Login(user, password, own.certificate())),
                trustedUser,
                sharesResults,
                onShortcut);
    }

    /** Queues go by the user's name, and the manual warns against sharing one. So each client has its own, where any will do. */
    Gateway usedBy(String client) {
        return new Gateway(name, url, login, client, sharesResults, onShortcut);
    }

    Gateway sharing(Consumer<String> onShortcut) {
        return new Gateway(name, url, login, trustedUser, true, onShortcut);
    }

    public List<List<String>> query(String text) {
        String jdbcUrl = "jdbc:trino://%s/weft/main?timeout=%ds".formatted(url.getAuthority(), CONNECTING.toSeconds())
                + login.map(own -> "&SSL=true&SSLTrustStorePath=" + own.certificate() + "&password=" + own.password())
                        .orElse("")
                + (!sharesResults && ThreadLocalRandom.current().nextBoolean() ? ON_ALL_NODES : "");
        try (Sql sql = sharesResults ? Sql.connectSharing(jdbcUrl, user()) : Sql.connect(jdbcUrl, user())) {
            List<List<Object>> rows = sql.rows(text);
            if (sql.tookShortcut()) {
                onShortcut.accept(text);
            }
            return rows.stream()
                    .map(row -> row.stream().map(Gateway::text).toList())
                    .toList();
        }
    }

    private static String text(Object value) {
        return switch (value) {
            case null -> null;
            case Timestamp time -> String.valueOf(time.getTime());
            default -> value.toString();
        };
    }

    public byte[] get(String path) {
        var request = new Request.Builder().url(url.resolve(path).toString()).header("X-Trino-User", user());
        if (ThreadLocalRandom.current().nextBoolean()) {
            // Otherwise the client accepts gzip, and an answer that breaks off must show that in another way.
            request.header("Accept-Encoding", "identity");
        }
        login.ifPresent(own -> request.header("Authorization", Credentials.basic(own.user(), own.password())));
        try (Response response = login.map(own -> own.trusting(HTTP))
                .orElse(HTTP)
                .newCall(request.build())
                .execute()) {
            if (response.code() != 200) {
                throw new IllegalStateException(response.body().string());
            }
            return response.body().bytes();
        } catch (IOException e) {
            throw new IllegalStateException("No answer: " + e, e);
        }
    }

    /**
     * Turns on TCP's keep-alive probes, since a machine without power closes no connection. A kernel answers them for
     * as long as the connection exists.
     */
    private static Response probing(Interceptor.Chain chain) throws IOException {
        Socket socket = chain.connection().socket();
        socket.setKeepAlive(true);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, PROBE_SECONDS);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, PROBE_SECONDS);
        return chain.proceed(chain.request());
    }

    /** Runs a command as its users do, and throws what it said if it fails. */
    public void weft(List<String> arguments) {
        List<String> words = new ArrayList<>(arguments);
        words.addAll(List.of("--server=" + url, "--user=" + user()));
        Command command = Distribution.weft(
                words,
                login.map(own -> Map.of(
                                "WEFT_PASSWORD",
                                own.password(),
                                "WEFT_CERTIFICATE",
                                own.certificate().toString()))
                        .orElse(Map.of()));
        if (command.exitCode() != 0) {
            throw new IllegalStateException(command.messages().strip());
        }
    }

    private String user() {
        return login.map(Login::user).orElse(trustedUser);
    }
}
