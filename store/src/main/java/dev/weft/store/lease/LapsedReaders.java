package dev.weft.store.lease;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.store.FileRef;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Finds out whether the reader of a file may be relying on a pin or a lease that has lapsed. A statement reads on any node,
 * but its pin is on its gateway, so every node is asked.
 */
public final class LapsedReaders {
    private static final Endpoint<FileRef, Reliance> ASK =
            new Endpoint<>("store.relied-on", FileRef.class, Reliance.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** @param leases the keys of the leases, a pin's or a writer's, that the node has open and that may have kept the file */
    record Reliance(List<String> leases) {}

    private final ClusterNode cluster;
    private final Executor executor;

    public LapsedReaders(ClusterNode cluster, Executor executor, OpenLeases leases, SnapshotPins pins) {
        this.cluster = cluster;
        this.executor = executor;
        cluster.rpc()
                .handle(
                        ASK,
                        file -> new Reliance(
                                Stream.concat(leases.keysOf(file).stream(), pins.keysThatMayKeep(file).stream())
                                        .toList()));
    }

    /** If this is false, whoever reads the file is entitled to it, and so it cannot have been collected. */
    public boolean mayRead(FileRef file) {
        // A gateway that has just come back from a pause may still be said to be down.
        List<Member> nodes = cluster.membership().members().stream()
                .filter(node -> node.gateway() || isAlive(node))
                .toList();
        Map<String, Reliance> answers =
                FanOut.ask(nodes, Member::id, node -> cluster.rpc().call(node, ASK, file, TIMEOUT), executor);
        if (nodes.stream().anyMatch(node -> isAlive(node) && !answers.containsKey(node.id()))) {
            return true;
        }
        try {
            Snapshot leases = cluster.catalog().snapshot(LeaseRecord.PREFIX);
            return answers.values().stream()
                    .flatMap(answer -> answer.leases().stream())
                    .anyMatch(key -> leases.get(key).isEmpty());
        } catch (CatalogUnavailable _) {
            return true;
        }
    }

    private boolean isAlive(Member node) {
        return node.id().equals(cluster.self().id()) || cluster.membership().isAlive(node.id());
    }
}
