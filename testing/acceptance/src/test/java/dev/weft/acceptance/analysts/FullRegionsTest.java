package dev.weft.acceptance.analysts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node with more than two cores has the collector G1, whose heap can run out of regions while it has bytes to spare. */
final class FullRegionsTest {
    @Test
    void statesThatLeaveAPartOfEachRegionUnusedFailAlone() {
        String histograms =
                "SELECT count(h) FROM (SELECT numeric_histogram(%d, orderkey) h FROM tpch.tiny.orders GROUP BY custkey)";
        try (LocalCluster cluster = LocalCluster.of(1)
                        .threads(1)
                        .memory("1536M")
                        .javaOptions("-XX:+UseG1GC -XX:G1HeapRegionSize=8m")
                        .start();
                Sql sql = cluster.connect()) {
            // Each state has two arrays, of 0.8, 2.4 and 2.8 MB.
            for (int buckets : List.of(100_000, 300_000, 350_000)) {
                assertThatThrownBy(() -> sql.rows(histograms.formatted(buckets)))
                        .hasMessageContaining("memory limit");
                assertThat(sql.longValue(histograms.formatted(100))).isEqualTo(1000);
            }
        }
    }
}
