package dev.weft.sql.models.input.cells;

import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.UuidType.UUID;

import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.SourceColumn.Kind;
import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.DateTimeEncoding;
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
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarcharType;
import java.math.BigDecimal;
import java.time.LocalDate;

/** The families of scalar types that a model can read, and how a value of each becomes a number, text or a hash. */
public enum ScalarForm {
    INTEGRAL(Kind.NUMBER),
    SINGLE(Kind.NUMBER),
    FLOATING(Kind.NUMBER),
    DECIMAL(Kind.NUMBER),
    TRUTH(Kind.CATEGORY),
    TEXT(Kind.CATEGORY),
    UNIQUE(Kind.CATEGORY),
    DAY(Kind.DATE),
    TIME(Kind.TIME),
    TIMESTAMP(Kind.TIMESTAMP),
    INSTANT(Kind.TIMESTAMP),
    OTHER(Kind.UNSUPPORTED);

    private static final double MILLIS_IN_DAY = 86_400e3;
    private static final double MICROS_IN_DAY = 86_400e6;
    private static final double PICOS_IN_DAY = 86_400e12;

    private static final int DIGITS_IN_ANY_DOUBLE = 15;

    private final Kind kind;

    ScalarForm(Kind kind) {
        this.kind = kind;
    }

    public static ScalarForm of(Type type) {
        return switch (type) {
            case BigintType _, IntegerType _, SmallintType _, TinyintType _ -> INTEGRAL;
            case RealType _ -> SINGLE;
            case DoubleType _ -> FLOATING;
            case DecimalType _ -> DECIMAL;
            case BooleanType _ -> TRUTH;
            case VarcharType _, CharType _ -> TEXT;
            case UuidType _ -> UNIQUE;
            case DateType _ -> DAY;
            case TimeType _ -> TIME;
            case TimestampType _ -> TIMESTAMP;
            case TimestampWithTimeZoneType _ -> INSTANT;
            default -> OTHER;
        };
    }

    Kind kind() {
        return kind;
    }

    double number(Type type, Block block, int position) {
        return switch (this) {
            case INTEGRAL, DAY -> type.getLong(block, position);
            case SINGLE -> REAL.getFloat(block, position);
            case FLOATING -> DOUBLE.getDouble(block, position);
            case DECIMAL -> decimal(type, block, position).doubleValue();
            case TIME -> type.getLong(block, position) / PICOS_IN_DAY;
            case TIMESTAMP -> ticks(type, block, position) / MICROS_IN_DAY;
            case INSTANT -> ticks(type, block, position) / MILLIS_IN_DAY;
            case TRUTH -> BOOLEAN.getBoolean(block, position) ? 1 : 0;
            case TEXT, UNIQUE, OTHER -> throw new IllegalArgumentException(type + " is no number");
        };
    }

    /**
     * A value as text. Equal numbers have the same text whatever their types, so a class is still known when its
     * column's type differs.
     */
    String text(Type type, Block block, int position) {
        return switch (this) {
            case INTEGRAL -> Long.toString(type.getLong(block, position));
            case SINGLE -> plain(Float.toString(REAL.getFloat(block, position)));
            case FLOATING -> plain(Double.toString(DOUBLE.getDouble(block, position)));
            case DECIMAL -> decimal(type, block, position).stripTrailingZeros().toPlainString();
            case TRUTH -> Boolean.toString(BOOLEAN.getBoolean(block, position));
            case TEXT -> type.getSlice(block, position).toStringUtf8();
            case UNIQUE ->
                UuidType.trinoUuidToJavaUuid(UUID.getSlice(block, position)).toString();
            case DAY -> LocalDate.ofEpochDay(DATE.getLong(block, position)).toString();
            case TIME, TIMESTAMP, INSTANT, OTHER ->
                type.getJavaType() == long.class
                        ? Long.toString(type.getLong(block, position))
                        : preciseText(type, block, position);
        };
    }

    private static String preciseText(Type type, Block block, int position) {
        return switch (type) {
            case TimestampType _ -> {
                var time = (LongTimestamp) type.getObject(block, position);
                yield time.getEpochMicros() + ":" + time.getPicosOfMicro();
            }
            case TimestampWithTimeZoneType _ -> {
                var time = (LongTimestampWithTimeZone) type.getObject(block, position);
                yield time.getEpochMillis() + ":" + time.getPicosOfMilli() + ":" + time.getTimeZoneKey();
            }
            default ->
                throw new EncodingException("Values of type %s cannot be listed".formatted(type.getDisplayName()));
        };
    }

    private Object preciseValue(String text) {
        String[] parts = text.split(":");
        long ticks = Long.parseLong(parts[0]);
        int picos = Integer.parseInt(parts[1]);
        return this == TIMESTAMP
                ? new LongTimestamp(ticks, picos)
                : LongTimestampWithTimeZone.fromEpochMillisAndFraction(ticks, picos, Short.parseShort(parts[2]));
    }

    /** Writes the value that {@link #text} turned into this text. */
    public void write(Type type, String text, BlockBuilder out) {
        switch (this) {
            case INTEGRAL, TIME, TIMESTAMP, INSTANT, OTHER -> {
                if (type.getJavaType() == long.class) {
                    type.writeLong(out, Long.parseLong(text));
                } else {
                    type.writeObject(out, preciseValue(text));
                }
            }
            case SINGLE -> REAL.writeFloat(out, Float.parseFloat(text));
            case FLOATING -> DOUBLE.writeDouble(out, Double.parseDouble(text));
            case DECIMAL -> writeDecimal((DecimalType) type, new BigDecimal(text), out);
            case TRUTH -> BOOLEAN.writeBoolean(out, Boolean.parseBoolean(text));
            case TEXT -> type.writeSlice(out, Slices.utf8Slice(text));
            case UNIQUE -> UUID.writeSlice(out, UuidType.javaUuidToTrinoUuid(java.util.UUID.fromString(text)));
            case DAY -> DATE.writeLong(out, LocalDate.parse(text).toEpochDay());
        }
    }

    /** Hashes a value. Values that SQL holds equal hash alike, as a GROUP BY may return any one of them. */
    long hash(Type type, Block block, int position) {
        return switch (this) {
            case INTEGRAL, DAY, TIME -> type.getLong(block, position);
            case SINGLE, FLOATING, DECIMAL -> hash(number(type, block, position));
            case TRUTH -> BOOLEAN.getBoolean(block, position) ? 1 : 0;
            case TEXT, UNIQUE -> XxHash64.hash(type.getSlice(block, position));
            case TIMESTAMP, INSTANT -> ticks(type, block, position);
            case OTHER -> throw new EncodingException("A model cannot read values of type " + type.getDisplayName());
        };
    }

    /** Adds the digits that {@link #hash} rounds away. A value that has none keeps that hash. */
    long exactHash(Type type, Block block, int position) {
        long rounded = hash(type, block, position);
        long rest = switch (type) {
            case DecimalType _
            when !isHeldByADouble(decimal(type, block, position)) ->
                XxHash64.hash(Slices.utf8Slice(text(type, block, position)));
            case TimestampType time
            when !time.isShort() -> ((LongTimestamp) type.getObject(block, position)).getPicosOfMicro();
            case TimestampWithTimeZoneType time
            when !time.isShort() -> ((LongTimestampWithTimeZone) type.getObject(block, position)).getPicosOfMilli();
            default -> 0;
        };
        return rest == 0 ? rounded : RowHashes.combine(rounded, rest);
    }

    private static boolean isHeldByADouble(BigDecimal value) {
        return value.precision() <= DIGITS_IN_ANY_DOUBLE
                || BigDecimal.valueOf(value.doubleValue()).compareTo(value) == 0;
    }

    static long hash(double number) {
        return Double.doubleToLongBits(number + 0.0);
    }

    /** Microseconds of a timestamp, or milliseconds of one with a time zone. */
    private long ticks(Type type, Block block, int position) {
        if (type.getJavaType() == long.class) {
            long value = type.getLong(block, position);
            return this == INSTANT ? DateTimeEncoding.unpackMillisUtc(value) : value;
        }
        return this == INSTANT
                ? ((LongTimestampWithTimeZone) type.getObject(block, position)).getEpochMillis()
                : ((LongTimestamp) type.getObject(block, position)).getEpochMicros();
    }

    private static BigDecimal decimal(Type type, Block block, int position) {
        return Decimals.readBigDecimal((DecimalType) type, block, position);
    }

    private static void writeDecimal(DecimalType type, BigDecimal value, BlockBuilder out) {
        if (type.isShort()) {
            type.writeLong(out, Decimals.encodeShortScaledValue(value, type.getScale()));
        } else {
            type.writeObject(out, Decimals.encodeScaledValue(value, type.getScale()));
        }
    }

    static String plain(String number) {
        boolean finite = Character.isDigit(number.charAt(number.length() - 1));
        return finite ? new BigDecimal(number).stripTrailingZeros().toPlainString() : number;
    }
}
