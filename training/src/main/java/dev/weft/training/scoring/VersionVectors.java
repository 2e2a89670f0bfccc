package dev.weft.training.scoring;

import dev.weft.language.KeyedTable;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.store.FileRef;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.tensor.sparse.SparseProducts;
import dev.weft.tensor.sparse.SparseRows;
import dev.weft.training.version.StoredShard;
import dev.weft.training.version.VersionManifest;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The keyed tables of one version, for scoring. It is thread-safe. */
public final class VersionVectors {
    /** The most bytes of vectors that are fetched at once. They pass through the heap, here and on the nodes that hold them. */
    private static final int PIECE_BYTES = 4 << 20;

    private final StoredVectors stored;
    private final FileRef manifest;
    private final Map<KeyedTable, List<StoredShard>> shards = new IdentityHashMap<>();

    VersionVectors(StoredVectors stored, Program program, FileRef manifest, VersionManifest contents) {
        this.stored = stored;
        this.manifest = manifest;
        program.keyedTables().forEach(table -> shards.put(table, contents.shardsOf(table)));
    }

    /** The product of a sparse input with a slot, with the bits that it has in training. */
    public void lookUp(Slot slot, SparseRows input, Matrix out) {
        KeyedTable table = tableOf(slot);
        int entries = input.starts()[input.rows()];
        int entriesAtOnce = Math.max(1, PIECE_BYTES / (Float.BYTES * out.cols() + StoredVectors.ENTRY_BYTES));
        out.clear();
        for (int first = 0; first < entries; first += entriesAtOnce) {
            SparseRows piece = input.only(new Span(first, Math.min(entries, first + entriesAtOnce)));
            SparseRows.Distinct distinct = piece.distinct(Span.of(piece.rows()));
            try (Arena arena = Arena.ofConfined()) {
                Matrix vectors = Matrix.allocate(arena, distinct.keys().length, out.cols());
                stored.read(
                        new StoredVectors.Source(manifest, slot), table, shards.get(table), distinct.keys(), vectors);
                SparseProducts.addProduct(piece, distinct.positions(), vectors, out);
            }
        }
    }

    /** How many rows of a sparse input have keys, but none that the version has met. */
    long rowsOfUnknownKeys(Slot slot, SparseRows input) {
        KeyedTable table = tableOf(slot);
        SparseRows.Distinct distinct = input.distinct(Span.of(input.rows()));
        long[] keys = distinct.keys();
        int keysAtOnce = Math.max(1, PIECE_BYTES / (Float.BYTES * table.widthOf(slot) + StoredVectors.ENTRY_BYTES));
        BitSet met = new BitSet();
        for (int first = 0; first < keys.length; first += keysAtOnce) {
            long[] piece = Arrays.copyOfRange(keys, first, Math.min(keys.length, first + keysAtOnce));
            int offset = first;
            stored.storedAmong(new StoredVectors.Source(manifest, slot), shards.get(table), piece)
                    .forEach(index -> met.set(offset + index));
        }
        int[] starts = input.starts();
        return IntStream.range(0, input.rows())
                .filter(row -> starts[row] < starts[row + 1]
                        && Arrays.stream(distinct.positions(), starts[row], starts[row + 1])
                                .noneMatch(met::get))
                .count();
    }

    /** Fetches the vectors that several lookups will need, so that each node that stores some is asked only once. */
    void prefetch(Slot slot, Supplier<SparseRows> keys) {
        var source = new StoredVectors.Source(manifest, slot);
        KeyedTable table = tableOf(slot);
        if (stored.copyOf(source, shards.get(table)).isEmpty()) {
            SparseRows input = keys.get();
            stored.prefetch(
                    source,
                    table,
                    shards.get(table),
                    input.distinct(Span.of(input.rows())).keys());
        }
    }

    private KeyedTable tableOf(Slot slot) {
        return shards.keySet().stream()
                .filter(table -> table.has(slot))
                .findFirst()
                .orElseThrow();
    }
}
