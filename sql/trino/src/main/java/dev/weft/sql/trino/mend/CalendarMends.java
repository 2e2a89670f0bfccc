package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.NUMERIC_VALUE_OUT_OF_RANGE;
import static io.trino.spi.type.DateTimeEncoding.unpackMillisUtc;
import static io.trino.spi.type.Timestamps.MICROSECONDS_PER_MILLISECOND;
import static io.trino.spi.type.Timestamps.PICOSECONDS_PER_DAY;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.math.LongMath;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.airlift.slice.Slice;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.connector.ConnectorSession;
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
import io.trino.sql.planner.DeterminismEvaluator;
import java.lang.invoke.MethodHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Optional;

/**
 * Mends the rules that turn a comparison of a time's year, day or other period into a range of the time itself. Near
 * the ends of a type the range does not fit in it, and they fail or wrap round. So they get only constants that are
 * far from the ends of every type. One that has yet to be computed comes again when it has been. A time that is drawn
 * by chance stays as written too, since a range would draw it twice. Also mends the
 * arithmetic of timestamps and intervals at those ends, and functions that make timestamps.
 */
public final class CalendarMends {
    /** The narrowest type, a timestamp with a zone, reaches about 71,000 years to either side of 1970. */
    private static final long YEARS_MAX = 50_000;

    private static final long DAYS_MAX = YEARS_MAX * 365;

    private CalendarMends() {}

    @Fault(
            is =
                    "`year`, `date_trunc` or a cast to `date`, compared with a constant near or beyond an end of the type, is wrong or fails",
            cure = "With a constant over 50,000 years away, the comparison stays as written",
            test = "functions, and `FarDatesTest`")
    @Mend("sql/planner/iterative/rule/UnwrapYearInComparison$Visitor.tryUnwrapYear")
    public static Object keepFarYear(
            MethodHandle original, Object visitor, ComparisonOperator operator, Expression left, Expression right)
            throws Throwable {
        return right instanceof Constant(var _, Long year)
                        && isWithin(year, YEARS_MAX)
                        && DeterminismEvaluator.isDeterministic(left)
                ? original.invoke(visitor, operator, left, right)
                : Optional.empty();
    }

    @Fault.SameAs("CalendarMends.keepFarYear")
    @Mend("sql/planner/iterative/rule/UnwrapDateTruncInComparison$Visitor.tryUnwrapDateTrunc")
    public static Object keepFarPeriod(
            MethodHandle original, Object visitor, ComparisonOperator operator, Expression left, Expression right)
            throws Throwable {
        return right instanceof Constant(Type type, Object value)
                        && !isNearAnEnd(type, value)
                        && DeterminismEvaluator.isDeterministic(left)
                ? original.invoke(visitor, operator, left, right)
                : Optional.empty();
    }

    @Fault.SameAs("CalendarMends.keepFarYear")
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
    @Fault(
            is =
                    "No time of whole seconds is before `TIME '23:59:59.9'`, and a comparison with `TIME '00:00:00.0'` fails",
            cure = "The range is that of the type's values",
            test = "`FarDatesTest`")
    @Mend("spi/type/TimeType.getRange")
    public static Optional<Type.Range> timesOfDay(MethodHandle original, Object type) {
        long step = LongMath.pow(10, TimeType.MAX_PRECISION - ((TimeType) type).getPrecision());
        return Optional.of(new Type.Range(0L, PICOSECONDS_PER_DAY - step));
    }

    /** The sum would wrap round. */
    @Fault(
            is = "Timestamps wrap round, and intervals stop, at the ends of their types",
            cure = "What does not fit fails",
            test = "functions")
    @Mend("operator/scalar/timestamp/TimestampOperators$TimestampPlusIntervalDayToSecond.add")
    public static long add(MethodHandle original, long micros, long millis) {
        try {
            return Math.addExact(micros, Math.multiplyExact(millis, MICROSECONDS_PER_MILLISECOND));
        } catch (ArithmeticException e) {
            // The interval alone can be too long for microseconds, although the sum is not.
            BigInteger sum = BigInteger.valueOf(millis)
                    .multiply(BigInteger.valueOf(MICROSECONDS_PER_MILLISECOND))
                    .add(BigInteger.valueOf(micros));
            if (sum.bitLength() < Long.SIZE) {
                return sum.longValue();
            }
            throw new TrinoException(NUMERIC_VALUE_OUT_OF_RANGE, "The timestamp is out of range", e);
        }
    }

    @Fault.SameAs("CalendarMends.add")
    @Mend("operator/scalar/timestamp/TimestampOperators$TimestampPlusIntervalDayToSecond.add")
    public static LongTimestamp add(MethodHandle original, LongTimestamp time, long millis) {
        return new LongTimestamp(add(original, time.getEpochMicros(), millis), time.getPicosOfMicro());
    }

    /** The difference would wrap round in microseconds, although it always fits in an interval's milliseconds. */
    @Fault.SameAs("CalendarMends.add")
    @Mend("operator/scalar/timestamp/TimestampOperators$TimestampMinusTimestamp.subtract")
    public static long subtract(MethodHandle original, long left, long right) throws Throwable {
        if (Math.abs((double) left - right) < 0x1p62) {
            return (long) original.invokeExact(left, right);
        }
        return BigDecimal.valueOf(left, 3)
                .subtract(BigDecimal.valueOf(right, 3))
                .setScale(0, RoundingMode.HALF_UP)
                .longValueExact();
    }

    @Fault(
            is = "A difference of timestamps that lacks less than a microsecond of half a millisecond is rounded up",
            cure = "It is rounded down",
            test = "far-times")
    @Mend(value = "operator/scalar/timestamp/TimestampOperators$TimestampMinusTimestamp.subtract", since = 5)
    public static long subtractPrecise(MethodHandle original, LongTimestamp left, LongTimestamp right)
            throws Throwable {
        boolean borrows = left.getPicosOfMicro() < right.getPicosOfMicro() && left.getEpochMicros() > Long.MIN_VALUE;
        LongTimestamp later = borrows ? new LongTimestamp(left.getEpochMicros() - 1, 0) : left;
        return (long) original.invokeExact(later, right);
    }

    /** An interval that is scaled beyond its type would become the longest one. */
    @Fault.SameAs("CalendarMends.add")
    @Mend("type/IntervalDayTimeOperators.multiplyByDouble")
    public static long multiply(MethodHandle original, long millis, double factor) throws Throwable {
        checkInterval(millis * factor);
        return (long) original.invokeExact(millis, factor);
    }

    @Fault.SameAs("CalendarMends.add")
    @Mend("type/IntervalDayTimeOperators.doubleMultiply")
    public static long multiply(MethodHandle original, double factor, long millis) throws Throwable {
        checkInterval(millis * factor);
        return (long) original.invokeExact(factor, millis);
    }

    @Fault.SameAs("CalendarMends.add")
    @Mend("type/IntervalDayTimeOperators.divideByDouble")
    public static long divide(MethodHandle original, long millis, double divisor) throws Throwable {
        long quotient = (long) original.invokeExact(millis, divisor);
        checkInterval(millis / divisor);
        return quotient;
    }

    /** The steps are counted in milliseconds or microseconds, so the last can lie just beyond the end. */
    @Fault(
            is = "A sequence of precise timestamps goes just beyond its end",
            cure = "That step is left out",
            test = "functions")
    @Mend("operator/scalar/timestamp/SequenceIntervalYearToMonth.sequence")
    public static Block months(MethodHandle original, long start, long end, long step) throws Throwable {
        Block steps = (Block) original.invokeExact(start, end, step);
        long last = TimestampType.TIMESTAMP_MICROS.getLong(steps, steps.getPositionCount() - 1);
        return withoutOvershoot(steps, Long.compare(last, end), step);
    }

    @Fault.SameAs("CalendarMends.months")
    @Mend("operator/scalar/timestamp/SequenceIntervalYearToMonth.sequence")
    public static Block months(
            MethodHandle original, ConnectorSession session, LongTimestamp start, LongTimestamp end, long step)
            throws Throwable {
        return days(original.bindTo(session), start, end, step);
    }

    @Fault.SameAs("CalendarMends.months")
    @Mend("operator/scalar/timestamp/SequenceIntervalDayToSecond.sequence")
    public static Block days(MethodHandle original, LongTimestamp start, LongTimestamp end, long step)
            throws Throwable {
        Block steps = (Block) original.invokeExact(start, end, step);
        var last = (LongTimestamp) TimestampType.TIMESTAMP_PICOS.getObject(steps, steps.getPositionCount() - 1);
        return withoutOvershoot(steps, last.compareTo(end), step);
    }

    private static Block withoutOvershoot(Block steps, int lastAgainstEnd, long step) {
        return Integer.signum(lastAgainstEnd) * Long.signum(step) > 0
                ? steps.getRegion(0, steps.getPositionCount() - 1)
                : steps;
    }

    /** NaN would be the first moment of 1970. */
    @Fault(is = "NaN is the first moment of 1970", cure = "It fails", test = "functions")
    @Mend("operator/scalar/DateTimeFunctions.fromUnixTime")
    public static long fromUnixTime(MethodHandle original, ConnectorSession session, double seconds) throws Throwable {
        return (long) original.invokeExact(session, notNaN(seconds));
    }

    @Fault.SameAs("CalendarMends.fromUnixTime")
    @Mend("operator/scalar/DateTimeFunctions.fromUnixTime")
    public static long fromUnixTime(MethodHandle original, double seconds, long hours, long minutes) throws Throwable {
        OverflowMends.check((hours == (int) hours && minutes == (int) minutes) || EarlierRelease.predates(5), "offset");
        return (long) original.invokeExact(notNaN(seconds), hours, minutes);
    }

    @Fault.SameAs("CalendarMends.fromUnixTime")
    @Mend("operator/scalar/DateTimeFunctions.fromUnixTime")
    public static long fromUnixTime(MethodHandle original, double seconds, Slice zone) throws Throwable {
        return (long) original.invokeExact(notNaN(seconds), zone);
    }

    private static double notNaN(double seconds) {
        if (Double.isNaN(seconds)) {
            throw new TrinoException(NUMERIC_VALUE_OUT_OF_RANGE, "NaN is no time");
        }
        return seconds;
    }

    private static void checkInterval(double millis) {
        if (Math.abs(millis) > Long.MAX_VALUE) {
            throw new TrinoException(NUMERIC_VALUE_OUT_OF_RANGE, "The interval is out of range");
        }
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
