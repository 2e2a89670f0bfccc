import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Files;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.avro.DataWriter;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.types.Types;

/**
 * Commits an equality delete with Iceberg's own library, as a streaming writer does. It is run as a source file, with the folder
 * of an unpartitioned table, the name of a column or field of integers, and the values to delete.
 */
final class DeleteByKey {
    public static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[0]);
        int version = Integer.parseInt(java.nio.file.Files.readString(folder.resolve("metadata/version-hint.text")));
        String versions = folder + "/metadata/v%d.metadata.json";
        var files = new LocalFiles();
        var places = LocationProviders.locationsFor(folder.toUri().toString(), Map.of());
        var table = new BaseTable(
                new StaticTableOperations(versions.formatted(version), files, places) {
                    @Override
                    public void commit(TableMetadata base, TableMetadata next) {
                        // The version passes for Weft's, so that the table stays writable, as one of a service would.
                        String stamp = base.property("weft.commit", "").replaceFirst("/\\d+/", "/" + (version + 1) + "/");
                        TableMetadata stamped = TableMetadata.buildFrom(next).setProperties(Map.of("weft.commit", stamp)).build();
                        TableMetadataParser.write(stamped, files.newOutputFile(versions.formatted(version + 1)));
                    }

                    @Override
                    public String metadataFileLocation(String name) {
                        return folder.toUri() + "metadata/" + name;
                    }
                },
                "t");
        Schema key = table.schema().select(arguments[1]);
        var writer = Avro.writeDeletes(files.newOutputFile(folder.toUri() + "data/keys.avro"))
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

    private static final class LocalFiles implements FileIO {
        @Override
        public InputFile newInputFile(String location) {
            return Files.localInput(pathOf(location));
        }

        @Override
        public OutputFile newOutputFile(String location) {
            return Files.localOutput(pathOf(location));
        }

        @Override
        public void deleteFile(String location) {
            Path.of(pathOf(location)).toFile().delete();
        }

        private static String pathOf(String location) {
            return location.replaceFirst("^file:/*", "/");
        }
    }
}
