package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.awaitJob;
import static dev.weft.acceptance.models.Models.number;
import static dev.weft.acceptance.models.Models.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What a job learns of its nodes and links decides where the work goes, and never what comes of it. */
final class MeasuredSpeedsTest {
    private static final Pattern SHIFT = Pattern.compile("shifts its shares from iteration (\\d+)");
    private static final Duration STUTTER = Duration.ofMillis(100);

    /** A frame that has begun keeps its shares. */
    private static final int ITERATIONS_IN_A_FRAME = 4;

    private static LocalCluster cluster;
    private static Sql sql;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(3).gateways(1).memory("2G").threads(1).start();
        sql = cluster.connect(0);
        sql.execute(
                "CREATE TABLE points AS SELECT sin(i) AS x, cos(i) AS y, i % 3 AS kind FROM UNNEST(sequence(1, 5000)) t(i)");
    }

    @AfterAll
    static void stop() {
        sql.close();
        cluster.close();
    }

    @Test
    void tilesLeaveANodeThatTurnsSlowAndTheBitsStayTheSame() {
        String definition = """
                CREATE MODEL %s WITH (label = 'kind', hidden = ARRAY[1024, 1024, 1024, 1024], batch_size = 1024, seed = 3,
                    keep_versions = 1000, geometry = 'block = 32, layout = pipeline, nodes = 3')
                AS SELECT * FROM points""";
        sql.execute(definition.formatted("shifted"));
        sql.run("TRAIN MODEL shifted FOR 1000000 ITERATIONS WITH (wait = false)");
        awaitJob(sql, "shifted", "under way", job -> job.get("iteration") != null && number(job, "iteration") > 0);

        long from = Await.value(
                        "new shares",
                        Await.PATIENCE,
                        () -> {
                            stutter(cluster.node(2));
                            return SHIFT.matcher(cluster.node(0).log())
                                    .results()
                                    .map(shift -> Long.parseLong(shift.group(1)))
                                    .findFirst();
                        },
                        Optional::isPresent)
                .orElseThrow();
        awaitJob(sql, "shifted", "past the shift", job -> number(job, "iteration") > from + ITERATIONS_IN_A_FRAME);
        long version = number(row(sql, "STOP TRAINING shifted"), "version");

        assertThat(tiles(version)).isNotEqualTo(tiles(0));
        sql.execute(definition.formatted("steady"));
        sql.run("TRAIN MODEL steady TO VERSION " + version);
        assertThat(Models.digest(sql, "shifted")).isEqualTo(Models.digest(sql, "steady"));
    }

    @Test
    void aJobThatSendsMuchLeavesTheCostOfAByteForTheNext() {
        sql.execute("""
                CREATE MODEL chatty WITH (label = 'kind', hidden = ARRAY[1024, 1024, 1024], batch_size = 48, optimizer = 'sgd',
                    geometry = 'layout = data, nodes = 3')
                AS SELECT * FROM points""");
        double assumed = planned("flops_per_byte");
        long iterations = (long) (8e9 / planned("network_bytes_per_iteration"));
        sql.run("TRAIN MODEL chatty FOR %d ITERATIONS WITH (commit_every = %d)".formatted(iterations, iterations));

        assertThat(planned("flops_per_byte")).isNotEqualTo(assumed).isBetween(assumed / 2, assumed * 2);
    }

    private static double planned(String figure) {
        Object plan = sql.value("EXPLAIN (FORMAT JSON) TRAIN MODEL chatty FOR 1 ITERATION");
        return sql.doubleValue("SELECT CAST(json_extract('%s', '$.%s') AS DOUBLE)".formatted(plan, figure));
    }

    private static List<List<Object>> tiles(long version) {
        return sql.rows("""
                SELECT layer, row_offset, col_offset, rows, cols FROM system.placement
                WHERE model = 'shifted' AND family = 'weights' AND version = %d ORDER BY 1, 2, 3""".formatted(version));
    }

    /** Halves a node's speed for a few seconds, in pauses too short to make it look dead. */
    private static void stutter(LocalNode node) throws InterruptedException {
        for (int round = 0; round < 10; round++) {
            node.pause();
            Thread.sleep(STUTTER);
            node.resume();
            Thread.sleep(STUTTER);
        }
    }
}
