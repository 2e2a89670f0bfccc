package dev.weft.acceptance.analysts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** One user tries to fill the catalog with the records of her models. */
final class FullCatalogTest {
    private static final String REFUSAL = "eve owns more of the catalog than is left";

    private static LocalCluster cluster;
    private static Sql eve;
    private static Sql ann;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(2).memory("1G").start();
        eve = Sql.connect(cluster.jdbcUrl(0), "eve");
        ann = Sql.connect(cluster.jdbcUrl(0), "ann");
        ann.execute("CREATE TABLE orders (id bigint)");
    }

    @AfterAll
    static void stop() {
        eve.close();
        ann.close();
        cluster.close();
    }

    @AfterEach
    void othersCanWriteAndSheCanDrop() {
        ann.execute("INSERT INTO orders VALUES 1");
        ann.execute("CREATE OR REPLACE VIEW recent AS SELECT * FROM orders");
        for (Object model : eve.column("SELECT model FROM system.models")) {
            eve.execute("STOP TRAINING " + model);
            eve.execute("DROP MODEL " + model);
        }
    }

    @Test
    void withKeptJobs() {
        create("m", "keep_jobs = 1000", 200_000);
        eve.execute("TRAIN MODEL m TO VERSION 2");

        assertThatThrownBy(() -> IntStream.range(0, 100).forEach(_ -> eve.execute("ALTER MODEL m RESTORE VERSION 2")))
                .hasMessageContaining(REFUSAL);
        assertThatThrownBy(() -> eve.execute("TRAIN MODEL m FOR 1 ITERATIONS")).hasMessageContaining(REFUSAL);
    }

    @Test
    void withTheJobsOfASchedule() {
        create("m", "keep_jobs = 1000", 250_000);
        eve.execute("ALTER MODEL m SET SCHEDULE '* * * * * *' FOR 1 ITERATIONS");

        Await.until(
                "a run is skipped for want of room",
                () -> eve.rows("SHOW SCHEDULES").toString().contains(REFUSAL));
        eve.execute("ALTER MODEL m DROP SCHEDULE");
    }

    /** Each model's checkpoints may take about a third of the catalog, and one user may have half. */
    @Test
    void withTheCheckpointsThatAJobWouldKeep() {
        String allNight = "TRAIN MODEL %s FOR INTERVAL '1' HOUR WITH (commit_every = 1, wait = false)";
        create("other", "keep_versions = 7000", 0);
        create("m", "keep_versions = 7000", 0);
        eve.execute(allNight.formatted("other"));

        assertThatThrownBy(() -> eve.execute(allNight.formatted("m"))).hasMessageContaining(REFUSAL);
        eve.execute("TRAIN MODEL m FOR 20 ITERATIONS WITH (commit_every = 1)");
        assertThat(eve.longValue("SELECT count(*) FROM m.versions")).isGreaterThanOrEqualTo(20);
    }

    @Test
    void withPaddedSchedules() {
        create("m", "seed = 1", 0);

        assertThatThrownBy(() -> IntStream.range(0, 100).forEach(number -> {
                    eve.execute("CREATE MODEL m%d CLONE m".formatted(number));
                    sendLong("ALTER MODEL m%d SET SCHEDULE '0 0 1 1 *%s' FOR 1 ITERATIONS"
                            .formatted(number, " ".repeat(300_000)));
                }))
                .hasMessageContaining(REFUSAL);
    }

    /** A gateway takes only so many long statements of one user at a time. */
    private static void sendLong(String statement) {
        Optional<Sql.Failure> failure = Await.value(
                "the gateway takes a long statement",
                Await.PATIENCE,
                () -> failureOf(statement),
                outcome -> outcome.filter(e -> e.getMessage().contains("Too many long statements"))
                        .isEmpty());
        if (failure.isPresent()) {
            throw failure.get();
        }
    }

    private static Optional<Sql.Failure> failureOf(String statement) {
        try {
            eve.execute(statement);
            return Optional.empty();
        } catch (Sql.Failure e) {
            return Optional.of(e);
        }
    }

    private static void create(String model, String option, int padding) {
        sendLong("""
                CREATE MODEL %s WITH (label = 'y', hidden = ARRAY[2], %s)
                AS SELECT /* %s */ * FROM (VALUES (1e0, true), (2e0, false)) t(x, y)""".formatted(model, option, "x".repeat(padding)));
    }
}
