package dev.weft.acceptance.operations;

import static dev.weft.acceptance.operations.Pages.metric;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.FanOut;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What must go on by itself while gateways fail and are restarted. The tests share three nodes. */
final class UnattendedTest {
    private static final String MODEL =
            "CREATE MODEL %s WITH (label = 'label', id = 'id', hidden = ARRAY[64, 32], learning_rate = 0.003, batch_size = 48, dropout = 0.1 %s) AS SELECT * FROM examples";

    private static LocalCluster cluster;

    private LocalNode leader;
    /** A session with a gateway that does not lead. */
    private Sql sql;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.start(3);
        try (Sql sql = cluster.connect()) {
            sql.execute(
                    "CREATE TABLE examples AS SELECT id, signal, label FROM TABLE(generate_examples(rows => 1000, inputs => 16, classes => 3))");
        }
    }

    @BeforeEach
    void findTheLeader() {
        cluster.nodes().forEach(Pages::awaitReady);
        leader = Await.value("a gateway leads", () -> {
            for (LocalNode node : cluster.nodes()) {
                if (metric(node, "weft_leader").equals(List.of(1.0))) {
                    return node;
                }
            }
            throw new IllegalStateException("None does");
        });
        sql = cluster.connect((leader.index() + 1) % 3);
    }

    @AfterEach
    void disconnect() {
        sql.close();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** The old leader wakes believing that it leads and that the run is due, when the run has already ended. */
    @Test
    void aScheduleFiresOnceThoughItsLeaderSleepsThroughIt() {
        sql.execute(MODEL.formatted("nightly", ""));
        sql.execute(MODEL.formatted("often", ""));
        sql.execute("ALTER MODEL often SET SCHEDULE '* * * * * *' FOR 7 ITERATIONS");
        ZonedDateTime due = ZonedDateTime.now(ZoneId.of("Asia/Tokyo")).plusSeconds(4);
        sql.execute("ALTER MODEL nightly SET SCHEDULE '%d %d %d * * *' AT TIME ZONE 'Asia/Tokyo' FOR 25 ITERATIONS"
                .formatted(due.getSecond(), due.getMinute(), due.getHour()));
        leader.pause();
        Await.until("the run has ended", () -> jobs("nightly", "state").equals(List.of("finished")));
        leader.resume();
        Pages.awaitReady(leader);

        int before = jobs("often", "job_id").size();
        Await.until("the schedules go on", () -> jobs("often", "job_id").size() >= before + 2);
        sql.execute("ALTER MODEL often DROP SCHEDULE");
        Await.until(
                "the last run has ended", () -> jobs("often", "state").stream().allMatch("finished"::equals));

        assertThat(jobs("nightly", "committed_version")).containsExactly(25L);
        List<Object> times = jobs("often", "query_id");
        assertThat(times).doesNotHaveDuplicates();
        assertThat(sql.longValue("SELECT max(version) FROM often.versions")).isEqualTo(7L * times.size());
        assertThat(sql.rows("SHOW SCHEDULES"))
                .singleElement()
                .satisfies(schedule -> assertThat(schedule)
                        .startsWith("nightly")
                        .contains("FOR 25 ITERATIONS", jobs("nightly", "job_id").getFirst()));
        sql.execute("DROP MODEL nightly");
        assertThat(sql.rows("SHOW SCHEDULES")).isEmpty();
    }

    @Test
    void earlyStoppingStopsAtTheSameBitsWhenTheLeaderIsKilled() {
        String options = ", holdout = 0.2, validate_every = 50, patience = 6";
        sql.execute(MODEL.formatted("calm", options));
        sql.execute(MODEL.formatted("shaken", options));
        sql.execute("TRAIN MODEL calm TO VERSION 100000");
        long best = sql.longValue("SELECT max_by(best_version, version) FROM calm.versions");

        // With one setback behind it, so that the next leader must go on counting.
        sql.execute("TRAIN MODEL shaken TO VERSION " + (best + 50));
        sql.execute("TRAIN MODEL shaken TO VERSION 100000 WITH (wait = false, nodes = 3, commit_every = 1)");
        Await.until("it is under way", () -> committed("shaken") > best + 50);
        leader.kill();
        leader.start();
        Await.until("it has stopped", () -> jobs("shaken", "state").getLast().equals("finished"));

        assertThat((Long) jobs("shaken", "attempt").getLast()).isGreaterThan(1);
        assertThat(committed("shaken"))
                .as("the stop, and the restore of the best")
                .isEqualTo(best + 6 * 50 + 1);
        assertSameBits("shaken", "calm");
    }

    @Test
    void aRollingRestartDuringTrainingChangesNoBit() throws Exception {
        sql.execute(MODEL.formatted("rolled", ""));
        sql.execute("TRAIN MODEL rolled FOR INTERVAL '1' HOUR WITH (wait = false, nodes = 3, commit_every = 2)");
        Await.until("it is under way", () -> committed("rolled") > 0);
        assertThat(metric(leader, "weft_job_committed_version")).singleElement().matches(version -> version >= 0);

        for (LocalNode node : cluster.nodes()) {
            sql.close();
            sql = cluster.connect((node.index() + 1) % 3);
            node.stop();
            long before = committed("rolled");
            node.start();
            Await.until(
                    "it is seen to be starting",
                    () -> sql.longValue("SELECT count_if(alive AND NOT serving) FROM system.nodes") > 0);
            Await.until("training goes on", () -> committed("rolled") > before);
            Pages.awaitReady(node);
        }

        Await.until("all serve", () -> sql.longValue("SELECT count_if(serving) FROM system.nodes") == 3);
        sql.execute("STOP TRAINING rolled");
        assertThat((Long) jobs("rolled", "attempt").getLast()).isGreaterThan(1);
        sql.execute(MODEL.formatted("steady", ""));
        sql.execute("TRAIN MODEL steady TO VERSION " + committed("rolled"));
        assertSameBits("rolled", "steady");
    }

    @Test
    void aGatewayWithoutAMajorityIsAliveButNotReady() throws Exception {
        Await.until(
                "the leader reports on all",
                () -> metric(leader, "weft_member_up").equals(List.of(1.0, 1.0, 1.0))
                        && metric(leader, "weft_files_bytes").getFirst() > 0);
        LocalNode follower = cluster.node((leader.index() + 1) % 3);
        assertThat(metric(follower, "weft_member_up")).isEmpty();

        List<LocalNode> others = cluster.nodes().stream()
                .filter(node -> node.index() != follower.index())
                .toList();
        others.forEach(LocalNode::pause);
        try {
            Await.until("it is not ready", () -> Pages.get(follower, "/ready").statusCode() == 503);
            assertThat(Pages.get(follower, "/health").statusCode()).isEqualTo(200);
            assertThat(metric(follower, "jvm_memory_used_bytes")).isNotEmpty();
            assertThat(metric(follower, "weft_model_memory_bytes")).hasSize(4);
        } finally {
            others.forEach(LocalNode::resume);
        }
    }

    /** Trino restarts a listing that fails, and looks at the attached catalogs many times for it. */
    @Test
    void withoutAMajorityListingsFailWithinTheDocumentedTimeAndJobsAreStillShown() {
        LocalNode follower = cluster.node((leader.index() + 1) % 3);
        List<String> listings =
                List.of("SHOW SCHEMAS", "SELECT * FROM system.jdbc.tables", "SELECT * FROM system.jdbc.columns");
        listings.forEach(sql::rows);
        List<LocalNode> others = cluster.nodes().stream()
                .filter(node -> node.index() != follower.index())
                .toList();
        others.forEach(LocalNode::pause);
        try {
            Await.until("it is not ready", () -> Pages.get(follower, "/ready").statusCode() == 503);
            long began = System.nanoTime();
            FanOut.run(listings, listing -> {
                try (Sql session = cluster.connect(follower.index())) {
                    assertThatThrownBy(() -> session.rows(listing)).hasMessageContaining("The catalog is unavailable");
                }
            });
            assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(Duration.ofSeconds(40));
            // The majority may have attached or dropped a catalog meanwhile.
            for (String statement : List.of("SHOW CATALOGS", "SELECT * FROM lake.sales.orders")) {
                assertThatThrownBy(() -> sql.rows(statement)).hasMessageContaining("The catalog is unavailable");
            }
            assertThat(sql.rows("SELECT count(*) FROM system.jobs")).hasSize(1);
        } finally {
            others.forEach(LocalNode::resume);
        }
    }

    private List<Object> jobs(String model, String column) {
        return sql.column("SELECT %s FROM system.jobs WHERE model = '%s' ORDER BY job_id".formatted(column, model));
    }

    private long committed(String model) {
        return Await.value("the version is known", () ->
                (Long) Objects.requireNonNull(jobs(model, "committed_version").getLast()));
    }

    private void assertSameBits(String model, String reference) {
        for (String query : List.of(
                "SELECT max(version), max_by(fingerprint, version) FROM %s.versions",
                "SELECT to_hex(checksum((layer, row_offset, col_offset, to_array(block)))) FROM %s.weights",
                "SELECT iteration, loss, holdout_loss FROM %s.history ORDER BY 1")) {
            assertThat(sql.rows(query.formatted(model))).isEqualTo(sql.rows(query.formatted(reference)));
        }
    }
}
