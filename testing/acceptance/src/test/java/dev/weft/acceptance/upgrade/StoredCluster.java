package dev.weft.acceptance.upgrade;

import static org.junit.jupiter.api.Assumptions.abort;

import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.PortRange;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Three gateways that ask for passwords, and whose folders can be opened on any machine. The catalog remembers its
 * gateways' addresses, so the ports are fixed, and the host is a made-up name that a hosts file gives to this machine.
 */
final class StoredCluster implements AutoCloseable {
    static final Path FIXTURES = Path.of("src/test/upgrade");

    private static final int NODES = 3;
    private static final String HOST = "stored.weft.test";
    private static final int FIRST_PORT = 27190;

    private final Path launcher;
    private final Path dir;
    private final String address;
    private final List<Process> nodes = new ArrayList<>();
    private final Path certificate;
    private final String adminPassword;
    private final PortRange ports;

    /** Starts the build that has this launcher on the secret and the nodes' folders that are in {@code dir}. */
    StoredCluster(Path launcher, Path dir) throws IOException {
        this.launcher = launcher;
        this.dir = dir;
        address = outerAddress();
        certificate = Files.writeString(dir.resolve("cluster.pem"), credentials("certificate"));
        adminPassword = credentials("password");
        ports = Await.value(
                "no other run of this test uses the ports",
                Duration.ofMinutes(10),
                () -> PortRange.claimFrom(FIRST_PORT),
                _ -> true);
        try {
            start();
        } catch (IOException | RuntimeException | AssertionError e) {
            close();
            throw e;
        }
    }

    private void start() throws IOException {
        Path hosts = Files.writeString(
                dir.resolve("hosts"),
                "%s %s\n127.0.0.1 localhost %s\n"
                        .formatted(address, HOST, InetAddress.getLocalHost().getHostName()));
        String gateways = IntStream.range(0, NODES)
                .mapToObj(node -> HOST + ":" + (FIRST_PORT + node))
                .collect(Collectors.joining(","));
        boolean isNew = !Files.exists(dir.resolve("node-0"));
        for (int node = 0; node < NODES; node++) {
            var builder = new ProcessBuilder(
                    launcher.toString(),
                    "node",
                    "--gateways=" + gateways,
                    "--dir=" + dir.resolve("node-" + node),
                    "--host=" + HOST,
                    "--port=" + (FIRST_PORT + node),
                    "--machine=m" + node,
                    "--secret-file=" + dir.resolve("secret"),
                    "--memory=2G",
                    "--threads=2");
            // Frequent images put both of the catalog's formats, the image and the log, into a small fixture.
            // Its versions are long overdue for a third copy, which would change those that are kept at any moment.
            builder.environment()
                    .put(
                            "WEFT_JAVA_OPTS",
                            "-Dweft.catalog.entries-per-image=64 -Dweft.safekeeping-seconds=%d -Djdk.net.hosts.file=%s"
                                    .formatted(Duration.ofDays(40 * 365).toSeconds(), hosts));
            nodes.add(builder.redirectErrorStream(true)
                    .redirectOutput(output(node).toFile())
                    .start());
        }
        if (isNew) {
            found();
        }
        for (int node = 0; node < NODES; node++) {
            Path output = output(node);
            Await.until(
                    "a node serves",
                    () -> Files.readString(output).contains("serving at")
                            || !nodes.stream().allMatch(Process::isAlive));
        }
        for (int node = 0; node < NODES; node++) {
            if (!nodes.get(node).isAlive()) {
                throw new IllegalStateException("A node did not start: " + Files.readString(output(node)));
            }
        }
        Await.until("all nodes take work", () -> {
            try (Sql sql = admin()) {
                return sql.longValue("SELECT count(*) FROM system.runtime.nodes WHERE state = 'active'") == NODES;
            }
        });
    }

    /** Releases before format 5 have no such command, and found a cluster by themselves. */
    private void found() {
        if (Command.run(launcher.toString(), "--help").out().contains("\n  found ")) {
            Command.run(
                            List.of(
                                    launcher.toString(),
                                    "found",
                                    "--gateways=" + HOST + ":" + FIRST_PORT,
                                    "--secret-file=" + dir.resolve("secret"),
                                    "--patience=180"),
                            Map.of("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + dir.resolve("hosts")))
                    .orThrow();
        }
    }

    Sql admin() {
        return connect("admin", adminPassword);
    }

    Sql connect(String user, String password) {
        return Sql.connect(
                "jdbc:trino://%s:%d/weft/main?SSL=true&SSLTrustStorePath=%s&password=%s"
                        .formatted(address, FIRST_PORT, certificate, password.replace(" ", "%20")),
                user);
    }

    void backUpTo(Path folder) {
        Command.run(
                        List.of(
                                launcher.toString(),
                                "backup",
                                "--server=https://" + address + ":" + FIRST_PORT,
                                "--user=admin",
                                "--certificate=" + certificate,
                                folder.toString()),
                        Map.of("WEFT_PASSWORD", adminPassword))
                .orThrow();
    }

    /** Unpacks one of a release's archives into the folder. */
    static void unpack(String release, String archive, Path folder) {
        Path file = FIXTURES.resolve(release).resolve(archive);
        Command.run("tar", "-xpzf", file.toString(), "--no-same-owner", "-C", folder.toString())
                .orThrow();
    }

    private Path output(int node) {
        return dir.resolve("node-" + node + ".out");
    }

    private String credentials(String kind) {
        return Command.run(launcher.toString(), "credentials", kind, "--secret-file=" + dir.resolve("secret"))
                .orThrow()
                .out()
                .strip();
    }

    /** A node asks for passwords only if it listens beyond loopback. */
    private static String outerAddress() throws IOException {
        return NetworkInterface.networkInterfaces()
                .flatMap(NetworkInterface::inetAddresses)
                .filter(address -> address instanceof Inet4Address && !address.isLoopbackAddress())
                .map(InetAddress::getHostAddress)
                .findFirst()
                .orElseGet(() -> abort("This machine has no address beyond loopback"));
    }

    /** Kills every node, as {@code kill -9} does. */
    @Override
    public void close() {
        nodes.forEach(Process::destroyForcibly);
        nodes.forEach(node -> node.onExit().join());
        ports.close();
    }
}
