package dev.weft.faults.rig;

import dev.weft.harness.Distribution;
import dev.weft.harness.PortRange;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster on this machine that is there to be broken. Closing it leaves only the logs. */
public final class Rig implements AutoCloseable {
    public static final int GATEWAYS = 3;

    private final List<Node> nodes = new ArrayList<>();
    private final PortRange ports;
    private final Path secret;
    private final String gateways;
    private boolean closed;

    public Rig(int size, Path dir, String memory, boolean settableClocks) {
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        if (Sandbox.isInside()) {
            Network.create(size);
        }
        ports = PortRange.claim(size);
        secret = dir.resolve("secret");
        Distribution.weft("secret", secret.toString()).orThrow();
        gateways = IntStream.range(0, GATEWAYS)
                .mapToObj(index -> url(index).getAuthority())
                .collect(Collectors.joining(","));
        for (int index = 0; index < size; index++) {
            nodes.add(new Node(
                    index,
                    dir,
                    List.of(
                            "--gateways=" + gateways,
                            "--host=" + url(index).getHost(),
                            "--port=" + url(index).getPort(),
                            "--secret-file=" + secret,
                            "--trust-clients",
                            "--memory=" + memory,
                            "--threads=1"),
                    settableClocks));
        }
        nodes.forEach(Node::start);
    }

    public URI url(int node) {
        return URI.create(
                "http://" + (Sandbox.isInside() ? Network.address(node) : "127.0.0.1") + ":" + (ports.first() + node));
    }

    /** The gateways come first. */
    public List<Node> nodes() {
        return List.copyOf(nodes);
    }

    public void recoverCatalog() {
        Distribution.weft("recover", "--gateways=" + gateways, "--secret-file=" + secret)
                .orThrow();
    }

    public int disksHolding(String file) {
        return (int) nodes.stream().filter(node -> node.disk().mayHold(file)).count();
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
