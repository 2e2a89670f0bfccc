package dev.weft.sql.tables.catalog.manifest;

import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.NullableValue;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.ValueSet;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import java.util.Arrays;
import java.util.Optional;

/**
 * What is known of one column's values in a file or a subtree.
 *
 * @param values how many are not NULL
 * @param bytes their size in memory
 * @param min a sort key at or below every value, or null if none is known
 * @param max a sort key at or above every value, or null if none is known
 */
public record ColumnSummary(long values, long nulls, long bytes, byte[] min, byte[] max) {
    public static final ColumnSummary EMPTY = new ColumnSummary(0, 0, 0, null, null);

    /** Summarises values, given in Trino's native form, that run from one bound to the other. */
    public static ColumnSummary between(Type type, Object min, Object max, long values, long nulls, long bytes) {
        return new ColumnSummary(values, nulls, bytes, SortKeys.floor(type, min), SortKeys.ceiling(type, max));
    }

    public ColumnSummary merge(ColumnSummary other) {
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

    /** What is still known exactly when only so many of its rows are left. Its counts need all rows to be NULL or none, and its bounds need them all to be the same. */
    public Optional<ColumnSummary> ofSome(long rows) {
        if (values == 0) {
            return Optional.of(new ColumnSummary(0, rows, bytes, min, max));
        }
        if (nulls > 0) {
            return Optional.empty();
        }
        boolean same = bounded() && Arrays.equals(min, max);
        return Optional.of(new ColumnSummary(rows, 0, bytes, same ? min : null, same ? max : null));
    }

    boolean bounded() {
        return min != null && max != null;
    }

    /** Whether the {@link #lowerBound} is surely the least value. */
    public boolean knowsMin(Type type) {
        return values == 0 || (bounded() && SortKeys.isWholeValue(type, min));
    }

    /**
     * Whether the {@link #upperBound} is surely the greatest value. The key above a long text can have any length, so that is known of texts
     * only if they are all the same.
     */
    public boolean knowsMax(Type type) {
        return values == 0
                || (bounded()
                        && SortKeys.isWholeValue(type, max)
                        && (!(type instanceof VarcharType) || Arrays.equals(min, max)));
    }

    /** The bound of values that have one, or NULL if there are no values. */
    public NullableValue lowerBound(Type type) {
        return new NullableValue(type, values == 0 ? null : SortKeys.decode(type, min));
    }

    public NullableValue upperBound(Type type) {
        return new NullableValue(type, values == 0 ? null : SortKeys.decode(type, max));
    }

    /** Whether every row is surely among the wanted ones. */
    public boolean liesWithin(Domain wanted) {
        if (nulls > 0 && !wanted.isNullAllowed()) {
            return false;
        }
        return values == 0
                || wanted.getValues().isAll()
                || (bounded() && wanted.getValues().contains(range(wanted.getType())));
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
        return wanted.getValues().overlaps(range(wanted.getType()));
    }

    private ValueSet range(Type type) {
        return ValueSet.ofRanges(Range.range(type, SortKeys.decode(type, min), true, SortKeys.decode(type, max), true));
    }
}
