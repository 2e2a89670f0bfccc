package dev.weft.sql.trino.mend;

import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.RealType.REAL;

import io.trino.spi.type.ArrayType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.NumberType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimeWithTimeZoneType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VariantType;

/** The ways in which {@code =} can surprise, by type. */
public final class Equality {
    private Equality() {}

    /** Whether {@code =} can be NULL between two values that are not, because a part of one is. */
    public static boolean canBeUnknown(Type type) {
        return type instanceof RowType || type instanceof ArrayType || type instanceof MapType;
    }

    public static boolean hasNaN(Type type) {
        return type.equals(DOUBLE) || type.equals(REAL) || type instanceof NumberType;
    }

    /** Whether a query can tell equal values apart: 0 and -0, one instant in two zones, a map in another order, or what holds these. */
    public static boolean hasTwins(Type type) {
        return switch (type) {
            case DoubleType _, RealType _, TimestampWithTimeZoneType _, TimeWithTimeZoneType _ -> true;
            case MapType _, VariantType _ -> true;
            case ArrayType array -> hasTwins(array.getElementType());
            case RowType row -> row.getFields().stream().anyMatch(field -> hasTwins(field.getType()));
            default -> false;
        };
    }

    /** Whether equal values can differ in their bits, as the two zeros do, or one instant in two zones. */
    static boolean ignoresSomeBits(Type type) {
        return hasNaN(type) || type instanceof TimeWithTimeZoneType || type instanceof TimestampWithTimeZoneType;
    }
}
