package dev.weft.cluster.raft;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class JuryTest {
    private static final Jury FIRST = Jury.NONE.next(workers("abcde"), workers("abcde"), _ -> true);

    @Test
    void fourWorkersMakeNone() {
        assertThat(Jury.NONE.next(workers("abcd"), workers("abcd"), _ -> true)).isEqualTo(Jury.NONE);
    }

    /** The first rack and machine are the gateway's, and the others are the workers'. */
    @ParameterizedTest
    @CsvSource({"1111,1234,3", "1123,1234,3", "1112,1112,3", "1234,1234,3", "1122,1234,0", "1222,1234,0", "1111,1223,0"
    })
    void threeWorkersMakeOneUnlessTwoWouldFailWithoutTheGateway(String racks, String machines, int seats) {
        List<Member> members = IntStream.range(0, 4)
                .mapToObj(node -> new Member(
                        "n" + node,
                        new Address("n" + node, 1),
                        machines.substring(node, node + 1),
                        racks.substring(node, node + 1),
                        node == 0,
                        true,
                        1,
                        1,
                        Member.State.ACTIVE))
                .toList();
        Jury jury = Jury.NONE.next(members, members, _ -> true);
        assertThat(jury.seats()).hasSize(seats);
        assertThat(jury.next(members, members.subList(0, 3), _ -> true))
                .as("after a death")
                .isEqualTo(jury);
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
    void onlyThoseAreAwaitedWhoseAnswerWouldHelp() {
        Jury changing = FIRST.next(workers("abcdefg"), workers("cdefg"), _ -> true);
        assertThat(changing.awaitedAfter(answers("abc")))
                .isEqualTo(answers("defg").keySet());
        assertThat(changing.awaitedAfter(answers("def")))
                .isEqualTo(answers("abc").keySet());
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
