package dev.weft.training.reshaping;

import com.google.common.base.Throwables;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.language.KeyedTable;
import dev.weft.language.Slot;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.training.version.BlockShape;
import dev.weft.training.version.PartWriter;
import dev.weft.training.version.RowCursor;
import dev.weft.training.version.StoredShard;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.VersionPart;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Does this node's part when a gateway's {@link Reshaper} makes a version. It holds one piece of a matrix at a time. */
public final class ReshapingService implements AutoCloseable {
    static final Endpoint<Order, VersionPart> WRITE = new Endpoint<>("version.reshape", Order.class, VersionPart.class);
    static final Endpoint<Retired, Long> FINGERPRINT = new Endpoint<>("version.fingerprint", Retired.class, Long.class);
    static final Endpoint<StoredShard, Long> ROW_FINGERPRINTS =
            new Endpoint<>("version.row-fingerprints", StoredShard.class, Long.class);

    record Piece(Slot slot, Rect rect) {}

    /** Asks for one file, with the given pieces. */
    record Order(Reshaping reshaping, FileRef oldManifest, BlockShape block, List<Piece> pieces, Lease lease) {}

    /** Pieces of the old state that the new one does not share. */
    record Retired(FileRef oldManifest, List<Piece> pieces) {}

    private final Store store;

    /** A virtual thread would keep a small node's only carrier thread from the heartbeats. */
    private final ExecutorService worker = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("reshaping").factory());

    public ReshapingService(ClusterNode cluster, Store store) {
        this.store = store;
        cluster.rpc().handle(WRITE, order -> inTurn(() -> write(order)));
        cluster.rpc().handle(FINGERPRINT, retired -> inTurn(() -> fingerprintOf(retired)));
        cluster.rpc().handle(ROW_FINGERPRINTS, shard -> inTurn(() -> rowFingerprintsOf(shard)));
    }

    private <T> T inTurn(Callable<T> work) throws ExecutionException, InterruptedException {
        try {
            return worker.submit(work).get();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw e;
        }
    }

    private VersionPart write(Order order) {
        VersionManifest old = VersionManifest.read(store, order.oldManifest);
        try (var file = new PartWriter(
                store.create(order.lease, CopyPlacement.modelVersion()),
                order.block,
                PartWriter.newStage(order.block))) {
            for (Piece piece : order.pieces) {
                try (Arena arena = Arena.ofConfined()) {
                    file.add(
                            piece.slot,
                            piece.rect,
                            order.reshaping.compute(
                                    piece.slot,
                                    piece.rect,
                                    (slot, rect, into) -> old.read(store, slot, rect, into),
                                    arena));
                }
            }
            return file.finish();
        }
    }

    private long fingerprintOf(Retired retired) {
        VersionManifest old = VersionManifest.read(store, retired.oldManifest);
        long fingerprint = 0;
        for (Piece piece : retired.pieces) {
            try (Arena arena = Arena.ofConfined()) {
                Matrix values = Matrix.allocate(
                        arena, piece.rect.rows().length(), piece.rect.cols().length());
                old.read(store, piece.slot, piece.rect, values);
                fingerprint += PartWriter.fingerprintOf(piece.slot, piece.rect, values);
            }
        }
        return fingerprint;
    }

    private long rowFingerprintsOf(StoredShard shard) {
        long sum = 0;
        for (RowCursor rows = shard.rows(store, shard.buckets()); rows.next(); ) {
            sum += KeyedTable.fingerprint(rows.key(), rows.row());
        }
        return sum;
    }

    @Override
    public void close() {
        worker.shutdownNow();
    }
}
