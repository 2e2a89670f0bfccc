package dev.weft.simulation.store;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.simulation.store.StoreWorld.Node;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.group.CopyGroup;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What clients have written and pinned, from which follows what the store owes them. */
final class StoreLedger {
    final Map<FileRef, byte[]> contents = new HashMap<>();
    final Map<FileRef, List<FileRef>> children = new HashMap<>();
    final Map<FileRef, Lease> leases = new LinkedHashMap<>();

    /** Each open pin's snapshot, and the process that holds it. */
    final Map<Object, Pinned> pins = new LinkedHashMap<>();

    /** @param leaseKeys those of the holder's leases that stood for its pins when it took this one */
    record Pinned(Snapshot snapshot, StoreProcess holder, List<String> leaseKeys) {}

    private final StoreWorld world;

    StoreLedger(StoreWorld world) {
        this.world = world;
    }

    boolean holds(Pinned pin) {
        return !pin.holder().life.ended
                && pin.leaseKeys().stream()
                        .allMatch(key -> world.truth().get(key).isPresent());
    }

    /** Every file that must not be lost now. */
    Set<FileRef> owed() {
        Set<FileRef> owed = reachable(world.truth());
        pins.values().stream().filter(this::holds).forEach(pin -> owed.addAll(reachable(pin.snapshot())));
        leases.values().removeIf(lease -> world.truth().get(lease.key()).isEmpty());
        owed.addAll(leases.keySet());
        return owed;
    }

    Set<FileRef> reachable(Snapshot snapshot) {
        Set<FileRef> found = new LinkedHashSet<>();
        snapshot.scan("").forEach(entry -> entry.roots().forEach(root -> visit(FileRef.parse(root), found)));
        return found;
    }

    List<CopyGroup.Holder> holders(FileRef file) {
        return CopyGroup.in(world.truth(), file.group()).map(CopyGroup::holders).orElse(List.of());
    }

    /** The nodes on which readers would look for the file, and that have it safe and sound, if only on a mislaid disk. */
    List<Node> safeCopies(FileRef file) {
        return holders(file).stream()
                .flatMap(holder -> Stream.concat(world.nodes.stream(), world.mislaid.stream())
                        .filter(node -> node.member.id().equals(holder.node())))
                .filter(node -> node.disk.keepsSafely(file.toString()))
                .toList();
    }

    private void visit(FileRef file, Set<FileRef> found) {
        if (found.add(file)) {
            children.getOrDefault(file, List.of()).forEach(child -> visit(child, found));
        }
    }
}
