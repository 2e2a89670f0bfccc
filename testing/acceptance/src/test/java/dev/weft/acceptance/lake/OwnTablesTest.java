package dev.weft.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster writes the Iceberg tables that it has created, whatever has become of its catalog since, and no others. */
final class OwnTablesTest {
    @TempDir
    private static Path dir;

    private static S3Server s3;
    private static LocalCluster cluster;
    private static Sql sql;

    @BeforeAll
    static void start() throws IOException {
        var starting = CompletableFuture.supplyAsync(() -> LocalCluster.start(1), Thread::startVirtualThread);
        s3 = new S3Server(dir);
        cluster = starting.join();
        sql = cluster.connect(0);
    }

    @AfterAll
    static void stop() {
        try (var _ = s3;
                var _ = cluster;
                var _ = sql) {
            // Each is closed even if another fails to.
        }
    }

    @Test
    void aTableOutlivesItsCatalogAndHasOneHistoryUnderAllNames() throws IOException {
        Path folder = Files.createDirectories(dir.resolve("named"));
        sql.execute(attach("first", "iceberg", folder.toString()));
        sql.execute("CREATE TABLE first.main.t AS SELECT 1 x");
        sql.execute("DROP CATALOG first");
        sql.execute(attach("second", "iceberg", folder + "/"));
        sql.execute(attach("third", "iceberg", "file://" + folder));

        sql.execute("INSERT INTO second.main.t VALUES 2");
        sql.execute("INSERT INTO third.main.t VALUES 3");

        assertThat(sql.column("TABLE second.main.t")).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void aCatalogThatGoesBackInTimeLosesNoCommit() throws IOException {
        Files.createDirectories(dir.resolve("rewound/ice"));
        Files.createDirectories(dir.resolve("rewound/files"));
        fillBefore("rewound", dir.resolve("rewound").toString());
        Path old = cluster.node(0).save();
        changeAfterwards("rewound");

        cluster.node(0).restore(old);
        cluster.node(0).restart();
        sql.close();
        sql = cluster.connect(0);

        checkGoesOn(sql, "rewound");
    }

    @Test
    void norDoesARestoredOneBesideItsOriginal() {
        try (LocalCluster copy = LocalCluster.start(1);
                Sql other = copy.connect(0)) {
            fillBefore("restored", "s3://lake/restored");
            cluster.weft("backup", dir.resolve("backup").toString()).orThrow();
            changeAfterwards("restored");

            other.execute(attach("stranger", "iceberg", "s3://lake/restored/ice"));
            assertThat(other.column("TABLE stranger.main.grown")).containsExactlyInAnyOrder(1, 2);
            for (String change : List.of("INSERT INTO %s VALUES 9", "DROP TABLE %s")) {
                refuses(other, change.formatted("stranger.main.grown"), "read-only here");
            }

            copy.weft("restore", dir.resolve("backup").toString()).orThrow();
            // The keys were encrypted with the original's secret.
            attachBoth(other, "restored", "s3://lake/restored");
            checkGoesOn(other, "restored");

            List<CompletableFuture<Void>> writers = Stream.of(sql, other)
                    .map(writer -> CompletableFuture.runAsync(
                            () -> IntStream.range(0, 3)
                                    .forEach(_ -> writer.execute("INSERT INTO restored.main.grown VALUES 0")),
                            Thread::startVirtualThread))
                    .toList();
            writers.forEach(CompletableFuture::join);
            for (Sql reader : List.of(sql, other)) {
                assertThat(reader.longValue("SELECT count(*) FROM restored.main.grown WHERE x = 0"))
                        .isEqualTo(6);
            }
        }
    }

    /** The folders are out of reach until they are unpacked. */
    @ParameterizedTest
    @ValueSource(strings = {"ad0d0f4c", "19a2af73"})
    void theTablesOfAnEarlierReleaseAreAdopted(String release) throws IOException {
        String ice = "ice_" + release;
        String export = "files_%s.main.export".formatted(release);
        sql.execute(attach(ice, "iceberg", "s3://lake/%s/ice".formatted(release)));
        sql.execute(attach("files_" + release, "parquet", "s3://lake/%s/files".formatted(release)));
        assertThat(sql.column("SHOW TABLES FROM %s.main".formatted(ice))).isEmpty();
        Path archive =
                Distribution.sourceRoot().resolve("testing/acceptance/src/test/upgrade/" + release + "/lake.tar.gz");
        Command.run("tar", "-xzf", archive.toString(), "-C", s3.bucket().toString())
                .orThrow();
        Path folder = s3.bucket().resolve(release);

        // A snapshot that Trino has not signed is another engine's.
        Path shared = folder.resolve("ice/shared/metadata/v2.metadata.json");
        Files.writeString(shared, Files.readString(shared).replaceFirst("(?s)(.*\"engine-name\":\")trino", "$1spark"));
        assertThat(sql.column("TABLE %s.main.shared".formatted(ice))).containsExactlyInAnyOrder(1, 2);
        refuses(sql, "INSERT INTO %s.main.shared VALUES 3".formatted(ice), "read-only here");

        // Once a table has been seen, even a version that looks like the earlier ones is another's.
        assertThat(sql.column("TABLE %s.main.vacant".formatted(ice))).isEmpty();
        Path foreign = Files.copy(
                folder.resolve("ice/vacant/metadata/v1.metadata.json"),
                folder.resolve("ice/vacant/metadata/v2.metadata.json"));
        refuses(sql, "INSERT INTO %s.main.vacant VALUES 3".formatted(ice), "Weft did not commit");
        Files.delete(foreign);

        sql.execute("INSERT INTO %s.main.changed VALUES 4".formatted(ice));
        assertThat(sql.column("TABLE %s.main.changed".formatted(ice))).containsExactlyInAnyOrder(1, 3, 4);
        assertThat(sql.column("TABLE " + export)).containsExactly(1);
        for (String table : List.of(ice + ".main.changed", ice + ".main.vacant", export)) {
            sql.execute("DROP TABLE " + table);
        }
        try (Stream<Path> left = Files.walk(folder)) {
            assertThat(left.filter(Files::isRegularFile))
                    .allMatch(file -> file.startsWith(folder.resolve("ice/shared")));
        }
    }

    private static void attachBoth(Sql session, String catalog, String location) {
        session.execute(attach(catalog, "iceberg", location + "/ice"));
        session.execute(attach(catalog + "_files", "parquet", location + "/files"));
    }

    private static void fillBefore(String catalog, String location) {
        attachBoth(sql, catalog, location);
        for (String table :
                List.of(".main.grown", ".main.gone", ".main.renewed", "_files.main.gone", "_files.main.renewed")) {
            sql.execute("CREATE TABLE %s%s AS SELECT 1 x".formatted(catalog, table));
        }
    }

    private static void changeAfterwards(String catalog) {
        sql.execute("INSERT INTO %s.main.grown VALUES 2".formatted(catalog));
        sql.execute("CREATE TABLE %s.main.young AS SELECT 2 x".formatted(catalog));
        for (String name : List.of(catalog, catalog + "_files")) {
            sql.execute("DROP TABLE %s.main.gone".formatted(name));
            sql.execute("DROP TABLE %s.main.renewed".formatted(name));
            sql.execute("CREATE TABLE %s.main.renewed AS SELECT 2 x".formatted(name));
        }
    }

    private static void checkGoesOn(Sql later, String catalog) {
        for (String table : List.of("grown", "renewed", "young")) {
            later.execute("INSERT INTO %s.main.%s VALUES 3".formatted(catalog, table));
        }
        assertThat(later.column("SHOW TABLES FROM %s.main".formatted(catalog)))
                .containsExactly("grown", "renewed", "young");
        assertThat(later.column("TABLE %s.main.grown".formatted(catalog))).containsExactlyInAnyOrder(1, 2, 3);
        assertThat(later.column("TABLE %s.main.renewed".formatted(catalog))).containsExactlyInAnyOrder(2, 3);
        assertThat(later.column("TABLE %s.main.young".formatted(catalog))).containsExactlyInAnyOrder(2, 3);
        assertThat(later.column("SHOW TABLES FROM %s_files.main".formatted(catalog)))
                .containsExactly("renewed");
        assertThat(later.column("TABLE %s_files.main.renewed".formatted(catalog)))
                .containsExactly(2);
        for (String name : List.of(catalog, catalog + "_files")) {
            later.execute("CREATE TABLE %s.main.gone AS SELECT 3 x".formatted(name));
            assertThat(later.column("TABLE %s.main.gone".formatted(name))).containsExactly(3);
        }
    }

    private static String attach(String name, String kind, String location) {
        return "CREATE OR REPLACE CATALOG %s USING %s WITH (location = '%s'%s)"
                .formatted(name, kind, location, location.startsWith("s3:") ? S3Server.keys(s3.endpoint()) : "");
    }

    private static void refuses(Sql session, String statement, String message) {
        assertThatThrownBy(() -> session.run(statement), statement).hasMessageContaining(message);
    }
}
