package dev.weft.sql.lake.iceberg;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.lang.invoke.MethodHandle;
import java.util.List;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;

/** Tells a table's columns from those of the same names in which format 3 keeps each row's lineage. The engine's agent finds this class by its name. */
public final class LineageMends {
    private LineageMends() {}

    private static List<NestedField> lineage() {
        return List.of(MetadataColumns.ROW_ID, MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER);
    }

    @Fault(
            is =
                    "A column named `_row_id` cannot be read from Avro, and in format 3 gives an `UPDATE` an internal error",
            cure = "It is read. Whatever needs Iceberg's own column of that name is refused",
            test = "`OtherEnginesTest`")
    @Mend("/org/apache/iceberg/MetadataColumns.schemaWithRowLineage")
    public static Schema addFreeNames(MethodHandle original, Schema table) {
        return TypeUtil.join(
                table,
                new Schema(lineage().stream()
                        .filter(own -> table.findField(own.name()) == null)
                        .toList()));
    }

    @Fault.SameAs("LineageMends.addFreeNames")
    @Mend("/org/apache/iceberg/types/IndexByName.addField")
    public static void index(MethodHandle original, Object index, String name, int id) throws Throwable {
        try {
            original.invoke(index, name, id);
        } catch (ValidationException e) {
            throw lineage().stream().anyMatch(own -> own.fieldId() == id) ? taken(name) : e;
        }
    }

    /** The reader of Avro picks columns by their names, so it would give the table's column for Iceberg's own. */
    static void checkCanBeToldApart(Schema table, List<IcebergColumnHandle> read) {
        for (NestedField own : lineage()) {
            if (table.findField(own.name()) instanceof NestedField same
                    && same.fieldId() != own.fieldId()
                    && read.stream().anyMatch(column -> column.getId() == own.fieldId())) {
                throw taken(own.name());
            }
        }
    }

    private static TrinoException taken(String name) {
        return new TrinoException(
                StandardErrorCode.NOT_SUPPORTED,
                "Iceberg's format 3 needs the name " + name + " for itself; rename that column");
    }
}
