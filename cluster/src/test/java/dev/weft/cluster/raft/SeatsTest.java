package dev.weft.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each letter is a node in the rack of that name. A capital is a worker that has a seat. */
final class SeatsTest {
    @ParameterizedTest
    @CsvSource({
        "xyz,   '',     true",
        "ayz,   AB,     true",
        "xyz,   AA,     false",
        "xyz,   AABb,   false",
        "xyz,   AaBB,   true",
        "xyz,   AaBC,   true",
        "abc,   AABBCC, true",
        "xxx,   AAABB,  false",
        "aabbc, B,      true",
        "aabbc, A,      false",
        "ay,    BC,     true",
        "x,     AA,     false",
        "x,     AABb,   true",
        "x,     AABBB,  true",
        "x,     AAABB,  false"
    })
    void aRackIsRefusedIfItWouldWaitForWitnessesForEver(String gateways, String workers, boolean mayLeave) {
        String racks = gateways + workers;
        List<Member> members = IntStream.range(0, racks.length())
                .mapToObj(number -> member(racks.charAt(number), number, number < gateways.length()))
                .toList();
        assertThat(Seats.canDoWithout(
                        members, one -> Character.isUpperCase(one.id().charAt(0)), "a"))
                .isEqualTo(mayLeave);
    }

    private static Member member(char letter, int number, boolean gateway) {
        String id = letter + "-" + number;
        String rack = Character.toString(Character.toLowerCase(letter));
        return new Member(id, new Address(id, 1), id, rack, gateway, true, 1, 1, Member.State.ACTIVE);
    }
}
