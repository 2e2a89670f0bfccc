package dev.weft.acceptance.lake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A file that lacks its end, or a listing that fails, gives an error and never other rows. */
@ExtendWith(SharedLake.Provider.class)
final class DamagedTablesTest {
    private final SharedLake lake;

    DamagedTablesTest(SharedLake lake) {
        this.lake = lake;
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "list | max_by(manifest_list, committed_at) | snapshots",
                "data | max(path) FILTER (WHERE content = 0) | manifests",
                "deletions | max(path) FILTER (WHERE content = 1) | manifests",
                "rows | max(file_path) FILTER (WHERE content = 0) | files",
                "positions | max(file_path) FILTER (WHERE content = 1) | files"
            })
    void aFileOfAvroThatLacksItsEndIsRefused(String name, String choice, String part) throws IOException {
        String table = "iceberg.main.short_" + name;
        lake.on(
                table,
                "CREATE TABLE # WITH (format = 'AVRO') AS SELECT * FROM (VALUES 1, 2, 3) t (id)",
                "DELETE FROM # WHERE id = 2");
        lake.age(table);
        Path file = lake.file(lake.sql().value("SELECT %s FROM %s".formatted(choice, SharedLake.part(table, part))));
        String sound = Files.readString(file, ISO_8859_1);
        int endOfHeader = endOfHeader(sound);

        for (int length : List.of(sound.length() - 20, endOfHeader + 1, endOfHeader)) {
            Files.writeString(file, sound.substring(0, length), ISO_8859_1);
            assertThatThrownBy(() -> lake.ids(table)).hasMessageContaining("lacks its end");
            if (!part.equals("files")) {
                assertThatThrownBy(() -> lake.on(table, "ALTER TABLE # EXECUTE remove_orphan_files"))
                        .hasMessageContaining("lacks its end");
            }
            if (name.equals("list")) {
                assertThatThrownBy(() -> lake.on(table, "INSERT INTO # VALUES 4"))
                        .hasMessageContaining("lacks its end");
            }
        }
        Files.writeString(file, sound, ISO_8859_1);
        assertThat(lake.ids(table)).containsExactly(1, 3);
    }

    /** Iceberg's {@code rewrite_table_path} leaves such manifests. This one loses some of its header, whose texts have their lengths before them. */
    @Test
    void aManifestWithAllItsEntriesIsWholeThoughShorterThanItsListSays() throws IOException {
        String table = "iceberg.main.relocated";
        lake.on(table, "CREATE TABLE # WITH (partitioning = ARRAY['id']) AS SELECT * FROM (VALUES 1, 2) t (id)");
        Path manifest = lake.file(lake.sql().value("SELECT path FROM " + SharedLake.part(table, "manifests")));
        replaceIn(manifest, "\34iceberg.schema", "\2x");

        assertThat(lake.ids(table)).containsExactly(1, 2);
        lake.on(table, "DELETE FROM # WHERE id = 1");
        assertThat(lake.ids(table)).containsExactly(2);
    }

    @Test
    void aListWithAllItsManifestsIsWholeThoughItsFilesAreMiscounted() throws IOException {
        String table = emptyTableThatCountsAFile("miscounted");

        assertThat(lake.ids(table)).isEmpty();
        lake.on(table, "INSERT INTO # VALUES 7");
        assertThat(lake.ids(table)).containsExactly(7);
    }

    @Test
    @KnownBug(value = "miscounted-snapshot-can-pass-for-a-shortened-one", failsWith = "lacks its end")
    void soIsOneWhoseWriterCountedNoManifests() throws IOException {
        String table = emptyTableThatCountsAFile("uncounted");
        forgetCountsOfManifests(table);

        assertThat(lake.ids(table)).isEmpty();
    }

    @Test
    void aShortenedListOfSuchAWriterIsRefused() throws IOException {
        String table = "iceberg.main.short_uncounted";
        lake.on(table, "CREATE TABLE # AS SELECT 1 id");
        forgetCountsOfManifests(table);
        Path list = lake.file(lake.sql().value("SELECT manifest_list FROM " + SharedLake.part(table, "snapshots")));
        String sound = Files.readString(list, ISO_8859_1);
        Files.writeString(list, sound.substring(0, endOfHeader(sound)), ISO_8859_1);

        assertThatThrownBy(() -> lake.ids(table)).hasMessageContaining("lacks its end");
    }

    /** Iceberg counts a file that one manifest has twice as deleted once. */
    private String emptyTableThatCountsAFile(String name) throws IOException {
        String table = "served.main." + name;
        lake.on(table, "CREATE TABLE # AS SELECT 1 id");
        lake.engine()
                .tell("add-again %s %s".formatted(name, lake.snapshots(table).getFirst()));
        lake.on(table, "ALTER TABLE # EXECUTE optimize_manifests", "DELETE FROM #", "DELETE FROM #");
        return table;
    }

    private void forgetCountsOfManifests(String table) throws IOException {
        replaceIn(lake.file(lake.latestVersion(table)), "\"manifests-", "\"other-");
    }

    private static void replaceIn(Path file, String text, String replacement) throws IOException {
        String contents = Files.readString(file, ISO_8859_1);
        assertThat(contents).contains(text);
        Files.writeString(file, contents.replace(text, replacement), ISO_8859_1);
    }

    /** The header ends with the marker that ends each block. */
    private static int endOfHeader(String avro) {
        String marker = avro.substring(avro.length() - 16);
        return avro.indexOf(marker) + marker.length();
    }

    /** A block of no records is a count of zero, the length and the bytes of nothing when it is deflated, and the marker. */
    @Test
    void oneThatEndsWithAnEmptyBlockIsWhole() throws IOException {
        String table = "iceberg.main.padded";
        lake.on(table, "CREATE TABLE # AS SELECT 1 id");
        Path list = lake.file(lake.sql().value("SELECT manifest_list FROM " + SharedLake.part(table, "snapshots")));
        String sound = Files.readString(list, ISO_8859_1);
        Files.writeString(list, sound + "\0\4\3\0" + sound.substring(sound.length() - 16), ISO_8859_1);

        assertThat(lake.ids(table)).containsExactly(1);
    }

    @ParameterizedTest
    @CsvSource({
        "later, '\"format-version\":2', '\"format-version\":9'",
        "typed, '\"int\"', '\"float16\"'",
        "cut, '.{40}$', ''"
    })
    void aNewestVersionThatCannotBeParsedIsNotPassedOver(String name, String sound, String strange) throws IOException {
        String table = "iceberg.main.illegible_" + name;
        lake.on(table, "CREATE TABLE # AS SELECT 1 id");
        Path own = lake.file(lake.latestVersion(table));
        Files.writeString(
                own.resolveSibling("v2.metadata.json"), Files.readString(own).replaceFirst(sound, strange));

        assertThatThrownBy(() -> lake.ids(table))
                .hasMessageContainingAll("v2.metadata.json is damaged", "'v1.metadata.json'");
    }

    @Test
    void aDamagedManifestOfParquetFailsOnlyItsOwnTable() throws IOException {
        String table = "parquet.main.garbled";
        lake.on(table, "CREATE TABLE # AS SELECT 1 id");
        Files.writeString(lake.folderOf(table).resolve("_weft_files.json"), "{\"format\": 1, \"fi");

        assertThat(lake.sql().column("SHOW TABLES FROM parquet.main")).contains("garbled");
        assertThatThrownBy(() -> lake.ids(table)).hasMessageContaining("_weft_files.json is damaged");
    }

    @ParameterizedTest
    @CsvSource({"replaced, ''", "limited, LIMIT 1"})
    void aFileOfParquetThatIsReplacedDuringAStatementFailsIt(String name, String limit) throws IOException {
        String table = "parquet.main." + name;
        lake.on(table + "_other", "CREATE TABLE # AS SELECT 2 id");
        lake.on(table, "CREATE TABLE # AS SELECT 1 id");
        Path other = lake.file(lake.sql().value("SELECT \"$path\" FROM " + table + "_other"));
        Path file = Files.setLastModifiedTime(
                lake.file(lake.sql().value("SELECT \"$path\" FROM " + table)), FileTime.fromMillis(0));
        lake.store().follow((request, server) -> {
            if (request.line().endsWith(".parquet")) {
                lake.heal();
                Files.write(file, Files.readAllBytes(other));
            }
            return server.call();
        });

        assertThatThrownBy(() -> lake.sql().run("SELECT id FROM %s %s".formatted(table, limit)))
                .hasMessageContaining("has been changed");
    }

    /** The file keeps its length and its time. It is replaced before the footer that gives the columns, or before one of the later reads. */
    @Test
    void aFileOnS3ThatIsReplacedWithinItsSecondFailsTheStatement() throws Exception {
        String table = "parquet.main.same_second";
        lake.on(table + "_other", "CREATE TABLE # AS SELECT 2 id");
        lake.on(table, "CREATE TABLE # AS SELECT 1 id");
        byte[] other = Files.readAllBytes(lake.file(lake.sql().value("SELECT \"$path\" FROM " + table + "_other")));
        Path file = lake.file(lake.sql().value("SELECT \"$path\" FROM " + table));
        byte[] first = Files.readAllBytes(file);
        assertThat(other).hasSameSizeAs(first);
        var reads = new AtomicInteger();
        var readsBeforeReplacement = new AtomicInteger(-1);
        lake.store().follow((request, server) -> {
            if (request.line().matches("GET .*\\.parquet") && reads.getAndIncrement() == readsBeforeReplacement.get()) {
                replaceAtOneTime(file, other);
            }
            return server.call();
        });
        replaceAtOneTime(file, first);
        assertThat(lake.ids(table)).containsExactly(1);
        int all = reads.get();
        assertThat(all).isGreaterThan(1);

        for (int before = 0; before < all; before++) {
            replaceAtOneTime(file, first);
            reads.set(0);
            readsBeforeReplacement.set(before);
            assertThatThrownBy(() -> lake.ids(table), "a replacement before read %d of %d", before, all)
                    .hasMessageContaining("has been changed");
        }
        assertThat(lake.ids(table)).containsExactly(2);
    }

    @Test
    void aServerThatListsOtherTagsThanItServesIsReadOnceItsFilesAreOld() throws Exception {
        String table = "parquet.main.two_tags";
        lake.on(table, "CREATE TABLE # AS SELECT 1 id");
        Path file = lake.file(lake.sql().value("SELECT \"$path\" FROM " + table));
        replaceAtOneTime(file, Files.readAllBytes(file));
        lake.store().follow((_, server) -> server.call().replaceFirst("(?im)^ETag: .*", "ETag: \"another\""));
        assertThat(lake.ids(table)).containsExactly(1);

        Files.setLastModifiedTime(file, FileTime.from(Instant.now().plus(Duration.ofHours(1))));
        assertThatThrownBy(() -> lake.ids(table)).hasMessageContaining("has been changed");
    }

    /** The server keeps a file's ETag beside it, as an attribute. */
    private static void replaceAtOneTime(Path file, byte[] contents) throws Exception {
        Files.write(file, contents);
        Files.setAttribute(
                file, "user:content-md5", MessageDigest.getInstance("MD5").digest(contents));
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    }

    @Test
    void aListingThatFailsDoesNotOpenTheInsideOfAnIcebergTable() {
        lake.on("iceberg.main.enclosing", "CREATE TABLE # AS SELECT 1 id");
        lake.store().fail(".*prefix=.*metadata.*");

        assertThatThrownBy(() -> lake.sql()
                        .execute(SharedLake.attachment(
                                "inside",
                                "parquet",
                                "iceberg/enclosing",
                                lake.store().endpoint())))
                .hasMessageContaining("Cannot use");
    }

    @ParameterizedTest
    @CsvSource({"Spark, _spark_metadata/0", "Hive, delta_0000002_0000002_0000/000000_0"})
    void aFolderWhoseFilesDoNotAllCountIsRefusedByItsFormat(String format, String sign) throws IOException {
        Path file = lake.file("parquet/of_" + format + "/" + sign);
        Files.createDirectories(file.getParent());
        Files.writeString(file, "v1");

        assertThatThrownBy(() -> lake.ids("parquet.main.of_" + format))
                .hasMessageContainingAll(" " + format + " ", "cannot be read as plain Parquet");
    }
}
