package dev.weft.training.widening;

import com.google.common.base.Throwables;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.language.Slot;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.training.version.BlockShape;
import dev.weft.training.version.PartWriter;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.VersionPart;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Writes files of a wider version on this node, when a gateway's {@link Widener} asks. It holds one piece of a matrix at a time. */
public final class WideningService implements AutoCloseable {
    static final Endpoint<Order, Written> WRITE = new Endpoint<>("version.widen", Order.class, Written.class);

    record Piece(Slot slot, Rect rect) {}

    /** Asks for one file, with the given pieces. */
    record Order(WiderNetwork network, FileRef narrowManifest, BlockShape block, List<Piece> pieces, Lease lease) {}

    /** A synced file, and how much of its fingerprint comes from elements that the narrow version has too. */
    record Written(VersionPart part, long oldFingerprint) {}

    private final Store store;

    /** A virtual thread would keep a small node's only carrier thread from the heartbeats. */
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("widening").factory());

    public WideningService(ClusterNode cluster, Store store) {
        this.store = store;
        cluster.rpc().handle(WRITE, order -> {
            try {
                return writer.submit(() -> write(order)).get();
            } catch (ExecutionException e) {
                Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
                throw e;
            }
        });
    }

    private Written write(Order order) {
        VersionManifest narrow = VersionManifest.read(store, order.narrowManifest);
        long oldFingerprint = 0;
        try (var file = new PartWriter(
                store.create(order.lease, CopyPlacement.modelVersion()),
                order.block,
                PartWriter.newStage(order.block))) {
            for (Piece piece : order.pieces) {
                try (Arena arena = Arena.ofConfined()) {
                    Matrix values = order.network.compute(
                            piece.slot, piece.rect, (rect, into) -> narrow.read(store, piece.slot, rect, into), arena);
                    file.add(piece.slot, piece.rect, values);
                    Rect old = order.network.narrowShape(piece.slot);
                    if (old.overlaps(piece.rect)) {
                        Rect kept = old.intersect(piece.rect);
                        oldFingerprint +=
                                PartWriter.fingerprintOf(piece.slot, kept, values.window(kept.within(piece.rect)));
                    }
                }
            }
            return new Written(file.finish(), oldFingerprint);
        }
    }

    @Override
    public void close() {
        writer.shutdownNow();
    }
}
