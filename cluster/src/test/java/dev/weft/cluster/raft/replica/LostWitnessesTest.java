package dev.weft.cluster.raft.replica;

import static com.google.common.base.Preconditions.checkState;
import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.TestCluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.rpc.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

    /** The witnesses hang, so a follower's calls end before the leader has given them up. */
    @Test
    void aFollowerTimesAnOutageOfTheWitnessesAndNamesThem() throws IOException {
        var back = new CompletableFuture<Boolean>();
        try (var gateways = new MemoryGateways(root, 2)) {
            Catalog follower = gateways.catalogs.stream()
                    .filter(one -> !one.isLeader())
                    .findFirst()
                    .orElseThrow();
            gateways.beforeCall = (callee, _) -> checkState(gateways.addresses.contains(callee) || back.join());
            await("a long outage", () -> !succeeds(follower::snapshot) && follower.isInLongOutage());
            assertThatThrownBy(follower::snapshot).hasMessageContaining("the workers at w0:1, w1:1");
            assertThat(CatalogRetries.reasonOf(follower)).contains("the workers at w0:1, w1:1");

            back.complete(true);
            gateways.put("key", "new");
            await("its end", () -> gateways.catalogs.stream().noneMatch(Catalog::isInLongOutage));
        } finally {
            back.complete(true);
        }
    }
}
