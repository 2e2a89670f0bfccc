package dev.weft.server.local;

import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import dev.weft.server.cli.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/**
 * How a local cluster was last started, kept in its folder so that starting it again needs no options.
 *
 * @param memoryBytes for each node, or 0 for a share of the machine
 * @param coresPerNode 0 for no pinning
 * @param threads for each node, or 0 for a share of the cores
 * @param retention as it was typed, if it was
 */
public record LocalSettings(
        int format,
        int nodes,
        int gateways,
        int port,
        boolean dedicated,
        long memoryBytes,
        int coresPerNode,
        int threads,
        boolean encrypt,
        Optional<String> retention) {
    static final int FORMAT = 1;

    /** A node's further ports lie this far apart, so more nodes would collide. */
    static final int NODES_MAX = 200;

    public LocalSettings {
        require(format == FORMAT, "this local cluster was made by another version of Weft");
        require(nodes >= 1 && nodes <= NODES_MAX, "a local cluster has 1 to " + NODES_MAX + " nodes");
        require(
                Set.of(1, 3, 5).contains(gateways) && gateways <= nodes,
                "--gateways must be 1, 3 or 5, and at most --nodes");
        require(!dedicated || gateways < nodes, "with dedicated gateways, at least one more node is needed");
        require(port >= 1 && port + 999 <= 65535, "--port must be from 1 to 64536");
        require(coresPerNode >= 0 && threads >= 0, "cores and threads cannot be negative");
    }

    public static LocalSettings of(int nodes, int port) {
        return new LocalSettings(FORMAT, nodes, nodes < 3 ? 1 : 3, port, false, 0, 0, 0, false, Optional.empty());
    }

    static Optional<LocalSettings> read(Path dir) throws IOException {
        return Files.exists(file(dir))
                ? Optional.of(Json.MAPPER.readValue(file(dir).toFile(), LocalSettings.class))
                : Optional.empty();
    }

    void write(Path dir) throws IOException {
        DurableFiles.replace(
                file(dir), Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
    }

    /**
     * Refuses settings that would change a node's address or role. Nodes know each other by those, so they are fixed
     * for life.
     */
    void checkMayReplace(LocalSettings old) {
        require(port == old.port, "this cluster was made with --port " + old.port + ", which cannot change");
        require(
                gateways == old.gateways && dedicated == old.dedicated,
                "this cluster's " + old.gateways + " gateways cannot change");
        require(nodes >= old.nodes, "this cluster has " + old.nodes + " nodes; weft drain takes one out");
    }

    private static Path file(Path dir) {
        return dir.resolve("local.json");
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new CommandException(otherwise);
        }
    }
}
