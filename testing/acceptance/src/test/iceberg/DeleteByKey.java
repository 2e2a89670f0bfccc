import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.avro.DataWriter;
import org.apache.iceberg.types.Types;

/**
 * Commits an equality delete with Iceberg's own library, as a streaming writer does. It is run as a source file, with the folder
 * of an unpartitioned table, the name of a column or field of integers, and the values to delete.
 */
final class DeleteByKey {
    public static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[0]);
        var table = LocalTable.in(folder, Map.of());
        Schema key = table.schema().select(arguments[1]);
        var writer = Avro.writeDeletes(table.io().newOutputFile(folder.toUri() + "data/keys.avro"))
                .createWriterFunc(DataWriter::create)
                .rowSchema(key)
                .withSpec(table.spec())
                .equalityFieldIds(key.findField(arguments[1]).fieldId())
                .buildEqualityWriter();
        try (writer) {
            for (int index = 2; index < arguments.length; index++) {
                writer.write(rowOf(key.asStruct(), Integer.parseInt(arguments[index])));
            }
        }
        table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
    }

    private static GenericRecord rowOf(Types.StructType type, int value) {
        GenericRecord row = GenericRecord.create(type);
        row.set(0, type.fields().getFirst().type() instanceof Types.StructType inner ? rowOf(inner, value) : value);
        return row;
    }
}
