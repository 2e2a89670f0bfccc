package dev.weft.sql.io.load.parquet;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.DecimalType.createDecimalType;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.SmallintType.SMALLINT;
import static io.trino.spi.type.TimeType.TIME_MICROS;
import static io.trino.spi.type.TimestampType.TIMESTAMP_NANOS;
import static io.trino.spi.type.TimestampType.createTimestampType;
import static io.trino.spi.type.TimestampWithTimeZoneType.createTimestampWithTimeZoneType;
import static io.trino.spi.type.TinyintType.TINYINT;
import static io.trino.spi.type.UuidType.UUID;
import static io.trino.spi.type.VarbinaryType.VARBINARY;
import static io.trino.spi.type.VarcharType.VARCHAR;

import io.trino.parquet.ParquetTypeUtils;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.parquet.io.ColumnIO;
import org.apache.parquet.io.GroupColumnIO;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type.Repetition;

/** The SQL type that holds each Parquet column. */
final class ParquetTypes {
    private ParquetTypes() {}

    static Type of(ColumnIO column) {
        if (column.getType().isRepetition(Repetition.REPEATED)) {
            throw new IllegalArgumentException(
                    "column " + column.getName() + " repeats without being marked as a list, which cannot be loaded");
        }
        return ofOneValue(column);
    }

    private static Type ofOneValue(ColumnIO column) {
        if (!(column instanceof GroupColumnIO group)) {
            return of(column.getType().asPrimitiveType());
        }
        return switch (group.getType().getLogicalTypeAnnotation()) {
            case LogicalTypeAnnotation.ListLogicalTypeAnnotation _ ->
                new ArrayType(ofOneValue(ParquetTypeUtils.getArrayElementColumn(group.getChild(0))));
            case LogicalTypeAnnotation.MapLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.MapKeyValueTypeAnnotation _ -> {
                GroupColumnIO entry = ParquetTypeUtils.getMapKeyValueColumn(group);
                yield new MapType(of(entry.getChild(0)), of(entry.getChild(1)), new TypeOperators());
            }
            case null -> row(group);
            default -> throw unsupported(group.getType());
        };
    }

    /**
     * The type of a group of fields. Names that differ only in case are refused, since the reader would read one of two
     * such fields twice.
     */
    private static Type row(GroupColumnIO group) {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        List<RowType.Field> fields = new ArrayList<>();
        for (int index = 0; index < group.getChildrenCount(); index++) {
            ColumnIO field = group.getChild(index);
            if (!names.add(field.getName())) {
                throw new IllegalArgumentException(
                        "column " + group.getName() + " has two fields named " + field.getName());
            }
            fields.add(RowType.field(field.getName(), of(field)));
        }
        return RowType.from(fields);
    }

    private static IllegalArgumentException unsupported(org.apache.parquet.schema.Type column) {
        return new IllegalArgumentException("column " + column.getName() + " has the type "
                + column.getLogicalTypeAnnotation() + ", which cannot be loaded");
    }

    private static Type of(PrimitiveType column) {
        return switch (column.getLogicalTypeAnnotation()) {
            case null -> plain(column);
            case LogicalTypeAnnotation.StringLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.EnumLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.JsonLogicalTypeAnnotation _ -> VARCHAR;
            case LogicalTypeAnnotation.DateLogicalTypeAnnotation _ -> DATE;
            case LogicalTypeAnnotation.UUIDLogicalTypeAnnotation _ -> UUID;
            case LogicalTypeAnnotation.TimeLogicalTypeAnnotation time
            when time.getUnit() != LogicalTypeAnnotation.TimeUnit.NANOS -> TIME_MICROS;
            case LogicalTypeAnnotation.DecimalLogicalTypeAnnotation decimal ->
                createDecimalType(decimal.getPrecision(), decimal.getScale());
            case LogicalTypeAnnotation.TimestampLogicalTypeAnnotation timestamp -> {
                int digits = switch (timestamp.getUnit()) {
                    case MILLIS -> 3;
                    case MICROS -> 6;
                    case NANOS -> 9;
                };
                yield timestamp.isAdjustedToUTC()
                        ? createTimestampWithTimeZoneType(digits)
                        : createTimestampType(digits);
            }
            case LogicalTypeAnnotation.IntLogicalTypeAnnotation integer
            when integer.isSigned() ->
                integer.getBitWidth() == 8 ? TINYINT : integer.getBitWidth() == 16 ? SMALLINT : plain(column);
            // The reader would turn the upper half of wider unsigned numbers negative.
            case LogicalTypeAnnotation.IntLogicalTypeAnnotation integer when integer.getBitWidth() <= 16 -> INTEGER;
            default -> throw unsupported(column);
        };
    }

    private static Type plain(PrimitiveType column) {
        return switch (column.getPrimitiveTypeName()) {
            case BOOLEAN -> BOOLEAN;
            case INT32 -> INTEGER;
            case INT64 -> BIGINT;
            case INT96 -> TIMESTAMP_NANOS;
            case FLOAT -> REAL;
            case DOUBLE -> DOUBLE;
            case BINARY, FIXED_LEN_BYTE_ARRAY -> VARBINARY;
        };
    }
}
