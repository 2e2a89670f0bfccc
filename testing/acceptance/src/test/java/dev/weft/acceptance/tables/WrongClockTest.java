package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** One gateway of three, on encrypted links, whose clock is behind. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class WrongClockTest {
    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        assumeTrue(
                Command.run(List.of("date", "+%Y"), clockAt("@2010-06-01 00:00:00"))
                        .out()
                        .startsWith("2010"),
                "This needs libfaketime");
        cluster = LocalCluster.of(3)
                .gateways(3)
                .memory("1G")
                .options("--retention", "1d", "--encrypt")
                .start();
    }

    @AfterAll
    static void stop() {
        Optional.ofNullable(cluster).ifPresent(LocalCluster::close);
    }

    @Test
    @Order(1)
    void itsChangesAndJobsAreDatedByTheOthers() {
        restartWithClockAt("-2d");
        try (Sql right = cluster.connect(0);
                Sql wrong = cluster.connect(2)) {
            right.execute("CREATE TABLE carriers AS SELECT 5 rating");
            Object before = right.column("SELECT to_iso8601(now())").getFirst();

            wrong.execute("UPDATE carriers SET rating = 0");
            wrong.execute("DROP TABLE carriers");
            right.execute("UNDROP TABLE carriers");

            String rating = "SELECT rating FROM carriers FOR TIMESTAMP AS OF ";
            assertThat(right.longValue(rating + "from_iso8601_timestamp('%s')".formatted(before)))
                    .isEqualTo(5);
            assertThat(right.longValue(rating + "now() - INTERVAL '0.001' SECOND"))
                    .isZero();
            assertThat(wrong.longValue(rating + "from_iso8601_timestamp('%s')".formatted(before)))
                    .isEqualTo(5);
            assertThatThrownBy(() -> wrong.longValue(rating + "now() + INTERVAL '49' HOUR"))
                    .hasMessageContaining("is not in the past");

            right.execute("CREATE TABLE examples AS SELECT sin(n) x, sin(n) > 0 y FROM UNNEST(sequence(1, 300)) t(n)");
            right.execute("CREATE MODEL m WITH (label = 'y', hidden = ARRAY[8]) AS SELECT * FROM examples");
            wrong.rows("TRAIN MODEL m FOR INTERVAL '1' HOUR WITH (wait = false)");
            assertThat(
                            right.longValue(
                                    "SELECT count(*) FROM system.jobs WHERE ended_at IS NULL AND started_at > now() - INTERVAL '1' HOUR"))
                    .isOne();
            right.run("STOP TRAINING m");
        }
    }

    @Test
    @Order(2)
    void itsJobsReadTheRowsOfTheOthersDate() {
        try (Sql right = cluster.connect(0);
                Sql wrong = cluster.connect(2)) {
            right.execute("""
                    CREATE TABLE dated AS SELECT now() - INTERVAL '12' HOUR * n seen, sin(n) x, sin(n) > 0 y
                    FROM UNNEST(sequence(1, 300)) t(n)""");

            wrong.execute("CREATE MODEL past WITH (label = 'y') AS SELECT x, y FROM dated WHERE seen < now()");
            wrong.run("TRAIN MODEL past TO VERSION 2");

            assertThat(right.longValue("SELECT rows_fitted FROM system.models WHERE model = 'past'"))
                    .isEqualTo(300);
            assertThat(wrong.longValue("SELECT source_rows FROM system.jobs WHERE model = 'past'"))
                    .isEqualTo(300);
        }
    }

    @Test
    @Order(3)
    void itJoinsEvenBeforeTheCertificatesFirstDay() {
        restartWithClockAt("@2010-06-01 00:00:00");
        try (Sql wrong = cluster.connect(2)) {
            assertThat(wrong.longValue("SELECT year(now())")).isEqualTo(2010);
        }
    }

    @Test
    @Order(4)
    void itsStatementsThenStillRunOnTheOtherNodes() {
        try (Sql wrong = cluster.connect(2)) {
            assertThatCode(() -> {
                        wrong.execute("CREATE TABLE counts AS SELECT n FROM TABLE(sequence(1, 100000)) t(n)");
                        for (int round = 0; round < 5; round++) {
                            wrong.execute("UPDATE counts SET n = n + 1");
                        }
                    })
                    .as("work on clocks that are years apart")
                    .doesNotThrowAnyException();
        }
    }

    private static void restartWithClockAt(String time) {
        cluster.node(2).kill();
        cluster.node(2).start(clockAt(time));
        Await.until("it serves", () -> {
            try (Sql sql = cluster.connect(2)) {
                return sql.longValue("SELECT count_if(serving) FROM system.nodes") == 3;
            }
        });
    }

    private static Map<String, String> clockAt(String time) {
        return Map.of(
                "LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1",
                "FAKETIME", time,
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                "NO_FAKE_STAT", "1");
    }
}
