package dev.weft.store.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import dev.weft.store.group.GroupSize;
import dev.weft.testkit.MemoryCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class GroupMoverTest {
    private final MemoryCluster cluster = new MemoryCluster();
    private final ClusterNode gateway = cluster.addNode();
    private final String worker = cluster.addNode().self().id();

    /** A round takes seconds, or as long as its gateway is paused, and the node may have been given files since. */
    @Test
    void aDrainThatIsCancelledDuringARoundRemovesNobody() {
        gateway.membership().setState(worker, Member.State.DRAINING);
        Snapshot whileDraining = cluster.catalog().snapshot();
        gateway.membership().setState(worker, Member.State.ACTIVE);

        actOn(whileDraining);
        assertThat(gateway.membership().member(worker)).isPresent();

        gateway.membership().setState(worker, Member.State.DRAINING);
        actOn(cluster.catalog().snapshot());
        assertThat(gateway.membership().member(worker)).isEmpty();
    }

    @Test
    void aDrainedGatewayLeavesByItselfButOnlyWhileItIsDown() {
        String id = "leaver";
        ClusterNode leaver = cluster.start(new Member(
                id, new Address("127.0.0.1", 1), id, "default", true, true, 1, 1L << 30, Member.State.ACTIVE));
        gateway.membership().setState(id, Member.State.DRAINING);
        actOn(cluster.catalog().snapshot());
        assertThat(gateway.membership().member(id)).isPresent();

        leaver.close();
        actOn(cluster.catalog().snapshot());
        assertThat(gateway.membership().member(id)).isEmpty();
    }

    private void actOn(Snapshot snapshot) {
        var horizon = new CollectionHorizon(snapshot.revision(), Set.of(), 0);
        var findings = new MaintenanceFindings(Map.of(), new Reachability(), Map.of(), Set.of());
        new GroupMover(gateway, Runnable::run, Duration.ofMinutes(1), GroupSize.USUAL)
                .act(snapshot, List.of(), horizon, findings);
    }
}
