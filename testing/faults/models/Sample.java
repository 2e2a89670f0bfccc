import java.io.IOException;
import java.time.LocalDateTime;
import java.util.List;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericAppenderFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;

/** A small table of one file, with something that engines are apt to read differently. */
record Sample(Catalog catalog, TableIdentifier name, FileFormat format) {
    private static final StructType PAIR = StructType.of(
            NestedField.optional(2, "v", Types.IntegerType.get()),
            NestedField.optional(3, "V", Types.IntegerType.get()));

    void write(String kind, List<String> values) throws IOException {
        switch (kind) {
            case "nested" -> {
                var place = StructType.of(NestedField.optional(3, "lat", Types.DoubleType.get()));
                var type = StructType.of(
                        NestedField.optional(1, "id", Types.IntegerType.get()),
                        NestedField.optional(2, "place", place));
                create(List.of(row(type, 1, null), row(type, 2, row(place, 47.5))));
            }
            case "cased" -> create(List.of(row(PAIR, 5, 700))).updateSchema().renameColumn("V", "w").commit();
            case "cased_fields" ->
                create(List.of(row(StructType.of(NestedField.optional(1, "pair", PAIR)), row(PAIR, 5, 700))))
                        .updateSchema()
                        .renameColumn("pair.V", "w")
                        .commit();
            case "times" -> {
                var type = StructType.of(NestedField.optional(1, "t", Types.TimestampType.withoutZone()));
                create(values.stream().map(time -> row(type, LocalDateTime.parse(time))).toList());
            }
            default -> throw new IllegalArgumentException(kind);
        }
    }

    private static Record row(StructType type, Object... values) {
        Record row = GenericRecord.create(type);
        for (int index = 0; index < values.length; index++) {
            row.set(index, values[index]);
        }
        return row;
    }

    private Table create(List<Record> rows) throws IOException {
        Table table = catalog.createTable(name, rows.getFirst().struct().asSchema());
        var file = OutputFileFactory.builderFor(table, 0, 0).format(format).build().newOutputFile();
        var writer = new GenericAppenderFactory(table.schema()).newDataWriter(file, format, null);
        try (writer) {
            rows.forEach(writer::write);
        }
        table.newAppend().appendFile(writer.toDataFile()).commit();
        return table;
    }
}
