package dev.weft.acceptance.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.PortRange;
import dev.weft.harness.Sql;
import io.airlift.security.pem.PemReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Nodes started as an operator starts them, on an address of this machine that is not loopback. */
final class GuardedCluster implements AutoCloseable {
    final String host = outerAddress();
    final Path dir;
    final Path secret;
    final String adminPassword;

    private final PortRange ports = PortRange.claim(5);
    private final List<Process> nodes = new ArrayList<>();
    private Path certificate;

    GuardedCluster() throws IOException {
        Path parent = Path.of(System.getenv().getOrDefault("WEFT_TEST_DIR", System.getProperty("java.io.tmpdir")));
        dir = Files.createTempDirectory(Files.createDirectories(parent), "weft-guarded-");
        secret = dir.resolve("secret");
        Distribution.weft("secret", secret.toString()).orThrow();
        certificate = Files.writeString(dir.resolve("cluster.pem"), credentials("certificate"));
        adminPassword = credentials("password");
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    static String outerAddress() {
        try {
            return NetworkInterface.networkInterfaces()
                    .flatMap(NetworkInterface::inetAddresses)
                    .filter(address -> address instanceof Inet4Address && !address.isLoopbackAddress())
                    .map(InetAddress::getHostAddress)
                    .findFirst()
                    .orElseGet(() -> abort("This machine has no address beyond loopback"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void trust(Path other) {
        certificate = other;
    }

    void launch(int count, int gateways, String... options) throws IOException {
        launchUnfounded(count, gateways, options);
        found(List.of(options).contains("--encrypt"));
        awaitServing(count);
    }

    void launchUnfounded(int count, int gateways, String... options) throws IOException {
        for (int node = 0; node < count; node++) {
            start(node, gateways, options);
        }
    }

    /** Starts the next node, or kills one and starts it again. */
    void start(int node, int gateways, String... options) throws IOException {
        if (node < nodes.size()) {
            nodes.remove(node).destroyForcibly().onExit().join();
        }
        String list = IntStream.range(0, gateways)
                .mapToObj(gateway -> host + ":" + port(gateway))
                .collect(Collectors.joining(","));
        List<String> words = new ArrayList<>(List.of(Distribution.launcher().toString(), "node", "--gateways=" + list));
        words.addAll(List.of("--dir=" + dir.resolve("node-" + node), "--host=" + host, "--port=" + port(node)));
        words.addAll(List.of("--machine=m" + node, "--secret-file=" + secret, "--memory=2500M", "--threads=2"));
        words.addAll(List.of(options));
        var builder = new ProcessBuilder(words);
        // A catalog besides weft that can be written to, so that there is something to deny.
        builder.environment().put("WEFT_JAVA_OPTS", "-Dweft.memory-catalog-size=10MB");
        nodes.add(
                node,
                builder.redirectErrorStream(true)
                        .redirectOutput(dir.resolve("node-" + node + ".out").toFile())
                        .start());
    }

    void found(boolean encrypt) {
        Distribution.weft(
                        "found",
                        "--gateways=" + host + ":" + port(0),
                        "--secret-file=" + secret,
                        "--encrypt=" + encrypt,
                        "--patience=180")
                .orThrow();
    }

    void awaitServing(int count) throws IOException {
        for (int node = 0; node < count; node++) {
            Path out = dir.resolve("node-" + node + ".out");
            Await.until(
                    "a node serves",
                    () -> Files.readString(out).contains("serving at")
                            || !nodes.stream().allMatch(Process::isAlive));
            if (!Files.readString(out).contains("serving at")) {
                throw new IllegalStateException("A node did not start: " + Files.readString(out));
            }
        }
    }

    void awaitAllNodes(Sql sql) {
        Await.until(
                "all nodes take work",
                () -> sql.longValue("SELECT count(*) FROM system.runtime.nodes WHERE state = 'active'")
                        == nodes.size());
    }

    int port(int node) {
        return ports.first() + node;
    }

    static String passwordOf(String user) {
        return user + "-opens-sesame";
    }

    Sql admin(int gateway) {
        return connect(gateway, "admin", adminPassword, "");
    }

    Sql connect(int gateway, String user, String password, String moreParameters) {
        return Sql.connectSharing(
                "jdbc:trino://%s:%d/weft/main?SSL=true&SSLTrustStorePath=%s&password=%s%s"
                        .formatted(host, port(gateway), certificate, password, moreParameters),
                user);
    }

    /** Runs a client's command against the first gateway. */
    Command weft(String user, String password, String command, String... arguments) {
        List<String> words = new ArrayList<>(List.of(command, "--server=https://" + host + ":" + port(0)));
        words.addAll(List.of("--user=" + user, "--certificate=" + certificate));
        words.addAll(List.of(arguments));
        return Distribution.weft(words, Map.of("WEFT_PASSWORD", password));
    }

    HttpResponse<String> http(String scheme, int port, String method, String path, String... headers)
            throws IOException, InterruptedException, GeneralSecurityException {
        return send(scheme, port, method, path, "SELECT 1", headers);
    }

    /** Returns the first gateway's first reply to a statement. */
    String post(String statement, String... headers)
            throws IOException, InterruptedException, GeneralSecurityException {
        return send("https", port(0), "POST", "/v1/statement", statement, headers)
                .body();
    }

    private HttpResponse<String> send(
            String scheme, int port, String method, String path, String body, String... headers)
            throws IOException, InterruptedException, GeneralSecurityException {
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(PemReader.loadTrustStore(certificate.toFile()));
        var tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        var request = HttpRequest.newBuilder(URI.create(scheme + "://" + host + ":" + port + path))
                .method(
                        method,
                        method.equals("GET")
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(body));
        if (headers.length > 0) {
            request.headers(headers);
        }
        try (HttpClient client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(tls)
                .build()) {
            return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        }
    }

    static String[] signedInAs(String user) {
        return new String[] {
            "Authorization",
            "Basic " + Base64.getEncoder().encodeToString((user + ":" + passwordOf(user)).getBytes(UTF_8))
        };
    }

    private String credentials(String kind) {
        return Distribution.weft("credentials", kind, "--secret-file=" + secret)
                .orThrow()
                .out()
                .strip();
    }

    @Override
    public synchronized void close() {
        nodes.forEach(Process::destroyForcibly);
        nodes.forEach(node -> node.onExit().join());
        ports.close();
        if (System.getenv("WEFT_TEST_KEEP") == null) {
            Command.run("rm", "-rf", dir.toString());
        }
    }
}
