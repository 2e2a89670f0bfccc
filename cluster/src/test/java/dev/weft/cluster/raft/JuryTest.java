package dev.weft.cluster.raft;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

final class JuryTest {
    private static final Jury FIRST = Jury.NONE.next(workers("abcde"), workers("abcde"), _ -> true);

    @Test
    void fourWorkersMakeNone() {
        assertThat(Jury.NONE.next(workers("abcd"), workers("abcd"), _ -> true)).isEqualTo(Jury.NONE);
    }

    @Test
    void deathsDoNotEndIt() {
        assertThat(FIRST.seats()).isEqualTo(answers("abcde").keySet());
        assertThat(FIRST.next(workers("abcde"), workers("abc"), _ -> true)).isEqualTo(FIRST);
    }

    @Test
    void theOutgoingSeatsCountUntilTheyHaveHeardOfTheChange() {
        Jury changing = FIRST.next(workers("abcdefg"), workers("cdefg"), _ -> true);
        assertThat(changing.isSatisfiedBy(answers("efg"))).isFalse();
        assertThat(changing.isSatisfiedBy(answers("abc"))).isFalse();
        assertThat(changing.isSatisfiedBy(answers("cde"))).isTrue();
        assertThat(changing.next(workers("abcdefg"), workers("cdefg"), _ -> true)
                        .isSatisfiedBy(answers("efg")))
                .isTrue();
    }

    @Test
    void aSickJurorGivesItsSeatToAWorkerThatIsWell() {
        Predicate<Member> isWell = workers("cdef")::contains;
        assertThat(FIRST.next(workers("abcdef"), workers("abcdef"), isWell).seats())
                .hasSize(5)
                .containsAll(answers("cdef").keySet());
        assertThat(FIRST.next(workers("abcde"), workers("abcde"), isWell)).isEqualTo(FIRST);
    }

    @Test
    void aDrainEndsItOnceItHasBeenHeard() {
        Jury ending = FIRST.next(workers("abcd"), workers("abcd"), _ -> true);
        assertThat(ending.isSatisfiedBy(answers("ab"))).isFalse();
        assertThat(ending.next(workers("abcd"), workers("abcd"), _ -> true)).isEqualTo(Jury.NONE);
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
