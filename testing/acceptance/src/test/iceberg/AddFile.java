import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/**
 * Registers a file of Parquet as PyIceberg's add_files does, with bounds and no counts of NaN. It is run as a source file, with the folder
 * of an unpartitioned table, the file, its number of rows, and the columns or fields whose bounds are both 1.
 */
final class AddFile {
    public static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[0]);
        Path file = Files.copy(Path.of(arguments[1]), Files.createDirectories(folder.resolve("data")).resolve("added.parquet"));
        Schema schema = LocalTable.in(folder, Map.of()).schema();
        var bounds = new HashMap<Integer, ByteBuffer>();
        for (int index = 3; index < arguments.length; index++) {
            Types.NestedField field = schema.findField(arguments[index]);
            bounds.put(field.fieldId(), Conversions.toByteBuffer(field.type(), Literal.of(1).to(field.type()).value()));
        }
        var table = LocalTable.in(folder, Map.of(TableProperties.DEFAULT_NAME_MAPPING, NameMappingParser.toJson(MappingUtil.create(schema))));
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .withPath(file.toUri().toString())
                        .withFileSizeInBytes(Files.size(file))
                        .withMetrics(new Metrics(Long.valueOf(arguments[2]), null, null, null, Map.of(), bounds, bounds))
                        .build())
                .commit();
    }
}
