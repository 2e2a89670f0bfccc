package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.NUMERIC_VALUE_OUT_OF_RANGE;
import static io.trino.spi.type.DateTimeEncoding.packDateTimeWithZone;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.operator.PagesIndex;
import io.trino.operator.PagesIndexComparator;
import io.trino.operator.WindowFunctionDefinition;
import io.trino.operator.WindowOperator.FrameBoundKey;
import io.trino.operator.scalar.TryFunction.TryLongLambda;
import io.trino.operator.scalar.TryFunction.TryObjectLambda;
import io.trino.operator.window.FrameInfo;
import io.trino.spi.TrinoException;
import io.trino.spi.function.ScalarFunction;
import io.trino.spi.function.SqlNullable;
import io.trino.spi.function.SqlType;
import io.trino.spi.function.TypeParameter;
import io.trino.spi.function.TypeParameterSpecialization;
import io.trino.spi.type.DateType;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.Type;
import io.trino.sql.planner.plan.FrameBoundType;
import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The bound of a frame such as {@code RANGE 1 PRECEDING} can lie beyond what its type holds. {@link RangeFrames} has it computed
 * by this function, which then gives NULL, and the window takes NULL to lie beyond every key. {@code TRY} would not do, since it
 * misses the overflows of dates, and hides other errors.
 */
@ScalarFunction(value = FrameBounds.NULL_IF_BEYOND, hidden = true)
public final class FrameBounds {
    static final String NULL_IF_BEYOND = "$null_if_beyond_its_type";

    private FrameBounds() {}

    @TypeParameter("T")
    @TypeParameterSpecialization(name = "T", nativeContainerType = long.class)
    @SqlNullable
    @SqlType("T")
    public static Long narrow(@TypeParameter("T") Type type, @SqlType("function(T)") TryLongLambda shift) {
        try {
            Long bound = shift.apply();
            // A date is only checked as it is written into a block.
            return bound != null && type instanceof DateType && bound.intValue() != bound ? null : bound;
        } catch (RuntimeException e) {
            throwUnlessOverflow(e);
            return null;
        }
    }

    @TypeParameter("T")
    @TypeParameterSpecialization(name = "T", nativeContainerType = Object.class)
    @SqlNullable
    @SqlType("T")
    public static Object wide(@TypeParameter("T") Type type, @SqlType("function(T)") TryObjectLambda shift) {
        try {
            Object bound = shift.apply();
            if (bound instanceof LongTimestampWithTimeZone time) {
                // So is this, which fails in being packed.
                packDateTimeWithZone(time.getEpochMillis(), time.getTimeZoneKey());
            }
            return bound;
        } catch (RuntimeException e) {
            throwUnlessOverflow(e);
            return null;
        }
    }

    /** A timestamp with a zone that is out of range is an illegal argument. */
    private static void throwUnlessOverflow(RuntimeException failure) {
        boolean overflow = failure instanceof TrinoException known
                ? known.getErrorCode().equals(NUMERIC_VALUE_OUT_OF_RANGE.toErrorCode())
                : failure instanceof ArithmeticException || failure instanceof IllegalArgumentException;
        if (!overflow) {
            throw failure;
        }
    }

    @Fault(
            is = "A `RANGE` frame fails if its offset leads beyond what the key's type holds",
            cure = "`FrameBounds` makes such a bound NULL, which counts as beyond every key",
            test = "`FarDatesTest`")
    @Mend("operator/WindowOperator.createFrameBoundComparators")
    @SuppressWarnings("unchecked")
    public static Map<FrameBoundKey, PagesIndexComparator> comparators(
            MethodHandle original, PagesIndex rows, List<WindowFunctionDefinition> functions) throws Throwable {
        var comparators =
                new HashMap<>((Map<FrameBoundKey, PagesIndexComparator>) original.invokeExact(rows, functions));
        for (int function = 0; function < functions.size(); function++) {
            FrameInfo frame = functions.get(function).getFrameInfo().orElse(null);
            comparators.computeIfPresent(
                    new FrameBoundKey(function, FrameBoundKey.Type.START),
                    (_, plain) -> withNullBeyond(plain, frame, frame.getStartType(), frame.getStartChannel()));
            comparators.computeIfPresent(
                    new FrameBoundKey(function, FrameBoundKey.Type.END),
                    (_, plain) -> withNullBeyond(plain, frame, frame.getEndType(), frame.getEndChannel()));
        }
        return comparators;
    }

    /** Compares the key of one row with the bound of another. */
    private static PagesIndexComparator withNullBeyond(
            PagesIndexComparator plain, FrameInfo frame, FrameBoundType side, int boundChannel) {
        boolean ascending = frame.getOrdering().orElseThrow() == FrameInfo.Ordering.ASCENDING;
        int keyAgainstNull = ascending == (side == FrameBoundType.PRECEDING) ? 1 : -1;
        return (rows, key, bound) ->
                rows.isNull(boundChannel, bound) ? keyAgainstNull : plain.compareTo(rows, key, bound);
    }
}
