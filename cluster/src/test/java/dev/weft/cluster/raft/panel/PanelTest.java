package dev.weft.cluster.raft.panel;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.log.LogTail;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.rpc.Address;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PanelTest {
    @Test
    void vacantSeatsConfirmOnlyWhatAllTheirNodesHaveSaved() {
        Set<Address> gateways = Set.of(new Address("a", 1), new Address("b", 1), new Address("c", 1));
        List<Seat> seats = IntStream.range(0, 3)
                .mapToObj(number -> new Seat("w" + number, new Address("w" + number, 1), number))
                .toList();
        Quorum quorum = new Quorum(new Voters(gateways, Set.of()), List.of(new Panel(1, Set.copyOf(seats), Set.of())));
        LongFunction<EntryId> entry = index -> new EntryId(new LogPosition(1, index), 7);
        LogTail log = new LogTail(LongStream.range(0, 10).mapToObj(entry).toList());
        Map<Seat, Answer> heard = Maps.toMap(
                seats, seat -> Answer.ofVacancy(new Witnessed(1, entry.apply(5 + seat.token())), EntryId.NONE));
        assertThat(quorum.confirmable(1, log, Maps.asMap(gateways, _ -> 9L), heard, Set.of()))
                .isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"0,0", "1,1", "2,2", "3,3", "4,4", "5,5", "1000,6"})
    void aPanelHasUpToSixSeats(int workers, int seats) {
        assertThat(Panel.choose(cluster(workers, 1), _ -> false)).hasSize(seats).noneMatch(Member::gateway);
    }

    @ParameterizedTest
    @CsvSource({"2,r1", "3,r0", "3,r1", "3,r2", "10,r0"})
    void aRackWithOneGatewayNeverHasHalfOfTheSeats(int racks, String rack) {
        Map<String, Long> seats = Panel.choose(
                        cluster(40, racks), member -> member.rack().equals(rack))
                .stream()
                .collect(groupingBy(Member::rack, counting()));
        assertThat(seats.get(rack)).isLessThan(3);
        assertThat(seats.values().stream().mapToLong(Long::longValue).sum()).isEqualTo(6);
    }

    @Test
    void aRackWithMostWorkersGetsOneSeatOfThree() {
        List<Member> members = new ArrayList<>(cluster(3, 3));
        members.add(member("fourth", "fourth", "r0", false));
        members.add(member("fifth", "fifth", "r0", false));
        assertThat(Panel.choose(members, _ -> true))
                .extracting(Member::rack)
                .containsExactlyInAnyOrder("r0", "r1", "r2");
    }

    @Test
    void aWitnessKeepsItsSeatUnlessItDrainsOrSharesAGatewaysMachine() {
        List<Member> members = new ArrayList<>(cluster(6, 1));
        members.add(member("seated", "its own", "r0", false));
        members.add(member("seated and draining", "another", "r0", false).withState(Member.State.DRAINING));
        members.add(member("seated beside a gateway", "n0", "r0", false));
        assertThat(Panel.choose(members, member -> member.id().startsWith("seated")))
                .extracting(Member::id)
                .filteredOn(id -> id.startsWith("seated"))
                .containsExactly("seated");
    }

    @Test
    void aDeadWorkerKeepsItsSeatInAPairBeforeOneThatHasLeft() {
        List<Member> members = cluster(3, 1).subList(3, 6);
        List<Panel.Seat> seats = members.stream()
                .map(one -> new Panel.Seat(one.id(), new Address(one.id(), 1), 1))
                .toList();
        Panel panel = new Panel(1, Set.copyOf(seats), Set.of());
        Voters voters = new Voters(Set.of(), Set.of());
        assertThat(panel.fillUp(Set.of(seats.get(2)), members.subList(1, 3), voters))
                .containsExactlyInAnyOrderElementsOf(seats.subList(1, 3));
        assertThat(panel.fillUp(Set.of(), members.subList(2, 3), voters)).isEmpty();
    }

    /** No rule outlasts more that forget, if it goes on without so many. See journal/losses-without-a-fix.md. */
    @ParameterizedTest
    @CsvSource({"3, 1, 0", "4, 1, 1", "5, 2, 0", "6, 2, 1"})
    void eachPanelOutlastsAsManyForgetfulWitnessesAsAnyRuleCould(int size, int mayBeDown, int mayForget) {
        Set<Address> gateways = Set.of(new Address("a", 1), new Address("b", 1), new Address("c", 1));
        Set<Seat> seats = Set.copyOf(IntStream.range(0, size)
                .mapToObj(number -> new Seat("w" + number, new Address("w" + number, 1), number))
                .toList());
        Quorum quorum = new Quorum(new Voters(gateways, Set.of()), List.of(new Panel(1, seats, Set.of())));
        List<Set<Seat>> serving = Sets.powerSet(seats).stream()
                .filter(some -> quorum.isMet(
                        gateways,
                        Maps.asMap(seats, one -> some.contains(one) ? Quorum.Word.AGREES : Quorum.Word.SILENT)))
                .toList();

        assertThat(serving).containsAll(Sets.combinations(seats, size - mayBeDown));
        assertThat(serving.stream()
                        .flatMapToInt(one -> serving.stream()
                                .mapToInt(other -> Sets.intersection(one, other).size()))
                        .min())
                .hasValue(mayForget + 1)
                .hasValue(size - 2 * mayBeDown);
    }

    @Test
    void onlyARecoveryDismissesAPanel() {
        Panel panel = new Panel(3, Set.of(new Panel.Seat("w", new Address("w", 1), 1)), Set.of());
        assertThat(panel.in(1000)).isEqualTo(panel);
        assertThat(panel.in(Lineage.after(3, Instant.now()))).isEqualTo(Panel.NONE);
    }

    /** Three gateways and the workers, dealt to the racks in turn. */
    private static List<Member> cluster(int workers, int racks) {
        return IntStream.range(0, 3 + workers)
                .mapToObj(number -> member("n" + number, "n" + number, "r" + number % racks, number < 3))
                .toList();
    }

    private static Member member(String id, String machine, String rack, boolean gateway) {
        return new Member(id, new Address("host", 1), machine, rack, gateway, true, 1, 1, Member.State.ACTIVE);
    }
}
