package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.awaitJob;
import static dev.weft.acceptance.models.Models.number;
import static dev.weft.acceptance.models.Models.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.acceptance.operations.Pages;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/**
 * A schedule trains a model for seven nights on a growing table. One night's labels are corrupt, someone restores the model
 * the morning after, and on another night a gateway is killed. All the while a client scores with the tag {@code published}.
 */
final class WeekOfNightsTest {
    private static final int ROWS_A_DAY = 4000;
    private static final int CORRUPT_NIGHT = 3;
    private static final int NIGHT_OF_THE_CRASH = 6;

    /** One answer to the client. */
    private record Score(long version, double auc) {}

    private final List<Score> scores = new CopyOnWriteArrayList<>();
    private volatile boolean over;
    private LocalCluster cluster;
    private Sql sql;
    private int ownGateway;

    @Test
    void productionOnlyEverSeesGoodResults() {
        try (var started = LocalCluster.of(4).memory("2G").threads(1).start()) {
            cluster = started;
            ownGateway = (leader(cluster.connect()) + 1) % cluster.gateways();
            sql = cluster.connect(ownGateway);
            sql.execute("CREATE TABLE yardstick AS " + rowsOfDay(0));
            sql.execute("CREATE TABLE trips AS " + rowsOfDay(1));
            sql.execute("""
                    CREATE MODEL late WITH (label = 'late', id = 'id', hidden = ARRAY[16], learning_rate = 0.003, batch_size = 128,
                        holdout = 0.2, keep_versions = 2, publish_margin = 0.05)
                    AS SELECT id, x, z, late FROM trips""");
            List<Long> good = new ArrayList<>(List.of(published(night(1))));
            var client = CompletableFuture.runAsync(this::scoreThroughout, Thread::startVirtualThread);
            try {
                for (int day = 2; day <= 7; day++) {
                    awaitSighting(good.getLast(), client);
                    sql.execute("INSERT INTO trips " + rowsOfDay(day));
                    good.add(
                            day == CORRUPT_NIGHT
                                    ? corruptNightAndRestore(good.getLast(), client)
                                    : published(night(day)));
                }
                awaitSighting(good.getLast(), client);
            } finally {
                over = true;
            }
            client.join();

            assertThat(scores).extracting(Score::version).isSorted();
            assertThat(scores.stream().map(Score::version).distinct()).containsExactlyElementsOf(good);
            double best = bestPossibleAuc();
            assertThat(scores.stream().distinct()).allMatch(score -> score.auc > best - 0.005);
            assertThat(sql.column("SELECT version FROM late.versions"))
                    .as("the kept versions")
                    .containsAll(good.subList(1, good.size()));
        }
    }

    /** Every label is turned over, so that the held-out rows of this night favour the model that it makes. */
    private long corruptNightAndRestore(long published, CompletableFuture<Void> client) {
        sql.execute("UPDATE trips SET late = NOT late");
        Map<String, Object> job = night(CORRUPT_NIGHT);
        assertThat(job).containsEntry("state", "finished").containsEntry("published", false);
        assertThat((String) job.get("not_published_because"))
                .startsWith("On the held-out rows kept with the published version");
        assertThat(sql.doubleValue(
                        "SELECT auc FROM TABLE(evaluate(model => 'late', input => TABLE(yardstick), version => %d))"
                                .formatted(number(job, "committed_version"))))
                .as("the latest version")
                .isLessThan(1 - bestPossibleAuc() + 0.01);

        awaitSighting(published, client);

        awaitAlerts(1);
        sql.execute("UPDATE trips SET late = NOT late");
        sql.execute("ALTER MODEL late RESTORE VERSION 'published'");
        awaitAlerts(0);
        return number(job, "committed_version") + 1;
    }

    private Map<String, Object> night(int day) {
        long jobsBefore = sql.longValue("SELECT count(*) FROM system.jobs");
        scheduleOnce(day == NIGHT_OF_THE_CRASH ? 3000 : 300);
        Await.until("night " + day + " begins", () -> sql.longValue("SELECT count(*) FROM system.jobs") > jobsBefore);
        if (day != NIGHT_OF_THE_CRASH) {
            return awaitJob(sql, "late", "ended", job -> job.get("ended_at") != null);
        }
        int leader = leader(sql);
        LocalNode victim = cluster.node(leader == ownGateway ? (leader + 1) % cluster.gateways() : leader);
        awaitJob(
                sql,
                "late",
                "past a checkpoint",
                job -> number(job, "committed_version") > number(job, "start_version"));
        victim.kill();
        Map<String, Object> job = awaitJob(sql, "late", "ended", row -> row.get("ended_at") != null);
        assertThat(number(job, "attempt")).as("the crash hit the job").isGreaterThan(1);
        victim.start();
        return job;
    }

    /** A time of day that is a moment away. If the statement came too late for it, the run would be tomorrow's. */
    private void scheduleOnce(int iterations) {
        Await.until("the schedule is due today", () -> {
            LocalTime due = LocalTime.now(ZoneOffset.UTC).plusSeconds(2);
            sql.execute(
                    "ALTER MODEL late SET SCHEDULE '%d %d %d * * *' FOR %d ITERATIONS WITH (commit_every = 50, nodes = 4)"
                            .formatted(due.getSecond(), due.getMinute(), due.getHour(), iterations));
            Map<String, Object> schedule = row(sql, "SHOW SCHEDULES");
            return schedule.get("last_run") != null
                    || ((Timestamp) schedule.get("next_run"))
                            .toInstant()
                            .isBefore(Instant.now().plusSeconds(60));
        });
    }

    private static long published(Map<String, Object> job) {
        assertThat(job).containsEntry("not_published_because", null).containsEntry("published", true);
        return number(job, "committed_version");
    }

    /** Any failure ends the client, and so the test. */
    private void scoreThroughout() {
        try (Sql production = cluster.connect(ownGateway)) {
            while (!over) {
                Map<String, Object> row = row(
                        production,
                        "SELECT model_version, auc FROM TABLE(evaluate(model => 'late', input => TABLE(yardstick), tag => 'published'))");
                scores.add(new Score(number(row, "model_version"), (double) row.get("auc")));
            }
        }
    }

    private void awaitSighting(long version, CompletableFuture<Void> client) {
        int seen = scores.size();
        Await.until(
                "the client scores with version " + version,
                () -> client.isDone() || (scores.size() > seen + 1 && scores.getLast().version == version));
        client.getNow(null);
    }

    /** That of the rule by which the trips were made, apart from their luck. */
    private double bestPossibleAuc() {
        return sql.doubleValue("""
   SELECT (sum(place) FILTER (WHERE late) - count_if(late) * (count_if(late) + 1) / 2e0) / count_if(late) / count_if(NOT late)
   FROM (SELECT late, rank() OVER (ORDER BY x + z) AS place FROM yardstick)""");
    }

    private void awaitAlerts(double count) {
        Await.until(
                "the leader's metrics count " + count,
                () -> Pages.metric(cluster.node(leader(sql)), "weft_models_withheld")
                        .equals(List.of(count)));
    }

    private int leader(Sql any) {
        return (int) any.longValue("SELECT CAST(split_part(address, ':', 2) AS bigint) FROM system.nodes WHERE leader")
                - cluster.port();
    }

    /** A trip is late if two of its measures and some luck add up to enough. */
    private static String rowsOfDay(int day) {
        return """
                SELECT id, x, z, x + z + 1.5 * sin(id * 7919e0) > 0 AS late
                FROM (SELECT id, sin(id) AS x, cos(3 * id) AS z FROM UNNEST(sequence(%d, %d)) t(id))""".formatted(day * ROWS_A_DAY + 1, (day + 1) * ROWS_A_DAY);
    }
}
