package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.operator.aggregation.minmaxbyn.TypedKeyValueHeap;
import io.trino.spi.block.ValueBlock;
import java.lang.invoke.MethodHandle;

/**
 * Makes the heap of {@code max_by(value, key, n)} and {@code min_by(value, key, n)} prefer the earlier of two rows that tie. Each
 * record gets a number at its end, and the next number lies behind all records.
 */
public final class TiedKeys {
    private static final PrivateField<byte[]> RECORDS = PrivateField.of(TypedKeyValueHeap.class, "fixedChunk");
    private static final PrivateField<Integer> RECORD_BYTES = PrivateField.of(TypedKeyValueHeap.class, "recordSize");

    private TiedKeys() {}

    @Fault(
            is = "`max_by` and `min_by` of n values keep and list tied rows against their `ORDER BY`",
            cure = "The earlier row wins",
            test = "groups")
    @Mend("operator/aggregation/minmaxbyn/TypedKeyValueHeap.set")
    public static void number(
            MethodHandle original,
            TypedKeyValueHeap heap,
            int index,
            ValueBlock keys,
            int key,
            ValueBlock values,
            int value)
            throws Throwable {
        if (heap.isEmpty()) {
            // Trino keeps one record more than the capacity, for swapping.
            int recordBytes = RECORD_BYTES.get(heap) + Long.BYTES;
            RECORD_BYTES.set(heap, recordBytes);
            RECORDS.set(heap, new byte[recordBytes * (heap.getCapacity() + 1) + Long.BYTES]);
        }
        original.invokeExact(heap, index, keys, key, values, value);
        Slice records = Slices.wrappedBuffer(RECORDS.get(heap));
        int counter = records.length() - Long.BYTES;
        long number = records.getLong(counter);
        records.setLong(placeOfNumber(heap, index), number);
        records.setLong(counter, number + 1);
    }

    @Fault.SameAs("TiedKeys.number")
    @Mend("operator/aggregation/minmaxbyn/TypedKeyValueHeap.compare")
    public static int compare(MethodHandle original, TypedKeyValueHeap heap, int left, int right) throws Throwable {
        int byKey = (int) original.invokeExact(heap, left, right);
        if (byKey != 0) {
            return byKey;
        }
        Slice records = Slices.wrappedBuffer(RECORDS.get(heap));
        return Long.compare(records.getLong(placeOfNumber(heap, left)), records.getLong(placeOfNumber(heap, right)));
    }

    private static int placeOfNumber(TypedKeyValueHeap heap, int index) {
        return (index + 1) * RECORD_BYTES.get(heap) - Long.BYTES;
    }
}
