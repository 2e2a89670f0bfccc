package dev.weft.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;

final class IdleMemoryTest {
    /** The heap takes 512 MB from the start, and 400 MB are meant for the JVM itself. */
    @Test
    void theSampleDatasTextKeepsToWhatTheNodeHasOutsideItsHeap() {
        try (LocalCluster cluster = LocalCluster.of(1)
                        .threads(1)
                        .memory("1G")
                        .javaOptions("-Xms512m -XX:+AlwaysPreTouch")
                        .start();
                Sql sql = cluster.connect()) {
            long before = cluster.node(0).anonymousBytes();

            sql.value("SELECT count(*) FROM tpch.tiny.nation");

            assertThat((cluster.node(0).anonymousBytes() - before) >> 20)
                    .as("megabytes outside the heap")
                    .isLessThan(1024 - 512 - 400);
        }
    }

    /** Shows in seconds the largest part of what grows in the long night. */
    @Test
    @KnownBug(value = "resident-memory-creeps-through-a-night", failsWith = "megabytes gained")
    void theSameStatementAgainAndAgainTakesAtMostThriceWhatItHolds() {
        try (LocalCluster cluster = LocalCluster.of(1).threads(1).memory("3G").start();
                Sql sql = cluster.connect()) {
            sql.run("SET SESSION query_max_memory_per_node = '100MB'");
            String statement = "SELECT count(DISTINCT sequential_number) FROM TABLE(sequence(1, %d))";
            sql.value(statement.formatted(1000));
            long before = cluster.node(0).residentBytes();
            long peak = before;
            for (int i = 0; i < 15; i++) {
                sql.value(statement.formatted(2_000_000));
                peak = Math.max(peak, cluster.node(0).residentBytes());
            }

            assertThat((peak - before) >> 20).as("megabytes gained").isLessThan(300);
        }
    }
}
