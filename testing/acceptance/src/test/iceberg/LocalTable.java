import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Files;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Opens a table in a folder for one commit by Iceberg's own library. */
final class LocalTable {
    /** @param properties those that the commit also sets */
    static BaseTable in(Path folder, Map<String, String> properties) throws IOException {
        int version = Integer.parseInt(java.nio.file.Files.readString(folder.resolve("metadata/version-hint.text")));
        String versions = folder + "/metadata/v%d.metadata.json";
        var files = new LocalFiles();
        var places = LocationProviders.locationsFor(folder.toUri().toString(), Map.of());
        return new BaseTable(
                new StaticTableOperations(versions.formatted(version), files, places) {
                    @Override
                    public void commit(TableMetadata base, TableMetadata next) {
                        // The version passes for Weft's, so that the table stays writable, as one of a service would.
                        String stamp = base.property("weft.commit", "").replaceFirst("/\\d+/", "/" + (version + 1) + "/");
                        TableMetadata stamped = TableMetadata.buildFrom(next).setProperties(properties).setProperties(Map.of("weft.commit", stamp)).build();
                        TableMetadataParser.write(stamped, files.newOutputFile(versions.formatted(version + 1)));
                    }

                    @Override
                    public String metadataFileLocation(String name) {
                        return folder.toUri() + "metadata/" + name;
                    }
                },
                "t");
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
