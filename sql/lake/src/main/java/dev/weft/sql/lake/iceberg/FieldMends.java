package dev.weft.sql.lake.iceberg;

import com.google.common.reflect.Reflection;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.spi.Overlay;
import io.trino.plugin.iceberg.IcebergFileWriter;
import io.trino.plugin.iceberg.IcebergTablePartitioning;
import io.trino.spi.Page;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.block.ColumnarArray;
import io.trino.spi.block.ColumnarMap;
import io.trino.spi.block.RowBlock;
import io.trino.spi.type.DecimalType;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;

/** Has the connector treat the fields within a column as it treats columns. The engine's agent finds this class by its name. */
public final class FieldMends {
    private FieldMends() {}

    /** A name without quotes arrives in lower case. The original comes here again for each row within this one. */
    @Fault(
            is = "`SET DATA TYPE` drops a field whose name has a capital, and adds an empty one in lower case",
            cure = "The field keeps its name and its values",
            test = "`NestedFieldsTest`")
    @Mend("plugin/iceberg/IcebergMetadata.buildUpdateSchema")
    public static void changeType(MethodHandle original, String name, Type present, Type wanted, Object change)
            throws Throwable {
        Type respelled = present instanceof StructType row && wanted instanceof StructType next
                ? StructType.of(next.fields().stream()
                        .map(field -> spelledAsIn(row, field))
                        .toList())
                : wanted;
        original.invoke(name, present, respelled, change);
    }

    private static NestedField spelledAsIn(StructType row, NestedField field) {
        return row.field(field.name()) == null && row.caseInsensitiveField(field.name()) instanceof NestedField same
                ? NestedField.from(field).withName(same.name()).build()
                : field;
    }

    @Fault(
            is = "A NULL in a required field, element or value is written, and its file of Parquet cannot be read",
            cure = "It is refused",
            test = "`NestedFieldsTest`")
    @Mend("plugin/iceberg/IcebergFileWriterFactory.createDataFileWriter")
    public static IcebergFileWriter writeFile(
            MethodHandle original,
            Object factory,
            Object files,
            Object path,
            Schema schema,
            Object session,
            Object format,
            Object metrics,
            Object properties)
            throws Throwable {
        Object writer = original.invoke(factory, files, path, schema, session, format, metrics, properties);
        return Reflection.newProxy(IcebergFileWriter.class, (_, method, arguments) -> {
            if (method.getName().equals("appendRows")) {
                for (int index = 0; index < schema.columns().size(); index++) {
                    checkIsFilled(schema, schema.columns().get(index), ((Page) arguments[0]).getBlock(index));
                }
            }
            return Overlay.call(writer, method, arguments);
        });
    }

    private static void checkIsFilled(Schema schema, NestedField field, Block values) {
        if (field.isRequired() && holdsNull(values)) {
            throw new TrinoException(
                    StandardErrorCode.CONSTRAINT_VIOLATION,
                    "NULL value not allowed for NOT NULL field: " + schema.findColumnName(field.fieldId()));
        }
        List<Block> parts = switch (field.type().typeId()) {
            case STRUCT -> RowBlock.getNullSuppressedRowFieldsFromBlock(values);
            case LIST -> List.of(ColumnarArray.toColumnarArray(values).getElementsBlock());
            case MAP -> {
                ColumnarMap maps = ColumnarMap.toColumnarMap(values);
                yield List.of(maps.getKeysBlock(), maps.getValuesBlock());
            }
            default -> List.of();
        };
        for (int index = 0; index < parts.size(); index++) {
            checkIsFilled(schema, field.type().asNestedType().fields().get(index), parts.get(index));
        }
    }

    /** {@link Block#hasNull} also counts the entries of a dictionary that no position uses. */
    private static boolean holdsNull(Block values) {
        return values.mayHaveNull()
                && IntStream.range(0, values.getPositionCount()).anyMatch(values::isNull);
    }

    @Fault(
            is =
                    "A join on a field by which a table is bucketed takes that field for its row, and fails. Threads share a buffer for the buckets of decimals, so a join on those loses rows",
            cure = "Such a table's rows are dealt out as any other's",
            test = "`AttachedCatalogsTest`, `IcebergFiltersTest`")
    @Mend("plugin/iceberg/IcebergMetadata.getTablePartitioning")
    public static Object buckets(MethodHandle original, Object metadata, Object session, Object table)
            throws Throwable {
        return ((Optional<?>) original.invoke(metadata, session, table))
                .map(IcebergTablePartitioning.class::cast)
                .filter(buckets -> buckets.partitioningColumns().stream()
                        .allMatch(column -> column.isBaseColumn() && !(column.getType() instanceof DecimalType)));
    }
}
