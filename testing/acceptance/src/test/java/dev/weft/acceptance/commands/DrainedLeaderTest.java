package dev.weft.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.weft.harness.Await;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A gateway that was drained while it was frozen wakes, and an election is arranged which only it can win. */
final class DrainedLeaderTest {
    private static final Duration OUTLASTS_A_RESEND = Duration.ofMillis(1700);
    private static final Duration OUTLASTS_AN_ELECTION = Duration.ofSeconds(6);

    @Test
    void trainingGoesOnAfterALaterElection() throws InterruptedException {
        try (var cluster = LocalCluster.start(3);
                Sql any = cluster.connect(0)) {
            any.execute(
                    "CREATE TABLE e AS SELECT id, signal, label FROM TABLE(generate_examples(rows => 2000, inputs => 8, classes => 3))");
            any.execute("CREATE MODEL m WITH (label = 'label', id = 'id', hidden = ARRAY[16]) AS SELECT * FROM e");
            any.execute("TRAIN MODEL m TO VERSION 5");
            int leader =
                    (int) any.longValue("SELECT CAST(substr(machine, 6) AS bigint) FROM system.nodes WHERE leader");
            int drained = (leader + 1) % 3;
            int other = (leader + 2) % 3;

            cluster.node(drained).pause();
            Await.until(
                    "it has left",
                    () -> Distribution.weft("drain", "--server=" + cluster.server(leader), "--force", "node-" + drained)
                                    .exitCode()
                            == 0);
            cluster.node(drained).resume();
            Await.until(
                    "it has woken",
                    () -> Distribution.weft("status", "--server=" + cluster.server(drained))
                            .err()
                            .contains("it has been drained"));

            // The other follower misses two changes, so that its log is the shortest.
            cluster.node(other).pause();
            for (String schema : List.of("a", "b")) {
                Thread change = Thread.startVirtualThread(() -> Distribution.weft(
                        "sql", "--server=" + cluster.server(leader), "-e", "CREATE SCHEMA " + schema));
                change.join(Duration.ofSeconds(10));
                Thread.sleep(OUTLASTS_A_RESEND);
            }
            cluster.node(leader).pause();
            cluster.node(other).resume();
            Thread.sleep(OUTLASTS_AN_ELECTION);
            cluster.node(leader).resume();

            try (Sql member = cluster.connect(leader)) {
                assertTimeoutPreemptively(Duration.ofMinutes(1), () -> member.execute("TRAIN MODEL m TO VERSION 10"));
                assertThat(member.longValue("SELECT max(version) FROM m.versions"))
                        .isEqualTo(10);
                assertThat(member.column("SELECT machine FROM system.nodes")).doesNotContain("node-" + drained);
            }
        }
    }
}
