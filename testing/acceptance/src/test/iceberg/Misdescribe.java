import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/**
 * Lists a table's only file again under another name, as of two row groups and with false bounds for the column c: the text "a", or
 * the first moment of 1970. It is run as a source file, with the folder of an unpartitioned table.
 */
final class Misdescribe {
    public static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[0]);
        var table = LocalTable.in(folder, Map.of());
        DataFile own = table.currentSnapshot().addedDataFiles(table.io()).iterator().next();
        Path file = Files.copy(
                folder.resolve("data").resolve(Path.of(own.location()).getFileName()),
                folder.resolve(own.format().addExtension("data/theirs")));
        Types.NestedField column = table.schema().findField("c");
        Object bound = column.type() instanceof Types.StringType ? "a" : (Object) 0L;
        Map<Integer, ByteBuffer> bounds = Map.of(column.fieldId(), Conversions.toByteBuffer(column.type(), bound));
        table.newOverwrite()
                .deleteFile(own)
                .addFile(DataFiles.builder(table.spec())
                        .withPath(file.toUri().toString())
                        .withFileSizeInBytes(Files.size(file))
                        .withSplitOffsets(List.of(0L, Files.size(file) - 1))
                        .withMetrics(new Metrics(own.recordCount(), null, null, null, Map.of(), bounds, bounds))
                        .build())
                .commit();
    }
}
