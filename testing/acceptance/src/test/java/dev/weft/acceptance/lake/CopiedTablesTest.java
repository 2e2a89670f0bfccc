package dev.weft.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy of a table or of a file is not taken for its original, whatever has become of that. */
@ExtendWith(SharedLake.Provider.class)
final class CopiedTablesTest {
    private final SharedLake lake;

    CopiedTablesTest(SharedLake lake) {
        this.lake = lake;
    }

    /** The drop fails to delete either the table's rows, or the very files that make it a table. */
    @ParameterizedTest
    @CsvSource({
        "iceberg, rows, POST .*delete.*",
        "iceberg, all, DELETE .*json",
        "parquet, rows, POST .*delete.*",
        "parquet, all, DELETE .*json"
    })
    void aTableThatIsPutBackAfterAnUnfinishedDropIsATableAgain(String kind, String left, String requests)
            throws IOException {
        String table = kind + ".main.returning_" + left;
        lake.on(table, "CREATE TABLE # AS SELECT 1 id");
        Path saved = lake.save(lake.folderOf(table));
        dropWithout(requests, table);
        SharedLake.copy(saved, lake.folderOf(table));

        assertThat(lake.sql().column("SHOW TABLES FROM %s.main".formatted(kind)))
                .contains("returning_" + left);
        lake.on(table, "CREATE TABLE IF NOT EXISTS # AS SELECT 2 id");
        assertThat(lake.ids(table)).containsExactly(1);
        lake.on(table, "DROP TABLE #");
        assertThat(SharedLake.filesIn(lake.folderOf(table))).isEmpty();
    }

    @Test
    void aMirrorOnAnotherServerOutlivesEachChangeOfItsOriginal(@TempDir Path dir) throws IOException {
        try (var second = new S3Server(dir)) {
            for (String kind : List.of("iceberg", "parquet")) {
                String table = kind + ".main.mirrored";
                String mirror = "mirror_" + table;
                lake.sql().execute(SharedLake.attachment("mirror_" + kind, kind, kind, second.endpoint()));
                lake.on(table, "CREATE TABLE # AS SELECT 1 id");
                SharedLake.copy(lake.folderOf(table), second.bucket().resolve(kind, "mirrored"));
                if (kind.equals("iceberg")) {
                    lake.on(table, "INSERT INTO # VALUES 2");
                    assertThat(lake.ids(mirror)).containsExactly(1);
                }
                dropWithout("DELETE .*json", table);

                lake.on(mirror, "CREATE TABLE IF NOT EXISTS # AS SELECT 3 id");
                assertThat(lake.ids(mirror)).containsExactly(1);
                assertThatThrownBy(() -> lake.ids(table)).hasMessageContaining("does not exist");
                lake.sql().execute("DROP CATALOG mirror_" + kind);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "plain, sorted_by = ARRAY['id']",
        "parted, partitioning = ARRAY['place']",
        "hashed, object_store_layout_enabled = true"
    })
    void aCopyOfAFileInAnotherFolderIsNotTheTables(String name, String layout) throws IOException {
        String table = "iceberg.main.copied_" + name;
        lake.on(table, "CREATE TABLE # WITH (%s) AS SELECT 1 id, 'Zürich / Nord' place".formatted(layout));
        Path data = lake.folderOf(table).resolve("data");
        Path file = SharedLake.filesIn(data).getFirst();
        Path copy = Files.copy(file, Files.createDirectory(data.resolve("kept")).resolve(file.getFileName()));
        Path orphan = Files.copy(
                file, file.resolveSibling(file.getFileName().toString().replaceFirst("\\d{4}", "1999")));
        lake.on(table, "DELETE FROM #");
        lake.age(table);

        lake.on(table, "ALTER TABLE # EXECUTE expire_snapshots", "ALTER TABLE # EXECUTE remove_orphan_files");
        assertThat(orphan).doesNotExist();
        lake.on(table, "DROP TABLE #");
        assertThat(SharedLake.filesIn(lake.folderOf(table))).containsExactly(copy);
    }

    private void dropWithout(String requests, String table) {
        lake.store().fail(requests);
        Optional.ofNullable(catchThrowable(() -> lake.on(table, "DROP TABLE #")))
                .ifPresent(failure -> assertThat(failure).hasMessageContaining("The table is dropped"));
        lake.heal();
    }
}
