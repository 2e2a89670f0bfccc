package dev.weft.cluster.raft.panel;

import static java.util.stream.Collectors.toUnmodifiableSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Quorum.Word;
import dev.weft.cluster.rpc.Address;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts out that the nodes which vouch for a restart share one with every quorum, also while a vote passes to a newcomer. */
final class GuardsTest {
    @ParameterizedTest
    @CsvSource({"3, 0", "3, 1", "3, 2", "3, 3", "5, 0", "5, 1", "5, 2", "5, 3"})
    void noQuorumAvoidsTheGuards(int gateways, int workers) {
        Voters before = new Voters(addresses(0, gateways), Set.of());
        Voters after = new Voters(addresses(1, gateways + 1), Set.of());
        Voters during = new Voters(after.current(), before.current());
        Set<Seat> seats = IntStream.range(0, workers)
                .mapToObj(number -> new Seat("w" + number, new Address("w" + number, 1), number))
                .collect(toUnmodifiableSet());
        for (Panel panel : panelsOf(seats, before)) {
            for (Voters voters : List.of(before, during, after)) {
                assertThatGuardsMeetQuorums(panel, voters, voters);
            }
            // Voters count from the moment that they are in a log, so the guards may be one step behind or ahead.
            assertThatGuardsMeetQuorums(panel, before, during);
            assertThatGuardsMeetQuorums(panel, after, during);
        }
    }

    private static Set<Panel> panelsOf(Set<Seat> seats, Voters voters) {
        return Sets.powerSet(seats).stream()
                .flatMap(living -> Sets.powerSet(voters.all()).stream()
                        .map(present -> Panel.of(1, seats, living, voters, present)))
                .collect(toUnmodifiableSet());
    }

    private static void assertThatGuardsMeetQuorums(Panel panel, Voters ofGuards, Voters ofLeader) {
        Quorum quorum = new Quorum(ofLeader, List.of(panel));
        List<Nodes> quorums = Nodes.allOf(ofLeader, panel)
                .filter(some -> quorum.isMet(
                        some.gateways,
                        Maps.asMap(panel.seats(), seat -> some.seats.contains(seat) ? Word.AGREES : Word.SILENT)))
                .toList();
        List<Nodes> guards = Nodes.allOf(ofGuards, panel)
                .filter(some -> !some.gateways.isEmpty()
                        && panel.isGuardedBy(some.gateways, ofGuards.all().size(), some.seats::contains))
                .toList();
        assertThat(quorums).isNotEmpty();
        assertThat(guards)
                .isNotEmpty()
                .allSatisfy(some -> assertThat(quorums)
                        .as("quorums of %s under %s", ofLeader, panel)
                        .noneMatch(some::avoids));
    }

    private static Set<Address> addresses(int first, int end) {
        return IntStream.range(first, end)
                .mapToObj(number -> new Address("g" + number, 1))
                .collect(toUnmodifiableSet());
    }

    private record Nodes(Set<Address> gateways, Set<Seat> seats) {
        static Stream<Nodes> allOf(Voters voters, Panel panel) {
            return Sets.powerSet(voters.all()).stream()
                    .flatMap(
                            gateways -> Sets.powerSet(panel.seats()).stream().map(seats -> new Nodes(gateways, seats)));
        }

        boolean avoids(Nodes other) {
            return Collections.disjoint(gateways, other.gateways) && Collections.disjoint(seats, other.seats);
        }
    }
}
