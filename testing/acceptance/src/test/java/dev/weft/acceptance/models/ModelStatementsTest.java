package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.awaitJob;
import static dev.weft.acceptance.models.Models.digest;
import static dev.weft.acceptance.models.Models.latestJob;
import static dev.weft.acceptance.models.Models.number;
import static dev.weft.acceptance.models.Models.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What the scripts under {@code models/} cannot say: timing, several clients, and text that is fed back in. */
final class ModelStatementsTest {
    private static LocalCluster cluster;
    private static Sql sql;

    @BeforeAll
    static void makeTable() {
        cluster = LocalCluster.shared();
        sql = cluster.connectToNewSchema("model_statements");
        sql.execute("""
                CREATE TABLE points AS
                SELECT sin(i) AS x, cos(3 * i) AS y, i % 3 AS class FROM UNNEST(sequence(1, 2000)) t(i)""");
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    private static void create(String model, String options) {
        sql.execute("CREATE MODEL %s WITH (label = 'class', batch_size = 32, %s) AS SELECT * FROM points"
                .formatted(model, options));
    }

    @Test
    void thePrintedDefinitionAndTheLogicalPlanTrainToTheSameBits() {
        create("printed", """
                hidden = ARRAY[23, 9], activation = 'gelu', optimizer = 'momentum', learning_rate = 3e-2, seed = 11,
                weight_decay = 1e-7, dropout = 0.25, class_weights = MAP(ARRAY[0, 2], ARRAY[0.5, 3])""");
        String definition = (String) sql.value("SHOW CREATE MODEL printed");
        String program = (String) sql.value("EXPLAIN (TYPE LOGICAL) TRAIN MODEL printed FOR 20 ITERATIONS");
        assertThat(program).contains("USING RECURSIVE").doesNotContain("hidden =");
        sql.execute(definition.replace("MODEL printed", "MODEL reprinted"));
        sql.execute(program.replace("MODEL printed", "MODEL expanded"));
        assertThat(sql.value("SHOW CREATE MODEL expanded"))
                .isEqualTo(program.replace("MODEL printed", "MODEL expanded"));

        Object fingerprint = row(sql, "TRAIN MODEL printed FOR 20 ITERATIONS").get("fingerprint");
        for (String copy : List.of("reprinted", "expanded")) {
            assertThat(row(sql, "TRAIN MODEL %s FOR 20 ITERATIONS".formatted(copy)))
                    .containsEntry("fingerprint", fingerprint);
            assertThat(digest(sql, copy)).isEqualTo(digest(sql, "printed"));
        }
        assertThat(row(sql, "TRAIN MODEL printed FOR 1 ITERATION").get("fingerprint"))
                .isNotEqualTo(fingerprint);
        assertThat(digest(sql, "printed")).isNotEqualTo(digest(sql, "expanded"));
    }

    @Test
    void aModelWithEmbeddingsIsPrintedInFormsThatTrainToTheSameBits() {
        sql.execute("""
            CREATE MODEL vectors WITH (label = 'class', embed = ARRAY['cell'], hidden = ARRAY[9], clip_norm = 0.1)
            AS SELECT x, CAST(100 * y AS BIGINT) AS cell, CAST(x AS VARCHAR) AS name, class FROM points""");
        String logical = "EXPLAIN (TYPE LOGICAL) TRAIN MODEL vectors";
        List<Object> forms = Stream.of("SHOW CREATE MODEL vectors", logical, logical + " WITH (derived = false)")
                .map(sql::value)
                .toList();
        assertThat((String) forms.get(1)).contains("key_space").doesNotContain("2147483");

        Object fingerprint = row(sql, "TRAIN MODEL vectors FOR 5 ITERATIONS").get("fingerprint");
        for (Object form : forms) {
            sql.execute(((String) form).replace("CREATE MODEL vectors", "CREATE OR REPLACE MODEL vectors_again"));
            assertThat(row(sql, "TRAIN MODEL vectors_again FOR 5 ITERATIONS"))
                    .containsEntry("fingerprint", fingerprint);
        }
    }

    @Test
    void eachWayOfSendingTrainThroughJdbcTrainsOnceAndWaits() throws SQLException {
        create("driven", "hidden = ARRAY[8]");
        String train = "TRAIN MODEL driven FOR 5 ITERATIONS";
        try (Statement statement = sql.connection().createStatement()) {
            statement.execute(train);
        }
        assertThat(sql.longValue("SELECT max(version) FROM driven.versions")).isEqualTo(5);
        try (PreparedStatement statement = sql.connection().prepareStatement(train)) {
            statement.getMetaData();
            statement.execute();
            statement.executeQuery().close();
        }
        assertThat(sql.longValue("SELECT max(version) FROM driven.versions")).isEqualTo(15);
        try (Statement statement = sql.connection().createStatement()) {
            assertThatThrownBy(() -> statement.execute("TRAIN MODEL nobody FOR 5 ITERATIONS"))
                    .hasMessageContaining("does not exist");
        }
        assertThat(row(sql, "EXECUTE IMMEDIATE '" + train + "'"))
                .containsEntry("model", "driven")
                .containsEntry("version", 20L)
                .containsEntry("iterations", 5L)
                .containsEntry("loss", sql.value("SELECT loss FROM driven.history WHERE iteration = 20"));
        assertThat((String) sql.value("EXPLAIN (FORMAT JSON) " + train + " WITH (nodes = 40)"))
                .contains("\"max_fan_in\"");
        assertThat(sql.longValue("SELECT count(*) FROM system.jobs WHERE model = 'driven'"))
                .isEqualTo(4);
    }

    @Test
    void theSameToVersionSentToEveryGatewayIsOneJob() {
        create("raced", "hidden = ARRAY[8]");
        List<CompletableFuture<Map<String, Object>>> answers = Stream.of(0, 1, 2)
                .map(gateway -> CompletableFuture.supplyAsync(
                        () -> {
                            try (Sql client = cluster.connect(gateway)) {
                                return row(client, "TRAIN MODEL raced TO VERSION 200");
                            }
                        },
                        Thread::startVirtualThread))
                .toList();
        assertThat(answers).allSatisfy(answer -> assertThat(answer.join()).containsEntry("version", 200L));
        assertThat(sql.longValue("SELECT count(*) FROM system.jobs WHERE model = 'raced'"))
                .isEqualTo(1);
    }

    @Test
    void aJobOutlivesItsClientAndStopsWithACommit() throws SQLException {
        create("orphan", "hidden = ARRAY[8]");
        try (Sql client = cluster.connect(1);
                Statement statement = client.connection().createStatement()) {
            CompletableFuture<Void> waiting = CompletableFuture.runAsync(
                    () -> assertThatThrownBy(() -> statement
                                    .executeQuery("TRAIN MODEL orphan FOR 1000000000 ITERATIONS")
                                    .next())
                            .isInstanceOf(SQLException.class),
                    Thread::startVirtualThread);
            awaitJob(sql, "orphan", "iterating", job -> number(job, "iteration") > 0);
            statement.cancel();
            waiting.join();
        }
        long whenLeft = number(latestJob(sql, "orphan"), "iteration");
        Map<String, Object> running = awaitJob(
                sql,
                "orphan",
                "further on",
                job -> number(job, "committed_version") > whenLeft && job.get("seconds_left") != null);

        long stoppedAt = number(row(sql, "STOP TRAINING orphan"), "version");
        assertThat(stoppedAt).isGreaterThanOrEqualTo(number(running, "iteration"));
        assertThat(sql.rows("SELECT count(*), max(iteration) FROM orphan.history"))
                .containsExactly(List.of(stoppedAt, stoppedAt));
        assertThat(latestJob(sql, "orphan")).containsEntry("state", "stopped");
    }

    @Test
    void aTimedRunEndsByItself() {
        create("timed", "hidden = ARRAY[8]");
        Map<String, Object> result = row(sql, "TRAIN MODEL timed FOR INTERVAL '1' SECOND");
        assertThat(number(result, "version"))
                .isPositive()
                .isEqualTo(sql.longValue("SELECT max(version) FROM timed.weights"));
        assertThat(latestJob(sql, "timed")).containsEntry("state", "finished");
    }

    @Test
    void theFilesOfVersionsThatAreNotKeptAreDeleted() {
        create("pruned", "hidden = ARRAY[8], keep_versions = 1, keep_jobs = 0");
        String fileOfTheVersion = "SELECT min(file) FROM system.placement WHERE model = 'pruned'";
        sql.run("TRAIN MODEL pruned TO VERSION 1");
        String first = (String) sql.value(fileOfTheVersion);
        assertThat(Copies.of(cluster, first)).hasSize(2);
        sql.run("TRAIN MODEL pruned TO VERSION 2");
        String second = (String) sql.value(fileOfTheVersion);

        Await.until("version 1 to be collected", () -> Copies.of(cluster, first).isEmpty());
        assertThat(Copies.of(cluster, second)).hasSize(2);
        sql.execute("DROP MODEL pruned");
        Await.until(
                "version 2 to be collected", () -> Copies.of(cluster, second).isEmpty());
    }

    @Test
    void onlyTrainRefusesAModelForItsSize() {
        create("vast", "hidden = ARRAY[1000000, 1000000]");
        assertThatThrownBy(() -> sql.run("TRAIN MODEL vast FOR 1 ITERATION"))
                .hasMessageContainingAll("too large", "needs about");
        assertThat(sql.longValue("SELECT count(*) FROM system.jobs WHERE model = 'vast'"))
                .isZero();
        sql.execute("DROP MODEL vast");
    }
}
