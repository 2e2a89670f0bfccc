package dev.weft.sql.io.unload;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.spi.type.TimeType.TIME_MICROS;
import static io.trino.spi.type.TimestampType.createTimestampType;
import static io.trino.spi.type.TimestampWithTimeZoneType.createTimestampWithTimeZoneType;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static org.apache.parquet.schema.LogicalTypeAnnotation.dateType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.decimalType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.intType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.listType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.mapType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.stringType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.timeType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.timestampType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.uuidType;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FLOAT;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import io.airlift.units.DataSize;
import io.trino.parquet.writer.ParquetWriter;
import io.trino.parquet.writer.ParquetWriterOptions;
import io.trino.spi.TrinoException;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;
import org.apache.parquet.schema.Types;

/** Writes Parquet with the format's standard logical types, so that any reader understands it. */
public final class ParquetOutput {
    private static final DataSize ROW_GROUP_BYTES = DataSize.valueOf("32MB");
    private static final int LONG_DECIMAL_BYTES = 16;
    private static final int UUID_BYTES = 16;

    private final Map<List<String>, Type> leaves = new HashMap<>();

    private ParquetOutput() {}

    /** @param types each as {@link #writableType} returns it */
    public static ParquetWriter open(OutputStream output, List<String> names, List<Type> types) {
        var schema = new ParquetOutput();
        List<org.apache.parquet.schema.Type> fields = new ArrayList<>();
        for (int index = 0; index < names.size(); index++) {
            fields.add(schema.field(List.of(names.get(index)), types.get(index), Repetition.OPTIONAL));
        }
        return new ParquetWriter(
                output,
                new MessageType("schema", fields),
                schema.leaves,
                ParquetWriterOptions.builder()
                        .setMaxBlockSize(ROW_GROUP_BYTES)
                        // This encoding of texts might make files smaller. It is off because not every reader of
                        // Parquet knows it; turn it on once they do. See journal/loading-files.md.
                        .setUseDeltaLengthByteArrayEncoding(false)
                        .build(),
                CompressionCodec.SNAPPY,
                "weft",
                Optional.empty(),
                Optional.empty());
    }

    /** The nearest type that Parquet has and that holds every value of this one. */
    public static Type writableType(Type type) {
        return switch (type) {
            case ArrayType array -> new ArrayType(writableType(array.getElementType()));
            case MapType map ->
                new MapType(writableType(map.getKeyType()), writableType(map.getValueType()), new TypeOperators());
            case RowType row ->
                RowType.from(IntStream.range(0, row.getFields().size())
                        .mapToObj(index -> RowType.field(
                                row.getFields().get(index).getName().orElse("field" + (index + 1)),
                                writableType(row.getFields().get(index).getType())))
                        .toList());
            case CharType _ -> VARCHAR;
            case TimeType time when time.getPrecision() <= 6 -> TIME_MICROS;
            case TimestampType time when time.getPrecision() <= 9 -> createTimestampType(digits(time.getPrecision()));
            // Trino cannot read instants in milliseconds at any finer precision.
            case TimestampWithTimeZoneType time
            when time.getPrecision() <= 9 -> createTimestampWithTimeZoneType(Math.max(6, digits(time.getPrecision())));
            case BooleanType _,
                    TinyintType _,
                    SmallintType _,
                    IntegerType _,
                    BigintType _,
                    RealType _,
                    DoubleType _,
                    DecimalType _,
                    DateType _,
                    VarcharType _,
                    VarbinaryType _,
                    UuidType _ -> type;
            default -> throw unwritable(type.getDisplayName());
        };
    }

    public static TrinoException unwritable(String type) {
        return new TrinoException(
                NOT_SUPPORTED, "Parquet has no type for " + type + "; convert the column in the query");
    }

    private static int digits(int precision) {
        return Math.max(3, Math.ceilDiv(precision, 3) * 3);
    }

    private org.apache.parquet.schema.Type field(List<String> path, Type type, Repetition repetition) {
        String name = path.getLast();
        return switch (type) {
            case ArrayType array ->
                Types.buildGroup(repetition)
                        .as(listType())
                        .addField(Types.repeatedGroup()
                                .addField(field(
                                        below(path, "list", "element"), array.getElementType(), Repetition.OPTIONAL))
                                .named("list"))
                        .named(name);
            case MapType map ->
                Types.buildGroup(repetition)
                        .as(mapType())
                        .addField(Types.repeatedGroup()
                                .addField(field(below(path, "key_value", "key"), map.getKeyType(), Repetition.REQUIRED))
                                .addField(field(
                                        below(path, "key_value", "value"), map.getValueType(), Repetition.OPTIONAL))
                                .named("key_value"))
                        .named(name);
            case RowType row ->
                Types.buildGroup(repetition)
                        .addFields(row.getFields().stream()
                                .map(field -> field(
                                        below(path, field.getName().orElseThrow()),
                                        field.getType(),
                                        Repetition.OPTIONAL))
                                .toArray(org.apache.parquet.schema.Type[]::new))
                        .named(name);
            default -> {
                leaves.put(path, type);
                Leaf leaf = leaf(type);
                yield Types.primitive(leaf.physical(), repetition)
                        .length(leaf.bytes())
                        .as(leaf.logical())
                        .named(name);
            }
        };
    }

    /** @param bytes the length of a value, for the one physical type that does not imply it */
    private record Leaf(PrimitiveTypeName physical, LogicalTypeAnnotation logical, int bytes) {
        Leaf(PrimitiveTypeName physical, LogicalTypeAnnotation logical) {
            this(physical, logical, 0);
        }
    }

    private static Leaf leaf(Type type) {
        return switch (type) {
            case BooleanType _ -> new Leaf(BOOLEAN, null);
            case TinyintType _ -> new Leaf(INT32, intType(8, true));
            case SmallintType _ -> new Leaf(INT32, intType(16, true));
            case IntegerType _ -> new Leaf(INT32, null);
            case BigintType _ -> new Leaf(INT64, null);
            case RealType _ -> new Leaf(FLOAT, null);
            case DoubleType _ -> new Leaf(DOUBLE, null);
            case DecimalType decimal
            when decimal.isShort() ->
                new Leaf(
                        decimal.getPrecision() <= 9 ? INT32 : INT64,
                        decimalType(decimal.getScale(), decimal.getPrecision()));
            case DecimalType decimal ->
                new Leaf(
                        FIXED_LEN_BYTE_ARRAY,
                        decimalType(decimal.getScale(), decimal.getPrecision()),
                        LONG_DECIMAL_BYTES);
            case DateType _ -> new Leaf(INT32, dateType());
            case TimeType _ -> new Leaf(INT64, timeType(false, TimeUnit.MICROS));
            case TimestampType time -> new Leaf(INT64, timestampType(false, unit(time.getPrecision())));
            case TimestampWithTimeZoneType time -> new Leaf(INT64, timestampType(true, unit(time.getPrecision())));
            case VarcharType _ -> new Leaf(BINARY, stringType());
            case VarbinaryType _ -> new Leaf(BINARY, null);
            case UuidType _ -> new Leaf(FIXED_LEN_BYTE_ARRAY, uuidType(), UUID_BYTES);
            default -> throw unwritable(type.getDisplayName());
        };
    }

    private static TimeUnit unit(int digits) {
        return digits == 3 ? TimeUnit.MILLIS : digits == 6 ? TimeUnit.MICROS : TimeUnit.NANOS;
    }

    private static List<String> below(List<String> path, String... names) {
        return Stream.concat(path.stream(), Stream.of(names)).toList();
    }
}
