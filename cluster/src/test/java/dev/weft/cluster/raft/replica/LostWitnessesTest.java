package dev.weft.cluster.raft.replica;

import static com.google.common.base.Preconditions.checkState;
import static dev.weft.cluster.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.rpc.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
final class LostWitnessesTest {
    @TempDir
    Path root;

    /** A worker that has restarted answers as a witness before it sends heartbeats. */
    @Test
    void aLeaderThatTakesLivingWitnessesForDeadSeatsNoDeadOnesInTheirPlace() throws IOException {
        try (var gateways = new MemoryGateways(root, 5)) {
            List<Address> dead =
                    gateways.workers.stream().limit(2).map(Member::address).toList();
            AtomicInteger enrolments = new AtomicInteger();
            gateways.beforeCall = (callee, endpoint) -> {
                checkState(!dead.contains(callee));
                enrolments.addAndGet(endpoint.equals("witness.enrol") && gateways.alive.size() == 1 ? 1 : 0);
            };
            gateways.alive = gateways.workers.subList(4, 5);
            await("the leader to try", () -> enrolments.get() > 1);
            gateways.put("key", "new");

            gateways.alive = gateways.workers.subList(2, 5);
            await("a smaller panel", () -> gateways.panel().seats().size() == 3);
            assertThat(gateways.panel().seats()).extracting(Panel.Seat::address).doesNotContainAnyElementsOf(dead);
        }
    }
}
