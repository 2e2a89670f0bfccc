package dev.weft.sql.io.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TableFormatsTest {
    @ParameterizedTest
    @CsvSource({
        "metadata/v1.metadata.json, Iceberg",
        "metadata/snap-1-1-a.avro, Iceberg",
        "_delta_log/0.json, Delta",
        ".hoodie/timeline/1.commit, Hudi",
        "snapshot/snapshot-1, Paimon",
        "_spark_metadata/0, Spark",
        "base_0000005/000000_0, Hive",
        "base_0000005_v0000042/000000_0, Hive",
        "day=1/delta_0000001_0000001_0000/000000_0, Hive",
        "delete_delta_0000002_0000002/bucket_00000, Hive",
        "metadata/notes.parquet,",
        "snapshot/part-0.parquet,",
        "base_2024/part-0.parquet,",
        "base_20240131/part-0.parquet,",
        "delta_20240101_20240131/part-0.parquet,",
        "my_delta_log/part-0.parquet,"
    })
    void aListingAndAFolderShowTheSameFormat(String path, String format, @TempDir Path table) throws IOException {
        Path folder = Files.createDirectories(table.resolve(path).getParent());
        Files.createFile(table.resolve(path));
        Optional<String> ofTable = TableFormats.ofFolder(table);

        assertThat(TableFormats.ofFolder(folder).or(() -> ofTable)).isEqualTo(TableFormats.ofFile(path));
        assertThat(TableFormats.ofFile(path).map(words -> words.replaceAll(".*([A-Z]\\w+).*", "$1")))
                .isEqualTo(Optional.ofNullable(format));
    }
}
