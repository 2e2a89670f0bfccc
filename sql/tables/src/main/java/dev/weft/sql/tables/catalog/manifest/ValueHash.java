package dev.weft.sql.tables.catalog.manifest;

import static io.trino.spi.type.VarbinaryType.VARBINARY;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;
import io.trino.spi.Page;
import io.trino.spi.type.CharType;
import io.trino.spi.type.DateTimeEncoding;
import io.trino.spi.type.RealType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import io.trino.spi.type.UuidType;
import java.util.List;

/** A hash of values that agrees with SQL's equality. Buckets are stored, so it must never change. */
public final class ValueHash {
    private ValueHash() {}

    public static boolean supports(Type type) {
        return SortKeys.supports(type)
                || type instanceof CharType
                || type.equals(VARBINARY)
                || type instanceof UuidType;
    }

    /** Hashes a value in Trino's native form, or NULL. */
    public static long of(Type type, Object value) {
        return switch (value) {
            case null -> 0;
            case Long number -> ofLong(type, number);
            case Double number -> XxHash64.hash(Double.doubleToLongBits(number + 0.0));
            case Slice bytes -> XxHash64.hash(bytes);
            case Boolean flag -> XxHash64.hash(flag ? 1 : 0);
            default -> XxHash64.hash(Slices.wrappedBuffer(SortKeys.floor(type, value)));
        };
    }

    static long ofLong(Type type, long value) {
        return XxHash64.hash(
                switch (type) {
                    case RealType _ -> Float.floatToIntBits(Float.intBitsToFloat((int) value) + 0.0f);
                    case TimestampWithTimeZoneType _ -> DateTimeEncoding.unpackMillisUtc(value);
                    default -> value;
                });
    }

    /** Extends the hash of some columns, starting from zero, by one more. */
    public static long combine(long hash, long next) {
        return 31 * hash + next;
    }

    public static long ofRow(List<Type> types, Page page, int position) {
        long hash = 0;
        for (int channel = 0; channel < types.size(); channel++) {
            Type type = types.get(channel);
            hash = combine(hash, of(type, TypeUtils.readNativeValue(type, page.getBlock(channel), position)));
        }
        return hash;
    }

    public static int bucket(long hash, int bucketCount) {
        return Math.floorMod(hash, bucketCount);
    }
}
