package dev.weft.simulation.store;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.simulation.store.StoreWorld.Node;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.group.CopyGroup;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What clients have written and pinned, from which follows what the store owes them. */
final class StoreLedger {
    final Map<FileRef, byte[]> contents = new HashMap<>();
    final Map<FileRef, List<FileRef>> children = new HashMap<>();
    final Map<FileRef, Lease> leases = new LinkedHashMap<>();

    /** Each open pin's snapshot, and the process that holds it. */
    final Map<Object, Pinned> pins = new LinkedHashMap<>();

    /** @param leaseKeys those of the holder's leases that stood for its pins when it took this one. All but one are spares, which end first */
    record Pinned(Snapshot snapshot, StoreProcess holder, List<String> leaseKeys) {}

    /**
     * For each file, the holders whose sound copies were destroyed while a leaver still had one, with the revision at which
     * that move began. The holders may have checked their copies by then, and no check can rule out what comes after it.
     */
    private final Table<FileRef, String, Long> struckDuringAMove = HashBasedTable.create();

    /** The files that may have only kept copies, each with the time until which even a holder may put its copy aside. */
    private final Map<FileRef, Long> awaitingKeptCopy = new HashMap<>();

    private final Map<FileRef, Long> tookKeptCopyAt = new HashMap<>();

    private final StoreWorld world;

    StoreLedger(StoreWorld world) {
        this.world = world;
    }

    boolean holds(Pinned pin) {
        return !pin.holder().life.ended
                && pin.snapshot().revision() >= Lineage.startOf(world.truth().revision())
                && pin.leaseKeys().stream()
                        .anyMatch(key -> world.truth().get(key).isPresent());
    }

    /** Every file that must not be lost now. */
    Set<FileRef> owed() {
        Set<FileRef> owed = reachable(world.truth());
        pins.values().stream().filter(this::holds).forEach(pin -> owed.addAll(reachable(pin.snapshot())));
        leases.values()
                .removeIf(lease -> world.truth().get(lease.key()).isEmpty() || lease.predatesRecoveryIn(world.truth()));
        owed.addAll(leases.keySet());
        return owed;
    }

    /** The files that are owed, and those still there that will be once a pin's snapshot reaches its slow or paused node. */
    Set<FileRef> owedNowOrSoon() {
        Set<FileRef> files = owed();
        world.nodes.stream()
                .filter(Node::running)
                .flatMap(node -> node.boot.awaitedByPins.stream())
                .flatMap(snapshot -> reachable(snapshot).stream())
                .filter(file -> !safeCopies(file).isEmpty())
                .forEach(files::add);
        return files;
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

    /** Notes that the node's copies of some files are about to be destroyed. */
    void strike(Node node, Predicate<FileRef> hit) {
        owedNowOrSoon().stream()
                .filter(hit)
                .filter(file -> holders(file).stream().anyMatch(CopyGroup.Holder::leaving))
                .filter(file -> safeCopies(file).contains(node))
                .forEach(file -> struckDuringAMove.put(file, node.member.id(), lastChangeOfGroup(file)));
    }

    private long lastChangeOfGroup(FileRef file) {
        return world.truth().get(CopyGroup.key(file.group())).orElseThrow().revision();
    }

    /**
     * A strike excuses nothing once its holder has the file again, or all of its present holders have. Nor does it once a later
     * move has begun while some holder had the file, since that move must have the copies checked anew.
     */
    void forgetSpentStrikes() {
        struckDuringAMove.cellSet().removeIf(strike -> {
            FileRef file = strike.getRowKey();
            List<Node> safe = safeCopies(file);
            return safe.stream().anyMatch(node -> node.member.id().equals(strike.getColumnKey()))
                    || safe.size() == holders(file).size()
                    || (!safe.isEmpty()
                            && holders(file).stream().anyMatch(CopyGroup.Holder::leaving)
                            && lastChangeOfGroup(file) != strike.getValue());
        });
    }

    /** Notes that a recovery has named these files again. An order from before it may still be on its way. */
    void namedAgain(Set<FileRef> files) {
        files.forEach(file ->
                awaitingKeptCopy.put(file, world.now() + Duration.ofMinutes(3).toNanos()));
    }

    /** Whether a file that no holder has may rely on a kept copy, through no fault of the store's. */
    boolean mayAwaitKeptCopy(FileRef file) {
        if (world.retention.isZero()) {
            return false;
        }
        List<String> holders =
                holders(file).stream().map(CopyGroup.Holder::node).toList();
        if (!holders.isEmpty() && struckDuringAMove.row(file).keySet().containsAll(holders)) {
            awaitingKeptCopy.putIfAbsent(file, world.now());
        }
        return awaitingKeptCopy.containsKey(file);
    }

    /** Notes the files that the move which has just ended has left without a copy. */
    void noteEndedMoves() {
        struckDuringAMove.rowKeySet().stream()
                .filter(file -> safeCopies(file).isEmpty())
                .forEach(this::mayAwaitKeptCopy);
    }

    boolean anyAwaitsKeptCopy() {
        Set<FileRef> owed = owed();
        for (FileRef file : List.copyOf(awaitingKeptCopy.keySet())) {
            if (!owed.contains(file)
                    || (awaitingKeptCopy.get(file) <= world.now()
                            && !safeCopies(file).isEmpty())) {
                awaitingKeptCopy.remove(file);
                tookKeptCopyAt.put(file, world.now());
            }
        }
        return !awaitingKeptCopy.isEmpty();
    }

    boolean awaitedKeptCopySince(FileRef file, long time) {
        return awaitingKeptCopy.containsKey(file)
                || tookKeptCopyAt.getOrDefault(file, -1L) >= time
                || (safeCopies(file).isEmpty() && mayAwaitKeptCopy(file));
    }

    private void visit(FileRef file, Set<FileRef> found) {
        if (found.add(file)) {
            children.getOrDefault(file, List.of()).forEach(child -> visit(child, found));
        }
    }
}
