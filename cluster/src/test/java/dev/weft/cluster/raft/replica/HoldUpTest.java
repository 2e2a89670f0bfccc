package dev.weft.cluster.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.rpc.Address;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class HoldUpTest {
    private final HoldUp holdUp = new HoldUp();

    @Test
    void aForkNamesThoseWhoCouldSettleItAndAdvisesToWaitForThem() {
        holdUp.byForkWith(List.of(at("g1")), List.of(at("g2"), at("a")));
        assertThat(error()).contains("at a:1, g2:1 are absent", "Wait for them", "Only if they will never return");
    }

    @Test
    void withNobodyAbsentItAdvisesARecovery() {
        holdUp.byKnowledgeOf(List.of(seat("a")), List.of());
        assertThat(error()).endsWith("run 'weft recover'").doesNotContain("are absent", "Wait for");
    }

    @Test
    void gatewaysThatLackAChangeAreToldOfTheirNewerDisksBeforeARecovery() {
        for (List<Address> absent : List.of(List.<Address>of(), List.of(at("b")))) {
            holdUp.byKnowledgeOf(List.of(seat("a")), absent);
            assertThat(error()).containsSubsequence("newer disks", "'weft recover'");
        }
    }

    @Test
    void aSilentWitnessIsNotAwaitedIfItsPanelHasAMajority() {
        var before = new Panel(1, Set.of(seat("a"), seat("b"), seat("c")), Set.of());
        var after = new Panel(1, Set.of(seat("c"), seat("d"), seat("e")), Set.of());
        var quorum = new Quorum(new Voters(Set.of(at("g1")), Set.of()), List.of(before, after));
        assertThat(quorum.awaited(Set.of(seat("a"), seat("d"), seat("e")), Set.of(seat("b"), seat("c"))::contains))
                .containsExactlyInAnyOrder(seat("d"), seat("e"));
    }

    private String error() {
        return holdUp.failure().orElseThrow().getMessage();
    }

    private static Seat seat(String host) {
        return new Seat(host, at(host), 1);
    }

    private static Address at(String host) {
        return new Address(host, 1);
    }
}
