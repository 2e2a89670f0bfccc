package dev.weft.sql.trino.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.QueryId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class AdmissionTest {
    private final Member self = new MemoryCluster().addNode().self();
    private volatile Optional<Member> leader = Optional.of(self);
    private final Membership membership = Reflection.newProxy(Membership.class, (_, _, _) -> leader);
    private final Admission admission = new Admission(
            Reflection.newProxy(
                    ClusterNode.class, (_, method, _) -> method.getName().equals("self") ? self : membership),
            () -> null,
            new Pace(() -> 0));
    private final List<QueryId> listings =
            IntStream.range(0, 40).mapToObj(number -> new QueryId("q" + number)).toList();

    /** The test makes the sweeper's rounds itself. */
    @BeforeEach
    void stopSweeper() {
        admission.close();
    }

    @Test
    void statementsWaitForASlotThroughAnElectionButNotThroughAnOutage() {
        List<CompletableFuture<?>> turns = listings.stream().map(this::submit).toList();
        sweep(Admission.OUTAGE_ROUNDS);
        leader = Optional.empty();
        sweep(Admission.OUTAGE_ROUNDS - 1);
        leader = Optional.of(self);
        sweep(1);
        leader = Optional.empty();
        sweep(Admission.OUTAGE_ROUNDS - 1);
        assertThat(turns.getLast()).isNotDone();

        sweep(1);

        assertThat(turns).allMatch(CompletableFuture::isDone);
        assertThatThrownBy(() -> admission.throwVerdict(listings.getLast()))
                .hasMessageContaining("The catalog is unavailable");
        // One that has its slot goes on, since it may need no catalog.
        admission.throwVerdict(listings.getFirst());
    }

    private CompletableFuture<?> submit(QueryId id) {
        OpenStatement statement = admission.open("ann", 0);
        admission.chooseLane(statement, "SELECT * FROM a JOIN b USING (id)", 0);
        admission.register(statement, id);
        return admission.submit(id);
    }

    private void sweep(int rounds) {
        for (int round = 0; round < rounds; round++) {
            listings.forEach(admission::heardFrom);
            admission.sweep();
        }
    }
}
