package dev.weft.sql.lake.iceberg;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.plugin.iceberg.IcebergFileFormat;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.type.DecimalType;
import java.lang.invoke.MethodHandle;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types.NestedField;

/** Cures for the default values of Iceberg's format 3. The engine's agent finds this class by its name. */
public final class DefaultMends {
    /** The fields within columns that are read from the file being opened, and that have a default for files without them. */
    private static final ScopedValue<List<Part>> NEEDED = ScopedValue.newInstance();

    /** @param column the number of the column that holds the field. In a file without that, the whole column is NULL. */
    private record Part(int column, NestedField field) {}

    private DefaultMends() {}

    @Fault(
            is = "A field that was added to a row with a default is NULL in older files of Parquet and ORC",
            cure = "Reading it from such a file is refused",
            test = "`NestedFieldsTest`")
    @Mend("plugin/iceberg/IcebergPageSourceProvider.createDataPageSource")
    public static Object openFile(
            MethodHandle original,
            Object reader,
            Object session,
            Object file,
            long start,
            long length,
            long size,
            int spec,
            Object partitionData,
            IcebergFileFormat format,
            Schema schema,
            List<IcebergColumnHandle> columns,
            Object filter,
            Object names,
            Object partition,
            Object keys,
            Object sequence,
            Object firstRow,
            Object memory,
            Object decryption)
            throws Throwable {
        if (format == IcebergFileFormat.AVRO) {
            LineageMends.checkCanBeToldApart(schema, columns);
        }
        List<Part> needed = columns.stream()
                .flatMap(column -> Stream.ofNullable(schema.findField(column.getId()))
                        .flatMap(DefaultMends::withParts)
                        .filter(field -> field.initialDefault() != null)
                        .map(field -> new Part(column.getBaseColumnIdentity().getId(), field)))
                .toList();
        return ScopedValue.where(NEEDED, needed)
                .call(() -> original.invoke(
                        reader,
                        session,
                        file,
                        start,
                        length,
                        size,
                        spec,
                        partitionData,
                        format,
                        schema,
                        columns,
                        filter,
                        names,
                        partition,
                        keys,
                        sequence,
                        firstRow,
                        memory,
                        decryption));
    }

    private static Stream<NestedField> withParts(NestedField field) {
        List<NestedField> parts =
                field.type().isNestedType() ? field.type().asNestedType().fields() : List.of();
        return Stream.concat(Stream.of(field), parts.stream().flatMap(DefaultMends::withParts));
    }

    /** {@link IcebergMends#fieldsOfFile} does this for Parquet. */
    @Fault.SameAs("DefaultMends.openFile")
    @Mend("plugin/iceberg/util/OrcIcebergIds.fileColumnsByIcebergId")
    public static Object fieldsOfOrc(MethodHandle original, Object file, Object names) throws Throwable {
        return requireNeeded((Map<?, ?>) original.invoke(file, names));
    }

    /** @param stored a file's fields, by their numbers */
    static Map<?, ?> requireNeeded(Map<?, ?> stored) {
        for (Part part : NEEDED.orElse(List.of())) {
            if (stored.containsKey(part.column())
                    && !stored.containsKey(part.field().fieldId())) {
                throw new TrinoException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "A file lacks the nested field " + part.field().name()
                                + ", whose default cannot be filled in; have the program that added it rewrite the table");
            }
        }
        return stored;
    }

    @Fault(
            is =
                    "A decimal's default with fewer digits than its type fails the commit, and a small one fails every `INSERT`",
            cure = "It is stored in the type's scale, and spelled without an exponent",
            test = "`OtherEnginesTest`")
    @Mend("plugin/iceberg/IcebergDefaultValues.parseDefaultValue")
    public static Object parse(MethodHandle original, String text, Object type) throws Throwable {
        Object value = original.invoke(text, type);
        return value instanceof BigDecimal number && type instanceof DecimalType decimal
                ? number.setScale(decimal.getScale(), RoundingMode.HALF_UP)
                : value;
    }

    @Fault.SameAs("DefaultMends.parse")
    @Mend("plugin/iceberg/IcebergDefaultValues.formatIcebergDefaultAsSql")
    public static Object spell(MethodHandle original, Object value, Object type) throws Throwable {
        return original.invoke(value instanceof BigDecimal number ? number.toPlainString() : value, type);
    }
}
