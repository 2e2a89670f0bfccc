package dev.weft.training.version;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.weft.executor.FrozenRows;
import dev.weft.language.KeyedTable;
import dev.weft.language.Slot;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.store.StoredFile;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.fold.Folds;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/**
 * Writes one node's share of a keyed table, version after version. Each time it writes the rows that changed as a new run.
 * Into that it merges the latest runs, for as long as they are at most twice as large as what it has so far. So the runs
 * at least double in size with their age and are few, and a large one is written again only when about as many rows have
 * changed since.
 */
public final class ShardWriter {
    /**
     * Many versions share a run, so that losing it would lose them all, and none could be computed again from another. It
     * therefore has a third copy from the start.
     */
    public static final CopyPlacement PLACEMENT = new CopyPlacement(Version.SAFE_COPIES, 2, OptionalLong.empty());

    private static final int MERGED_RATIO_MAX = 2;

    /**
     * @param fingerprint its part in the version's
     * @param copies the fewest machines that have any of its files
     */
    public record Written(StoredShard shard, long fingerprint, int copies) {}

    private final Store store;
    private final KeyedTable table;
    private final Span buckets;
    private List<StoredRun> runs = List.of();
    private long rowFingerprints;

    public ShardWriter(Store store, KeyedTable table, Span buckets) {
        this.store = store;
        this.table = table;
        this.buckets = buckets;
    }

    /** Goes on from a stored version, and hands over the rows that it has in this share. */
    public void resume(VersionManifest version, ObjLongConsumer<Matrix> consumer) {
        List<StoredRun> inherited = new ArrayList<>();
        for (StoredShard shard : version.shardsOf(table)) {
            inherited.addAll(shard.runsWithin(buckets));
            for (RowCursor rows = shard.rows(store, buckets); rows.next(); ) {
                Matrix row = rows.row();
                rowFingerprints += KeyedTable.fingerprint(rows.key(), row);
                consumer.accept(row, rows.key());
            }
        }
        inherited.sort(Comparator.comparingLong(StoredRun::generation).reversed());
        runs = inherited;
    }

    /** Returns once every copy is synced. */
    public Written write(FrozenRows changes, Lease lease) {
        try (Arena arena = Arena.ofConfined()) {
            return write(changes, lease, arena);
        }
    }

    private Written write(FrozenRows changes, Lease lease, Arena arena) {
        Map<FileRef, Integer> copies = new HashMap<>();
        if (!runs.isEmpty()) {
            copies.putAll(FileCopies.count(
                    store, runs.stream().map(StoredRun::file).distinct().toList()));
        }
        int merged = mergedRuns(changes.changedKeys().length, copies);
        List<StoredRun> next = new ArrayList<>(runs.subList(merged, runs.size()));
        List<RowCursor> sources = new ArrayList<>(List.of(new Changes(changes, arena)));
        runs.subList(0, merged).forEach(run -> sources.add(new RunCursor(store, run)));
        rowFingerprints -= changes.replacedFingerprint();
        RowCursor rows = RowCursor.latestOf(sources);
        if (rows.next()) {
            try (FileWriter file = store.create(lease, PLACEMENT)) {
                long count = writePages(rows, file, arena);
                StoredFile stored = file.finish();
                long generation = runs.isEmpty() ? 0 : runs.getFirst().generation() + 1;
                next.addFirst(new StoredRun(stored.ref(), count, table.width(), buckets, buckets, generation));
                copies.put(stored.ref(), Set.copyOf(stored.machines()).size());
            }
        }
        runs = next;
        List<Integer> widths = table.slots().stream().map(table::widthOf).toList();

        return new Written(
                new StoredShard(table.slots(), widths, buckets, changes.storedKeys(), runs),
                fingerprintOf(table.slots(), rowFingerprints),
                runs.stream().mapToInt(run -> copies.get(run.file())).min().orElse(Integer.MAX_VALUE));
    }

    /** The part that a table has in its version's fingerprint, from the sum of its rows' own. */
    public static long fingerprintOf(List<Slot> table, long rowFingerprints) {
        return rowFingerprints
                * (Hashing.farmHashFingerprint64()
                                .hashString(table.toString(), UTF_8)
                                .asLong()
                        | 1);
    }

    /**
     * How many of the latest runs to merge into the new one. A version counts only if all of it is on two machines, so
     * a run that no longer is must be written again too.
     */
    private int mergedRuns(long changedRows, Map<FileRef, Integer> copies) {
        int needed = 0;
        for (int index = 0; index < runs.size(); index++) {
            needed = copies.get(runs.get(index).file()) < PLACEMENT.minCopies() ? index + 1 : needed;
        }
        int merged = 0;
        for (long rows = changedRows;
                merged < runs.size() && (merged < needed || runs.get(merged).countedRows() <= MERGED_RATIO_MAX * rows);
                merged++) {
            rows += runs.get(merged).countedRows();
        }
        return merged;
    }

    /** Writes all of a cursor's rows as pages, and returns how many there were. The cursor must be at its first row. */
    private long writePages(RowCursor rows, FileWriter file, Arena arena) {
        long rowBytes = (long) table.width() * Float.BYTES;
        LongStream.Builder firstKeys = LongStream.builder();
        long count = 0;
        long keyBytes = StoredRun.PAGE_ROWS * Long.BYTES;
        MemorySegment page = arena.allocate(keyBytes + StoredRun.PAGE_ROWS * rowBytes, Matrix.ALIGNMENT);
        for (boolean more = true; more; ) {
            firstKeys.add(rows.key());
            int filled = 0;
            for (; more && filled < StoredRun.PAGE_ROWS; more = rows.next(), filled++) {
                page.setAtIndex(StoredRun.KEY, filled, rows.key());
                MemorySegment.copy(rows.row().data(), 0, page, keyBytes + filled * rowBytes, rowBytes);
            }
            MemorySegment.copy(page, keyBytes, page, (long) filled * Long.BYTES, filled * rowBytes);
            file.write(page.asSlice(0, filled * (Long.BYTES + rowBytes)));
            count += filled;
        }
        long[] keys = firstKeys.build().toArray();
        ByteBuffer bytes = ByteBuffer.allocate(keys.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asLongBuffer().put(keys);
        file.write(bytes);
        return count;
    }

    /** The changed rows, which it checks and adds to the fingerprint on the way. */
    private final class Changes implements RowCursor {
        private final FrozenRows frozen;
        private final long[] keys;
        private final Matrix page;
        private int index = -1;
        private Matrix row;

        Changes(FrozenRows frozen, Arena arena) {
            this.page = Matrix.allocate(arena, StoredRun.PAGE_ROWS, table.width());
            this.frozen = frozen;
            this.keys = frozen.changedKeys();
        }

        @Override
        public boolean next() {
            if (++index >= keys.length) {
                return false;
            }
            if (index % page.rows() == 0) {
                Span some = new Span(index, Math.min(keys.length, index + page.rows()));
                frozen.read(some, page);
                if (!Folds.allFinite(page.window(Rect.of(some.length(), page.cols())))) {
                    throw new PartWriter.NotFiniteException(table.slots().getFirst());
                }
            }
            row = new Matrix(page.data().asSlice(page.byteOffset(index % page.rows(), 0)), 1, page.cols(), page.cols());
            rowFingerprints += KeyedTable.fingerprint(keys[index], row);
            return true;
        }

        @Override
        public long key() {
            return keys[index];
        }

        @Override
        public Matrix row() {
            return row;
        }
    }
}
