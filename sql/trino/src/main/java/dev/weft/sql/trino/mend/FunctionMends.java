package dev.weft.sql.trino.mend;

import static io.trino.spi.type.DateTimeEncoding.packDateTimeWithZone;
import static io.trino.spi.type.Timestamps.MICROSECONDS_PER_DAY;
import static io.trino.spi.type.Timestamps.MICROSECONDS_PER_MILLISECOND;
import static io.trino.spi.type.Timestamps.PICOSECONDS_PER_MICROSECOND;
import static io.trino.spi.type.Timestamps.PICOSECONDS_PER_NANOSECOND;
import static io.trino.type.DateTimes.scaleEpochMicrosToMillis;

import com.google.common.hash.Hasher;
import dev.weft.sql.preempt.Checkpoint;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateMethod;
import io.airlift.slice.Slice;
import io.trino.metadata.ResolvedFunction;
import io.trino.operator.scalar.BlockSet;
import io.trino.operator.scalar.DateTimeFunctions;
import io.trino.operator.scalar.timestamptz.DateDiff;
import io.trino.spi.block.Block;
import io.trino.spi.block.VariantBlock;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.type.BlockTypeOperators.BlockPositionHashCode;
import io.trino.type.BlockTypeOperators.BlockPositionIsIdentical;
import io.trino.type.LikePattern;
import java.lang.invoke.MethodHandle;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.util.stream.IntStream;
import org.joda.time.chrono.ISOChronology;

/** Mends functions and casts that give wrong values. */
public final class FunctionMends {
    private FunctionMends() {}

    /** The cast is right only from 1970 on, so it is given the same time of the first day. */
    @Fault(is = "The time of day is wrong before 1970", cure = "It is taken modulo a day first", test = "functions")
    @Mend("operator/scalar/timestamp/TimestampToTimeCast.cast")
    public static long timeOfDay(MethodHandle original, long fromPrecision, long toPrecision, long micros)
            throws Throwable {
        return (long) original.invokeExact(fromPrecision, toPrecision, Math.floorMod(micros, MICROSECONDS_PER_DAY));
    }

    @Fault.SameAs("FunctionMends.timeOfDay")
    @Mend("operator/scalar/timestamp/TimestampToTimeCast.cast")
    public static long timeOfDay(MethodHandle original, long toPrecision, LongTimestamp timestamp) throws Throwable {
        long micros = Math.floorMod(timestamp.getEpochMicros(), MICROSECONDS_PER_DAY);
        return (long) original.invokeExact(toPrecision, new LongTimestamp(micros, timestamp.getPicosOfMicro()));
    }

    /** Beyond milliseconds, days and months would be counted in UTC instead of in the first timestamp's zone. */
    @Fault(
            is = "Beyond a precision of milliseconds, `date_diff` counts days and months in UTC",
            cure = "It counts them in the first timestamp's zone, as it does for the others",
            test = "functions")
    @Mend("operator/scalar/timestamptz/DateDiff.diff")
    public static long unitsBetween(
            MethodHandle original, Slice unit, LongTimestampWithTimeZone from, LongTimestampWithTimeZone to) {
        Span span = new Span(from.getEpochMillis(), to.getEpochMillis())
                .inWholeMillis(to.getPicosOfMilli() - from.getPicosOfMilli());
        return DateDiff.diff(
                unit,
                packDateTimeWithZone(span.from(), from.getTimeZoneKey()),
                packDateTimeWithZone(span.to(), to.getTimeZoneKey()));
    }

    @Fault(
            is = "`date_diff` counts a unit that lacks less than a millisecond",
            cure = "Only whole units count",
            test = "functions")
    @Mend("operator/scalar/timestamp/DateDiff.diff")
    public static long wholeUnitsBetween(MethodHandle original, Slice unit, long from, long to) {
        return wholeUnitsBetween(original, unit, new LongTimestamp(from, 0), new LongTimestamp(to, 0));
    }

    @Fault.SameAs("FunctionMends.wholeUnitsBetween")
    @Mend("operator/scalar/timestamp/DateDiff.diff")
    public static long wholeUnitsBetween(MethodHandle original, Slice unit, LongTimestamp from, LongTimestamp to) {
        Span span = new Span(
                        scaleEpochMicrosToMillis(from.getEpochMicros()), scaleEpochMicrosToMillis(to.getEpochMicros()))
                .inWholeMillis(picosOfMilli(to) - picosOfMilli(from));
        return DateTimeFunctions.getTimestampField(ISOChronology.getInstanceUTC(), unit)
                .getDifferenceAsLong(span.to(), span.from());
    }

    private static int picosOfMilli(LongTimestamp time) {
        return Math.floorMod(time.getEpochMicros(), MICROSECONDS_PER_MILLISECOND) * PICOSECONDS_PER_MICROSECOND
                + time.getPicosOfMicro();
    }

    /** The milliseconds in which two moments lie. */
    private record Span(long from, long to) {
        /** Moves the later end back if its last millisecond is not complete, given the difference of the moments' finer parts. */
        Span inWholeMillis(int finer) {
            return new Span(from > to && finer > 0 ? from - 1 : from, to > from && finer < 0 ? to - 1 : to);
        }
    }

    /** A timestamp is rounded to milliseconds before it is formatted, which puts the end of a day into the next. */
    @Fault(
            is = "The last moment of a day is formatted as the next day",
            cure = "What is finer than milliseconds is cut off, not rounded",
            test = "functions")
    @Mend("operator/scalar/timestamp/DateFormat.format")
    public static Slice dateFormat(MethodHandle original, ConnectorSession session, long micros, Slice pattern)
            throws Throwable {
        long inWholeMillis = Math.subtractExact(micros, Math.floorMod(micros, MICROSECONDS_PER_MILLISECOND));
        return (Slice) original.invokeExact(session, inWholeMillis, pattern);
    }

    @Fault.SameAs("FunctionMends.dateFormat")
    @Mend("operator/scalar/timestamp/FormatDateTime.format")
    public static Slice formatDateTime(MethodHandle original, ConnectorSession session, long micros, Slice pattern)
            throws Throwable {
        return dateFormat(original, session, micros, pattern);
    }

    /** Only the same two functions call this, for timestamps with a zone. */
    @Fault.SameAs("FunctionMends.dateFormat")
    @Mend("type/DateTimes.roundToEpochMillis")
    public static long millisToFormat(MethodHandle original, LongTimestampWithTimeZone timestamp) {
        return timestamp.getEpochMillis();
    }

    /** The function {@code format} rounds likewise, to nanoseconds. Nothing else calls these three. */
    @Fault(
            is = "So it is in `format`, or fails there",
            cure = "What is finer than nanoseconds is cut off",
            test = "functions")
    @Mend("type/DateTimes.toLocalDateTime")
    public static LocalDateTime timestampToFormat(MethodHandle original, TimestampType type, Block block, int position)
            throws Throwable {
        LocalDateTime rounded = (LocalDateTime) original.invokeExact(type, block, position);
        return type.isShort()
                ? rounded
                : rounded.minusNanos(nanosAdded(((LongTimestamp) type.getObject(block, position)).getPicosOfMicro()));
    }

    @Fault.SameAs("FunctionMends.timestampToFormat")
    @Mend("type/DateTimes.toZonedDateTime")
    public static ZonedDateTime instantToFormat(
            MethodHandle original, TimestampWithTimeZoneType type, Block block, int position) throws Throwable {
        ZonedDateTime rounded = (ZonedDateTime) original.invokeExact(type, block, position);
        return type.isShort()
                ? rounded
                : rounded.minusNanos(
                        nanosAdded(((LongTimestampWithTimeZone) type.getObject(block, position)).getPicosOfMilli()));
    }

    @Fault.SameAs("FunctionMends.timestampToFormat")
    @Mend("operator/scalar/FormatFunction.toLocalTime")
    public static LocalTime timeToFormat(MethodHandle original, long picos) {
        return LocalTime.ofNanoOfDay(picos / PICOSECONDS_PER_NANOSECOND);
    }

    private static int nanosAdded(int picos) {
        return picos % PICOSECONDS_PER_NANOSECOND < PICOSECONDS_PER_NANOSECOND / 2 ? 0 : 1;
    }

    /** The end of a slice would wrap round if its length is near the greatest bigint. */
    @Fault(
            is = "A slice of the greatest length is empty",
            cure = "The length is at most the array's",
            test = "functions")
    @Mend("operator/scalar/ArraySliceFunction.slice")
    public static Block slice(MethodHandle original, Type type, Block array, long from, long length) throws Throwable {
        return (Block) original.invokeExact(type, array, from, Math.min(length, array.getPositionCount()));
    }

    /** So would that of a part of a text or of a binary value. */
    @Fault(
            is = "`substr` fails for a length near the greatest integer",
            cure = "The length is at most the value's",
            test = "functions")
    @Mend("operator/scalar/StringFunctions.substring")
    public static Slice partOfText(MethodHandle original, Slice text, long from, long length) throws Throwable {
        return (Slice) original.invokeExact(text, from, Math.min(length, text.length()));
    }

    @Fault.SameAs("FunctionMends.partOfText")
    @Mend("operator/scalar/VarbinaryFunctions.substr")
    public static Slice partOfBytes(MethodHandle original, Slice bytes, long from, long length) throws Throwable {
        return partOfText(original, bytes, from, length);
    }

    /** The width of the bounds can overflow, and rounding can put a value that is just within them outside. */
    @Fault(
            is = "A value within the bounds is put outside them, if they are far apart or it is very near one",
            cure = "Wide bounds are scaled down, and the bucket is one of those within",
            test = "functions")
    @Mend("operator/scalar/MathFunctions.widthBucket")
    public static long bucket(MethodHandle original, double value, double from, double to, long buckets)
            throws Throwable {
        long bucket = (long) original.invokeExact(value, from, to, buckets);
        if (value < Math.min(from, to) || value >= Math.max(from, to)) {
            return bucket;
        }
        if (Double.isInfinite(buckets * (to - from))) {
            double shrink = 0x1p-66;
            bucket = (long) original.invokeExact(value * shrink, from * shrink, to * shrink, buckets);
        }
        return Math.clamp(bucket, 1, buckets);
    }

    /** With nothing to take away, the function would keep the duplicates. */
    @Fault(is = "Duplicates stay if the second array is empty", cure = "They are removed", test = "functions")
    @Mend("operator/scalar/ArrayExceptFunction.except")
    public static Block arrayExcept(
            MethodHandle original,
            Type type,
            BlockPositionIsIdentical identical,
            BlockPositionHashCode hash,
            Block array,
            Block unwanted)
            throws Throwable {
        if (unwanted.getPositionCount() > 0) {
            return (Block) original.invokeExact(type, identical, hash, array, unwanted);
        }
        BlockSet seen = new BlockSet(identical, hash, array.getPositionCount());
        int[] firsts = IntStream.range(0, array.getPositionCount())
                .filter(position -> seen.add(array, position))
                .toArray();
        return array.copyPositions(firsts, 0, firsts.length);
    }

    /** The function fails where a comparison is unknown. The mended lists of rows need the answer that {@code IN} gives. */
    @Fault.SameAs("ExpressionMends.lookUpOnlyPlainValues")
    @Mend("operator/scalar/ArrayContains.contains")
    public static Boolean contains(MethodHandle original, MethodHandle equal, Block array, Object value)
            throws Throwable {
        boolean unknown = false;
        for (int position = 0; position < array.getPositionCount(); position++) {
            Checkpoint.pass();
            Boolean found = array.isNull(position) ? null : (Boolean) equal.invoke(array, position, value);
            if (Boolean.TRUE.equals(found)) {
                return true;
            }
            unknown |= found == null;
        }
        return unknown ? null : false;
    }

    /** One of Trino's matchers never finds a character of the pattern that takes two {@code char}s, such as an emoji. */
    @Fault(
            is = "A pattern with an emoji and `_` matches nothing",
            cure = "`Wildcards` matches by code points",
            test = "functions")
    @Mend("type/LikeFunctions.likeVarchar")
    public static boolean like(MethodHandle original, Slice text, LikePattern pattern) throws Throwable {
        String written = pattern.getPattern();
        return written.codePointCount(0, written.length()) == written.length()
                ? (boolean) original.invokeExact(text, pattern)
                : Wildcards.of(written, pattern.getEscape()).match(text.toStringUtf8());
    }

    /** {@code min_by} and {@code max_by} of n values ask for the size of a value that is NULL. */
    @Fault(is = "`max_by(x, key, n)` fails if x is NULL", cure = "A NULL has no size", test = "functions")
    @Mend("spi/type/RowType.getFlatVariableWidthSize")
    public static int sizeOfRow(MethodHandle original, Object type, Block block, int position) throws Throwable {
        return block.isNull(position) ? 0 : (int) original.invoke(type, block, position);
    }

    @Fault.SameAs("FunctionMends.sizeOfRow")
    @Mend("spi/type/ArrayType.getFlatVariableWidthSize")
    public static int sizeOfArray(MethodHandle original, Object type, Block block, int position) throws Throwable {
        return sizeOfRow(original, type, block, position);
    }

    @Fault.SameAs("FunctionMends.sizeOfRow")
    @Mend("spi/type/MapType.getFlatVariableWidthSize")
    public static int sizeOfMap(MethodHandle original, Object type, Block block, int position) throws Throwable {
        return sizeOfRow(original, type, block, position);
    }

    /** Compiled routines are kept by this hash, for all users. A routine's own way with NULL lies in the code of those that call it. */
    @Fault(
            is = "A routine gets the code of an earlier one that calls the same body with another `ON NULL INPUT`",
            cure = "What a callee does with NULL is part of the hash",
            test = "lookalikes")
    @Mend("sql/routine/SqlRoutineHash$HashRoutineIrVisitor.hashResolvedFunction")
    public static void hashCallee(MethodHandle original, Object visitor, ResolvedFunction callee) throws Throwable {
        original.invoke(visitor, callee);
        Hasher hash = (Hasher) PrivateMethod.call(visitor, "hasher");
        hash.putBoolean(callee.deterministic());
        callee.functionNullability().getArgumentNullable().forEach(hash::putBoolean);
    }

    @Fault(
            is = "A `VARIANT` from an array is given the room of another in a hash table, and fails or is overwritten",
            cure = "It is measured by itself",
            test = "equalities")
    @Mend("spi/type/VariantType.getFlatVariableWidthSize")
    public static int sizeOfVariant(MethodHandle original, Object type, Block values, int position) throws Throwable {
        return ((VariantBlock) values.getUnderlyingValueBlock()).getRawOffset() == 0
                ? (int) original.invoke(type, values, position)
                : (int) original.invoke(type, (Block) values.getSingleValueBlock(position), 0);
    }
}
