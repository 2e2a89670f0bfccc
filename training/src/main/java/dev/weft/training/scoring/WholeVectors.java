package dev.weft.training.scoring;

import dev.weft.language.Slot;
import dev.weft.store.Store;
import dev.weft.tensor.Span;
import dev.weft.training.version.RowCursor;
import dev.weft.training.version.StoredRun;
import dev.weft.training.version.StoredShard;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;

/** A copy of all the stored rows of one slot of a small keyed table. It never changes. */
final class WholeVectors {
    private static final int ENTRY_BYTES = 64;

    /** A hash table. Keys are hashes already, so their low bits are the place at which a search begins. */
    private final long[] keys;

    private final float[][] rows;
    private final int bytes;

    WholeVectors(Store store, List<StoredShard> shards, Slot slot) {
        int places = Math.toIntExact(4 * Long.highestOneBit(rowsMax(shards) + 1));
        bytes = Math.toIntExact(bytesOf(shards, slot));
        keys = new long[places];
        rows = new float[places][];
        Arrays.fill(rows, StoredVectors.NOT_STORED);
        for (StoredShard shard : shards) {
            Span columns = shard.columnsOf(slot);
            for (RowCursor cursor = shard.rows(store, shard.buckets()); cursor.next(); ) {
                int place = placeOf(cursor.key());
                keys[place] = cursor.key();
                rows[place] = cursor.row()
                        .data()
                        .asSlice((long) columns.from() * Float.BYTES, (long) columns.length() * Float.BYTES)
                        .toArray(ValueLayout.JAVA_FLOAT_UNALIGNED);
            }
        }
    }

    /** The most that a copy takes. */
    static long bytesOf(List<StoredShard> shards, Slot slot) {
        return rowsMax(shards)
                * (ENTRY_BYTES + (long) shards.getFirst().columnsOf(slot).length() * Float.BYTES);
    }

    /** No fewer than the shards have keys. */
    private static long rowsMax(List<StoredShard> shards) {
        return shards.stream()
                .flatMap(shard -> shard.runs().stream())
                .mapToLong(StoredRun::rows)
                .sum();
    }

    float[] rowOf(long key) {
        return rows[placeOf(key)];
    }

    int bytes() {
        return bytes;
    }

    private int placeOf(long key) {
        int place = (int) key & (keys.length - 1);
        while (keys[place] != key && rows[place].length > 0) {
            place = (place + 1) & (keys.length - 1);
        }
        return place;
    }
}
