package dev.weft.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Iceberg tables and folders of Parquet, on a real S3 server and on a shared folder. DuckDB is the other program. */
final class AttachedCatalogsTest {
    private static final String ORDERS = "SELECT count(*), sum(orderkey), count(DISTINCT comment) FROM ";
    private static final String MANY_ORDERS = "SELECT orderkey, comment FROM tpch.sf1.orders";
    private static final String EVERY_TYPE = """
            SELECT true b, 7 i, BIGINT '9007199254740993' l, REAL '0.1' r, 1e-300 d, DECIMAL '-1.25' p, DECIMAL '12345678901234567890.123' q,
                   'é' v, X'00ff' x, DATE '1960-01-01' dt, TIMESTAMP '2026-03-01 10:00:00.123456' t, TIMESTAMP '2026-03-01 10:00:00.123 UTC' z,
                   ARRAY[REAL '0.5', NULL] a, MAP(ARRAY['k'], ARRAY[1]) m, CAST(ROW(1, 'n') AS ROW(x integer, y varchar)) s""";

    @TempDir
    private static Path dir;

    private static S3Server s3;
    private static LocalCluster cluster;
    private static Sql sql;
    private static Sql otherGateway;

    @BeforeAll
    static void start() throws IOException {
        s3 = new S3Server(dir);
        cluster = LocalCluster.start(4);
        sql = cluster.connect(0);
        otherGateway = cluster.connect(1);
        sql.execute("CREATE TABLE orders AS SELECT * FROM tpch.tiny.orders");
        for (LocalNode node : cluster.nodes()) {
            assertThat(Command.run("ls", "-l", "/proc/" + node.pid() + "/fd").out())
                    .contains("third-party")
                    .doesNotContain("lib/lake");
        }
        for (String kind : List.of("parquet", "iceberg")) {
            sql.execute(attachS3(kind + "_s3", kind, "s3://lake/" + kind, S3Server.SECRET_KEY));
            sql.execute("CREATE CATALOG %s_disk USING %1$s WITH (location = '%s')"
                    .formatted(kind, Files.createDirectory(dir.resolve(kind))));
        }
    }

    @AfterAll
    static void stop() {
        try (var _ = s3;
                var _ = cluster;
                var _ = sql;
                var _ = otherGateway) {
            // Each is closed even if another fails to.
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet_s3", "parquet_disk", "iceberg_s3", "iceberg_disk"})
    void copiesInEitherDirection(String catalog) throws SQLException {
        List<List<Object>> expected = sql.rows(ORDERS + "orders");
        sql.execute("CREATE TABLE %s.main.orders AS SELECT * FROM orders".formatted(catalog));
        otherGateway.execute("CREATE TABLE from_%s AS SELECT * FROM %1$s.main.orders".formatted(catalog));
        assertThat(sql.rows("TABLE orders EXCEPT ALL TABLE from_" + catalog)).isEmpty();
        assertThat(sql.rows(ORDERS + "from_" + catalog)).isEqualTo(expected);
        assertThat(duckDb(ORDERS + dataFiles(catalog, "orders")))
                .isEqualTo(expected.getFirst().toString());

        sql.execute("CREATE TABLE %s.main.typed AS %s".formatted(catalog, EVERY_TYPE));
        assertThat(sql.rows("TABLE %s.main.typed EXCEPT (%s)".formatted(catalog, EVERY_TYPE)))
                .isEmpty();
        assertThat(duckDb(
                        "SELECT l, q, v, dt::varchar, t::varchar, epoch_ms(z), a::varchar, m::varchar, s::varchar FROM "
                                + dataFiles(catalog, "typed")))
                .isEqualTo(
                        "[9007199254740993, 12345678901234567890.123, é, 1960-01-01, 2026-03-01 10:00:00.123456, 1772359200123, [0.5, NULL], {k=1}, {'x': 1, 'y': n}]");

        sql.execute("DROP TABLE %s.main.typed".formatted(catalog));
        sql.execute("CREATE TABLE %s.main.typed AS SELECT 1 nothing WHERE false".formatted(catalog));
        assertThat(otherGateway.rows("SELECT nothing FROM %s.main.typed".formatted(catalog)))
                .isEmpty();
        assertThat(otherGateway.column("SHOW TABLES FROM %s.main".formatted(catalog)))
                .contains("orders", "typed");
    }

    @Test
    void joinsOnAFieldByWhichATableIsBucketed() {
        sql.execute("""
                CREATE TABLE iceberg_disk.main.bucketed WITH (partitioning = ARRAY['bucket("r.b", 4)'])
                AS SELECT CAST(ROW(0, id) AS row(a bigint, b bigint)) r FROM (VALUES 0, 1, 2) t (id)""");

        assertThat(
                        sql.rows(
                                "SELECT count(*), count(r.b + orderkey) FROM iceberg_disk.main.bucketed FULL JOIN orders ON r.b = orderkey"))
                .containsExactly(List.of(15_001L, 2L));
        sql.execute("DROP TABLE iceberg_disk.main.bucketed");
    }

    @Test
    void readsPartitionedFoldersOfAnotherWriter() throws SQLException {
        duckDb("""
                COPY (SELECT range AS id, ['O/RD', 'ATL', NULL][range %% 3 + 1] AS Origin, 2020 + range %% 2 AS year FROM range(600))
                TO '%s' (FORMAT parquet, PARTITION_BY (Origin, year))""".formatted(dir.resolve("parquet/Flights")));
        assertThat(
                        sql.rows(
                                "SELECT origin, sum(year), count(id) FROM parquet_disk.main.flights WHERE year = 2021 AND origin LIKE '%/%' GROUP BY 1"))
                .containsExactly(List.of("O/RD", 202_100L, 100L));
        assertThat(sql.longValue("SELECT count(DISTINCT id) FROM parquet_disk.main.flights"))
                .isEqualTo(600);

        fails("DROP TABLE parquet_disk.main.flights", "Weft does not delete it");
        fails("INSERT INTO parquet_disk.main.flights VALUES (1, 'x', 1)", "written once");
        fails("DELETE FROM parquet_disk.main.flights WHERE year = 2020", "written once");
        assertThat(sql.column("CREATE MODEL m WITH (label = 'origin') AS SELECT * FROM parquet_disk.main.flights"))
                .containsExactlyInAnyOrder("id", "origin", "year");
        sql.execute("DROP MODEL m");
    }

    @ParameterizedTest
    @ValueSource(strings = {"iceberg_s3", "iceberg_disk"})
    void writersOnSeveralGatewaysLoseNoRow(String catalog) {
        String table = catalog + ".main.counted";
        sql.execute("CREATE TABLE " + table + " (n integer) WITH (partitioning = ARRAY['bucket(n, 2)'])");
        IntStream.range(0, 3)
                .mapToObj(gateway -> CompletableFuture.runAsync(
                        () -> {
                            try (Sql writer = cluster.connect(gateway)) {
                                IntStream.range(0, 3)
                                        .forEach(step -> writer.execute(
                                                "INSERT INTO " + table + " VALUES " + (3 * gateway + step)));
                            }
                        },
                        Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
        fails("CREATE VIEW " + table + "_view AS SELECT 1 x", "cannot do this");
        sql.execute("DELETE FROM " + table + " WHERE n = 4");
        sql.execute("ALTER TABLE " + table + " EXECUTE optimize");
        assertThat(sql.longValue("SELECT count(DISTINCT \"$path\") FROM " + table))
                .isLessThan(8);
        assertThat(otherGateway.column("SELECT n FROM " + table + " ORDER BY n"))
                .containsExactly(0, 1, 2, 3, 5, 6, 7, 8);
    }

    /** A catalog service names a table's versions in another way than a folder does. */
    @Test
    void aTableOfACatalogServiceIsNotUsedThroughItsFolder() throws IOException {
        sql.execute("CREATE TABLE iceberg_disk.main.borrowed AS SELECT 1 x");
        try (Stream<Path> files = Files.list(dir.resolve("iceberg/borrowed/metadata"))) {
            for (Path file : files.filter(path -> path.toString().endsWith(".metadata.json"))
                    .toList()) {
                Files.move(
                        file,
                        file.resolveSibling(
                                file.getFileName().toString().replaceFirst("v(\\d+)", "0000$1-" + UUID.randomUUID())));
            }
        }
        for (String change : List.of(
                "INSERT INTO %s VALUES 2", "ALTER TABLE %s EXECUTE remove_orphan_files", "DROP TABLE %s", "TABLE %s")) {
            fails(change.formatted("iceberg_disk.main.borrowed"), "attach that service instead");
        }
    }

    @Test
    void aTableFormatIsNotMistakenForPlainFiles() {
        sql.execute("CREATE TABLE iceberg_disk.main.layered AS SELECT 1 x");
        sql.execute("CREATE CATALOG mistaken USING parquet WITH (location = '%s')".formatted(dir.resolve("iceberg")));
        fails("TABLE mistaken.main.layered", "cannot be read as plain Parquet");
        otherGateway.execute("DROP CATALOG mistaken");
        fails("TABLE mistaken.main.layered", "not found");
        fails(
                "CREATE TABLE iceberg_disk.main.astray WITH (data_location = 'file://%s/elsewhere') AS SELECT 1 x"
                        .formatted(dir),
                "outside the catalog's location");
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet_disk", "iceberg_disk"})
    void aWorkerThatDiesWhileWritingCostsNoRowAndAddsNone(String catalog) {
        String rows = "SELECT orderkey, comment FROM tpch.sf1.orders";
        var copy = CompletableFuture.runAsync(
                () -> sql.execute("CREATE TABLE %s.main.survivor AS %s".formatted(catalog, rows)));
        Path folder = dir.resolve(catalog.replace("_disk", "/survivor"));
        LocalNode worker = cluster.node(3);
        Await.until(
                "the worker is writing",
                () -> copy.isDone()
                        || Command.run("ls", "-l", "/proc/" + worker.pid() + "/fd")
                                .out()
                                .contains(folder.toString()));
        worker.kill();
        assertThat(copy).as("the copy, when the worker died").isNotDone();
        copy.join();
        assertThat(sql.rows(ORDERS + catalog + ".main.survivor")).isEqualTo(sql.rows(ORDERS + "(" + rows + ")"));
        worker.restart();
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet_s3", "iceberg_s3"})
    void aCopyToS3OutlivesAWorker(String catalog) throws SQLException {
        String table = catalog + ".main.outliving";
        killWorkerDuring("CREATE TABLE %s AS %s".formatted(table, MANY_ORDERS));

        List<Object> expected = sql.rows(ORDERS + "(" + MANY_ORDERS + ")").getFirst();
        assertThat(otherGateway.rows(ORDERS + table)).containsExactly(expected);
        assertThat(duckDb(ORDERS + dataFiles(catalog, "outliving")))
                .as("what a program sees that reads every file")
                .isEqualTo(expected.toString());
    }

    @Test
    void aMergeChangesARowOfAnIcebergTableOnceAtMost() {
        String table = "iceberg_s3.main.merged_twice";
        sql.execute("CREATE TABLE %s AS SELECT 1 AS k, 10 AS v".formatted(table));
        String merge = """
                MERGE INTO %s t USING (VALUES %s) s(k, step) ON t.k = s.k
                WHEN MATCHED AND step > 0 THEN UPDATE SET v = v + step WHEN MATCHED AND step < 0 THEN UPDATE SET v = 0""";

        assertThatThrownBy(() -> sql.execute(merge.formatted(table, "(1, 5), (1, -1)")))
                .hasMessageContaining("matched more than one source row");
        sql.execute(merge.formatted(table, "(1, 0), (1, 5), (1, 0)"));

        assertThat(sql.column("SELECT v FROM " + table)).containsExactly(15);
        sql.execute("DROP TABLE " + table);
    }

    @Test
    void changesToAnIcebergTableOutliveAWorkerAndAreMadeOnce() {
        String table = "iceberg_s3.main.changing";
        sql.execute("CREATE TABLE %s (orderkey bigint, comment varchar, merges integer)".formatted(table));

        killWorkerDuring("INSERT INTO %s SELECT *, 0 FROM (%s)".formatted(table, MANY_ORDERS));
        killWorkerDuring("""
                MERGE INTO %s t USING (%s) s ON t.orderkey = s.orderkey
                WHEN MATCHED AND s.orderkey %% 10 = 0 THEN UPDATE SET merges = merges + 1""".formatted(table, MANY_ORDERS));

        assertThat(otherGateway.rows(ORDERS + table)).isEqualTo(sql.rows(ORDERS + "(" + MANY_ORDERS + ")"));
        assertThat(otherGateway.column("SELECT DISTINCT merges - if(orderkey % 10 = 0, 1, 0) FROM " + table))
                .containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet_disk", "iceberg_disk"})
    void aCopyWhoseGatewayDiesLeavesNoTableAndCanBeMadeAgain(String catalog) throws SQLException {
        String table = catalog + ".main.orphan";
        String statement = "CREATE TABLE %s AS %s".formatted(table, MANY_ORDERS);
        Path folder = dir.resolve(catalog.replace("_disk", "/orphan"));
        LocalNode gateway = cluster.node(2);
        Sql doomed = cluster.connect(gateway.index());
        var copy = CompletableFuture.runAsync(() -> doomed.execute(statement), Thread::startVirtualThread);
        Await.until("the gateway is writing", () -> copy.isDone() || hasOpen(gateway, folder));
        gateway.kill();
        assertThat(copy).as("the copy, when the gateway died").isNotDone();
        gateway.restart();
        assertThatThrownBy(copy::join).hasCauseInstanceOf(Sql.Failure.class);
        doomed.close();
        Await.until(
                "the other nodes have stopped writing",
                () -> cluster.nodes().stream().noneMatch(node -> hasOpen(node, folder)));

        assertThat(sql.column("SHOW TABLES FROM %s.main".formatted(catalog))).doesNotContain("orphan");
        sql.execute(statement);

        List<Object> expected = sql.rows(ORDERS + "(" + MANY_ORDERS + ")").getFirst();
        assertThat(otherGateway.rows(ORDERS + table)).containsExactly(expected);
        // The files of the dead statement stay beside an Iceberg table, so another program reads those that it names.
        String files = catalog.startsWith("iceberg")
                ? "read_parquet(%s)".formatted(sql.column("SELECT DISTINCT '''' || \"$path\" || '''' FROM " + table))
                : dataFiles(catalog, "orphan");
        assertThat(duckDb(ORDERS + files)).isEqualTo(expected.toString());
    }

    @Test
    void aBucketThatCannotBeUsedGivesOneLineAndChangesNothing() throws IOException {
        fails(
                attachS3("bad", "parquet", "s3://lake/x", "canary-wrong"),
                "Cannot use s3://lake/x: the server answers SignatureDoesNotMatch");
        fails(
                attachS3("bad", "iceberg", "s3://absent", S3Server.SECRET_KEY),
                "Cannot use s3://absent/: the server answers NoSuchBucket");
        fails("CREATE CATALOG bad USING parquet WITH (location = '/no/such')", "There is no folder /no/such");
        fails(
                "CREATE CATALOG bad USING iceberg WITH (\"iceberg.catalog.type\" = 'rest', \"iceberg.rest-catalog.uri\" = 'http://127.0.0.1:1', \"s3.region\" = 'x')",
                "Connection refused");
        sql.execute("CREATE TABLE parquet_s3.main.stranded AS SELECT 1 x");
        s3.kill();
        try {
            fails(attachS3("bad", "parquet", "s3://lake/x", S3Server.SECRET_KEY), "Cannot use s3://lake/x: ");
            fails("CREATE TABLE stranded AS TABLE parquet_s3.main.stranded", "Cannot use s3://lake/parquet: ");
        } finally {
            s3.start();
        }
        assertThat(sql.column("SHOW CATALOGS")).doesNotContain("bad");
        assertThat(sql.column("SHOW TABLES")).doesNotContain("stranded");
    }

    @Test
    void credentialsAreNowhereToBeSeen() {
        String attach = attachS3("hidden", "iceberg", "s3://lake/hidden", S3Server.SECRET_KEY);
        sql.execute(attach);
        fails("EXECUTE IMMEDIATE '" + attach.replace("'", "''") + "'", "already exists");
        fails(attach.replace("WITH", "WHIT"), "Expected WITH");
        fails(attach.replace("hidden", "typo").replace("aws-secret-key", "secret"), "S3 has no property s3.secret");
        fails(
                attach.replace("hidden", "typo").replace("s3.aws-secret-key", "s3.max-connections"),
                "s3.max-connections");
        sql.execute("CREATE TABLE hidden.main.t AS TABLE orders");

        assertThat(sql.rows("SELECT query FROM system.runtime.queries").toString())
                .contains("CREATE CATALOG hidden")
                .doesNotContainIgnoringCase("canary");
        assertThat(Command.run(
                                "grep",
                                "-rliE",
                                "canary(access|/secret|-wrong)",
                                cluster.dir().toString())
                        .out())
                .isEmpty();
    }

    /** Kills the worker once it has read some of the statement's rows, and starts it again when the statement has succeeded. */
    private static void killWorkerDuring(String statement) {
        LocalNode worker = cluster.node(3);
        String rowsRead = """
                SELECT coalesce(sum(t.processed_input_rows), 0)
                FROM system.runtime.tasks t JOIN system.runtime.queries q USING (query_id) JOIN system.runtime.nodes n USING (node_id)
                WHERE q.query = '%s' AND url_extract_port(n.http_uri) = %d""".formatted(statement, worker.port());
        var write = CompletableFuture.runAsync(() -> sql.execute(statement), Thread::startVirtualThread);
        try (Sql watcher = cluster.connect(0)) {
            Await.until("the worker has read rows", () -> write.isDone() || watcher.longValue(rowsRead) > 0);
        }
        worker.kill();
        assertThat(write).as("the write, when the worker died").isNotDone();
        write.join();
        worker.restart();
    }

    private static boolean hasOpen(LocalNode node, Path folder) {
        return Command.run("ls", "-l", "/proc/" + node.pid() + "/fd").out().contains(folder.toString());
    }

    private static String attachS3(String name, String kind, String location, String secretKey) {
        return """
                CREATE CATALOG %s USING %s WITH (location = '%s', "s3.endpoint" = '%s', "s3.aws-access-key" = '%s', "s3.aws-secret-key" = '%s')""".formatted(name, kind, location, s3.endpoint(), S3Server.ACCESS_KEY, secretKey);
    }

    private static String dataFiles(String catalog, String table) {
        Path root = (catalog.endsWith("s3") ? s3.bucket() : dir).resolve(catalog.split("_")[0]);
        return "'" + root.resolve(table) + "/**/*.parquet'";
    }

    /** The first row of the result. */
    private static String duckDb(String query) throws SQLException {
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duck.createStatement()) {
            List<Object> values = new ArrayList<>();
            if (statement.execute(query)) {
                ResultSet row = statement.getResultSet();
                row.next();
                while (values.size() < row.getMetaData().getColumnCount()) {
                    values.add(row.getObject(values.size() + 1));
                }
            }
            return values.toString();
        }
    }

    private static void fails(String statement, String message) {
        assertThatThrownBy(() -> sql.run(statement), statement)
                .as(statement)
                .hasMessageContaining(message)
                .message()
                .hasLineCount(1)
                .doesNotContainIgnoringCase("canary");
    }
}
