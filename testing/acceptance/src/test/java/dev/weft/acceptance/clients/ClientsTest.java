package dev.weft.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Trino's own clients, unchanged, each create, train, read and score a model. */
final class ClientsTest {
    private static final String SCHEMA = "clients";
    private static final String CREATE = """
            CREATE MODEL sides WITH (label = 'side', hidden = ARRAY[8], learning_rate = 0.05) AS SELECT x, side FROM points""";
    private static final String TRAIN = "TRAIN MODEL sides FOR 40 ITERATIONS";
    private static final List<String> SESSION = List.of(
            CREATE,
            TRAIN,
            "SELECT layer, matrix_rows(block), matrix_cols(block) FROM sides.weights ORDER BY layer",
            "SELECT block FROM sides.biases WHERE layer = 2",
            "SELECT x, prediction FROM TABLE(predict('sides', TABLE(SELECT * FROM (VALUES -70, 70) t(x)))) ORDER BY x");

    private static LocalCluster cluster;
    private static Sql sql;

    @BeforeAll
    static void makeATable() {
        cluster = LocalCluster.shared();
        sql = cluster.connectToNewSchema(SCHEMA);
        sql.execute(
                "CREATE TABLE points AS SELECT x, if(x < 0, 'left', 'right') AS side FROM UNNEST(sequence(-99, 99)) t(x)");
    }

    @AfterEach
    void dropTheModel() {
        sql.execute("DROP MODEL IF EXISTS sides");
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    @Test
    void theTrinoCli() {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        assertTranscript(Command.run(
                java,
                "-jar",
                Path.of("target/clients/trino-cli-executable.jar").toString(),
                "--server=" + cluster.server(1),
                "--catalog=weft",
                "--schema=" + SCHEMA,
                "--output-format=TSV",
                "--execute=" + String.join(";", SESSION)));
    }

    @Test
    void theNpmClient() {
        assertTranscript(npmClient(SESSION));
    }

    @Test
    void theNpmClientGetsTheRowsOfRepeatedQueriesAndLookups() {
        List<String> statements = new ArrayList<>();
        List<String> rows = new ArrayList<>();
        for (int x = 1; x <= 5; x++) {
            statements.addAll(List.of("SELECT min(x) FROM points", "SELECT x, side FROM points WHERE x = " + x));
            rows.addAll(List.of("-99", x + "\tright"));
        }
        assertThat(npmClient(statements).orThrow().out().lines()).containsExactlyElementsOf(rows);
    }

    @Test
    void theConsoleKeepsItsSettingsAndPreparedStatements() {
        Path root = Distribution.sourceRoot();
        Command console = Command.run(
                List.of(
                        "node",
                        root.resolve("testing/acceptance/src/test/node/console-sql.mjs")
                                .toString(),
                        root.resolve("server/src/main/resources/dev/weft/server/console/client.js")
                                .toString(),
                        cluster.server(2).toString(),
                        "SET TIME ZONE 'Asia/Tokyo'",
                        "PREPARE zone FROM SELECT concat(current_timezone(), ', ', ?)",
                        "PREPARE other FROM SELECT 2",
                        "EXECUTE zone USING 'a=b'",
                        "DEALLOCATE PREPARE other",
                        "EXECUTE other"),
                Map.of("no_proxy", "*"));
        assertThat(console.orThrow().out().lines())
                .containsExactly(
                        "done", "done", "done", "Asia/Tokyo, a=b", "done", "Prepared statement not found: other");
    }

    @Test
    void jdbcWithExecuteUpdate() throws SQLException {
        try (Connection updating = DriverManager.getConnection(cluster.jdbcUrl(0), "test", null);
                Statement statement = updating.createStatement();
                PreparedStatement train = updating.prepareStatement(TRAIN)) {
            updating.setSchema(SCHEMA);
            assertThat(statement.executeUpdate(CREATE)).isZero();
            assertThat(statement.executeUpdate(TRAIN)).isZero();
            assertThat(train.getParameterMetaData().getParameterCount()).isZero();
            assertThat(train.getMetaData().getColumnName(2)).isEqualTo("version");
            assertThat(train.executeUpdate()).isZero();
            assertThat(values(statement.executeQuery("SELECT max(version) AS latest FROM sides.versions"), "latest"))
                    .containsExactly("80");
            assertThat(values(statement.executeQuery("SHOW MODELS"), "model")).contains("sides");
            assertThatThrownBy(() -> statement.executeUpdate(CREATE))
                    .hasMessageContaining("Model 'sides' already exists");
        }
    }

    /** The engine starts to analyse a statement before it lists it, and on a busy gateway the analysis can come first. */
    @Test
    void jdbcDescribesATrainingOnABusyGateway() throws Exception {
        Callable<Integer> describe = () -> {
            int parameters = 0;
            try (Connection own = DriverManager.getConnection(cluster.jdbcUrl(0), "test", null);
                    PreparedStatement train = own.prepareStatement(TRAIN)) {
                for (int round = 0; round < 60; round++) {
                    parameters += train.getParameterMetaData().getParameterCount();
                }
            }
            return parameters;
        };
        try (var clients = Executors.newCachedThreadPool()) {
            for (var described : clients.invokeAll(Collections.nCopies(4, describe))) {
                assertThat(described.get()).isZero();
            }
        }
    }

    @Test
    void jdbcRefusesExecuteQueryOfATrainingAsOfAnyUpdateOnceItHasRun() throws SQLException {
        try (Connection updating = DriverManager.getConnection(cluster.jdbcUrl(0), "test", null);
                Statement statement = updating.createStatement()) {
            updating.setSchema(SCHEMA);
            for (String update :
                    List.of("CREATE TABLE asked (n bigint)", "INSERT INTO asked VALUES 7", CREATE, TRAIN)) {
                assertThatThrownBy(() -> statement.executeQuery(update)).hasMessageContaining("is not a query");
            }
            assertThat(values(statement.executeQuery("SELECT n FROM asked"), "n"))
                    .containsExactly("7");
            assertThat(values(statement.executeQuery("SELECT max(version) AS latest FROM sides.versions"), "latest"))
                    .containsExactly("40");
            statement.execute("DROP TABLE asked");
        }
    }

    @Test
    void jdbcWithPreparedStatementsAndMetadata() throws SQLException {
        Connection connection = sql.connection();
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO points VALUES (?, ?)");
                PreparedStatement create = connection.prepareStatement(CREATE);
                PreparedStatement train = connection.prepareStatement(TRAIN);
                PreparedStatement read =
                        connection.prepareStatement("SELECT block FROM sides.weights WHERE layer = ?");
                PreparedStatement score = connection.prepareStatement(
                        "WITH one AS (SELECT ? AS x) SELECT prediction FROM TABLE(predict(?, TABLE(one)))")) {
            insert.setLong(1, 100);
            insert.setString(2, "right");
            insert.addBatch();
            assertThat(insert.executeBatch()).containsExactly(1);
            assertThat(values(create.executeQuery(), "column_name")).containsExactly("x", "side");
            assertThat(train.getMetaData().getColumnName(2)).isEqualTo("version");
            assertThat(values(train.executeQuery(), "version")).containsExactly("40");
            assertThat(values(train.executeQuery(), "version")).containsExactly("80");

            read.setInt(1, 2);
            ResultSet blocks = read.executeQuery();
            assertThat(blocks.next()).isTrue();
            assertThat((byte[]) blocks.getObject("block")).hasSize(12 + 8 * 2 * Float.BYTES);

            score.setString(2, "sides");
            score.setInt(1, -70);
            assertThat(values(score.executeQuery(), "prediction")).containsExactly("left");
            score.setInt(1, 70);
            assertThat(values(score.executeQuery(), "prediction")).containsExactly("right");
            assertThatThrownBy(create::executeQuery).hasMessageContaining("Model 'sides' already exists");
        }

        DatabaseMetaData metadata = connection.getMetaData();
        assertThat(values(metadata.getCatalogs(), "TABLE_CAT")).contains("weft", "tpch");
        assertThat(values(metadata.getSchemas("weft", null), "TABLE_SCHEM"))
                .contains("main", SCHEMA, "sides", "system");
        assertThat(values(metadata.getTables("weft", "sides", "%", null), "TABLE_NAME"))
                .contains("weights", "biases", "versions", "history", "inputs");
        assertThat(values(metadata.getColumns("weft", SCHEMA, "points", "%"), "TYPE_NAME"))
                .containsExactly("bigint", "varchar(5)");
        assertThat(values(metadata.getColumns("weft", null, "%", "block"), "TYPE_NAME"))
                .containsOnly("matrix");
        assertThat(values(metadata.getTypeInfo(), "TYPE_NAME")).contains("matrix");
    }

    private static Command npmClient(List<String> statements) {
        Path folder = Distribution.sourceRoot().resolve("testing/acceptance/src/test/node");
        Stream<String> start = Stream.of(
                "node",
                folder.resolve("run-sql.js").toString(),
                cluster.server(2).toString(),
                SCHEMA);
        return Command.run(Stream.concat(start, statements.stream()).toList(), Map.of("no_proxy", "*"));
    }

    private static void assertTranscript(Command client) {
        assertThat(client.orThrow().out())
                .contains("sides\t40\t40\t")
                .contains((String) sql.value("SELECT fingerprint FROM sides.versions WHERE version = 40"))
                .contains("\n1\t1\t8\n2\t8\t2\n")
                .endsWith("\n-70\tleft\n70\tright\n");
    }

    private static List<String> values(ResultSet rows, String column) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(column));
        }
        return values;
    }
}
