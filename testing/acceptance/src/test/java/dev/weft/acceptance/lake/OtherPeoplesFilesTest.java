package dev.weft.acceptance.lake;

import static dev.weft.acceptance.lake.S3Server.keys;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An attached catalog destroys nothing that is not the named table's, and reads other programs' files rightly or not at all. */
final class OtherPeoplesFilesTest {
    /** Reads one row, with the value 1, from a file that {@link #relay} can hold back. */
    private static final String HELD_ROW = "SELECT x FROM held.main.one WHERE x % 2 = 1";

    /** Every statement and procedure that the two connectors have but that a folder does not offer. {@code $} is the location. */
    private static final List<String> NEVER_OFFERED = List.of(
            "CREATE MATERIALIZED VIEW daily AS SELECT 1 x",
            "CREATE OR REPLACE MATERIALIZED VIEW v WITH (location = '$/orders') AS SELECT 1 x",
            "CREATE VIEW daily AS SELECT 1 x",
            "CREATE FUNCTION #.main.f() RETURNS integer RETURN 1",
            "CREATE SCHEMA #.daily",
            "CREATE SCHEMA #.other WITH (location = '$/daily')",
            "ALTER SCHEMA #.main RENAME TO other",
            "ALTER SCHEMA #.main SET AUTHORIZATION someone",
            "DROP SCHEMA #.main",
            "DROP SCHEMA #.main CASCADE",
            "ALTER TABLE orders RENAME TO daily",
            "ALTER TABLE orders SET AUTHORIZATION someone",
            "CREATE BRANCH other IN TABLE orders",
            "CREATE TABLE daily AS SELECT 1 x",
            "CREATE OR REPLACE TABLE daily AS SELECT 1 x",
            "CREATE OR REPLACE TABLE daily (x integer)",
            "CREATE TABLE \"orders$files\" AS SELECT 1 x",
            "CREATE TABLE astray WITH (location = '$/daily') AS SELECT 1 x",
            "CREATE TABLE astray WITH (external_location = '$/daily') AS SELECT 1 x",
            "CREATE TABLE astray WITH (data_location = '$/daily') AS SELECT 1 x",
            "CREATE TABLE astray WITH (data_location = '$/astray/data/../../daily') AS SELECT 1 x",
            "CREATE TABLE astray WITH (data_location = '$/orders/metadata/v3.metadata.json') AS SELECT 1 x",
            "CREATE TABLE astray WITH (extra_properties = MAP(ARRAY['write.metadata.path'], ARRAY['$/daily'])) AS SELECT 1 x",
            "ALTER TABLE orders SET PROPERTIES data_location = '$/daily'",
            "ALTER TABLE orders EXECUTE add_files(location => '$/daily', format => 'PARQUET')",
            "ALTER TABLE orders EXECUTE add_files_from_table(schema_name => 'main', table_name => 'daily')",
            "CALL #.system.unregister_table('main', 'orders')",
            "CALL #.system.register_table('main', 'again', '$/orders')",
            "CALL #.system.migrate('main', 'orders')",
            "CALL #.system.create_empty_partition('main', 'orders', ARRAY['x'], ARRAY['1'])",
            "CALL #.system.register_partition('main', 'orders', ARRAY['x'], ARRAY['1'], '$/daily')",
            "CALL #.system.unregister_partition('main', 'orders', ARRAY['x'], ARRAY['1'])",
            "CALL #.system.sync_partition_metadata('main', 'orders', 'FULL')",
            "CALL #.system.flush_metadata_cache()",
            "CALL #.system.drop_stats('main', 'orders')");

    /** Every change to a table {@code t} that Iceberg offers, in an order in which each is valid. */
    private static final List<String> CHANGES = List.of(
            "INSERT INTO t VALUES (3, ROW(3)), (4, ROW(4))",
            "UPDATE t SET x = 5 WHERE x = 4",
            "MERGE INTO t USING (VALUES 6) s(x) ON t.x = s.x WHEN NOT MATCHED THEN INSERT (x) VALUES (s.x)",
            "DELETE FROM t WHERE x = 3",
            "ANALYZE t",
            "ALTER TABLE t EXECUTE drop_extended_stats",
            "ALTER TABLE t EXECUTE optimize",
            "ALTER TABLE t EXECUTE optimize_manifests",
            "COMMENT ON TABLE t IS 'a table'",
            "COMMENT ON COLUMN t.x IS 'a column'",
            "ALTER TABLE t ADD COLUMN y integer",
            "ALTER TABLE t ALTER COLUMN y SET DATA TYPE bigint",
            "ALTER TABLE t RENAME COLUMN y TO z",
            "ALTER TABLE t DROP COLUMN z",
            "ALTER TABLE t ADD COLUMN r.b integer",
            "ALTER TABLE t ALTER COLUMN r.b SET DATA TYPE bigint",
            "ALTER TABLE t RENAME COLUMN r.b TO c",
            "ALTER TABLE t DROP COLUMN r.c",
            "ALTER TABLE t SET PROPERTIES sorted_by = ARRAY['x'], format_version = 3",
            "ALTER TABLE t ALTER COLUMN x SET DEFAULT 1",
            "ALTER TABLE t ALTER COLUMN x DROP DEFAULT",
            "INSERT INTO t (x) VALUES 7, 8",
            "DELETE FROM t WHERE x % 8 = 0",
            "ALTER TABLE t SET PROPERTIES format = 'ORC'",
            "INSERT INTO t (x) VALUES 9",
            "ALTER TABLE t SET PROPERTIES format = 'AVRO'",
            "INSERT INTO t (x) VALUES 10",
            "ALTER TABLE t EXECUTE expire_snapshots",
            "ALTER TABLE t EXECUTE remove_orphan_files",
            "CREATE OR REPLACE TABLE t WITH (format_version = 3) AS SELECT x FROM t",
            "DELETE FROM t",
            "TRUNCATE TABLE t");

    @TempDir
    private static Path dir;

    private static S3Server s3;
    private static HoldingRelay relay;
    private static LocalCluster cluster;
    private static Sql sql;

    /** A catalog of its own for one test, with a session that uses it. */
    private record Warehouse(String name, Path folder, String location, Sql session) implements AutoCloseable {
        static Warehouse attach(String name, String kind, String store) throws IOException {
            boolean onS3 = store.equals("s3");
            String catalog = name + "_" + kind + "_" + store;
            Path folder = Files.createDirectories((onS3 ? s3.bucket() : dir).resolve(catalog));
            String location = onS3 ? "s3://lake/" + catalog : "file://" + folder;
            sql.execute("CREATE CATALOG %s USING %s WITH (location = '%s'%s)"
                    .formatted(catalog, kind, location, onS3 ? keys(s3.endpoint()) : ""));
            Sql session = cluster.connect(0);
            session.execute("USE " + catalog + ".main");
            return new Warehouse(catalog, folder, location, session);
        }

        Path write(String path, String text) throws IOException {
            return Files.writeString(place(path), text);
        }

        Path place(String path) throws IOException {
            Files.createDirectories(folder.resolve(path).getParent());
            return folder.resolve(path);
        }

        Path writeParquet(String path, String query) throws IOException, SQLException {
            try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                    Statement statement = duck.createStatement()) {
                statement.execute("COPY (%s) TO '%s' (FORMAT parquet)".formatted(query, place(path)));
            }
            return place(path);
        }

        void execute(String statement) {
            session.execute(statement);
        }

        void refuses(String statement, String message) {
            assertThatThrownBy(() -> session.run(statement), statement)
                    .as(statement)
                    .hasMessageContaining(message);
        }

        /** A checksum of each file, by its path. */
        Map<String, Integer> files() throws IOException {
            Map<String, Integer> files = new TreeMap<>();
            for (Path file : filesIn(folder)) {
                files.put(folder.relativize(file).toString(), Arrays.hashCode(Files.readAllBytes(file)));
            }
            return files;
        }

        @Override
        public void close() {
            session.close();
        }
    }

    @BeforeAll
    static void start() throws IOException {
        s3 = new S3Server(dir);
        relay = new HoldingRelay(s3.endpoint());
        cluster = LocalCluster.of(1).threads(4).start();
        sql = cluster.connect(0);
        sql.execute("CREATE CATALOG held USING iceberg WITH (location = 's3://lake/held'%s)"
                .formatted(keys(relay.endpoint())));
        sql.execute("CREATE TABLE held.main.one AS SELECT BIGINT '1' x");
    }

    @AfterEach
    void release() {
        relay.release();
    }

    @AfterAll
    static void stop() throws IOException {
        try (var _ = s3;
                var _ = relay;
                var _ = cluster;
                var _ = sql) {
            // Each is closed even if another fails to.
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"iceberg disk", "iceberg s3", "parquet disk", "parquet s3"})
    void whatIsNotOfferedIsRefusedBeforeItTouchesAFile(String kind) throws IOException {
        try (var lake = Warehouse.attach("refusing", kind.split(" ")[0], kind.split(" ")[1])) {
            lake.write("daily/2026/march.csv", "another program's only copy");
            lake.execute("CREATE TABLE orders AS SELECT 1 x, CAST(ROW(1) AS row(a integer)) r");
            Map<String, Integer> before = lake.files();

            Stream<String> changes = kind.startsWith("parquet")
                    ? CHANGES.stream().map(change -> change.replaceAll("\\bt\\b", "orders"))
                    : Stream.of();
            for (String statement :
                    Stream.concat(NEVER_OFFERED.stream(), changes).toList()) {
                lake.refuses(statement.replace("$/", lake.location() + "/").replace("#", lake.name()), "");
                assertThat(lake.files()).as(statement).isEqualTo(before);
            }
            for (String write : List.of("DROP TABLE orders", "CREATE TABLE undone AS SELECT 1 x")) {
                lake.execute("START TRANSACTION");
                lake.refuses(write, "autocommit");
                lake.execute("ROLLBACK");
            }
            assertThat(lake.files()).isEqualTo(before);
            assertThat(lake.session().column("SELECT x FROM orders")).containsExactly(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"disk", "s3"})
    void changingAndDroppingAnIcebergTableTouchesOnlyItsOwnFiles(String store) throws IOException, SQLException {
        try (var lake = Warehouse.attach("changing", "iceberg", store)) {
            lake.execute("CREATE TABLE neighbour AS SELECT 1 x");
            Map<String, Integer> others = lake.files();
            lake.execute("CREATE TABLE t AS SELECT 1 x, CAST(ROW(1) AS row(a integer)) r");
            Command.run("cp", "-r", lake.folder() + "/neighbour", lake.folder() + "/t/nested")
                    .orThrow();
            lake.write("t/README", "notes");
            lake.writeParquet("t/data/part-0.parquet", "SELECT 1 x");
            lake.write(
                    "t/data/20260301_100000_00001_abcde-%s.parquet".formatted(UUID.randomUUID()), "of another Trino");
            lake.files().forEach((path, checksum) -> {
                if (path.matches("t/(nested/.*|README|data/(part-0|20260301_100000_00001_abcde.*).parquet)")) {
                    others.put(path, checksum);
                }
            });
            Path orphan = writeOrphan(lake);
            makeFilesOld(lake);
            Object first = lake.session().value("SELECT snapshot_id FROM \"t$snapshots\"");
            lake.execute("INSERT INTO t (x) VALUES 2");
            lake.execute("ALTER TABLE t EXECUTE rollback_to_snapshot(%s)".formatted(first));
            lake.execute("INSERT INTO t (x) VALUES 2");
            lake.execute("CALL %s.system.rollback_to_snapshot('main', 't', %s)".formatted(lake.name(), first));

            for (String change : CHANGES) {
                if (change.equals("DELETE FROM t")) {
                    assertThat(lake.session().column("SELECT x FROM t ORDER BY x"))
                            .containsExactly(1, 5, 6, 7, 9, 10);
                }
                lake.execute(change);
                assertThat(lake.files()).as(change).containsAllEntriesOf(others);
            }
            assertThat(orphan).doesNotExist();
            lake.execute("DROP TABLE t");
            assertThat(lake.files()).isEqualTo(others);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"disk", "s3"})
    void aCopiedIcebergTableNeverTouchesItsOriginal(String store) throws IOException {
        try (var lake = Warehouse.attach("copied", "iceberg", store)) {
            lake.execute("CREATE TABLE original AS SELECT 1 x, CAST(ROW(1) AS row(a integer)) r");
            Map<String, Integer> original = lake.files();
            Command.run("cp", "-r", lake.folder() + "/original", lake.folder() + "/t")
                    .orThrow();
            Map<String, Integer> both = lake.files();
            for (String change : CHANGES) {
                lake.refuses(change, "");
                assertThat(lake.files()).as(change).isEqualTo(both);
            }
            lake.refuses("INSERT INTO t (x) VALUES 2", "was copied or moved");

            lake.refuses("DROP TABLE t", "was copied or moved");
            assertThat(lake.files()).isEqualTo(both).containsAllEntriesOf(original);
            assertThat(lake.session().column("SELECT x FROM original")).containsExactly(1);
        }
    }

    @Test
    void noLinkLeadsOutOfACatalog() throws IOException {
        Path secret =
                Files.writeString(Files.createDirectory(dir.resolve("private")).resolve("secret"), "canary");
        try (var lake = Warehouse.attach("linked", "iceberg", "disk");
                var files = Warehouse.attach("linked", "parquet", "disk")) {
            Files.createSymbolicLink(lake.place("peek/metadata/v1.metadata.json"), secret);
            lake.refuses("TABLE peek", "symbolic link");
            Files.createSymbolicLink(files.place("peek/_weft_files.json"), secret);
            files.refuses("TABLE peek", "symbolic link");
            for (Warehouse catalog : List.of(lake, files)) {
                Files.createSymbolicLink(catalog.place("door"), secret.getParent());
                catalog.refuses("CREATE TABLE door AS SELECT 1 x", "symbolic link");
            }

            lake.execute("CREATE TABLE diverted (x integer)");
            Files.createSymbolicLink(lake.place("diverted/data"), secret.getParent());
            lake.refuses("INSERT INTO diverted VALUES 1", "symbolic link");

            lake.execute("CREATE TABLE planted AS SELECT 1 x");
            Path bystander = lake.write("daily/march.csv", "another program's only copy");
            Path version = lake.place("planted/metadata/v1.metadata.json");
            String named = Stream.of("door/secret", "daily/march.csv")
                    .map(path -> "{\"timestamp-ms\":1,\"metadata-file\":\"%s/%s\"}".formatted(lake.location(), path))
                    .toList()
                    .toString();
            assertThat(version).content().contains("\"metadata-log\":[]");
            Files.writeString(
                    version, Files.readString(version).replace("\"metadata-log\":[]", "\"metadata-log\":" + named));
            lake.execute("DROP TABLE planted");

            assertThat(bystander).exists();
            assertThat(filesIn(secret.getParent())).containsExactly(secret);
        }
    }

    @Test
    void aSlowWriterDoesNotOverwriteTheNextTableOfThatName() throws IOException {
        try (var lake = Warehouse.attach("overtaken", "iceberg", "disk")) {
            lake.execute("CREATE TABLE t (x bigint)");
            var merge =
                    held("MERGE INTO %s.main.t t USING (%s) s ON t.x = s.x WHEN NOT MATCHED THEN INSERT VALUES (s.x)"
                            .formatted(lake.name(), HELD_ROW));
            lake.execute("DROP TABLE t");
            lake.execute("CREATE TABLE t AS SELECT BIGINT '42' x");
            relay.release();

            assertThatThrownBy(merge::join).hasMessageContaining("was dropped");
            assertThat(lake.session().column("TABLE t")).containsExactly(42L);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "retyped | INSERT INTO #.main.t SELECT x FROM ($) | DATE '2024-01-02' x",
                "unparted | INSERT INTO #.main.t SELECT x FROM ($) | 5 y",
                "remerged | MERGE INTO #.main.t t USING ($) s ON t.x = s.x WHEN NOT MATCHED THEN INSERT VALUES (s.x) | 'a' x"
            })
    void aWriteDoesNotLandInAReplacementThatCannotReadIt(String name, String write, String column) throws IOException {
        try (var lake = Warehouse.attach(name, "iceberg", "disk")) {
            lake.execute("CREATE TABLE t WITH (partitioning = ARRAY['x']) AS SELECT BIGINT '7' x");
            var slow = held(write.replace("#", lake.name()).replace("$", HELD_ROW));
            lake.execute("CREATE OR REPLACE TABLE t AS SELECT " + column);
            relay.release();

            assertThatThrownBy(slow::join).hasMessageContaining("Nothing was changed");
            assertThat(lake.session().rows("TABLE t")).isEqualTo(sql.rows("SELECT " + column));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"planning", "writing"})
    void aReplacementThroughARestServiceDoesNotUndoAWriteThatOvertookIt(String moment) throws IOException {
        String name = "rest_" + moment;
        String replace = "CREATE OR REPLACE TABLE %s.main.t AS TABLE %1$s.main.t".formatted(name);
        try (var lake = Warehouse.attach(name, "iceberg", "s3")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute("INSERT INTO t VALUES 2");
            Path later = lake.place("t/metadata/v2.metadata.json");
            try (var service = new OneTableService(later.resolveSibling("v1.metadata.json"))) {
                lake.execute(service.attachment(name, keys(relay.endpoint())));
                if (moment.equals("planning")) {
                    service.advanceAfterNextLoadTo(later);
                    lake.refuses(replace, "Another writer changed the table");
                } else {
                    var slow = held(replace);
                    service.advanceTo(later);
                    relay.release();
                    assertThatThrownBy(slow::join).hasMessageContaining("main has changed");
                }
                lake.execute(replace);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"writing, parquet", "committing, metadata.json"})
    void norDoesOneThroughGlue(String moment, String heldFile) throws IOException {
        String name = "glue_" + moment;
        String replace = "CREATE OR REPLACE TABLE %s.main.t AS TABLE %1$s.main.t".formatted(name);
        try (var lake = Warehouse.attach(name, "iceberg", "s3");
                var glue = new OneTableGlue(lake.location() + "/t/metadata/v1.metadata.json")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute(glue.attachment(name, keys(relay.endpoint())));
            lake.execute(glue.attachment(name + "_rival", keys(s3.endpoint())));
            lake.execute("USE %s_rival.main".formatted(name));
            relay.hold(Pattern.compile("PUT \\S*" + heldFile));
            var slow = startedUntilHeld(relay, replace);
            lake.execute("INSERT INTO t VALUES 2");
            relay.release();

            assertThatThrownBy(slow::join).hasMessageContaining("Another writer changed the table");
            lake.execute(replace);
            assertThat(lake.session().column("TABLE t")).containsExactlyInAnyOrder(1, 2);
        }
    }

    @Test
    void twoMergesCannotInsertOneKeyIntoDifferentPartitions() throws IOException {
        try (var lake = Warehouse.attach("upserted", "iceberg", "disk")) {
            lake.execute("CREATE TABLE t WITH (partitioning = ARRAY['p']) AS SELECT BIGINT '0' x, 0 p");
            String merge =
                    "MERGE INTO %s.main.t t USING (%s) s ON t.x = s.x WHEN NOT MATCHED THEN INSERT VALUES (s.x, %d)";
            var slow = held(merge.formatted(lake.name(), HELD_ROW, 1));
            lake.execute(merge.formatted(lake.name(), "SELECT 1 x", 2));
            relay.release();

            assertThatThrownBy(slow::join).hasMessageContaining("conflicting files");
            assertThat(lake.session().column("SELECT p FROM t WHERE x = 1")).containsExactly(2);

            // What the refused write has left keeps no table from taking the name.
            lake.execute("DROP TABLE t");
            lake.execute("CREATE TABLE t AS SELECT 42 x");
            assertThat(lake.session().column("TABLE t")).containsExactly(42);
        }
    }

    @Test
    void aWriteOutlivesChangesThatLeaveItsFilesReadable() throws IOException {
        try (var lake = Warehouse.attach("evolving", "iceberg", "disk")) {
            lake.execute("CREATE TABLE t (x integer)");
            var slow = held("INSERT INTO %s.main.t SELECT x FROM (%s)".formatted(lake.name(), HELD_ROW));
            lake.execute("ALTER TABLE t ALTER COLUMN x SET DATA TYPE bigint");
            lake.execute("ALTER TABLE t RENAME COLUMN x TO y");
            lake.execute("ALTER TABLE t ADD COLUMN added date");
            relay.release();

            slow.join();
            assertThat(lake.session().column("SELECT y FROM t")).containsExactly(1L);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"replace", "create"})
    void aWriteWhoseFilesADropHasDeletedIsNotConfirmed(String write) throws IOException {
        try (var lake = Warehouse.attach(write, "iceberg", "disk")) {
            if (write.equals("replace")) {
                lake.execute("CREATE TABLE t (x bigint)");
            }
            var slow = heldAfterWriting(lake, "CREATE OR REPLACE TABLE %s.main.t AS".formatted(lake.name()));
            if (write.equals("replace")) {
                lake.execute("DROP TABLE t");
            } else {
                Command.run("rm", "-r", lake.folder() + "/t").orThrow();
            }
            relay.release();

            assertThatThrownBy(slow::join).hasMessageContaining("Nothing was changed");
            assertThat(lake.session().column("SHOW TABLES")).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"draft", "v2.metadata.json", "version-hint"})
    void aCommitToADroppedTableThatArrivesLateSparesTheNext(String request) throws IOException {
        try (var lake = Warehouse.attach("paused" + request.length(), "iceberg", "s3")) {
            lake.execute("CREATE TABLE t (x bigint)");
            var insert = heldAt(relay, "PUT \\S*" + request, lake, "INSERT INTO #.t VALUES 1");
            lake.execute("DROP TABLE t");
            lake.execute("CREATE TABLE t AS SELECT BIGINT '42' x");
            Map<String, Integer> next = lake.files();
            relay.release();

            if (request.equals("version-hint")) {
                insert.join();
            } else {
                assertThatThrownBy(insert::join).hasMessageContaining("was dropped");
            }
            assertThat(lake.files()).isEqualTo(next);
            assertThat(lake.session().column("TABLE t")).containsExactly(42L);
        }
    }

    /** A gateway that dies after it has moved the pointer leaves what others see while its next request is held back. */
    @ParameterizedTest
    @CsvSource({"draft, 1", "v2.metadata.json, 2", "version-hint, 2"})
    void otherEnginesSeeJustWhatWeftShowsOfAnUnfinishedCommit(String request, int version) throws IOException {
        try (var lake = Warehouse.attach("halfway" + request.length(), "iceberg", "s3")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            var insert = heldAt(relay, "PUT \\S*" + request, lake, "INSERT INTO #.t VALUES 2");

            assertThat(lake.session().column("TABLE t")).hasSize(version);
            assertThat(lake.place("t/metadata/version-hint.text")).hasContent(String.valueOf(version));
            assertThat(lake.files().keySet())
                    .filteredOn(path -> path.endsWith(".json"))
                    .hasSize(version);

            lake.execute("INSERT INTO t VALUES 3");
            relay.release();
            insert.join();
            assertThat(lake.place("t/metadata/version-hint.text")).hasContent("3");
            assertThat(lake.session().column("TABLE t")).containsExactlyInAnyOrder(1, 2, 3);
        }
    }

    /** The other program finds its version's name free while Weft's request is on its way. */
    @ParameterizedTest
    @ValueSource(strings = {"v2.metadata.json", "v2.gz.metadata.json"})
    void twoWritersAreNotBothToldThatTheyCommittedOneVersion(String rival) throws IOException {
        try (var lake = Warehouse.attach("contested" + rival.length(), "iceberg", "s3")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            var insert = heldAt(relay, "PUT \\S*v2.metadata.json", lake, "INSERT INTO #.t VALUES 2");
            Path theirs = writeForeignVersion(lake, rival);
            relay.release();

            assertThatThrownBy(insert::join).hasMessageMatching("(?s).*(did not commit|another program wrote).*");
            assertThat(filesIn(theirs.getParent()))
                    .filteredOn(file -> file.getFileName().toString().startsWith("v2"))
                    .containsExactly(theirs);
            assertThat(lake.session().column("TABLE t")).containsExactly(1);
            lake.refuses("INSERT INTO t VALUES 3", "Weft did not commit");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "v3.metadata.json",
                "v3.gz.metadata.json",
                "v2.gz.metadata.json",
                "v1.gz.metadata.json",
                "00003-0f.metadata.json"
            })
    void aTableWhoseFolderHoldsAForeignVersionIsOnlyRead(String name) throws IOException {
        try (var lake = Warehouse.attach("foreign" + name.replaceAll("\\W", ""), "iceberg", "disk")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x, CAST(ROW(1) AS row(a integer)) r");
            lake.execute("INSERT INTO t (x) VALUES 2");
            Path foreign = writeForeignVersion(lake, name);
            Map<String, Integer> files = lake.files();

            for (String change : CHANGES) {
                lake.refuses(change, "");
            }
            lake.refuses("INSERT INTO t (x) VALUES 3", "Weft did not commit " + foreign.toUri());
            lake.refuses("DROP TABLE t", "Weft did not commit");
            assertThat(lake.files()).isEqualTo(files);
            assertThat(lake.session().column("SELECT x FROM t")).containsExactlyInAnyOrder(1, 2);

            Files.delete(foreign);
            lake.execute("INSERT INTO t (x) VALUES 3");
        }
    }

    @Test
    void aTableThatAsksForCompressedVersionsGetsTheirNames() throws IOException {
        try (var lake = Warehouse.attach("zipped", "iceberg", "disk")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            Path version = lake.place("t/metadata/v1.metadata.json");
            String properties = "\"properties\":{";
            Files.writeString(
                    version,
                    Files.readString(version)
                            .replace(properties, properties + "\"write.metadata.compression-codec\":\"gzip\","));
            lake.execute("INSERT INTO t VALUES 2");
            lake.execute("INSERT INTO t VALUES 3");

            assertThat(lake.files().keySet())
                    .contains("t/metadata/v3.gz.metadata.json")
                    .doesNotContain("t/metadata/v3.metadata.json");
            assertThat(lake.session().column("TABLE t")).containsExactlyInAnyOrder(1, 2, 3);
            lake.execute("DROP TABLE t");
            assertThat(lake.files()).isEmpty();
        }
    }

    @Test
    void aCommitThatAnotherProgramHasOverwrittenIsNotLostInSilence() throws IOException {
        try (var lake = Warehouse.attach("overwritten", "iceberg", "disk")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute("INSERT INTO t VALUES 2");
            Files.write(
                    lake.place("t/metadata/v2.metadata.json"),
                    Files.readAllBytes(lake.place("t/metadata/v1.metadata.json")));

            lake.refuses("TABLE t", "Another program has overwritten");
            writeForeignVersion(lake, "v3.metadata.json");
            lake.refuses("TABLE t", "Another program has overwritten");
        }
    }

    @Test
    void aTableThatAServiceHasTakenOverIsNotReadAsItWasBefore() throws IOException {
        try (var lake = Warehouse.attach("ceded", "iceberg", "s3");
                var glue = new OneTableGlue(lake.location() + "/t/metadata/v1.metadata.json")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute(glue.attachment("ceded", keys(s3.endpoint())));
            lake.execute("INSERT INTO ceded.main.t VALUES 2");

            lake.refuses("TABLE t", "Only its catalog service");
        }
    }

    @Test
    void aCreationThatIsOvertakenLeavesNoFile() throws IOException {
        try (var lake = Warehouse.attach("second", "iceberg", "s3")) {
            var create = heldAt(relay, "PUT \\S*draft", lake, "CREATE TABLE #.t AS SELECT 2 x");
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            relay.release();

            assertThatThrownBy(create::join).hasMessageContaining("Another writer changed the table");
            assertThat(lake.session().column("TABLE t")).containsExactly(1);
            lake.execute("DROP TABLE t");
            assertThat(lake.folder().resolve("t")).doesNotExist();
        }
    }

    @Test
    void aRenamedCopyOfATablesFileIsNotTheTables() throws IOException {
        try (var lake = Warehouse.attach("hoarded", "iceberg", "disk")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            List<Path> copies = new ArrayList<>();
            for (Path file : filesIn(lake.folder())) {
                for (String name : List.of(file.getFileName() + ".bak", "Copy of " + file.getFileName())) {
                    copies.add(Files.copy(file, file.resolveSibling(name)));
                }
            }
            makeFilesOld(lake);
            lake.execute("ALTER TABLE t EXECUTE remove_orphan_files");
            lake.execute("DROP TABLE t");

            assertThat(filesIn(lake.folder())).containsExactlyInAnyOrderElementsOf(copies);
        }
    }

    /** pyiceberg reads the paths in such a file as a dictionary, which it cannot make from that encoding. */
    @Test
    void theFilesThatDeleteRowsHaveNoDeltasOfLengths() throws IOException, SQLException {
        try (var lake = Warehouse.attach("legible", "iceberg", "disk");
                Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duck.createStatement()) {
            lake.execute("CREATE TABLE t AS SELECT x FROM UNNEST(ARRAY[1, 2, 3]) u (x)");
            lake.execute("DELETE FROM t WHERE x = 1");
            ResultSet encodings = statement.executeQuery(
                    "SELECT encodings FROM parquet_metadata('%s/t/data/*') WHERE path_in_schema = 'file_path'"
                            .formatted(lake.folder()));

            assertThat(encodings.next()).isTrue();
            assertThat(encodings.getString(1)).doesNotContain("DELTA");
        }
    }

    @Test
    void aSearchForOrphansTakesTheVersionsThatATableHasForgotten() throws IOException {
        try (var lake = Warehouse.attach("forgetful", "iceberg", "disk")) {
            lake.execute("CREATE TABLE t WITH (max_previous_versions = 1) AS SELECT 1 x");
            lake.execute("INSERT INTO t VALUES 2");
            lake.execute("INSERT INTO t VALUES 3");
            makeFilesOld(lake);
            lake.execute("ALTER TABLE t EXECUTE remove_orphan_files");

            assertThat(lake.files().keySet())
                    .filteredOn(path -> path.endsWith(".json"))
                    .containsExactly("t/metadata/v2.metadata.json", "t/metadata/v3.metadata.json");
            lake.execute("INSERT INTO t VALUES 4");
            assertThat(lake.session().column("TABLE t")).containsExactlyInAnyOrder(1, 2, 3, 4);
        }
    }

    @Test
    void aTableThatHasLostItsLatestVersionIsNotReadAtTheOneBefore() throws IOException {
        try (var lake = Warehouse.attach("beheaded", "iceberg", "disk")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute("INSERT INTO t VALUES 2");
            Files.delete(lake.place("t/metadata/v2.metadata.json"));

            lake.refuses("TABLE t", "Weft committed the version 2");
            lake.refuses("INSERT INTO t VALUES 3", "Weft committed the version 2");
            lake.execute("DROP TABLE t");
            assertThat(lake.files()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"iceberg", "parquet"})
    void aTableCanBeDeletedAndPutBackByHand(String kind) throws IOException {
        try (var lake = Warehouse.attach("handled", kind, "disk")) {
            Path table = lake.folder().resolve("t");
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            Path saved = Files.move(table, lake.folder().resolve("_saved"));
            assertThat(lake.session().column("SHOW TABLES")).isEmpty();
            lake.execute("CREATE TABLE t AS SELECT 2 x");
            lake.execute("DROP TABLE t");

            for (int round = 0; round < 2; round++) {
                Command.run("cp", "-rT", saved.toString(), table.toString()).orThrow();
                assertThat(lake.session().column("TABLE t")).containsExactly(1);
                lake.execute("DROP TABLE t");
                assertThat(table).doesNotExist();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"iceberg", "parquet"})
    void aCommitWhoseAnswerIsLostIsConfirmed(String kind) throws IOException {
        try (var lake = Warehouse.attach("unheard", kind, "s3");
                var network = new HoldingRelay(s3.endpoint())) {
            lake.execute("CREATE CATALOG unheard_%s USING %1$s WITH (location = '%s'%s)"
                    .formatted(kind, lake.location(), keys(network.endpoint())));
            network.loseAnswerOnce(Pattern.compile("PUT \\S*(metadata|_weft_files).json"));
            lake.execute("CREATE TABLE unheard_%s.main.t AS SELECT 1 x".formatted(kind));

            assertThat(network.hasLostAnswer()).isTrue();
            assertThat(lake.session().column("TABLE t")).containsExactly(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"iceberg, draft", "iceberg, v1.metadata.json", "parquet, draft", "parquet, _weft_files.json"})
    void aCreationIsNotConfirmedIfAnotherProgramDeletesItsFiles(String kind, String request) throws IOException {
        try (var lake = Warehouse.attach("emptied" + request.length(), kind, "s3")) {
            var create = heldAt(relay, "PUT \\S*" + request, lake, "CREATE TABLE #.t AS SELECT 2 x");
            Command.run("rm", "-r", lake.folder() + "/t").orThrow();
            relay.release();

            assertThatThrownBy(create::join).hasMessageContaining("was dropped");
            assertThat(lake.session().column("SHOW TABLES")).isEmpty();
        }
    }

    @Test
    void aCreationOfAnIcebergTableOutlivesARivalThatIsMadeAndDropped() throws IOException {
        try (var lake = Warehouse.attach("rivalled", "iceberg", "s3")) {
            var create = heldAt(relay, "PUT \\S*draft", lake, "CREATE TABLE #.t AS SELECT 2 x");
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute("DROP TABLE t");
            relay.release();

            create.join();
            assertThat(lake.session().column("TABLE t")).containsExactly(2);
        }
    }

    /** A gateway that dies just before it withdraws what it has published late leaves what others see while that request is held back. */
    @ParameterizedTest
    @CsvSource({"iceberg, v1.metadata.json", "parquet, _weft_files.json"})
    void aCreationWhoseFilesWereDeletedIsNeverSeen(String kind, String file) throws IOException {
        try (var lake = Warehouse.attach("unconfirmed", kind, "s3");
                var first = new HoldingRelay(relay.endpoint())) {
            var create = heldAt(first, "PUT \\S*" + file, lake, "CREATE TABLE #.t AS SELECT 1 x");
            lake.refuses("CREATE TABLE t AS SELECT 2 x", "already exists");
            lake.execute("DROP TABLE t");
            relay.hold(Pattern.compile("DELETE \\S*" + file));
            first.release();
            Await.until("the commit is about to be withdrawn", relay::isHolding);

            assertThat(lake.session().column("SHOW TABLES"))
                    .as("a table without its files")
                    .isEmpty();
            lake.refuses("TABLE t", "does not exist");
            lake.execute("CREATE TABLE t AS SELECT 42 x");
            relay.release();
            assertThatThrownBy(create::join).hasMessageContaining("may or may not");
            assertThat(lake.session().column("TABLE t")).containsExactly(42);
        }
    }

    @Test
    void aCreationOfAFolderOfParquetFailsIfARivalHasComeAndGone() throws IOException {
        try (var lake = Warehouse.attach("rivalled", "parquet", "s3")) {
            var create = heldAt(relay, "PUT \\S*draft", lake, "CREATE TABLE #.t AS SELECT 1 x");
            lake.execute("CREATE TABLE t AS SELECT 2 x");
            lake.execute("DROP TABLE t");
            relay.release();

            assertThatThrownBy(create::join).hasMessageContaining("Another statement created");
            assertThat(lake.session().column("SHOW TABLES")).isEmpty();
        }
    }

    /** The drop is held just before it deletes the manifest, whose name the next table's has too. */
    @Test
    void aSlowDropTakesNoConfirmedFolderOfParquetWithIt() throws IOException {
        try (var lake = Warehouse.attach("outrun", "parquet", "s3");
                var second = new HoldingRelay(s3.endpoint())) {
            var early = heldAt(second, "PUT \\S*_weft_unfinished", lake, "CREATE TABLE #.t AS SELECT 42 x");
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            var drop = heldAt(relay, "DELETE \\S*_weft_files.json", lake, "DROP TABLE #.t");
            lake.refuses("DROP TABLE t", "does not exist");
            second.release();
            assertThatThrownBy(early::join).hasMessageContaining("Another statement created");
            relay.release();
            drop.join();

            assertThat(lake.session().column("SHOW TABLES")).isEmpty();
            lake.execute("CREATE TABLE t AS SELECT 42 x");
            assertThat(lake.session().column("TABLE t")).containsExactly(42);
        }
    }

    /** The held drop is like that of a dead gateway, until it wakes and leaves the manifest's name free for a rival of the new table. */
    @Test
    void aFolderOfParquetThatIsMadeDuringAnUnfinishedDropOutlivesIt() throws IOException {
        try (var lake = Warehouse.attach("outliving", "parquet", "s3");
                var second = new HoldingRelay(s3.endpoint())) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            var drop = heldAt(relay, "DELETE \\S*_weft_files.json", lake, "DROP TABLE #.t");
            var rival = heldAt(second, "PUT \\S*_weft_unfinished", lake, "CREATE TABLE #.t AS SELECT 2 x");
            lake.execute("CREATE TABLE t AS SELECT 42 x");
            relay.release();
            drop.join();
            assertThat(lake.session().column("TABLE t")).containsExactly(42);

            second.release();
            assertThatThrownBy(rival::join).hasMessageContaining("Another statement created");
            assertThat(lake.place("t/_weft_files.json")).exists();
            assertThat(lake.session().column("SHOW TABLES")).containsExactly("t");
            assertThat(lake.session().column("TABLE t")).containsExactly(42);
            lake.execute("DROP TABLE t");
            assertThat(lake.folder().resolve("t")).doesNotExist();
        }
    }

    /** The S3 client repeats the request whose connection broke, so the drop ends well. */
    @ParameterizedTest
    @CsvSource({"iceberg, v1.metadata.json", "iceberg, version-hint.text", "parquet, _weft_files.json"})
    void aDeletionThatArrivesAfterItsDropHasEndedSparesTheNextTable(String kind, String file) throws IOException {
        String name = "belated" + file.length() + kind;
        try (var lake = Warehouse.attach(name, kind, "s3");
                var network = new HoldingRelay(s3.endpoint())) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute("CREATE CATALOG %s USING %s WITH (location = '%s'%s)"
                    .formatted(name, kind, lake.location(), keys(network.endpoint())));
            network.loseOnce(Pattern.compile("DELETE \\S*" + file));
            lake.execute("DROP TABLE %s.main.t".formatted(name));
            lake.execute("CREATE TABLE t AS SELECT 42 x");
            Map<String, Integer> next = lake.files();
            network.deliverLost();

            assertThat(lake.session().column("TABLE t")).containsExactly(42);
            assertThat(lake.files()).isEqualTo(next);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"iceberg", "parquet"})
    void aDropThatHasTakenEffectSucceedsAlthoughItCannotDeleteTheRows(String kind) throws IOException {
        try (var lake = Warehouse.attach("undeletable", kind, "s3");
                var network = new HoldingRelay(s3.endpoint())) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute("CREATE CATALOG forbidding_%s USING %1$s WITH (location = '%s'%s)"
                    .formatted(kind, lake.location(), keys(network.endpoint())));
            network.refuse(Pattern.compile("POST \\S*\\?delete"));
            lake.execute("DROP TABLE forbidding_%s.main.t".formatted(kind));

            assertThat(lake.session().column("SHOW TABLES")).isEmpty();
            assertThat(lake.files().keySet()).anyMatch(path -> path.endsWith(".parquet"));
            lake.execute("CREATE TABLE t AS SELECT 42 x");
            assertThat(lake.session().column("TABLE t")).containsExactly(42);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"iceberg", "parquet"})
    void oneThatOtherEnginesMayNotSeeYetSaysSoAndIsFinishedLater(String kind) throws IOException {
        try (var lake = Warehouse.attach("lingering", kind, "s3");
                var network = new HoldingRelay(s3.endpoint())) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute("CREATE CATALOG lingering_%s USING %1$s WITH (location = '%s'%s)"
                    .formatted(kind, lake.location(), keys(network.endpoint())));
            network.refuse(Pattern.compile("DELETE \\S*\\.json"));
            lake.refuses("DROP TABLE lingering_%s.main.t".formatted(kind), "may still see it");
            Map<String, Integer> left = lake.files();

            assertThat(lake.session().column("SHOW TABLES")).isEmpty();
            lake.refuses("TABLE t", "does not exist");
            assertThat(lake.files()).as("the files after two reads").isEqualTo(left);

            lake.execute("CREATE TABLE t AS SELECT 42 x");
            assertThat(lake.session().column("TABLE t")).containsExactly(42);
            assertThat(left.keySet())
                    .as("the dropped table's rows")
                    .filteredOn(file -> file.endsWith(".parquet"))
                    .isNotEmpty()
                    .doesNotContainAnyElementsOf(lake.files().keySet());
            lake.execute("DROP TABLE t");
            assertThat(lake.folder().resolve("t")).doesNotExist();
        }
    }

    /** The two files are what a death in a drop and a death in a commit leave. */
    @Test
    void whatDeadGatewaysLeftInAFolderOfParquetBlocksNoStatement() throws IOException {
        try (var lake = Warehouse.attach("bereft", "parquet", "disk")) {
            lake.write("t/.changing-drop-" + UUID.randomUUID(), "");
            lake.write("t/." + UUID.randomUUID(), "{");
            Map<String, Integer> left = lake.files();
            for (int x : List.of(1, 2)) {
                lake.execute("CREATE TABLE t AS SELECT %d x".formatted(x));
                assertThat(lake.folder().resolve("t/_weft_files.json")).exists();
                assertThat(lake.session().column("TABLE t")).containsExactly(x);
                lake.execute("DROP TABLE t");
            }
            assertThat(lake.files()).isEqualTo(left);
        }
    }

    /** The held drop is like that of a dead gateway. The file is what one left in the data format 2. */
    @Test
    void norDoesWhatOneLeftInAnIcebergTable() throws IOException {
        try (var lake = Warehouse.attach("marked", "iceberg", "s3")) {
            lake.execute("CREATE TABLE t (x integer)");
            lake.write("t/metadata/.changing-drop-" + UUID.randomUUID(), "");
            var drop = heldAt(relay, "DELETE \\S*v1.metadata.json", lake, "DROP TABLE #.t");
            lake.execute("CREATE TABLE t AS SELECT 42 x");
            Map<String, Integer> next = lake.files();
            relay.release();
            drop.join();

            assertThat(lake.files()).isEqualTo(next);
            assertThat(lake.session().column("TABLE t")).containsExactly(42);
        }
    }

    /** A gateway that dies while it deletes a dropped table's rows leaves what others see while that request is held back. */
    @Test
    void aDropThatHasOnlyFilesLeftToDeleteKeepsNoTableFromTakingItsName() throws IOException {
        try (var lake = Warehouse.attach("vacated", "parquet", "s3")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            var drop = heldAt(relay, "\\.parquet</Key>\\s*</Object>", lake, "DROP TABLE #.t");
            lake.execute("CREATE TABLE t AS SELECT 42 x");
            relay.release();
            drop.join();

            assertThat(lake.session().column("TABLE t")).containsExactly(42);
        }
    }

    @Test
    void aTableBelowAnothersDataKeepsItsFiles() throws IOException {
        try (var lake = Warehouse.attach("nesting", "iceberg", "disk")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute("CREATE CATALOG below USING iceberg WITH (location = '%s/t/data')".formatted(lake.location()));
            lake.execute("CREATE TABLE below.main.kept AS SELECT 2 x");
            makeFilesOld(lake);
            for (String deletion : List.of("ALTER TABLE t EXECUTE remove_orphan_files", "DROP TABLE t")) {
                lake.execute(deletion);
                assertThat(lake.session().column("TABLE below.main.kept")).containsExactly(2);
            }
        }
    }

    @Test
    void anIcebergPageThatDoesNotMatchItsChecksumIsRefused() throws IOException {
        try (var lake = Warehouse.attach("flipped", "iceberg", "disk")) {
            createWithFlippedBit(lake);
            lake.refuses("SELECT max(v + 1) FROM t", DamagedParquet.FLIPPED_BIT.complaint());
        }
    }

    /** Each case has a table of its own, so that no reader has seen its file before. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneThatSaysWhichRowsAreDeleted(boolean isFlipped) throws IOException {
        try (var lake = Warehouse.attach("deleting" + isFlipped, "iceberg", "disk")) {
            lake.execute("CREATE TABLE t AS SELECT x FROM UNNEST(ARRAY[1, 2, 3]) u (x)");
            String data =
                    (String) lake.session().column("SELECT \"$path\" FROM t").getFirst();
            List<Path> before = filesIn(lake.folder().resolve("t/data"));
            lake.execute("DELETE FROM t WHERE x = 1");
            Path deletion = filesIn(lake.folder().resolve("t/data")).stream()
                    .filter(file -> !before.contains(file))
                    .findAny()
                    .orElseThrow();
            Files.write(deletion, DamagedParquet.deletion(data, isFlipped, (int) Files.size(deletion)));
            if (isFlipped) {
                lake.refuses("TABLE t", DamagedParquet.FLIPPED_BIT.complaint());
                lake.refuses("SELECT count(*) FROM t", DamagedParquet.FLIPPED_BIT.complaint());
            } else {
                assertThat(lake.session().column("TABLE t")).containsExactlyInAnyOrder(2, 3);
            }
        }
    }

    @Test
    void aFileThatReturnsToALaterTableOfItsFolderIsNotPassedOver() throws IOException {
        try (var lake = Warehouse.attach("returned", "parquet", "disk")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            Path file = filesIn(lake.folder()).stream()
                    .filter(path -> path.toString().endsWith(".parquet"))
                    .findAny()
                    .orElseThrow();
            byte[] saved = Files.readAllBytes(file);
            lake.execute("DROP TABLE t");
            lake.execute("CREATE TABLE t AS SELECT 2 x");
            Files.write(file, saved);

            assertThatThrownBy(() -> lake.session().run("TABLE t"), "neither read nor refused")
                    .hasMessageContaining("rename it if its rows belong to the table");
            lake.refuses("DROP TABLE t", "rename it if its rows belong to the table");

            Path aside = Files.move(file, lake.place("_aside"));
            lake.execute("DROP TABLE t");
            Files.move(aside, lake.place("t/" + file.getFileName()));
            lake.refuses("CREATE TABLE t AS SELECT 3 x", "rename it if its rows belong to the table");
            Files.move(file, lake.place("t/returned.parquet"));
            assertThat(lake.session().column("TABLE t")).containsExactly(1);
        }
    }

    @Test
    void aFileThatAFailedWriteFinishesLateIsNeverRead() throws IOException {
        try (var lake = Warehouse.attach("late", "parquet", "s3")) {
            var failing = heldAt(relay, "PUT \\S*draft", lake, "CREATE TABLE #.t AS SELECT 1 x");
            Path file = filesIn(lake.folder()).stream()
                    .filter(path -> path.toString().endsWith(".parquet"))
                    .findAny()
                    .orElseThrow();
            byte[] late = Files.readAllBytes(file);
            lake.execute("CREATE TABLE t AS SELECT 2 x");
            relay.release();
            assertThatThrownBy(failing::join).hasMessageContaining("Another statement created");
            Files.write(file, late);

            assertThat(lake.session().column("TABLE t")).containsExactly(2);
            lake.execute("DROP TABLE t");
            assertThat(lake.folder().resolve("t")).doesNotExist();
        }
    }

    @Test
    void aDamagedTextIsRefusedThroughACatalogServiceToo() throws IOException {
        try (var lake = Warehouse.attach("served", "iceberg", "s3")) {
            lake.execute("CREATE TABLE t WITH (compression_codec = 'NONE') AS SELECT 'caffe' v");
            try (var service = new OneTableService(lake.folder().resolve("t/metadata/v1.metadata.json"))) {
                lake.execute(service.attachment("reading", keys(s3.endpoint())));
                assertThat(lake.session().column("TABLE reading.main.t")).containsExactly("caffe");
                Path file = filesIn(lake.folder().resolve("t/data")).getFirst();
                Files.writeString(file, Files.readString(file, ISO_8859_1).replace("caffe", "caffé"), ISO_8859_1);
                lake.refuses("TABLE reading.main.t", "text that is not UTF-8");
            }
        }
    }

    @Test
    void aSearchForOrphansThroughACatalogServiceSparesOtherFiles() throws IOException {
        try (var lake = Warehouse.attach("swept", "iceberg", "s3")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            Path bystander = Files.setLastModifiedTime(lake.write("t/march.csv", "a copy"), FileTime.fromMillis(0));
            Path orphan = writeOrphan(lake);
            try (var service = new OneTableService(lake.folder().resolve("t/metadata/v1.metadata.json"))) {
                lake.execute(service.attachment("sweeping", keys(s3.endpoint())));
                lake.execute("ALTER TABLE sweeping.main.t EXECUTE remove_orphan_files");
            }
            assertThat(bystander).as("another program's file").exists();
            assertThat(orphan).doesNotExist();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE #.main.t", "SCHEMA #.main CASCADE"})
    void aDropThroughACatalogServiceSparesOtherFiles(String what) throws IOException {
        String name = "dropping" + what.length();
        try (var lake = Warehouse.attach(name, "iceberg", "s3")) {
            lake.execute("CREATE TABLE neighbour AS SELECT 2 x");
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            Set<String> own = Set.copyOf(lake.files().keySet());
            Command.run("cp", "-r", lake.folder() + "/neighbour", lake.folder() + "/t/data/nested")
                    .orThrow();
            lake.write("t/march.csv", "another program's only copy");
            Map<String, Integer> others = lake.files();
            others.keySet().removeIf(path -> path.startsWith("t/") && own.contains(path));
            try (var service = new OneTableService(lake.folder().resolve("t/metadata/v1.metadata.json"))) {
                lake.execute(service.attachment(name, keys(s3.endpoint())));
                lake.execute("DROP " + what.replace("#", name));
                lake.refuses("TABLE %s.main.t".formatted(name), "does not exist");
            }
            assertThat(lake.files()).isEqualTo(others);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"listed", "sent"})
    void aTableThatIsRenamedDuringADropOfItsNameKeepsItsFiles(String moment) throws IOException {
        try (var lake = Warehouse.attach("swapped_" + moment, "iceberg", "s3")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute("CREATE TABLE successor AS SELECT 2 x");
            Path successor = lake.folder().resolve("successor/metadata/v1.metadata.json");
            try (var service = new OneTableService(lake.folder().resolve("t/metadata/v1.metadata.json"))) {
                lake.execute(service.attachment(moment, keys(relay.endpoint())));
                String drop = "DROP TABLE %s.main.t".formatted(moment);
                if (moment.equals("sent")) {
                    service.beforeDrop(() -> service.swap("kept", successor));
                    lake.execute(drop);
                } else {
                    relay.hold(Pattern.compile("list-type="));
                    var dropping = CompletableFuture.runAsync(() -> lake.execute(drop), Thread::startVirtualThread);
                    Await.until("the drop lists the table's files", relay::isHolding);
                    service.swap("kept", successor);
                    relay.release();
                    assertThatThrownBy(dropping::join).hasMessageContaining("Another table took the name");
                    assertThat(lake.session().column("TABLE listed.main.t")).containsExactly(2);
                }
                assertThat(lake.session().column("TABLE %s.main.kept".formatted(moment)))
                        .containsExactly(1);
            }
        }
    }

    @Test
    void aTableThatTakesTheNameDuringASearchForOrphansKeepsItsFiles() throws IOException {
        try (var lake = Warehouse.attach("usurped", "iceberg", "s3")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute("CREATE TABLE successor AS SELECT 2 x");
            makeFilesOld(lake);
            Map<String, Integer> files = lake.files();
            try (var service = new OneTableService(lake.folder().resolve("t/metadata/v1.metadata.json"))) {
                lake.execute(service.attachment("usurped", keys(s3.endpoint())));
                service.afterListing(
                        () -> service.swap("kept", lake.folder().resolve("successor/metadata/v1.metadata.json")));

                lake.execute("ALTER TABLE usurped.main.t EXECUTE remove_orphan_files");
            }
            assertThat(lake.files()).isEqualTo(files);
        }
    }

    @Test
    void aTableThatIsRegisteredTwiceOutlivesTheDropOfOneName() throws IOException {
        try (var lake = Warehouse.attach("twinned", "iceberg", "s3")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            Path version = lake.folder().resolve("t/metadata/v1.metadata.json");
            try (var service = new OneTableService(version)) {
                service.alsoList("twin", version);
                lake.execute(service.attachment("twinned", keys(s3.endpoint())));

                lake.execute("DROP TABLE twinned.main.t");
                assertThat(lake.session().column("TABLE twinned.main.twin")).containsExactly(1);

                lake.execute("DROP TABLE twinned.main.twin");
                assertThat(version).doesNotExist();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"capital, main, T", "schema, Archive, kept", "nested, main.archive, kept"})
    void soDoesOneWhoseOtherNameCannotBeWrittenInSql(String name, String namespace, String table) throws IOException {
        try (var lake = Warehouse.attach(name, "iceberg", "s3")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            Map<String, Integer> files = lake.files();
            Path version = lake.folder().resolve("t/metadata/v1.metadata.json");
            try (var service = new OneTableService(version)) {
                if (namespace.equals("main")) {
                    service.alsoList(table, version);
                } else {
                    service.alsoListIn(namespace, table, version);
                }
                lake.execute(service.attachment("twin_" + name, keys(s3.endpoint())));
                Throwable search = catchThrowable(
                        () -> lake.execute("ALTER TABLE twin_%s.main.t EXECUTE remove_orphan_files".formatted(name)));
                lake.execute("DROP TABLE twin_%s.main.t".formatted(name));

                assertThat(lake.files()).isEqualTo(files);
                assertThat(search).hasMessageContainingAll("one table has the names", namespace + "." + table);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {OneTableService.NO_ANSWER, 408, 429, 503, 504})
    void aChangeThatItsServiceDoesNotAnswerIsInDoubt(int status) throws IOException {
        String name = "unanswered" + status;
        try (var lake = Warehouse.attach(name, "iceberg", "s3");
                Sql writer = Sql.connect(cluster.jdbcUrl(0), name)) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            try (var service = new OneTableService(lake.folder().resolve("t/metadata/v1.metadata.json"))) {
                lake.execute(service.attachment(name, keys(s3.endpoint())));
                service.answerChangesWith(status);

                for (String change : List.of("INSERT INTO %s.main.t VALUES 2", "DROP TABLE %s.main.t")) {
                    assertThatThrownBy(() -> writer.run(change.formatted(name)), change)
                            .hasMessageContaining("may or may not have been made");
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {429, 503})
    void aCommitThatItsServiceAsksToRepeatKeepsItsFiles(int status) throws IOException {
        try (var lake = Warehouse.attach("repeated" + status, "iceberg", "s3");
                Sql writer = Sql.connect(cluster.jdbcUrl(0), "repeater" + status)) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            try (var service = new OneTableService(lake.folder().resolve("t/metadata/v1.metadata.json"))) {
                lake.execute(service.attachment("repeating" + status, keys(s3.endpoint())));
                service.askToRepeatNextCommit(status);
                Throwable failure =
                        catchThrowable(() -> writer.run("UPDATE repeating%d.main.t SET x = 2".formatted(status)));

                assertThat(lake.files().keySet())
                        .filteredOn(path -> path.contains("/snap-"))
                        .hasSize(2);
                assertThat(failure).hasMessageContaining("may or may not have been made");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 409, 429})
    void oneThatItsServiceAppliesAndThenRefusesIsMadeOnce(int status) throws IOException {
        String table = "applying%d.main.t".formatted(status);
        try (var lake = Warehouse.attach("applied" + status, "iceberg", "s3")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            try (var service = new OneTableService(lake.folder().resolve("t/metadata/v1.metadata.json"))) {
                lake.execute(service.attachment("applying" + status, keys(s3.endpoint())));
                service.applyNextCommitAndAnswer(status);
                lake.execute("UPDATE %s SET x = x + 1".formatted(table));

                assertThat(lake.session().column("TABLE " + table)).containsExactly(2);
            }
        }
    }

    /** Amazon's client sends each request again after a server's error, and Glue refuses it because the first has been applied. */
    @Test
    void soDoesOneThatIsSentToGlueTwice() throws IOException {
        try (var lake = Warehouse.attach("resent", "iceberg", "s3");
                var glue = new OneTableGlue(null);
                Sql writer = Sql.connect(cluster.jdbcUrl(0), "resender")) {
            lake.execute(glue.attachment("resending", keys(s3.endpoint())));
            String creation = "CREATE TABLE # WITH (location = '%s/t') AS SELECT 1 x".formatted(lake.location());
            int x = 0;
            for (String change : List.of(creation, "UPDATE # SET x = 2", "CREATE OR REPLACE TABLE # AS SELECT 3 x")) {
                glue.failAfterNextChange();
                Throwable failure = catchThrowable(() -> writer.run(change.replace("#", "resending.main.t")));

                assertThat(sql.column("TABLE resending.main.t")).as(change).containsExactly(++x);
                assertThat(failure).as(change).hasMessageContaining("may or may not have been made");
            }
        }
    }

    /** The commit's request is lost on its way, and the client makes no second attempt. */
    @ParameterizedTest
    @ValueSource(strings = {"iceberg", "parquet"})
    void aUserCannotSettleWhileTheRequestOfACommitCanStillArrive(String kind) throws IOException {
        String name = "unsettled_" + kind;
        try (var lake = Warehouse.attach("unsettled", kind, "s3");
                var network = new HoldingRelay(s3.endpoint());
                Sql writer = Sql.connect(cluster.jdbcUrl(0), name)) {
            lake.execute("CREATE CATALOG %s USING %s WITH (location = '%s'%s, \"s3.max-error-retries\" = '1')"
                    .formatted(name, kind, lake.location(), keys(network.endpoint())));
            network.loseOnce(Pattern.compile("PUT \\S*(metadata|_weft_files).json"));

            assertThatThrownBy(() -> writer.run("CREATE TABLE %s.main.t AS SELECT 1 x".formatted(name)))
                    .hasMessageContaining("may or may not");
            assertThatThrownBy(() -> writer.run("SETTLE WRITES")).hasMessageContaining("not known yet");
        }
    }

    @Test
    void aTableLeavesItsCatalogServiceWithItsFiles() throws IOException {
        try (var lake = Warehouse.attach("leaving", "iceberg", "s3")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            Map<String, Integer> files = lake.files();
            try (var service = new OneTableService(lake.folder().resolve("t/metadata/v1.metadata.json"))) {
                lake.execute(service.attachment("unregistering", keys(s3.endpoint())));
                lake.execute("CALL unregistering.system.unregister_table('main', 't')");
                lake.refuses("TABLE unregistering.main.t", "does not exist");
            }
            assertThat(lake.files()).isEqualTo(files);
        }
    }

    @Test
    void aTableOfACatalogServiceSparesAnotherInTheSameFolder() throws IOException {
        try (var lake = Warehouse.attach("sharing", "iceberg", "s3")) {
            lake.execute("CREATE TABLE t AS SELECT 2 x");
            Map<String, Integer> other = lake.files();
            other.remove("t/metadata/version-hint.text");
            Path aside = Files.move(lake.folder().resolve("t"), lake.folder().resolve("_aside"));
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            Path data = filesIn(lake.folder().resolve("t/data")).getFirst();
            Path version = Files.move(
                    lake.place("t/metadata/v2.metadata.json"),
                    lake.place("t/metadata/00000-%s.metadata.json".formatted(UUID.randomUUID())));
            Command.run("cp", "-rT", aside.toString(), lake.folder() + "/t").orThrow();
            try (var service = new OneTableService(version)) {
                lake.execute(service.attachment("sharing", keys(s3.endpoint())));
                makeFilesOld(lake);
                lake.execute("ALTER TABLE sharing.main.t EXECUTE remove_orphan_files");
                lake.execute("DROP TABLE sharing.main.t");
            }
            assertThat(data).doesNotExist();
            assertThat(lake.files()).containsAllEntriesOf(other);
        }
    }

    @Test
    void aTableThatHasLostItsVersionsSparesALaterOneInItsFolder() throws IOException {
        try (var lake = Warehouse.attach("succeeded", "iceberg", "s3");
                var glue = new OneTableGlue(
                        lake.location() + "/t/metadata/00000-%s.metadata.json".formatted(UUID.randomUUID()))) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            Map<String, Integer> later = lake.files();
            lake.execute(glue.attachment("succeeded", keys(s3.endpoint())));
            lake.execute("DROP TABLE succeeded.main.t");
            lake.refuses("TABLE succeeded.main.t", "does not exist");
            assertThat(lake.files()).isEqualTo(later);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"drop", "sweep"})
    void aCopyThatACatalogServiceKnowsNeverTouchesItsOriginal(String attempt) throws IOException {
        String name = "copy_to_" + attempt;
        try (var lake = Warehouse.attach(name, "iceberg", "s3");
                var glue = new OneTableGlue(lake.location() + "/t/metadata/v1.metadata.json")) {
            lake.execute("CREATE TABLE original AS SELECT 1 x");
            Command.run("cp", "-r", lake.folder() + "/original", lake.folder() + "/t")
                    .orThrow();
            lake.execute("INSERT INTO original VALUES 2");
            makeFilesOld(lake);
            Map<String, Integer> both = lake.files();
            lake.execute(glue.attachment(name, keys(s3.endpoint())));
            if (attempt.equals("drop")) {
                lake.execute("DROP TABLE %s.main.t".formatted(name));
            } else {
                lake.refuses("ALTER TABLE %s.main.t EXECUTE remove_orphan_files".formatted(name), "copied or moved");
                lake.refuses("INSERT INTO %s.main.t VALUES 3".formatted(name), "copied or moved");
                lake.refuses("CREATE OR REPLACE TABLE %s.main.t AS SELECT 3 x".formatted(name), "copied or moved");
            }
            assertThat(lake.files()).isEqualTo(both);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"saved/metadata", "metadata/saved"})
    void norDoesACopyInsideItsOriginalsFolder(String place) throws IOException {
        String name = "inside" + place.replace("/", "");
        String copy = "original/" + place + "/v1.metadata.json";
        try (var lake = Warehouse.attach(name, "iceberg", "s3");
                var glue = new OneTableGlue(lake.location() + "/" + copy)) {
            lake.execute("CREATE TABLE original AS SELECT 1 x");
            lake.write(copy, Files.readString(lake.place("original/metadata/v1.metadata.json")));
            Map<String, Integer> both = lake.files();
            lake.execute(glue.attachment(name, keys(s3.endpoint())));
            lake.execute("DROP TABLE %s.main.t".formatted(name));
            assertThat(lake.files()).isEqualTo(both);
        }
    }

    @Test
    void aTableThatKeepsItsVersionsElsewhereSparesAnotherInItsFolder() throws IOException {
        try (var lake = Warehouse.attach("lodging", "iceberg", "s3");
                var glue = new OneTableGlue(lake.location() + "/aside/metadata/v1.metadata.json")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            Map<String, Integer> other = lake.files();
            createLodger(lake);
            lake.execute(glue.attachment("lodging", keys(s3.endpoint())));
            makeFilesOld(lake);
            lake.execute("ALTER TABLE lodging.main.t EXECUTE remove_orphan_files");
            lake.execute("DROP TABLE lodging.main.t");
            assertThat(lake.files()).containsAllEntriesOf(other);
        }
    }

    @Test
    void aTableSparesAnotherInItsFolderThatKeepsItsVersionsElsewhere() throws IOException {
        try (var lake = Warehouse.attach("hosting", "iceberg", "s3");
                var host = new OneTableGlue(lake.location() + "/t/metadata/v1.metadata.json");
                var lodger = new OneTableGlue(lake.location() + "/aside/metadata/v1.metadata.json")) {
            lake.execute("CREATE TABLE t (x integer)");
            createLodger(lake);
            lake.execute(host.attachment("hosting", keys(s3.endpoint())));
            lake.execute(lodger.attachment("lodger", keys(s3.endpoint())));
            lake.execute("INSERT INTO lodger.main.t VALUES 2");
            Path data = filesIn(lake.folder().resolve("t/data")).getFirst();

            lake.execute("DROP TABLE hosting.main.t");

            assertThat(data).as("the lodger's data").exists();
        }
    }

    /** Each is dropped or searched while the file of a lodger, which is old enough for an orphan, lies among its own. */
    @ParameterizedTest
    @ValueSource(strings = {"service", "folder"})
    void noDeletionTakesALodgersDataForLeftovers(String way) throws IOException {
        try (var lake = Warehouse.attach("lodged" + way, "iceberg", "s3");
                var lodger = new OneTableGlue(lake.location() + "/aside/metadata/v1.metadata.json")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            Path own = filesIn(lake.folder().resolve("t/data")).getFirst();
            createLodger(lake);
            lake.execute(lodger.attachment("lodger_" + way, keys(s3.endpoint())));
            lake.execute("INSERT INTO lodger_%s.main.t VALUES 2".formatted(way));
            makeFilesOld(lake);
            try (var service = new OneTableService(lake.folder().resolve("t/metadata/v1.metadata.json"))) {
                service.alsoList("aside", lake.folder().resolve("aside/metadata/v1.metadata.json"));
                if (way.equals("service")) {
                    lake.execute(service.attachment("host", keys(s3.endpoint())));
                    lake.execute("USE host.main");
                }
                lake.execute("ALTER TABLE t EXECUTE remove_orphan_files");
                lake.execute("DROP TABLE t");
            }
            assertThat(own).doesNotExist();
            assertThat(lake.session().column("TABLE lodger_%s.main.t".formatted(way)))
                    .containsExactly(2);
        }
    }

    @Test
    void aDropSparesTheDataOfALodgerOutsideTheCatalog() throws IOException {
        try (var lake = Warehouse.attach("unlisted", "iceberg", "s3")) {
            lake.execute("CREATE TABLE t (x integer)");
            Path data = writeAsUnlistedLodger(lake);
            lake.execute("DROP TABLE t");
            assertThat(data).as("the lodger's data").exists();
            assertThat(filesIn(lake.folder().resolve("t"))).containsExactly(data);

            for (String creation : List.of("CREATE", "CREATE OR REPLACE")) {
                lake.execute(creation + " TABLE t AS SELECT 1 x");
                lake.execute("ALTER TABLE t EXECUTE remove_orphan_files");
            }
            try (var service = new OneTableService(lake.folder().resolve("t/metadata/v3.metadata.json"))) {
                lake.execute(service.attachment("successor", keys(s3.endpoint())));
                lake.execute("ALTER TABLE successor.main.t EXECUTE remove_orphan_files");
            }
            lake.execute("DROP TABLE t");
            assertThat(filesIn(lake.folder().resolve("t/data"))).containsExactly(data);
        }
    }

    @Test
    void soDoesASearchForOrphans() throws IOException {
        try (var lake = Warehouse.attach("unseen", "iceberg", "s3")) {
            lake.execute("CREATE TABLE t (x integer)");
            Path data = writeAsUnlistedLodger(lake);
            lake.execute("ALTER TABLE t EXECUTE remove_orphan_files");
            assertThat(data).as("the lodger's data").exists();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"expire_snapshots", "drop"})
    void aCatalogServicesTableFreesAnotherProgramsFilesOnlyIfItNamesThem(String deletion) throws IOException {
        String name = "adopting_" + deletion;
        try (var lake = Warehouse.attach(name, "iceberg", "s3");
                var glue = new OneTableGlue(lake.location() + "/t/metadata/v1.metadata.json")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            Path named = filesIn(lake.folder().resolve("t/data")).getFirst();
            Path unnamed = writeOrphan(lake);
            // With another identity, the table is one for which Weft has written nothing.
            Path version = lake.place("t/metadata/v1.metadata.json");
            Files.writeString(
                    version,
                    Files.readString(version).replaceFirst("(\"table-uuid\":\")[^\"]*", "$1" + UUID.randomUUID()));
            lake.execute(glue.attachment(name, keys(s3.endpoint())));
            lake.execute("DELETE FROM %s.main.t".formatted(name));
            lake.execute("INSERT INTO %s.main.t VALUES 3".formatted(name));
            age(lake);
            lake.execute("ALTER TABLE %s.main.t EXECUTE remove_orphan_files".formatted(name));
            lake.execute((deletion.equals("drop")
                            ? "DROP TABLE %s.main.t"
                            : "ALTER TABLE %s.main.t EXECUTE expire_snapshots")
                    .formatted(name));

            assertThat(named).doesNotExist();
            assertThat(unnamed).exists();
        }
    }

    @Test
    void aServiceThatKnowsAnEarlierVersionOfWeftsTableDeletesNoneOfItsFiles() throws IOException {
        try (var lake = Warehouse.attach("outgrown", "iceberg", "s3")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute("INSERT INTO t VALUES 2");
            makeFilesOld(lake);
            Map<String, Integer> files = lake.files();
            try (var service = new OneTableService(lake.folder().resolve("t/metadata/v1.metadata.json"))) {
                lake.execute(service.attachment("outgrown", keys(s3.endpoint())));
                lake.refuses("ALTER TABLE outgrown.main.t EXECUTE remove_orphan_files", "holds later versions");
                lake.execute("DROP TABLE outgrown.main.t");
            }
            assertThat(lake.files()).isEqualTo(files);
        }
    }

    /** Old statistics and deletion vectors are named by no snapshot that is left. */
    @Test
    void aDropTakesTheFilesThatOnlyEarlierVersionsKnow() throws IOException {
        try (var lake = Warehouse.attach("aged", "iceberg", "disk")) {
            lake.execute("CREATE TABLE t WITH (format_version = 3) AS SELECT x FROM UNNEST(sequence(1, 9)) u (x)");
            lake.execute("ANALYZE t");
            lake.execute("DELETE FROM t WHERE x % 9 = 1");
            lake.execute("UPDATE t SET x = 0 WHERE x % 9 = 2");
            lake.execute("ALTER TABLE t EXECUTE optimize");
            lake.execute("INSERT INTO t VALUES 10");
            age(lake);
            lake.execute("ALTER TABLE t EXECUTE expire_snapshots");
            assertThat(lake.session().rows("TABLE \"t$snapshots\"")).hasSize(1);
            lake.execute("DROP TABLE t");
            assertThat(lake.files()).isEmpty();
        }
    }

    /** Returns the file, old enough for an orphan, of a table in the folder t whose versions lie in a hidden folder. */
    private static Path writeAsUnlistedLodger(Warehouse lake) throws IOException {
        try (var lodger = new OneTableGlue(lake.location() + "/aside/metadata/v1.metadata.json")) {
            createLodger(lake);
            lake.execute(lodger.attachment(lake.name() + "_lodger", keys(s3.endpoint())));
            lake.execute("INSERT INTO %s_lodger.main.t VALUES 2".formatted(lake.name()));
        }
        Files.move(lake.folder().resolve("aside"), lake.folder().resolve("_aside"));
        return Files.setLastModifiedTime(
                filesIn(lake.folder().resolve("t/data")).getFirst(), FileTime.fromMillis(0));
    }

    /** Returns a file that a failed write to the table t has left long ago. */
    private static Path writeOrphan(Warehouse lake) throws IOException {
        String written =
                (String) lake.session().column("SELECT \"$path\" FROM t").getFirst();
        String name =
                "20260301_100000_00002_abcde-" + UUID.randomUUID() + written.substring(written.lastIndexOf("-weft-"));
        return Files.setLastModifiedTime(lake.write("t/data/" + name, "left"), FileTime.fromMillis(0));
    }

    private static void makeFilesOld(Warehouse lake) throws IOException {
        for (Path file : filesIn(lake.folder())) {
            Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        }
    }

    /** Commits as another program does, which keeps the properties of the version that it has read. */
    private static Path writeForeignVersion(Warehouse lake, String name) throws IOException {
        String latest = Files.readString(lake.place("t/metadata/version-hint.text"));
        String text = Files.readString(lake.place("t/metadata/v%s.metadata.json".formatted(latest)))
                .replace("\"properties\":{", "\"properties\":{\"by\":\"another\",");
        Path version = lake.place("t/metadata/" + name);
        try (OutputStream file = Files.newOutputStream(version);
                OutputStream out = name.contains(".gz") ? new GZIPOutputStream(file) : file) {
            out.write(text.getBytes(ISO_8859_1));
        }
        return version;
    }

    /** Makes the snapshots of the table t old enough to expire. */
    private static void age(Warehouse lake) throws IOException {
        for (Path file : filesIn(lake.folder().resolve("t/metadata"))) {
            if (file.toString().endsWith(".json")) {
                Files.writeString(file, Files.readString(file).replaceAll("-ms\":\\d{13}", "-ms\":1000000000000"));
            }
        }
    }

    /** Makes a table whose versions are in the folder aside, and whose data goes to the folder t. */
    private static void createLodger(Warehouse lake) throws IOException {
        lake.execute("CREATE TABLE aside (x integer)");
        Path version = lake.place("aside/metadata/v1.metadata.json");
        String properties = "\"properties\":{";
        String elsewhere = "\"write.metadata.path\":\"%s/aside/metadata\",".formatted(lake.location());
        Files.writeString(
                version,
                Files.readString(version).replace("/aside\"", "/t\"").replace(properties, properties + elsewhere));
    }

    @Test
    void expiredSnapshotsOfACatalogServicesTableTakeNoFileOutsideItsFolderWithThem() throws IOException {
        try (var lake = Warehouse.attach("expiring", "iceberg", "s3");
                var glue = new OneTableGlue(lake.location() + "/t/metadata/v1.metadata.json")) {
            lake.execute("CREATE TABLE original AS SELECT 1 x");
            Map<String, Integer> original = lake.files();
            // Such a table, which begins with another's files, is what Spark's procedure "snapshot" makes.
            lake.write(
                    "t/metadata/v1.metadata.json",
                    Files.readString(lake.place("original/metadata/v1.metadata.json"))
                            .replace("/original\"", "/t\""));
            lake.execute(glue.attachment("expiring", keys(s3.endpoint())));
            lake.execute("INSERT INTO expiring.main.t VALUES 2");
            lake.execute("DELETE FROM expiring.main.t");
            lake.execute("INSERT INTO expiring.main.t VALUES 3");
            age(lake);
            lake.execute("ALTER TABLE expiring.main.t EXECUTE expire_snapshots");
            assertThat(lake.files()).containsAllEntriesOf(original);
            assertThat(filesIn(lake.folder().resolve("t/data"))).hasSize(1);
            assertThat(lake.session().column("TABLE expiring.main.t")).containsExactly(3);
        }
    }

    @Test
    void aPageThatDoesNotMatchItsChecksumIsRefusedThroughACatalogServiceToo() throws IOException {
        try (var lake = Warehouse.attach("summed", "iceberg", "s3")) {
            createWithFlippedBit(lake);
            try (var service = new OneTableService(lake.folder().resolve("t/metadata/v1.metadata.json"))) {
                lake.execute(service.attachment("summing", keys(s3.endpoint())));
                lake.refuses("SELECT max(v + 1) FROM summing.main.t", DamagedParquet.FLIPPED_BIT.complaint());
            }
        }
    }

    @Test
    void aCreationThatFailsLeavesItsFolderFreeForTheNext() throws IOException {
        try (var lake = Warehouse.attach("failing", "iceberg", "disk")) {
            var slow = heldAfterWriting(lake, "CREATE OR REPLACE TABLE %s.main.t AS".formatted(lake.name()));
            Object query = sql.value(
                    "SELECT query_id FROM system.runtime.queries WHERE query LIKE 'CREATE OR%' AND state = 'RUNNING'");
            lake.write("t/data/%s-%s.parquet".formatted(query, UUID.randomUUID()), "of a task that has finished");
            sql.execute("CALL system.runtime.kill_query('%s', 'enough')".formatted(query));
            relay.release();

            assertThatThrownBy(slow::join).hasMessageContaining("enough");
            Await.until("its files are gone", () -> lake.files().isEmpty());
            lake.execute("CREATE OR REPLACE TABLE t AS SELECT 1 x");
        }
    }

    /** {@link AttachedCatalogsTest} shows with a real death that this is what a gateway leaves. */
    @Test
    void aCreationWhoseGatewayDiedLeavesItsFolderFreeForTheNext() throws IOException {
        try (var lake = Warehouse.attach("bereft", "iceberg", "disk")) {
            Path left = lake.write(
                    "t/data/20260101_000000_00001_abcde-%s.parquet".formatted(UUID.randomUUID()), "of a dead write");
            Files.setLastModifiedTime(left, FileTime.fromMillis(0));
            lake.execute("CREATE TABLE t AS SELECT 1 x");

            lake.execute("ALTER TABLE t EXECUTE remove_orphan_files");
            assertThat(left).as("a file that was not written for this table").exists();
            assertThat(lake.session().column("TABLE t")).containsExactly(1);
        }
    }

    /** A service's writer first writes the next version, and then asks the service to point to it. This one died between. */
    @Test
    void aVersionThatItsCatalogServiceNeverCommittedIsNotRead() throws IOException {
        try (var lake = Warehouse.attach("uncommitted", "iceberg", "disk")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute("INSERT INTO t VALUES 2");
            for (Path file : filesIn(lake.folder().resolve("t/metadata"))) {
                String asAServiceNamesIt =
                        file.getFileName().toString().replaceFirst("^v(\\d+)", "0000$1-" + UUID.randomUUID());
                Files.move(file, file.resolveSibling(asAServiceNamesIt));
            }
            Files.delete(lake.folder().resolve("t/metadata/version-hint.text"));
            lake.refuses("TABLE t", "Only its catalog service");
            assertThat(lake.session().rows("SELECT * FROM information_schema.columns WHERE table_schema = 'main'"))
                    .isEmpty();

            String naming = "CREATE OR REPLACE CATALOG %s USING iceberg WITH (location = '%s', \"version.t\" = '#')"
                    .formatted(lake.name(), lake.location());
            lake.refuses(naming.replace("#", "00001-0f.metadata.json"), "must be the name of a version's file");
            Path committed = filesIn(lake.folder()).stream()
                    .filter(file -> file.getFileName().toString().startsWith("00001-"))
                    .findAny()
                    .orElseThrow();
            lake.execute(naming.replace("#", committed.getFileName().toString()));
            assertThat(lake.session().column("TABLE t"))
                    .as("the committed rows")
                    .containsExactly(1);
            lake.refuses("INSERT INTO t VALUES 3", "can only be read");
        }
    }

    @Test
    void aCreationLeavesNoFileOfAnAttemptThatBrokeOff() throws IOException {
        try (var lake = Warehouse.attach("retried", "iceberg", "disk")) {
            var slow = heldAfterWriting(lake, "CREATE TABLE %s.main.t AS".formatted(lake.name()));
            String query = filesIn(lake.folder().resolve("t/data"))
                    .getFirst()
                    .getFileName()
                    .toString()
                    .split("-")[0];
            Path left = lake.write("t/data/%s-%s.parquet".formatted(query, UUID.randomUUID()), "of a dead node's task");
            relay.release();
            slow.join();

            assertThat(left).doesNotExist();
            assertThat(lake.session().longValue("SELECT count(DISTINCT x) FROM t WHERE x > 0"))
                    .isEqualTo(300_000);
        }
    }

    @Test
    void twoDistinctCountsKeepTheGroupOfNull() throws IOException {
        try (var lake = Warehouse.attach("counted", "iceberg", "disk")) {
            lake.execute(
                    "CREATE TABLE t AS SELECT nullif(i % 3, 0) k, i a, i % 100 b FROM UNNEST(sequence(1, 3000)) x(i)");

            assertThat(lake.session().rows("SELECT count(DISTINCT a), count(DISTINCT b) FROM t GROUP BY k"))
                    .hasSize(3)
                    .containsOnly(List.of(1000L, 100L));
        }
    }

    @Test
    void anIcebergFileWithADamagedTextIsRefused() throws IOException {
        try (var lake = Warehouse.attach("rotten", "iceberg", "disk")) {
            lake.execute("CREATE TABLE t WITH (compression_codec = 'NONE') AS SELECT 'caffe' v");
            Path file = filesIn(lake.folder().resolve("t/data")).getFirst();
            Files.writeString(file, Files.readString(file, ISO_8859_1).replace("caffe", "caffé"), ISO_8859_1);
            lake.refuses("TABLE t", "text that is not UTF-8");
        }
    }

    /** To the gateway, a file that a node wrote without its mount is like one that was deleted while it was open. */
    @Test
    void anInsertWhoseFilesTheGatewayCannotSeeIsNotConfirmed() throws IOException {
        try (var lake = Warehouse.attach("unmounted", "iceberg", "disk")) {
            lake.execute("CREATE TABLE t (x bigint)");
            var slow = heldAfterWriting(lake, "INSERT INTO %s.main.t".formatted(lake.name()));
            Command.run("rm", "-r", lake.folder() + "/t/data").orThrow();
            relay.release();

            assertThatThrownBy(slow::join).hasMessageContaining("share that folder");
            assertThat(lake.session().column("TABLE t")).isEmpty();
        }
    }

    /** A transaction keeps the description of a table that it has read, as a statement does between its planning and its scan. */
    @Test
    void aReaderSeesTheTableThatItPlannedWithOrAnError() throws IOException {
        try (var lake = Warehouse.attach("refreshed", "parquet", "disk")) {
            lake.execute("CREATE TABLE t AS SELECT 1 x");
            lake.execute("START TRANSACTION");
            assertThat(lake.session().column("TABLE t")).containsExactly(1);
            sql.execute("DROP TABLE %s.main.t".formatted(lake.name()));
            Files.createDirectories(lake.folder().resolve("t"));

            lake.refuses("SELECT count(*) FROM t", "there is no file");
            lake.execute("ROLLBACK");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"disk", "s3"})
    void partitionsAreNamedInUtf8(String store) throws IOException, SQLException {
        try (var lake = Warehouse.attach("cities", "parquet", store)) {
            List<String> folders = List.of("Oslo", "Z%C3%BCrich", "%E6%9D%B1%E4%BA%AC", "a%2Fb%3D100%25", "", "5%+x");
            for (int id = 0; id < folders.size(); id++) {
                lake.writeParquet("trips/st%C3%A4dte=" + folders.get(id) + "/0.parquet", "SELECT " + id + " id");
            }
            assertThat(lake.session().column("SELECT \"städte\" FROM trips ORDER BY id"))
                    .containsExactly("Oslo", "Zürich", "東京", "a/b=100%", "", "5%+x");
            assertThat(lake.session().column("SELECT id FROM trips WHERE \"städte\" = 'Zürich'"))
                    .containsExactly(1);

            lake.writeParquet("days/day=2026-02-30/0.parquet", "SELECT 1 id");
            assertThat(lake.session().column("SELECT day FROM days")).containsExactly("2026-02-30");
            lake.writeParquet("latin/city=Z%FCrich/0.parquet", "SELECT 1 id");
            lake.refuses("TABLE latin", "rename that folder");
            lake.writeParquet("backslash/city=%5CN/0.parquet", "SELECT 1 id");
            lake.refuses("TABLE backslash", "rename that folder");
        }
    }

    @Test
    void aFileOutsideTheSampleIsNotForcedIntoTheTablesTypes() throws IOException, SQLException {
        try (var lake = Warehouse.attach("sampled", "parquet", "disk")) {
            Path usual = lake.writeParquet("t/00.parquet", "SELECT 1.25::decimal(10, 2) d, 1 i, {'a': 1} r");
            for (int number = 0; number <= 40; number++) {
                Path file = lake.place("t/%02d.parquet".formatted(number));
                Files.setLastModifiedTime(
                        number == 0 ? file : Files.copy(usual, file), FileTime.fromMillis(1000L * number));
            }
            assertThat(lake.session().rows("TABLE t")).hasSize(41);
            Files.setLastModifiedTime(
                    lake.writeParquet("t/01.parquet", "SELECT 0.0049::decimal(12, 4) d, 4000000000::uinteger i"),
                    FileTime.fromMillis(1000));
            assertThat(lake.session().rows("SELECT CAST(d AS varchar), i FROM t WHERE d < 1"))
                    .containsExactly(List.of("0.0049", 4_000_000_000L));
            Map<String, String> complaints = Map.of(
                    "TIMESTAMP '2020-01-01 10:00:00' i", "is timestamp(6) in 01.parquet",
                    "INTERVAL 1 DAY i", "cannot be read as Parquet",
                    "{'a': 1, 'b': 2} r", "is row(\"a\" integer, \"b\" integer) in 01.parquet");
            for (String odd : complaints.keySet()) {
                Files.setLastModifiedTime(
                        lake.writeParquet("t/01.parquet", "SELECT " + odd), FileTime.fromMillis(1000));
                assertThat(lake.session().rows("DESCRIBE t")).hasSize(3);
                lake.refuses("TABLE t", complaints.get(odd));
            }
        }
    }

    @Test
    void aColumnThatOnlyOneOfManyFilesHasIsSeen() throws IOException, SQLException {
        try (var lake = Warehouse.attach("rare", "parquet", "disk")) {
            Path usual = lake.writeParquet("t/00.parquet", "SELECT 1 x");
            for (int number = 0; number <= 40; number++) {
                Path file = lake.place("t/%02d.parquet".formatted(number));
                Files.setLastModifiedTime(
                        number == 0 ? file : Files.copy(usual, file), FileTime.fromMillis(1000L * number));
            }
            assertThat(lake.session().column("DESCRIBE t")).containsExactly("x");
            Files.setLastModifiedTime(
                    lake.writeParquet("t/01.parquet", "SELECT 2 x, 'rare' note"), FileTime.fromMillis(1000));

            assertThat(lake.session().rows("SELECT * FROM t WHERE x = 2")).containsExactly(List.of(2, "rare"));
            assertThat(lake.session().longValue("SELECT count(*) FROM t WHERE note IS NULL"))
                    .isEqualTo(40);

            // On S3, a file that is written twice in one second has the same time. This one lies ahead, so that the
            // second never ends.
            var now = FileTime.from(Instant.now().plus(Duration.ofDays(1)));
            for (int number = 39; number <= 40; number++) {
                Files.setLastModifiedTime(lake.place("t/%02d.parquet".formatted(number)), now);
            }
            for (String name : List.of("note", "late")) {
                Files.setLastModifiedTime(lake.writeParquet("t/39.parquet", "SELECT 3 x, 'new' " + name), now);
                assertThat(lake.session().column("DESCRIBE t")).endsWith(name);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aDamagedFileIsRefused(DamagedParquet damage) throws IOException {
        try (var lake = Warehouse.attach("damaged" + damage.ordinal(), "parquet", "disk")) {
            Files.write(lake.place("sound/0.parquet"), DamagedParquet.sound());
            assertThat(lake.session().column("TABLE sound")).containsExactly(1000);
            Files.write(lake.place("t/0.parquet"), damage.bytes());
            lake.refuses("TABLE t", damage.complaint());
        }
    }

    @Test
    void noFileIsPassedOverInSilence() throws IOException, SQLException {
        try (var lake = Warehouse.attach("whole", "parquet", "disk")) {
            lake.writeParquet("linked/day=1/0.parquet", "SELECT 1 id");
            Path archived = lake.writeParquet("archive/day=2/0.parquet", "SELECT 2 id");
            Files.createSymbolicLink(lake.place("linked/day=2"), archived.getParent());
            lake.refuses("TABLE linked", "symbolic link");

            lake.execute("CREATE TABLE today AS SELECT 2 id");
            Path export = filesIn(lake.folder().resolve("today")).stream()
                    .filter(file -> file.toString().endsWith(".parquet"))
                    .findAny()
                    .orElseThrow();
            Path moved = Files.copy(export, lake.place("gathered/" + export.getFileName()));
            lake.refuses("CREATE TABLE gathered AS SELECT 3 id", "already exists");
            lake.refuses("DROP TABLE gathered", "does not delete it");
            lake.writeParquet("gathered/0.parquet", "SELECT 1 id");
            assertThat(lake.session().column("TABLE gathered")).containsExactlyInAnyOrder(1, 2);

            lake.execute("CREATE TABLE added AS SELECT 1 id");
            Files.move(moved, lake.place("added/" + export.getFileName()));
            lake.refuses("TABLE added", "rename it if its rows belong to the table");

            Files.write(export, new byte[0]);
            lake.writeParquet("today/0.parquet", "SELECT 1 id");
            lake.refuses("TABLE today", "has no bytes");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"disk", "s3"})
    void theInsideOfAnIcebergTableIsNotReadAsParquet(String store) throws IOException {
        try (var lake = Warehouse.attach("inside", "iceberg", store)) {
            lake.execute("CREATE TABLE t WITH (partitioning = ARRAY['p']) AS SELECT 1 x, 2 p");
            for (String place : List.of("/t", "/t/data")) {
                lake.refuses(
                        "CREATE CATALOG mistaken USING parquet WITH (location = '%s'%s)"
                                .formatted(lake.location() + place, store.equals("s3") ? keys(s3.endpoint()) : ""),
                        "cannot be read as plain Parquet");
            }
        }
    }

    @Test
    void aFieldWithSignsInItsNameIsKeptOrRefusedBeforeAnythingIsWritten() throws IOException {
        String create = "CREATE TABLE t AS SELECT CAST(ROW(7) AS row(\"price (eur)\" integer)) r";
        try (var iceberg = Warehouse.attach("signs", "iceberg", "disk");
                var parquet = Warehouse.attach("signs", "parquet", "disk")) {
            iceberg.execute(create);
            assertThat(iceberg.session().column("SELECT r.\"price (eur)\" FROM t"))
                    .containsExactly(7);
            parquet.refuses(create, "has a field named 'price (eur)'");
            assertThat(parquet.files()).isEmpty();
        }
    }

    /** Starts a statement that reads {@link #HELD_ROW}, and returns once it waits for that row. */
    private static CompletableFuture<Void> held(String statement) {
        relay.hold();
        return startedUntilHeld(relay, statement);
    }

    /** Starts a statement on the warehouse {@code #}, and returns once a relay holds back one of its requests to S3. */
    private static CompletableFuture<Void> heldAt(HoldingRelay way, String request, Warehouse lake, String statement) {
        String catalog = lake.name() + "_" + URI.create(way.endpoint()).getPort();
        sql.execute("CREATE CATALOG %s USING %s WITH (location = '%s'%s)"
                .formatted(catalog, lake.name().split("_")[1], lake.location(), keys(way.endpoint())));
        way.hold(Pattern.compile(request));
        return startedUntilHeld(way, statement.replace("#", catalog + ".main"));
    }

    private static CompletableFuture<Void> startedUntilHeld(HoldingRelay way, String statement) {
        var running = CompletableFuture.runAsync(
                () -> {
                    try (Sql writer = cluster.connect(0)) {
                        writer.execute(statement);
                    }
                },
                Thread::startVirtualThread);
        Await.until("the statement is held", () -> running.isDone() || way.isHolding());
        assertThat(running).isNotDone();
        return running;
    }

    private static CompletableFuture<Void> heldAfterWriting(Warehouse lake, String write) {
        var running = held(write + " SELECT orderkey x FROM tpch.\"sf0.2\".orders UNION ALL " + HELD_ROW);
        Await.until(
                "a file is being written",
                () -> !filesIn(lake.folder().resolve("t/data")).isEmpty());
        return running;
    }

    /** Puts the damaged file in the place of the table's own, and pads it before its footer to the length that the table records. */
    private static void createWithFlippedBit(Warehouse lake) throws IOException {
        lake.execute("CREATE TABLE t AS SELECT 1000 v");
        Path file = filesIn(lake.folder().resolve("t/data")).getFirst();
        byte[] damaged = DamagedParquet.FLIPPED_BIT.bytes();
        int tail = 8 + ByteBuffer.wrap(damaged).order(ByteOrder.LITTLE_ENDIAN).getInt(damaged.length - 8);
        byte[] padded = Arrays.copyOf(damaged, (int) Files.size(file));
        System.arraycopy(damaged, damaged.length - tail, padded, padded.length - tail, tail);
        Files.write(file, padded);
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS))
                    .toList();
        }
    }
}
