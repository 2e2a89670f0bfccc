package dev.weft.cluster.raft;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class JuryTest {
    private static final Jury FIRST = Jury.NONE.next(workers("abcde"), workers("abcde"));

    @Test
    void fourWorkersMakeNone() {
        assertThat(Jury.NONE.next(workers("abcd"), workers("abcd"))).isEqualTo(Jury.NONE);
    }

    @Test
    void deathsDoNotEndIt() {
        assertThat(FIRST.seats()).isEqualTo(answers("abcde").keySet());
        assertThat(FIRST.next(workers("abcde"), workers("abc"))).isEqualTo(FIRST);
    }

    @Test
    void theOutgoingSeatsCountUntilTheyHaveHeardOfTheChange() {
        Jury changing = FIRST.next(workers("abcdefg"), workers("cdefg"));
        assertThat(changing.isSatisfiedBy(answers("efg"))).isFalse();
        assertThat(changing.isSatisfiedBy(answers("abc"))).isFalse();
        assertThat(changing.isSatisfiedBy(answers("cde"))).isTrue();
        assertThat(changing.next(workers("abcdefg"), workers("cdefg")).isSatisfiedBy(answers("efg")))
                .isTrue();
    }

    @Test
    void aDrainEndsItOnceItHasBeenHeard() {
        Jury ending = FIRST.next(workers("abcd"), workers("abcd"));
        assertThat(ending.isSatisfiedBy(answers("ab"))).isFalse();
        assertThat(ending.next(workers("abcd"), workers("abcd"))).isEqualTo(Jury.NONE);
    }

    @Test
    void anEmptyDiskCountsOnlyWhenAllHaveAnswered() {
        assertThat(FIRST.isSatisfiedBy(answers("ABcd"))).isFalse();
        assertThat(FIRST.isSatisfiedBy(answers("ABCde"))).isTrue();
    }

    private static List<Member> workers(String letters) {
        return letters.chars()
                .mapToObj(Character::toString)
                .map(id -> new Member(id, new Address(id, 1), id, "", false, true, 1, 1, Member.State.ACTIVE))
                .toList();
    }

    /** A capital stands for an empty disk in that worker's place. */
    private static Map<Jury.Juror, Boolean> answers(String letters) {
        return workers(letters.toLowerCase(Locale.ROOT)).stream()
                .collect(toMap(Jury.Juror::of, worker -> letters.contains(worker.id())));
    }
}
