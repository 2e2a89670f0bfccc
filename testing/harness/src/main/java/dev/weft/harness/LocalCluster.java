package dev.weft.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * Real node processes on this machine, run through {@code weft local}. Closing it, or the end of the JVM, kills them
 * and deletes their files. WEFT_TEST_DIR says where the files go; with WEFT_TEST_KEEP set, the logs stay there.
 */
public final class LocalCluster implements AutoCloseable {
    private static LocalCluster shared;

    private final Path launcher;
    private final Path dir;
    private final PortRange ports;
    private final int gateways;
    private final List<String> options;
    private final Map<String, String> environment;
    private final AtomicBoolean closed = new AtomicBoolean();
    private volatile int size;

    private LocalCluster(Builder builder) {
        launcher = builder.launcher;
        dir = newFolder();
        ports = PortRange.claim(builder.nodes);
        size = builder.nodes;
        gateways = builder.gateways;
        options = List.copyOf(builder.options);
        environment = new HashMap<>(builder.environment);
        // What is dropped or deleted goes at once, unless a test asks otherwise. A kept file would hide that it was
        // collected too soon.
        environment.putIfAbsent("WEFT_RETENTION", "0s");
        // Where the files lie on a mount, the nodes' notes of that must not pile up in the user's home.
        environment.put("XDG_STATE_HOME", dir.resolve("state").toString());
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    public static LocalCluster start(int nodes) {
        return of(nodes).start();
    }

    public static Builder of(int nodes) {
        return new Builder(nodes);
    }

    /** Three gateways and a worker for all the tests of this JVM that disturb nothing. Do not close it. */
    public static synchronized LocalCluster shared() {
        if (shared == null) {
            shared = start(4);
        }
        return shared;
    }

    public static synchronized Optional<LocalCluster> sharedIfStarted() {
        return Optional.ofNullable(shared);
    }

    public Path dir() {
        return dir;
    }

    public int port() {
        return ports.first();
    }

    public int size() {
        return size;
    }

    /** The number of gateways, which are the nodes from 0 on. */
    public int gateways() {
        return gateways;
    }

    public LocalNode node(int index) {
        return new LocalNode(this, index);
    }

    public List<LocalNode> nodes() {
        return IntStream.range(0, size).mapToObj(this::node).toList();
    }

    public URI server(int gateway) {
        return URI.create("http://127.0.0.1:" + node(gateway).port());
    }

    public String jdbcUrl(int gateway) {
        return "jdbc:trino://" + server(gateway).getAuthority() + "/weft/main";
    }

    public Sql connect(int gateway) {
        // Another release may not know the property that turns sharing off.
        return launcher.equals(Distribution.launcher())
                ? Sql.connect(jdbcUrl(gateway))
                : Sql.connectSharing(jdbcUrl(gateway), "test");
    }

    /** Connects to the first gateway that is neither dead nor paused. */
    public Sql connect() {
        return connect(awakeGateways().getFirst().index());
    }

    /** Makes a new schema and uses it, so that tests which share a cluster do not meet. */
    public Sql connectToNewSchema(String schema) {
        Sql sql = connect();
        sql.execute("CREATE SCHEMA " + schema);
        sql.execute("USE " + schema);
        return sql;
    }

    /** Runs {@code weft COMMAND --server URL ARGUMENTS...} against a gateway. */
    public Command weft(String command, String... arguments) {
        List<String> words = new ArrayList<>(List.of(
                command, "--server", server(awakeGateways().getFirst().index()).toString()));
        words.addAll(List.of(arguments));
        return Distribution.run(launcher, words, Map.of());
    }

    /** Adds workers, starts any node that is down, and returns when all serve. */
    public void addNodes(int count) {
        size += count;
        localStart();
    }

    /** Starts every node that is down, and returns when all serve. */
    public void startAll() {
        localStart();
    }

    /** Kills every node at once, as {@code kill -9} does. */
    public void killAll() {
        nodes().stream()
                .filter(LocalNode::isRunning)
                .toList()
                .forEach(node -> ProcessHandle.of(node.pid()).ifPresent(ProcessHandle::destroyForcibly));
        nodes().forEach(LocalNode::kill);
    }

    /** Waits until every awake gateway reads the catalog and can send work to every awake node. */
    public void awaitHealthy() {
        List<Integer> awake = awakeNodes().stream().map(LocalNode::port).toList();
        for (LocalNode gateway : awakeGateways()) {
            Await.until(gateway + " sees the nodes at " + awake + " (logs are in " + dir + ")", () -> {
                try (Sql sql = connect(gateway.index())) {
                    sql.run("SHOW SCHEMAS");
                    return sql.column("SELECT CAST(url_extract_port(http_uri) AS integer)"
                                    + " FROM system.runtime.nodes WHERE state = 'active'")
                            .containsAll(awake);
                }
            });
        }
    }

    private List<LocalNode> awakeNodes() {
        return nodes().stream()
                .filter(node -> node.isRunning() && !node.isPaused())
                .toList();
    }

    private List<LocalNode> awakeGateways() {
        return awakeNodes().stream().filter(node -> node.index() < gateways).toList();
    }

    void localStart(String... more) {
        localStart(Map.of(), more);
    }

    void localStart(Map<String, String> variables, String... more) {
        List<String> words = new ArrayList<>(List.of("local", "start", "--dir", dir.toString()));
        words.addAll(List.of("--nodes=" + size, "--gateways=" + gateways, "--port=" + port()));
        words.addAll(options);
        words.addAll(List.of(more));
        Map<String, String> all = new HashMap<>(environment);
        all.putAll(variables);
        Distribution.run(launcher, words, all).orThrow();
    }

    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        killAll();
        ports.close();
        // WEFT_TEST_KEEP keeps the nodes' logs. It is off so that nothing stays on the disk. The suite sets it; set it
        // yourself to trace a test that runs outside the suite. See journal/testing.md.
        if (System.getenv("WEFT_TEST_KEEP") == null) {
            Command.run("rm", "-rf", dir.toString());
        } else {
            Command.run("find", dir.toString(), "-type", "f", "!", "-path", "*/logs/*", "-delete");
        }
    }

    private static Path newFolder() {
        try {
            Path parent = Path.of(System.getenv().getOrDefault("WEFT_TEST_DIR", System.getProperty("java.io.tmpdir")));
            return Files.createTempDirectory(Files.createDirectories(parent), "weft-")
                    .toRealPath();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static final class Builder {
        private final int nodes;
        private final List<String> options = new ArrayList<>();
        private Path launcher = Distribution.launcher();
        private int gateways;
        private final Map<String, String> environment = new HashMap<>();

        private Builder(int nodes) {
            this.nodes = nodes;
            this.gateways = nodes < 3 ? 1 : 3;
        }

        /** Runs the nodes and the commands with another copy's {@code bin/weft}. */
        public Builder launcher(Path launcher) {
            this.launcher = launcher;
            return this;
        }

        public Builder gateways(int gateways) {
            this.gateways = gateways;
            return this;
        }

        /** Makes the gateways store and compute nothing. */
        public Builder dedicatedGateways() {
            return options("--dedicated");
        }

        /** Sets all that each process may use, such as {@code 2G}. */
        public Builder memory(String size) {
            return options("--memory", size);
        }

        public Builder coresPerNode(int cores) {
            return options("--cores-per-node", String.valueOf(cores));
        }

        public Builder threads(int threads) {
            return options("--threads", String.valueOf(threads));
        }

        /** Flags for every node's JVM, such as {@code -XX:UseAVX=2}. */
        public Builder javaOptions(String flags) {
            environment.put("WEFT_JAVA_OPTS", flags);
            return this;
        }

        /** Any other options of {@code weft local start}. */
        public Builder options(String... words) {
            options.addAll(List.of(words));
            return this;
        }

        public LocalCluster start() {
            var cluster = new LocalCluster(this);
            try {
                cluster.localStart();
                return cluster;
            } catch (RuntimeException e) {
                cluster.close();
                throw e;
            }
        }
    }
}
