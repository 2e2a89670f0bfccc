package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.NUMERIC_VALUE_OUT_OF_RANGE;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.airlift.slice.Slice;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.type.DateTimeEncoding;
import io.trino.spi.type.Int128;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.variant.Header;
import io.trino.spi.variant.Variant;
import java.lang.invoke.MethodHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.concurrent.TimeUnit;

/** Makes a time that is beyond its type fail, where Trino would wrap it round to another. */
public final class OverflowMends {
    /** A year of this many digits fits in every type of timestamp. */
    private static final int SAFE_YEAR_DIGITS = 4;

    private static final double SECONDS_PER_YEAR = 365.2425 * 86_400;

    private OverflowMends() {}

    @Fault(
            is = "A text of a year beyond its type of timestamp is read as another time",
            cure = "It fails",
            test = "far-times")
    @Mend(value = "operator/scalar/timestamp/VarcharToTimestampCast.castToShortTimestamp", since = 5)
    public static long read(MethodHandle original, int precision, String text) throws Throwable {
        long micros = (long) original.invokeExact(precision, text);
        checkYear(text, micros / 1e6);
        return micros;
    }

    @Fault.SameAs("OverflowMends.read")
    @Mend(value = "operator/scalar/timestamp/VarcharToTimestampCast.castToShortTimestamp", since = 5)
    public static long read(MethodHandle original, int precision, Slice text) throws Throwable {
        long micros = (long) original.invokeExact(precision, text);
        if (text.getByte(SAFE_YEAR_DIGITS) != '-') {
            checkYear(text.toStringUtf8(), micros / 1e6);
        }
        return micros;
    }

    @Fault.SameAs("OverflowMends.read")
    @Mend(value = "operator/scalar/timestamptz/VarcharToTimestampWithTimeZoneCast.toShort", since = 5)
    public static long readZoned(MethodHandle original, int precision, String text, Object zones) throws Throwable {
        long packed = (long) original.invoke(precision, text, zones);
        checkYear(text, DateTimeEncoding.unpackMillisUtc(packed) / 1e3);
        return packed;
    }

    @Fault.SameAs("OverflowMends.read")
    @Mend(value = "type/DateTimes.parseShortTimestampWithTimeZone", since = 5)
    public static long readZonedLiteral(MethodHandle original, String text) throws Throwable {
        long packed = (long) original.invokeExact(text);
        checkYear(text, DateTimeEncoding.unpackMillisUtc(packed) / 1e3);
        return packed;
    }

    @Fault(
            is = "A timestamp in the last second of its type is read or rounded as one of the first",
            cure = "It fails",
            test = "far-times")
    @Mend(value = "type/DateTimes.parseShortTimestamp", since = 6)
    public static long readLiteral(MethodHandle original, String text) throws Throwable {
        long micros = (long) original.invokeExact(text);
        checkYear(text, micros / 1e6);
        return micros;
    }

    @Fault.SameAs("OverflowMends.readLiteral")
    @Mend(value = "type/DateTimes.longTimestamp", since = 6)
    public static LongTimestamp addFraction(MethodHandle original, long seconds, long picos) throws Throwable {
        var time = (LongTimestamp) original.invokeExact(seconds, picos);
        check(seconds <= 0 || time.getEpochMicros() >= 0, "timestamp");
        return time;
    }

    @Fault.SameAs("OverflowMends.readLiteral")
    @Mend(value = "operator/scalar/timestamp/TimestampToTimestampCast.longToShort", since = 6)
    public static long roundToMicros(MethodHandle original, long digits, LongTimestamp time) throws Throwable {
        long micros = (long) original.invokeExact(digits, time);
        check(time.getEpochMicros() < 0 || micros >= 0, "timestamp");
        return micros;
    }

    @Fault.SameAs("OverflowMends.readLiteral")
    @Mend(value = "operator/scalar/timestamp/TimestampToTimestampCast.longToLong", since = 6)
    public static LongTimestamp roundPicos(MethodHandle original, long digits, LongTimestamp time) throws Throwable {
        var rounded = (LongTimestamp) original.invokeExact(digits, time);
        check(time.getEpochMicros() < 0 || rounded.getEpochMicros() >= 0, "timestamp");
        return rounded;
    }

    /** A time that has wrapped round lies 584,000 years or more from the one that was written. */
    private static void checkYear(String text, double epochSeconds) {
        int end = text.indexOf('-', 1);
        if (end > SAFE_YEAR_DIGITS) {
            check(
                    Math.abs(Long.parseLong(text, 0, end, 10) - 1970 - epochSeconds / SECONDS_PER_YEAR) < 10,
                    "timestamp");
        }
    }

    /** Trino checks the milliseconds, and then adds what is finer. */
    @Fault(
            is = "Adding to a timestamp, or rounding it, wraps round just beyond its last value",
            cure = "It fails",
            test = "far-times")
    @Mend(value = "operator/scalar/timestamp/DateAdd.add", since = 5)
    public static long add(MethodHandle original, long precision, Slice unit, long count, long micros)
            throws Throwable {
        return notWrapped((long) original.invokeExact(precision, unit, count, micros), count, micros);
    }

    @Fault.SameAs("OverflowMends.add")
    @Mend(value = "operator/scalar/timestamp/TimestampOperators$TimestampPlusIntervalYearToMonth.add", since = 5)
    public static long addMonths(MethodHandle original, long micros, long months) throws Throwable {
        return notWrapped((long) original.invokeExact(micros, months), months, micros);
    }

    private static long notWrapped(long sum, long count, long micros) {
        check(count <= 0 || sum >= micros, "timestamp");
        return sum;
    }

    @Fault.SameAs("OverflowMends.add")
    @Mend("spi/type/Timestamps.round")
    public static long round(MethodHandle original, long value, int digits) throws Throwable {
        long rounded = (long) original.invokeExact(value, digits);
        if ((rounded ^ value) >= 0 || rounded == 0 || EarlierRelease.predates(5)) {
            return rounded;
        }
        BigInteger exact = BigDecimal.valueOf(value)
                .setScale(-digits, value < 0 ? RoundingMode.HALF_DOWN : RoundingMode.HALF_UP)
                .toBigInteger();
        check(exact.bitLength() < Long.SIZE, "timestamp");
        return exact.longValue();
    }

    @Fault(
            is =
                    "A date or an interval of months grows beyond its type, and is then compared as another, or fails inside",
            cure = "It fails",
            test = "far-times")
    @Mend(value = "operator/scalar/DateTimeFunctions.addFieldValueDate", since = 5)
    public static long addToDate(MethodHandle original, Slice unit, long count, long day) throws Throwable {
        return fitting((long) original.invokeExact(unit, count, day), "date");
    }

    @Fault.SameAs("OverflowMends.addToDate")
    @Mend(value = "type/DateTimeOperators.datePlusIntervalDayToSecond", since = 5)
    public static long moveDate(MethodHandle original, long day, long interval) throws Throwable {
        return fitting((long) original.invokeExact(day, interval), "date");
    }

    @Fault.SameAs("OverflowMends.addToDate")
    @Mend(value = "type/DateTimeOperators.dateMinusIntervalDayToSecond", since = 5)
    public static long moveDateBack(MethodHandle original, long day, long interval) throws Throwable {
        return moveDate(original, day, interval);
    }

    @Fault.SameAs("OverflowMends.addToDate")
    @Mend(value = "type/DateTimeOperators.datePlusIntervalYearToMonth", since = 5)
    public static long moveDateByMonths(MethodHandle original, long day, long interval) throws Throwable {
        return moveDate(original, day, interval);
    }

    @Fault.SameAs("OverflowMends.addToDate")
    @Mend(value = "operator/scalar/DateTimeFunctions.fromISO8601Date", since = 5)
    public static long readDate(MethodHandle original, Slice text) throws Throwable {
        return fitting((long) original.invokeExact(text), "date");
    }

    @Fault.SameAs("OverflowMends.addToDate")
    @Mend(value = "type/IntervalYearMonthOperators.multiplyByDouble", since = 5)
    public static long scaleMonths(MethodHandle original, long months, double factor) throws Throwable {
        check(!Double.isInfinite(factor), "interval");
        return divideMonths(original, months, factor);
    }

    @Fault.SameAs("OverflowMends.addToDate")
    @Mend(value = "type/IntervalYearMonthOperators.doubleMultiply", since = 5)
    public static long scaleMonths(MethodHandle original, double factor, long months) throws Throwable {
        check(!Double.isInfinite(factor), "interval");
        return fitting((long) original.invokeExact(factor, months), "interval");
    }

    @Fault.SameAs("OverflowMends.addToDate")
    @Mend(value = "type/IntervalYearMonthOperators.divideByDouble", since = 5)
    public static long divideMonths(MethodHandle original, long months, double divisor) throws Throwable {
        return fitting((long) original.invokeExact(months, divisor), "interval");
    }

    @Fault(
            is = "`from_unixtime_nanos` and `human_readable_seconds` take more seconds than a bigint holds for fewer",
            cure = "They fail",
            test = "far-times")
    @Mend(value = "operator/scalar/DateTimeFunctions$FromUnixtimeNanosDecimal.fromLong", since = 5)
    public static Object fromNanos(MethodHandle original, long scale, ConnectorSession session, Int128 nanos)
            throws Throwable {
        check(
                Math.abs(new BigDecimal(nanos.toBigInteger(), (int) scale + 9).doubleValue()) < 0x1p51 / 1000,
                "timestamp");
        return original.invoke(scale, session, nanos);
    }

    @Fault.SameAs("OverflowMends.fromNanos")
    @Mend(value = "operator/scalar/timestamp/HumanReadableSeconds.humanReadableSeconds", since = 5)
    public static Slice spellSeconds(MethodHandle original, double seconds) throws Throwable {
        Slice text = (Slice) original.invokeExact(seconds);
        check(Math.abs(seconds) < 0x1p63, "number of seconds");
        return text;
    }

    @Fault(
            is = "A variant's date beyond all timestamps is cast to the last of them",
            cure = "It fails",
            test = "far-times")
    @Mend(value = "util/variant/VariantUtil.asShortTimestamp", since = 5)
    public static Object fromVariant(MethodHandle original, Variant variant, int precision) throws Throwable {
        if (variant.basicType() == Header.BasicType.PRIMITIVE && variant.primitiveType() == Header.PrimitiveType.DATE) {
            check(Math.abs((long) variant.getDate()) <= TimeUnit.MICROSECONDS.toDays(Long.MAX_VALUE), "timestamp");
        }
        return original.invoke(variant, precision);
    }

    @Fault.SameAs("OverflowMends.fromVariant")
    @Mend(value = "util/variant/VariantUtil.asLongTimestamp", since = 5)
    public static Object preciseFromVariant(MethodHandle original, Variant variant, int precision) throws Throwable {
        return fromVariant(original, variant, precision);
    }

    private static long fitting(long value, String kind) {
        check(value == (int) value, kind);
        return value;
    }

    static void check(boolean fits, String kind) {
        if (!fits) {
            throw new TrinoException(NUMERIC_VALUE_OUT_OF_RANGE, "The " + kind + " is out of range");
        }
    }
}
