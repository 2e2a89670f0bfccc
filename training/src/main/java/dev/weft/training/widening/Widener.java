package dev.weft.training.widening;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.language.Slot;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.training.job.layout.ClusterPlanner;
import dev.weft.training.job.publish.SharedContent;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.ModelChanges;
import dev.weft.training.model.Model;
import dev.weft.training.version.BlockShape;
import dev.weft.training.version.HolderCalls;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import dev.weft.training.widening.WideningService.Order;
import dev.weft.training.widening.WideningService.Piece;
import dev.weft.training.widening.WideningService.Written;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** Widens a model, on any gateway. The nodes write the new version's files, and nothing has changed until one record commits it. */
public record Widener(ClusterNode cluster, Store store) {
    private static final int PIECE_SIDE = 2048;
    private static final long FILE_BYTES = 128 << 20;
    private static final Duration FILE_TIMEOUT = Duration.ofMinutes(10);

    /** A file is tried for long enough that a dead holder of its second copy is known to be down. */
    private static final int TRIES = 8;

    private static final Duration RETRY_PAUSE = Duration.ofSeconds(2);

    /**
     * Commits the model's latest version in its wider form, as the next. That is published if the latest is.
     *
     * @param narrow the model's record, as the caller saw it
     */
    public void widen(Model narrow, Model wide) {
        try (PinnedSnapshot pin = store.pin()) {
            Jobs.requireIdle(Transaction.on(pin.snapshot()), narrow);
            Version latest = Versions.get(pin.snapshot(), narrow, VersionSelector.LATEST);
            // Options that were altered since that version, such as the precision, would change its predictions.
            Model before = Versions.definedFor(pin.snapshot(), narrow, latest);
            Model after = before.withDefinition(
                    before.definition().reshaped(Maps.filterKeys(wide.options().values(), "hidden"::equals)));
            var network = new WiderNetwork(before, after, latest.number());
            network.check();
            var content = new SharedContent(store);
            content.requireTwoCopies(latest);
            TrainingRecipe recipe =
                    Versions.recipeOf(pin.snapshot(), narrow, latest).withModel(after);
            try (OpenLease open = store.openLease("widening model " + narrow.name())) {
                int side = ClusterPlanner.geometryOf(wide, 0).block();
                var block = new BlockShape(side, side);
                List<Written> files = writeAll(filesOf(network, side).stream()
                        .map(pieces -> new Order(network, latest.manifest(), block, pieces, open.lease()))
                        .toList());
                long addedFingerprint = files.stream()
                        .mapToLong(file -> file.part().fingerprint() - file.oldFingerprint())
                        .sum();
                Version widened = content.widened(
                        pin.snapshot(),
                        after,
                        latest,
                        files.stream().map(Written::part).toList(),
                        addedFingerprint,
                        open.lease());
                cluster.catalog().update(snapshot -> {
                    cluster.membership().probeMajority(snapshot);
                    var change = ModelChanges.redefine(
                            snapshot, narrow, wide, recipe.following(latest.number()), widened.asOf(Instant.now()));
                    return open.lease().guardAndEnd(pin.guard(change)).build();
                });
            }
        }
    }

    private static List<List<Piece>> filesOf(WiderNetwork network, int blockSide) {
        int side = Math.max(1, PIECE_SIDE / blockSide) * blockSide;
        var cut = new BlockShape(side, side);
        List<List<Piece>> files = new ArrayList<>();
        long bytes = FILE_BYTES;
        for (Map.Entry<Slot, Rect> matrix : network.wideShapes().entrySet()) {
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

    /** Each node takes the next file when it has written one, so a slow node writes few. */
    private List<Written> writeAll(List<Order> orders) {
        List<Member> nodes = workers();
        if (nodes.stream().map(Member::machine).distinct().count() < Jobs.MACHINES_PER_BLOCK_MIN) {
            throw new ClusterException(
                    "Every version is stored on two machines, and fewer are up; nothing was changed");
        }
        Written[] written = new Written[orders.size()];
        AtomicInteger next = new AtomicInteger();
        FanOut.run(nodes, node -> {
            for (int file = next.getAndIncrement(); file < written.length; file = next.getAndIncrement()) {
                written[file] = write(orders.get(file), node);
            }
        });
        return List.of(written);
    }

    private Written write(Order order, Member preferred) {
        for (int tries = 1; ; tries++) {
            List<Member> nodes = new ArrayList<>(workers());
            Collections.shuffle(nodes);
            if (tries == 1 && nodes.remove(preferred)) {
                nodes.addFirst(preferred);
            }
            try {
                return HolderCalls.onFirst(
                        cluster, nodes, node -> cluster.rpc().call(node, WideningService.WRITE, order, FILE_TIMEOUT));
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
