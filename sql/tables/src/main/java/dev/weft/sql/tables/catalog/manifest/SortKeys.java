package dev.weft.sql.tables.catalog.manifest;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.SmallintType.SMALLINT;
import static io.trino.spi.type.TinyintType.TINYINT;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.Int128;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.RealType;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Values as bytes that sort as the values do, so that bounds can be stored and merged without knowing their types. */
final class SortKeys {
    private static final int TEXT_BYTES_MAX = 48;

    private SortKeys() {}

    static boolean supports(Type type) {
        return isWholeNumber(type)
                || type.equals(DOUBLE)
                || type.equals(REAL)
                || type.equals(BOOLEAN)
                || type instanceof DecimalType
                || type instanceof VarcharType
                || type instanceof TimestampType
                || type instanceof TimestampWithTimeZoneType;
    }

    static boolean isWholeNumber(Type type) {
        return List.of(BIGINT, INTEGER, SMALLINT, TINYINT, DATE).contains(type);
    }

    /** A sort key at or below the value. */
    static byte[] floor(Type type, Object value) {
        return switch (value) {
            case Slice text -> text.getBytes(0, Math.min(text.length(), TEXT_BYTES_MAX));
            // Zeros of both signs are equal in SQL, but have different keys.
            case Double number when number == 0 -> encode(type, -0.0);
            case Long bits when type.equals(REAL) && Float.intBitsToFloat(bits.intValue()) == 0 -> encode(DOUBLE, -0.0);
            default -> encode(type, value);
        };
    }

    /** A sort key at or above the value, or null if no short one exists. */
    static byte[] ceiling(Type type, Object value) {
        return switch (value) {
            case Slice text when text.length() > TEXT_BYTES_MAX -> successor(text.getBytes(0, TEXT_BYTES_MAX));
            case Slice text -> text.getBytes();
            case Double number when number == 0 -> encode(type, 0.0);
            case Long bits when type.equals(REAL) && Float.intBitsToFloat(bits.intValue()) == 0 -> encode(DOUBLE, 0.0);
            default -> encode(type, value);
        };
    }

    /** Whether a floor has surely lost nothing of its value: not a long text's end, a zero's sign or a time's zone. */
    static boolean isWholeValue(Type type, byte[] key) {
        return switch (type) {
            case VarcharType _ -> key.length < TEXT_BYTES_MAX;
            case DoubleType _, RealType _ -> (double) decode(DOUBLE, key) != 0;
            case TimestampWithTimeZoneType timestamp -> timestamp.isShort();
            default -> true;
        };
    }

    /** Turns a sort key back into a value in Trino's native form. */
    static Object decode(Type type, byte[] key) {
        if (type instanceof VarcharType) {
            return Slices.wrappedBuffer(key);
        }
        ByteBuffer bytes = ByteBuffer.wrap(key);
        long first = bytes.getLong() ^ Long.MIN_VALUE;
        return switch (type) {
            case BooleanType _ -> first != 0;
            case DoubleType _ -> Double.longBitsToDouble(sortable(first));
            case RealType _ -> (long) Float.floatToIntBits((float) Double.longBitsToDouble(sortable(first)));
            case DecimalType decimal when !decimal.isShort() -> Int128.valueOf(first, bytes.getLong());
            case TimestampType timestamp when !timestamp.isShort() -> new LongTimestamp(first, (int) bytes.getLong());
            case TimestampWithTimeZoneType timestamp
            when !timestamp.isShort() ->
                LongTimestampWithTimeZone.fromEpochMillisAndFraction(first, (int) bytes.getLong(), TimeZoneKey.UTC_KEY);
            default -> withinRange(type, first);
        };
    }

    /** A statement that began before its column was widened may meet a key that its own type cannot hold. */
    private static long withinRange(Type type, long value) {
        if (type instanceof DecimalType decimal) {
            long greatest = Decimals.longTenToNth(decimal.getPrecision()) - 1;
            return Math.clamp(value, -greatest, greatest);
        }
        return type.getRange()
                .filter(_ -> isWholeNumber(type))
                .map(range -> Math.clamp(value, (long) range.getMin(), (long) range.getMax()))
                .orElse(value);
    }

    private static byte[] encode(Type type, Object value) {
        return switch (value) {
            case Boolean flag -> bytes(flag ? 1 : 0);
            case Double number -> bytes(sortable(Double.doubleToLongBits(number)));
            case Long bits when type.equals(REAL) -> encode(DOUBLE, (double) Float.intBitsToFloat(bits.intValue()));
            case Long number -> bytes(number);
            case Int128 number -> bytes(number.getHigh(), number.getLow());
            case LongTimestamp time -> bytes(time.getEpochMicros(), time.getPicosOfMicro());
            case LongTimestampWithTimeZone time -> bytes(time.getEpochMillis(), time.getPicosOfMilli());
            default -> throw new IllegalArgumentException("Values of " + type + " have no sort key");
        };
    }

    /** Makes a double's bits sort like a long. It is its own inverse. */
    private static long sortable(long bits) {
        return bits ^ ((bits >> 63) & Long.MAX_VALUE);
    }

    private static byte[] bytes(long signed) {
        return ByteBuffer.allocate(8).putLong(signed ^ Long.MIN_VALUE).array();
    }

    private static byte[] bytes(long signed, long unsigned) {
        return ByteBuffer.allocate(16).put(bytes(signed)).putLong(unsigned).array();
    }

    private static byte[] successor(byte[] prefix) {
        for (int last = prefix.length - 1; last >= 0; last--) {
            if (++prefix[last] != 0) {
                return Arrays.copyOf(prefix, last + 1);
            }
        }
        return null;
    }
}
