package dev.weft.training.reshaping;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.language.KeyBuckets;
import dev.weft.language.KeyedTable;
import dev.weft.language.Slot;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.training.job.layout.ClusterPlanner;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.reshaping.ReshapingService.Order;
import dev.weft.training.reshaping.ReshapingService.Piece;
import dev.weft.training.reshaping.ReshapingService.Retired;
import dev.weft.training.version.BlockShape;
import dev.weft.training.version.HolderCalls;
import dev.weft.training.version.PartWriter;
import dev.weft.training.version.ShardWriter;
import dev.weft.training.version.StoredShard;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.VersionPart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Has the nodes make a reshaped state, of which no node holds more than a piece. What does not change is shared with the old state. */
record Reshaper(ClusterNode cluster, Store store) {
    private static final int PIECE_SIDE = 2048;
    private static final long FILE_BYTES = 128 << 20;
    private static final Duration FILE_TIMEOUT = Duration.ofMinutes(10);

    /** A file is tried for long enough that a dead holder of its second copy is known to be down. */
    private static final int TRIES = 8;

    private static final Duration RETRY_PAUSE = Duration.ofSeconds(2);

    /** A state whose files are synced, and the old version's record with its fingerprint, size and copies. */
    record Made(VersionManifest content, Version record) {}

    Made reshape(Version original, Reshaping reshaping, Lease lease) {
        VersionManifest old = VersionManifest.read(store, original.manifest());
        Map<Slot, Rect> shapes = reshaping.shapesOf(reshaping.after());
        Set<Slot> shared = shapes.keySet().stream()
                .filter(slot -> !reshaping.rewrites(slot))
                .collect(Collectors.toSet());
        int side = ClusterPlanner.geometryOf(reshaping.after(), 0).block();
        List<VersionPart> parts = onNodes(
                ReshapingService.WRITE,
                filesOf(Maps.filterKeys(shapes, slot -> !shared.contains(slot)), side).stream()
                        .map(pieces ->
                                new Order(reshaping, original.manifest(), new BlockShape(side, side), pieces, lease))
                        .toList());
        Map<Slot, Rect> retired =
                Maps.filterKeys(reshaping.shapesOf(reshaping.before()), slot -> !shared.contains(slot));
        long retiredWeights = fingerprintOf(original, Maps.filterKeys(retired, PartWriter::holdsWeights), side);
        long retiredRest =
                fingerprintOf(original, Maps.filterKeys(retired, slot -> !PartWriter.holdsWeights(slot)), side);

        List<StoredShard> shards = new ArrayList<>();
        Map<List<Slot>, List<Slot>> namesNow = new HashMap<>();
        for (KeyedTable table : reshaping.after().program().keyedTables()) {
            List<Slot> formerly = table.slots().stream()
                    .flatMap(slot -> reshaping.formerly(slot).stream())
                    .toList();
            namesNow.put(formerly, table.slots());
            shards.addAll(shardsOf(table, formerly, old));
        }
        VersionManifest content = VersionManifest.of(
                Stream.concat(
                                old.tiles().stream().filter(tile -> shared.contains(tile.slot())),
                                VersionPart.tilesOf(parts).stream())
                        .toList(),
                shards,
                old.history());
        long addedFingerprint =
                parts.stream().mapToLong(VersionPart::fingerprint).sum()
                        - retiredWeights
                        - retiredRest
                        + addedByRenaming(old.shards(), namesNow);
        long addedOfWeights = parts.stream().mapToLong(VersionPart::ofWeights).sum() - retiredWeights;
        int copies = parts.stream().mapToInt(VersionPart::minCopies).reduce(original.minCopies(), Math::min);
        return new Made(
                content,
                original.changedBy(addedFingerprint, addedOfWeights, content.bytes() - old.bytes())
                        .withFiles(original.manifest(), copies)
                        .having(original.drawn().map(reshaping::carried)));
    }

    private long fingerprintOf(Version version, Map<Slot, Rect> matrices, int side) {
        List<Retired> orders = filesOf(matrices, side).stream()
                .map(pieces -> new Retired(version.manifest(), pieces))
                .toList();
        return onNodes(ReshapingService.FINGERPRINT, orders).stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private static List<StoredShard> shardsOf(KeyedTable table, List<Slot> formerly, VersionManifest old) {
        List<Integer> widths = table.slots().stream().map(table::widthOf).toList();
        return formerly.isEmpty()
                ? List.of(new StoredShard(table.slots(), widths, KeyBuckets.ALL, 0, List.of()))
                : old.shards().stream()
                        .filter(shard -> shard.slots().equals(formerly))
                        .map(shard ->
                                new StoredShard(table.slots(), widths, shard.buckets(), shard.keys(), shard.runs()))
                        .toList();
    }

    /** A keyed table's part in the fingerprint depends on its name, so the tables that are renamed or dropped have to be read. */
    private long addedByRenaming(List<StoredShard> old, Map<List<Slot>, List<Slot>> namesNow) {
        List<StoredShard> moved = old.stream()
                .filter(shard -> !shard.slots().equals(namesNow.get(shard.slots())))
                .toList();
        List<Long> rows = onNodes(ReshapingService.ROW_FINGERPRINTS, moved);
        long added = 0;
        for (int shard = 0; shard < moved.size(); shard++) {
            List<Slot> name = namesNow.get(moved.get(shard).slots());
            added += name == null ? 0 : ShardWriter.fingerprintOf(name, rows.get(shard));
            added -= ShardWriter.fingerprintOf(moved.get(shard).slots(), rows.get(shard));
        }
        return added;
    }

    private static List<List<Piece>> filesOf(Map<Slot, Rect> shapes, int blockSide) {
        int side = Math.max(1, PIECE_SIDE / blockSide) * blockSide;
        var cut = new BlockShape(side, side);
        List<List<Piece>> files = new ArrayList<>();
        long bytes = FILE_BYTES;
        for (Map.Entry<Slot, Rect> matrix : shapes.entrySet()) {
            Rect whole = matrix.getValue();
            for (Span rows : cut.bands(whole, whole)) {
                for (Span cols : cut.columns(whole, whole)) {
                    if (bytes >= FILE_BYTES) {
                        files.add(new ArrayList<>());
                        bytes = 0;
                    }
                    var piece = new Piece(matrix.getKey(), new Rect(rows, cols));
                    files.getLast().add(piece);
                    bytes += piece.rect().bytes();
                }
            }
        }
        return files;
    }

    /** Each node takes the next order when it has done one, so a slow node does few. */
    private <O, R> List<R> onNodes(Endpoint<O, R> endpoint, List<O> orders) {
        List<Member> nodes = workers();
        if (nodes.stream().map(Member::machine).distinct().count() < Jobs.MACHINES_PER_BLOCK_MIN) {
            throw new ClusterException(
                    "Every version is stored on two machines, and fewer are up; nothing was changed");
        }
        Map<Integer, R> results = new ConcurrentSkipListMap<>();
        AtomicInteger next = new AtomicInteger();
        FanOut.run(nodes, node -> {
            for (int order = next.getAndIncrement(); order < orders.size(); order = next.getAndIncrement()) {
                results.put(order, call(endpoint, orders.get(order), node));
            }
        });
        return List.copyOf(results.values());
    }

    private <O, R> R call(Endpoint<O, R> endpoint, O order, Member preferred) {
        for (int tries = 1; ; tries++) {
            List<Member> nodes = new ArrayList<>(workers());
            Collections.shuffle(nodes);
            if (tries == 1 && nodes.remove(preferred)) {
                nodes.addFirst(preferred);
            }
            try {
                return HolderCalls.onFirst(
                        cluster, nodes, node -> cluster.rpc().call(node, endpoint, order, FILE_TIMEOUT));
            } catch (ClusterException e) {
                if (tries == TRIES || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_PAUSE);
            }
        }
    }

    private List<Member> workers() {
        return cluster.membership().alive().stream().filter(Member::takesWork).toList();
    }
}
