package dev.weft.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

final class JuryTest {
    private static final Jury FIRST = Jury.NONE.next(workers("abcde"), workers("abcde"));

    @Test
    void fourWorkersMakeNone() {
        assertThat(Jury.NONE.next(workers("abcd"), workers("abcd"))).isEqualTo(Jury.NONE);
    }

    @Test
    void deathsDoNotEndIt() {
        assertThat(FIRST.seats()).containsExactlyInAnyOrderElementsOf(addresses("abcde"));
        assertThat(FIRST.next(workers("abcde"), workers("abc"))).isEqualTo(FIRST);
    }

    @Test
    void theOutgoingSeatsCountUntilTheyHaveHeardOfTheChange() {
        Jury changing = FIRST.next(workers("abcdefg"), workers("cdefg"));
        assertThat(changing.isSatisfiedBy(addresses("efg"))).isFalse();
        assertThat(changing.isSatisfiedBy(addresses("abc"))).isFalse();
        assertThat(changing.isSatisfiedBy(addresses("cde"))).isTrue();
        assertThat(changing.next(workers("abcdefg"), workers("cdefg")).isSatisfiedBy(addresses("efg")))
                .isTrue();
    }

    @Test
    void aDrainEndsItOnceItHasBeenHeard() {
        Jury ending = FIRST.next(workers("abcd"), workers("abcd"));
        assertThat(ending.isSatisfiedBy(addresses("ab"))).isFalse();
        assertThat(ending.next(workers("abcd"), workers("abcd"))).isEqualTo(Jury.NONE);
    }

    private static List<Member> workers(String letters) {
        return letters.chars()
                .mapToObj(Character::toString)
                .map(id -> new Member(id, new Address(id, 1), id, "", false, true, 1, 1, Member.State.ACTIVE))
                .toList();
    }

    private static List<Address> addresses(String letters) {
        return workers(letters).stream().map(Member::address).toList();
    }
}
