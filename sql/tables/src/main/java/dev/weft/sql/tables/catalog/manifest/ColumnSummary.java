package dev.weft.sql.tables.catalog.manifest;

import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.ValueSet;
import io.trino.spi.type.Type;
import java.util.Arrays;

/**
 * What is known of one column's values in a file or a subtree.
 *
 * @param values how many are not NULL
 * @param bytes their size in memory
 * @param min a sort key at or below every value, or null if none is known
 * @param max a sort key at or above every value, or null if none is known
 */
public record ColumnSummary(long values, long nulls, long bytes, byte[] min, byte[] max) {
    /** Summarises values, given in Trino's native form, that run from one bound to the other. */
    public static ColumnSummary between(Type type, Object min, Object max, long values, long nulls, long bytes) {
        return new ColumnSummary(values, nulls, bytes, SortKeys.floor(type, min), SortKeys.ceiling(type, max));
    }

    ColumnSummary merge(ColumnSummary other) {
        byte[] low = null;
        byte[] high = null;
        if (values == 0 || other.values == 0) {
            ColumnSummary filled = values == 0 ? other : this;
            low = filled.min;
            high = filled.max;
        } else if (bounded() && other.bounded()) {
            low = Arrays.compareUnsigned(min, other.min) <= 0 ? min : other.min;
            high = Arrays.compareUnsigned(max, other.max) >= 0 ? max : other.max;
        }
        return new ColumnSummary(values + other.values, nulls + other.nulls, bytes + other.bytes, low, high);
    }

    boolean bounded() {
        return min != null && max != null;
    }

    public boolean mayOverlap(Domain wanted) {
        if (nulls > 0 && wanted.isNullAllowed()) {
            return true;
        }
        if (values == 0 || wanted.getValues().isNone()) {
            return false;
        }
        if (!bounded()) {
            return true;
        }
        Type type = wanted.getType();
        Range range = Range.range(type, SortKeys.decode(type, min), true, SortKeys.decode(type, max), true);
        return wanted.getValues().overlaps(ValueSet.ofRanges(range));
    }
}
