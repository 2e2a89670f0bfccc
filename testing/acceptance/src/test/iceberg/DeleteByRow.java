import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.avro.DataWriter;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/**
 * Commits an equality delete that carries a whole row and its bounds, as an upsert does. It is run as a source file, with the folder
 * of an unpartitioned table (key uuid, state integer), and the row's two values.
 */
final class DeleteByRow {
    public static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[0]);
        var table = LocalTable.in(folder, Map.of());
        Schema schema = table.schema();
        int key = schema.findField("key").fieldId();
        var row = GenericRecord.create(schema)
                .copy("key", UUID.fromString(arguments[1]), "state", Integer.valueOf(arguments[2]));
        Path file = folder.resolve("data/rows.avro");
        try (var writer = Avro.writeDeletes(table.io().newOutputFile(file.toUri().toString()))
                .createWriterFunc(DataWriter::create)
                .rowSchema(schema)
                .withSpec(table.spec())
                .equalityFieldIds(key)
                .buildEqualityWriter()) {
            writer.write(row);
        }
        var bounds = new HashMap<Integer, ByteBuffer>();
        for (Types.NestedField field : schema.columns()) {
            bounds.put(field.fieldId(), Conversions.toByteBuffer(field.type(), row.getField(field.name())));
        }
        table.newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(table.spec())
                        .ofEqualityDeletes(key)
                        .withPath(file.toUri().toString())
                        .withFormat(FileFormat.AVRO)
                        .withFileSizeInBytes(Files.size(file))
                        .withMetrics(new Metrics(1L, null, null, null, null, bounds, bounds))
                        .build())
                .commit();
    }
}
