package dev.weft.sql.io.load.parquet;

import static io.trino.spi.type.DateTimeEncoding.packDateTimeWithZone;
import static io.trino.spi.type.DateTimeEncoding.unpackMillisUtc;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.Timestamps.PICOSECONDS_PER_NANOSECOND;

import io.airlift.slice.Slice;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.RealType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import io.trino.spi.type.VarcharType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Optional;

/** Moves single values between types of one kind, exactly or not at all. */
final class Scalars {
    private enum Kind {
        NUMBER,
        LOCAL_TIME,
        INSTANT,
        TIME_OF_DAY,
        TEXT,
        OTHER
    }

    /** A date or a timestamp. One without a zone counts as in UTC. */
    record Moment(Instant instant, TimeZoneKey zone) {}

    private Scalars() {}

    static boolean areAlike(Type a, Type b) {
        return a.equals(b) || (kind(a) == kind(b) && kind(a) != Kind.OTHER);
    }

    /** The type for the values of two others. A double need not hold every whole number, so {@link #write} checks each. */
    static Optional<Type> common(Type a, Type b) {
        if (a.equals(b)) {
            return Optional.of(a);
        }
        if (!areAlike(a, b) || kind(a) == Kind.TEXT) {
            return Optional.empty();
        }
        if (isFloating(a) || isFloating(b)) {
            return a instanceof DecimalType || b instanceof DecimalType ? Optional.empty() : Optional.of(DOUBLE);
        }
        if (a instanceof DecimalType || b instanceof DecimalType) {
            int scale = Math.max(scale(a), scale(b));
            int whole = Math.max(digits(a) - scale(a), digits(b) - scale(b));
            return Optional.of(DecimalType.createDecimalType(Math.min(Decimals.MAX_PRECISION, whole + scale), scale));
        }
        return Optional.of(digits(a) >= digits(b) ? a : b);
    }

    /** A value that is not NULL, as a {@link Number}, a {@link Moment}, or the type's own Java value. */
    static Object read(Type type, Block values, int at) {
        return switch (type) {
            case RealType real -> (double) real.getFloat(values, at);
            case DecimalType decimal -> Decimals.readBigDecimal(decimal, values, at);
            case DateType _ ->
                utc(LocalDate.ofEpochDay(type.getLong(values, at))
                        .atStartOfDay()
                        .toInstant(ZoneOffset.UTC));
            case TimestampType time when time.isShort() -> utc(ofMicros(type.getLong(values, at)));
            case TimestampType _ -> {
                var time = (LongTimestamp) type.getObject(values, at);
                yield utc(
                        ofMicros(time.getEpochMicros()).plusNanos(time.getPicosOfMicro() / PICOSECONDS_PER_NANOSECOND));
            }
            case TimestampWithTimeZoneType time
            when time.isShort() -> utc(Instant.ofEpochMilli(unpackMillisUtc(type.getLong(values, at))));
            case TimestampWithTimeZoneType _ -> {
                var time = (LongTimestampWithTimeZone) type.getObject(values, at);
                yield utc(Instant.ofEpochMilli(time.getEpochMillis())
                        .plusNanos(time.getPicosOfMilli() / PICOSECONDS_PER_NANOSECOND));
            }
            default -> TypeUtils.readNativeValue(type, values, at);
        };
    }

    /** Writes what {@link #read} has returned for a like type. It throws some unchecked exception if this one would change it. */
    static void write(Type type, Object value, BlockBuilder out) {
        switch (value) {
            case Number number when kind(type) == Kind.NUMBER -> writeNumber(type, number, out);
            case Moment moment -> writeMoment(type, moment, out);
            case Slice text -> type.writeSlice(out, text);
            default -> TypeUtils.writeNativeValue(type, out, value);
        }
    }

    static String show(Object value) {
        return switch (value) {
            case Moment moment -> moment.instant().toString();
            case Number number -> number.toString();
            default -> "a value";
        };
    }

    /** Whether a floating type keeps a number's value. */
    static boolean isKeptBy(Type floating, Number number) {
        double nearest = floating instanceof RealType ? number.floatValue() : number.doubleValue();
        return number instanceof Double given
                ? Double.compare(given, nearest) == 0
                : exact(number).compareTo(new BigDecimal(nearest)) == 0;
    }

    static boolean isFloating(Type type) {
        return type instanceof RealType || type instanceof DoubleType;
    }

    private static void writeNumber(Type type, Number number, BlockBuilder out) {
        require(!isFloating(type) || isKeptBy(type, number));
        switch (type) {
            case RealType real -> real.writeFloat(out, number.floatValue());
            case DoubleType _ -> type.writeDouble(out, number.doubleValue());
            case DecimalType decimal -> {
                BigDecimal scaled = exact(number).setScale(decimal.getScale(), RoundingMode.UNNECESSARY);
                require(scaled.precision() <= decimal.getPrecision());
                if (decimal.isShort()) {
                    type.writeLong(out, scaled.unscaledValue().longValueExact());
                } else {
                    type.writeObject(out, Decimals.valueOf(scaled));
                }
            }
            default ->
                type.writeLong(
                        out,
                        number instanceof Long whole ? whole : exact(number).longValueExact());
        }
    }

    private static void writeMoment(Type type, Moment moment, BlockBuilder out) {
        Instant instant = moment.instant();
        int nanos = instant.getNano();
        switch (type) {
            case TimestampType time -> {
                long micros = Math.addExact(Math.multiplyExact(instant.getEpochSecond(), 1_000_000), nanos / 1000);
                if (time.isShort()) {
                    type.writeLong(out, micros);
                } else {
                    type.writeObject(out, new LongTimestamp(micros, nanos % 1000 * PICOSECONDS_PER_NANOSECOND));
                }
            }
            case TimestampWithTimeZoneType time
            when time.isShort() -> type.writeLong(out, packDateTimeWithZone(instant.toEpochMilli(), moment.zone()));
            case TimestampWithTimeZoneType _ ->
                type.writeObject(
                        out,
                        LongTimestampWithTimeZone.fromEpochMillisAndFraction(
                                instant.toEpochMilli(), nanos % 1_000_000 * PICOSECONDS_PER_NANOSECOND, moment.zone()));
            default -> {
                LocalDate day = LocalDate.ofInstant(instant, ZoneOffset.UTC);
                require(day.atStartOfDay().toInstant(ZoneOffset.UTC).equals(instant));
                type.writeLong(out, day.toEpochDay());
            }
        }
    }

    private static BigDecimal exact(Number number) {
        return switch (number) {
            case BigDecimal decimal -> decimal;
            case Double floating -> new BigDecimal(floating);
            default -> BigDecimal.valueOf(number.longValue());
        };
    }

    private static Moment utc(Instant instant) {
        return new Moment(instant, TimeZoneKey.UTC_KEY);
    }

    private static Instant ofMicros(long micros) {
        return Instant.ofEpochSecond(Math.floorDiv(micros, 1_000_000), Math.floorMod(micros, 1_000_000) * 1000L);
    }

    private static Kind kind(Type type) {
        return switch (type) {
            case TinyintType _, SmallintType _, IntegerType _, BigintType _ -> Kind.NUMBER;
            case RealType _, DoubleType _, DecimalType _ -> Kind.NUMBER;
            case DateType _, TimestampType _ -> Kind.LOCAL_TIME;
            case TimestampWithTimeZoneType _ -> Kind.INSTANT;
            case TimeType _ -> Kind.TIME_OF_DAY;
            case VarcharType _ -> Kind.TEXT;
            default -> Kind.OTHER;
        };
    }

    /** The digits of a number, or those of the fraction of a time's second. A date has none at all. */
    private static int digits(Type type) {
        return switch (type) {
            case TinyintType _ -> 3;
            case SmallintType _ -> 5;
            case IntegerType _ -> 10;
            case BigintType _ -> 19;
            case DecimalType decimal -> decimal.getPrecision();
            case TimeType time -> time.getPrecision();
            case TimestampType time -> time.getPrecision();
            case TimestampWithTimeZoneType time -> time.getPrecision();
            default -> -1;
        };
    }

    private static int scale(Type type) {
        return type instanceof DecimalType decimal ? decimal.getScale() : 0;
    }

    private static void require(boolean isExact) {
        if (!isExact) {
            throw new ArithmeticException();
        }
    }
}
