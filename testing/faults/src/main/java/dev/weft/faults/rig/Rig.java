package dev.weft.faults.rig;

import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.PortRange;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster on this machine that is there to be broken. Closing it leaves only the logs. */
public final class Rig implements AutoCloseable {
    private final Blueprint blueprint;
    private final List<Node> nodes = new ArrayList<>();
    private final PortRange ports;
    private final Path secret;
    private final String gateways;
    private boolean closed;

    public Rig(Blueprint blueprint, Path dir, boolean settableClocks) {
        this.blueprint = blueprint;
        int size = blueprint.nodes();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        if (Sandbox.isInside()) {
            Network.create(size);
        }
        ports = PortRange.claim(size);
        secret = dir.resolve("secret");
        Distribution.weft("secret", secret.toString()).orThrow();
        gateways = IntStream.range(0, blueprint.gateways())
                .mapToObj(index -> url(index).getAuthority())
                .collect(Collectors.joining(","));
        for (int index = 0; index < size; index++) {
            nodes.add(new Node(index, dir, options(index), blueprint, settableClocks));
        }
    }

    /** Starts those of the first so many nodes that do not run yet. */
    public void start(int count) {
        nodes.subList(0, count).forEach(Node::start);
    }

    private List<String> options(int node) {
        List<String> options = new ArrayList<>(List.of(
                "--gateways=" + gateways,
                "--host=" + url(node).getHost(),
                "--port=" + url(node).getPort(),
                "--secret-file=" + secret,
                blueprint.guarded() ? "--encrypt" : "--trust-clients",
                "--memory=" + blueprint.memory(),
                "--threads=" + blueprint.threads()));
        if (blueprint.dedicated() && node < blueprint.gateways()) {
            options.add("--dedicated");
        }
        return options;
    }

    public Path secret() {
        return secret;
    }

    public URI url(int node) {
        return URI.create((blueprint.guarded() ? "https://" : "http://")
                + (Sandbox.isInside() ? Network.address(node) : "127.0.0.1") + ":" + (ports.first() + node));
    }

    /** All nodes, with the gateways first. */
    public List<Node> nodes() {
        return List.copyOf(nodes);
    }

    public List<Node> gateways() {
        return nodes().subList(0, blueprint.gateways());
    }

    /** Founds the cluster, once its gateways have been started for the first time. */
    public void found() {
        asOperator("found", "--patience=240").orThrow();
    }

    private Command asOperator(String command, String option) {
        List<String> words =
                new ArrayList<>(List.of(command, option, "--gateways=" + gateways, "--secret-file=" + secret));
        if (blueprint.guarded()) {
            words.add("--encrypt");
        }
        return Distribution.weft(words, Map.of());
    }

    /** Runs {@code weft recover}. It may fail because too few gateways answer or none is waiting, and for nothing else. */
    public void recoverCatalog() {
        Command command = asOperator("recover", "--yes");
        if (Stream.of("No gateway was told.", "Nothing was recovered.").noneMatch(command.err()::contains)) {
            command.orThrow();
        }
    }

    /**
     * How many disks hold a file. A copy that is shorter than another does not count. A disk that cannot be looked at
     * does, until it is back.
     */
    public int disksHolding(String file) {
        List<OptionalLong> lengths =
                nodes.stream().map(node -> node.disk().lengthOf(file)).toList();
        long whole = Math.max(
                1, lengths.stream().mapToLong(length -> length.orElse(0)).max().orElseThrow());
        return (int)
                lengths.stream().filter(length -> length.orElse(whole) == whole).count();
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            Node.kill(nodes);
            nodes.forEach(node -> node.disk().discard());
            ports.close();
        }
    }
}
