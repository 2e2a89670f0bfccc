package dev.weft.training.input.scan;

import dev.weft.cluster.base.ClusterException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** The records that a node keeps for one scan, in temporary files. */
final class Shelves implements AutoCloseable {
    enum Shelf {
        /** The hash and the {@link Lot} of every row whose copies must be counted, by bucket. */
        HASHES,
        /** The rows that the scan has kept. All copies of one are in the same slot. */
        ROWS,
        /** All copies of the repeated rows that may be held out, as {@link StoredRows}. */
        HELD_OUT,

        /** For each bucket of hashes that this node has tallied, the filter of its {@link StrayRows}. */
        STRAYS,
        /** The copies that this node has dealt to the window, by segment. */
        DEALT
    }

    private final Path scratch;
    private final Map<Shelf, SpoolPieceWriter> pieces = new EnumMap<>(Shelf.class);
    private boolean closed;

    Shelves(Path scratch) {
        this.scratch = scratch;
    }

    /** Gives a shelf, and makes it with so many slots if it is new. */
    synchronized SpoolPieceWriter open(Shelf shelf, int slots) {
        checkOpen();
        return pieces.computeIfAbsent(shelf, _ -> loose(slots));
    }

    synchronized SpoolPieceWriter get(Shelf shelf) {
        checkOpen();
        SpoolPieceWriter piece = pieces.get(shelf);
        if (piece == null) {
            throw new IllegalStateException("The scan has no shelf " + shelf);
        }
        return piece;
    }

    /** A piece that is on no shelf, and that the caller must close. */
    SpoolPieceWriter loose(int slots) {
        return new SpoolPieceWriter(scratch.resolve("piece-" + UUID.randomUUID()), slots);
    }

    /** The shelves that its collector has opened, in a fixed order. */
    synchronized List<SpoolPieceWriter> all() {
        return List.copyOf(pieces.values());
    }

    synchronized void checkOpen() {
        if (closed) {
            throw new ClusterException("The scan has been given up");
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        pieces.values().forEach(SpoolPieceWriter::close);
    }
}
