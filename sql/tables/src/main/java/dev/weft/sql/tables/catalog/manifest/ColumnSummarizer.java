package dev.weft.sql.tables.catalog.manifest;

import static io.trino.spi.type.RealType.REAL;

import io.airlift.slice.Slice;
import io.airlift.stats.cardinality.HyperLogLog;
import io.trino.spi.block.Block;
import io.trino.spi.type.RealType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;

/** Gathers the summary of one column of a file as it is written. */
public final class ColumnSummarizer {
    private final Type type;
    private final HyperLogLog distinct;
    private long values;
    private long nulls;
    private long bytes;
    private Object min;
    private Object max;
    private boolean sawNan;

    /** @param distinct takes the hash of each value; it may be shared with other files */
    public ColumnSummarizer(Type type, HyperLogLog distinct) {
        this.type = type;
        this.distinct = distinct;
    }

    public void add(Block block) {
        int present = 0;
        for (int position = 0; position < block.getPositionCount(); position++) {
            present += block.isNull(position) ? 0 : 1;
        }
        values += present;
        nulls += block.getPositionCount() - present;
        bytes += block.getSizeInBytes();
        if (present == 0 || !ValueHash.supports(type)) {
            return;
        }
        if (type.getJavaType() == long.class && !type.equals(REAL)) {
            addLongs(block);
        } else {
            addObjects(block);
        }
    }

    public ColumnSummary summary() {
        // NaN lies in no range, yet satisfies some predicates.
        boolean bounded = min != null && !sawNan && SortKeys.supports(type);
        return bounded
                ? ColumnSummary.between(type, min, max, values, nulls, bytes)
                : new ColumnSummary(values, nulls, bytes, null, null);
    }

    private void addLongs(Block block) {
        long low = Long.MAX_VALUE;
        long high = Long.MIN_VALUE;
        for (int position = 0; position < block.getPositionCount(); position++) {
            if (!block.isNull(position)) {
                long value = type.getLong(block, position);
                low = Math.min(low, value);
                high = Math.max(high, value);
                distinct.addHash(ValueHash.ofLong(type, value));
            }
        }
        include(low);
        include(high);
    }

    private void addObjects(Block block) {
        for (int position = 0; position < block.getPositionCount(); position++) {
            Object value = TypeUtils.readNativeValue(type, block, position);
            if (value != null) {
                distinct.addHash(ValueHash.of(type, value));
                include(value);
            }
        }
    }

    private void include(Object value) {
        if (min == null || compare(value, min) < 0) {
            min = detached(value);
        }
        if (max == null || compare(value, max) > 0) {
            max = detached(value);
        }
        sawNan |= TypeUtils.isFloatingPointNaN(type, value);
    }

    @SuppressWarnings("unchecked")
    private int compare(Object left, Object right) {
        if (type instanceof RealType) {
            return Float.compare(
                    Float.intBitsToFloat(((Long) left).intValue()), Float.intBitsToFloat(((Long) right).intValue()));
        }
        return ((Comparable<Object>) left).compareTo(right);
    }

    /** Copies a value out of its page, since a slice would keep the whole page in memory. */
    private static Object detached(Object value) {
        return value instanceof Slice slice ? slice.copy() : value;
    }
}
