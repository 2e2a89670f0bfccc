package dev.weft.sql.trino.mend;

import static io.trino.spi.type.DateTimeEncoding.unpackMillisUtc;
import static io.trino.spi.type.Timestamps.PICOSECONDS_PER_DAY;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.math.LongMath;
import io.trino.spi.type.DateType;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.sql.ir.ComparisonOperator;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import java.lang.invoke.MethodHandle;
import java.util.Optional;

/**
 * Mends the rules that turn a comparison of a time's year, day or other period into a range of the time itself. Near
 * the ends of a type the range does not fit in it, and they fail or wrap round. So they get only constants that are
 * far from the ends of every type. One that has yet to be computed comes again when it has been.
 */
public final class CalendarMends {
    /** The narrowest type, a timestamp with a zone, reaches about 71,000 years to either side of 1970. */
    private static final long YEARS_MAX = 50_000;

    private static final long DAYS_MAX = YEARS_MAX * 365;

    private CalendarMends() {}

    @Mend("sql/planner/iterative/rule/UnwrapYearInComparison$Visitor.tryUnwrapYear")
    public static Object keepFarYear(
            MethodHandle original, Object visitor, ComparisonOperator operator, Expression left, Expression right)
            throws Throwable {
        return right instanceof Constant(var _, Long year) && isWithin(year, YEARS_MAX)
                ? original.invoke(visitor, operator, left, right)
                : Optional.empty();
    }

    @Mend("sql/planner/iterative/rule/UnwrapDateTruncInComparison$Visitor.tryUnwrapDateTrunc")
    public static Object keepFarPeriod(
            MethodHandle original, Object visitor, ComparisonOperator operator, Expression left, Expression right)
            throws Throwable {
        return right instanceof Constant(Type type, Object value) && !isNearAnEnd(type, value)
                ? original.invoke(visitor, operator, left, right)
                : Optional.empty();
    }

    @Mend("sql/planner/iterative/rule/UnwrapCastInComparison$Visitor.unwrapTimestampToDateCast")
    public static Object keepFarDay(
            MethodHandle original,
            Object visitor,
            TimestampType type,
            ComparisonOperator operator,
            Expression timestamp,
            long day)
            throws Throwable {
        return isWithin(day, DAYS_MAX) ? original.invoke(visitor, type, operator, timestamp, day) : Optional.empty();
    }

    /** Trino takes the last time of day to be 24:00, which no time is, and gives the first as an {@code int}. */
    @Mend("spi/type/TimeType.getRange")
    public static Optional<Type.Range> timesOfDay(MethodHandle original, Object type) {
        long step = LongMath.pow(10, TimeType.MAX_PRECISION - ((TimeType) type).getPrecision());
        return Optional.of(new Type.Range(0L, PICOSECONDS_PER_DAY - step));
    }

    /** Whether a date or a timestamp is so far away that it may not fit in another type, or once it is rounded. */
    static boolean isNearAnEnd(Type type, Object value) {
        long day = switch (value) {
            case Long days when type instanceof DateType -> days;
            case Long micros when type instanceof TimestampType -> MICROSECONDS.toDays(micros);
            case Long packed
            when type instanceof TimestampWithTimeZoneType -> MILLISECONDS.toDays(unpackMillisUtc(packed));
            case LongTimestamp time -> MICROSECONDS.toDays(time.getEpochMicros());
            case LongTimestampWithTimeZone time -> MILLISECONDS.toDays(time.getEpochMillis());
            case null, default -> 0;
        };
        return !isWithin(day, DAYS_MAX);
    }

    private static boolean isWithin(long value, long limit) {
        return -limit <= value && value <= limit;
    }
}
