package dev.weft.training.input.holdout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Sets;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.testkit.MemoryCluster;
import dev.weft.training.job.control.Diagnosis;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CheckDealerTest {
    @Test
    void sickNodesScoreHeldOutRowsOnlyIfNoNodeIsWell() {
        var cluster = new MemoryCluster();
        try (ClusterNode first = cluster.addNode();
                ClusterNode second = cluster.addNode()) {
            cluster.declare(first.self().id(), Ailment.PAUSES);
            assertThat(CheckDealer.scoringNodes(first.membership())).containsExactly(second.self());

            cluster.declare(second.self().id(), Ailment.SLOW_LINK);
            assertThat(CheckDealer.scoringNodes(first.membership())).containsExactly(first.self(), second.self());
        }
    }

    @Test
    void aNodeThatOtherJobsHaveFilledIsPassedOver() {
        var cluster = new MemoryCluster();
        try (ClusterNode first = cluster.addNode();
                ClusterNode second = cluster.addNode()) {
            var dealer = new CheckDealer(first.membership());
            Set<Member> full = Sets.newCopyOnWriteArraySet(List.of(first.self()));
            List<Integer> scored = new CopyOnWriteArrayList<>();
            var refusals = new AtomicInteger();
            Runnable check = () -> dealer.deal(List.of(1, 2), (node, file) -> {
                if (full.contains(node.orElseThrow())) {
                    refusals.incrementAndGet();
                    throw RemoteFailure.of(new CheckDealer.NodeIsFull(new IllegalStateException("no memory")));
                }
                scored.add(file);
            });
            check.run();
            check.run();
            assertThat(scored).containsExactlyInAnyOrder(1, 2, 1, 2);
            assertThat(refusals).hasValue(1);

            full.add(second.self());
            assertThat(Diagnosis.of(catchThrowable(check::run)))
                    .isEqualTo(new Diagnosis(Diagnosis.Outlook.PASSING, "no memory"));
            full.remove(first.self());
            check.run();
            assertThat(scored).hasSize(6);
        }
    }
}
