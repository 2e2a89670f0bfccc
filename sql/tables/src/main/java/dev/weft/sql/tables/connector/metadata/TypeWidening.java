package dev.weft.sql.tables.connector.metadata;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.SmallintType.SMALLINT;
import static io.trino.spi.type.TinyintType.TINYINT;

import com.google.common.collect.Streams;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.parquet.StoredType;
import dev.weft.sql.tables.parquet.Vectors;
import io.trino.spi.TrinoException;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import java.util.List;
import java.util.Optional;

/**
 * The changes of a column's type that rewrite nothing. The new type holds every value of the old one, reads the old files, and
 * gives each value the same bounds in the manifests and the same bucket. So a write that began before the change may commit
 * after it. See journal/widening-columns.md.
 */
final class TypeWidening {
    private static final List<Type> INTEGERS = List.of(TINYINT, SMALLINT, INTEGER, BIGINT);

    private TypeWidening() {}

    static void check(TableDefinition table, WeftColumn column, Type wanted) {
        Type old = column.type();
        // A real and the same double fall into different buckets, and vectors have files of their own kind.
        boolean isFixed = (old.equals(REAL) && table.bucketedBy().contains(column.field())) || old.equals(Vectors.TYPE);
        if (!old.equals(wanted) && (isFixed || !widens(old, wanted))) {
            throw new TrinoException(
                    NOT_SUPPORTED,
                    "Column '%s' cannot be widened from %s to %s; rewrite the table with CREATE OR REPLACE TABLE and a CAST"
                            .formatted(column.name(), old.getDisplayName(), wanted.getDisplayName()));
        }
    }

    private static boolean widens(Type from, Type to) {
        if (INTEGERS.contains(from)) {
            return INTEGERS.indexOf(from) <= INTEGERS.indexOf(to);
        }
        return from.equals(to)
                || (from.equals(REAL) && to.equals(DOUBLE))
                || (from.getJavaType() == to.getJavaType() && hasMoreRoom(from, to));
    }

    private static boolean hasMoreRoom(Type from, Type to) {
        return switch (from) {
            case VarcharType old
            when to instanceof VarcharType wide ->
                old.getLength().orElse(Integer.MAX_VALUE) <= wide.getLength().orElse(Integer.MAX_VALUE);
            case DecimalType old
            when to instanceof DecimalType wide ->
                old.getScale() == wide.getScale() && old.getPrecision() <= wide.getPrecision();
            case TimeType old when to instanceof TimeType wide -> old.getPrecision() <= wide.getPrecision();
            case TimestampType old when to instanceof TimestampType wide -> old.getPrecision() <= wide.getPrecision();
            case TimestampWithTimeZoneType old
            when to instanceof TimestampWithTimeZoneType wide -> old.getPrecision() <= wide.getPrecision();
            case ArrayType _ when to instanceof ArrayType -> partsWiden(from, to);
            case MapType _ when to instanceof MapType -> partsWiden(from, to);
            case RowType old
            when to instanceof RowType wide -> fieldNames(old).equals(fieldNames(wide)) && partsWiden(from, to);
            default -> false;
        };
    }

    private static boolean partsWiden(Type from, Type to) {
        return Streams.zip(StoredType.parts(from).stream(), StoredType.parts(to).stream(), TypeWidening::widens)
                .allMatch(fits -> fits);
    }

    private static List<Optional<String>> fieldNames(RowType row) {
        return row.getFields().stream().map(RowType.Field::getName).toList();
    }
}
