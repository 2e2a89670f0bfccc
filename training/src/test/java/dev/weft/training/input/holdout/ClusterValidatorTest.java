package dev.weft.training.input.holdout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.health.Ailment;
import dev.weft.testkit.MemoryCluster;
import org.junit.jupiter.api.Test;

class ClusterValidatorTest {
    @Test
    void sickNodesScoreHeldOutRowsOnlyIfNoNodeIsWell() {
        var cluster = new MemoryCluster();
        try (ClusterNode first = cluster.addNode();
                ClusterNode second = cluster.addNode()) {
            cluster.declare(first.self().id(), Ailment.PAUSES);
            assertThat(ClusterValidator.scoringNodes(first.membership())).containsExactly(second.self());

            cluster.declare(second.self().id(), Ailment.SLOW_LINK);
            assertThat(ClusterValidator.scoringNodes(first.membership())).containsExactly(first.self(), second.self());
        }
    }
}
