package dev.weft.cluster.raft.jury;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class JuryTest {
    private static final Jury FIRST = Jury.NONE.next(workers("abcde"), workers("abcde"), _ -> true);

    @Test
    void fourOrSixSitForAsLongAsTheyLive() {
        Jury jury = Jury.NONE.next(workers("abcd"), workers("abcd"), _ -> true);
        assertThat(jury.seats()).isEqualTo(answers("abcd").keySet());
        assertThat(jury.isSatisfiedBy(answers("ab"))).isFalse();
        assertThat(jury.next(workers("abcd"), workers("abcd"), _ -> true)).isEqualTo(jury);
        assertThat(jury.next(workers("abcd"), workers("acd"), _ -> true).seats())
                .isEqualTo(answers("acd").keySet());
        assertThat(FIRST.next(workers("abcdefg"), workers("abcdefg"), _ -> true).seats())
                .hasSize(6);
    }

    @Test
    void oneOfTwoIsEnoughAndTheOtherKeepsItsSeat() {
        Jury jury = Jury.NONE.next(workers("ab"), workers("ab"), _ -> true);
        assertThat(jury.isSatisfiedBy(answers("b"))).isTrue();
        assertThat(jury.isSatisfiedBy(answers("A"))).isFalse();
        assertThat(jury.next(workers("ab"), workers("b"), _ -> true)).isEqualTo(jury);
    }

    /** The first rack is the gateway's, and the others are the workers'. */
    @ParameterizedTest
    @CsvSource({"11,''", "111,12", "1111,123", "1222,123", "12234,134", "12223,1234", "11234,1234"})
    void fewWorkersSitInAsManyRacksAsThereAre(String racks, String seated) {
        List<Member> members = IntStream.range(0, racks.length())
                .mapToObj(node -> new Member(
                        "" + node,
                        new Address("n" + node, 1),
                        "n" + node,
                        racks.substring(node, node + 1),
                        node == 0,
                        true,
                        1,
                        1,
                        Member.State.ACTIVE))
                .toList();
        Jury jury = Jury.NONE.next(members, members, _ -> true);
        assertThat(jury.seats().stream().map(Jury.Juror::id).sorted().collect(joining()))
                .isEqualTo(seated);
        assertThat(jury.next(members, members.subList(0, 2), _ -> true))
                .as("after deaths")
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
        Predicate<Member> isWell = workers("cdefg")::contains;
        assertThat(FIRST.next(workers("abcdefg"), workers("abcdefg"), isWell).seats())
                .hasSize(6)
                .containsAll(answers("cdefg").keySet());
        assertThat(FIRST.next(workers("abcde"), workers("abcde"), isWell)).isEqualTo(FIRST);
    }

    @Test
    void twoFailedDisksAmongSixWorkersLeaveRoomForADeath() {
        List<Member> all = workers("abcdef");
        Jury jury = FIRST;
        for (String well : List.of("abcdef", "abcdef", "bcdef", "bcdef", "cdef", "cdef")) {
            jury = jury.next(all, all, workers(well)::contains, workers(well)::contains);
        }
        assertThat(jury.isSatisfiedBy(answers("def")))
                .as("three sound workers satisfy the jury")
                .isTrue();
    }

    @Test
    void failedDisksLeaveAsManySeatsAsDeathsDoAndSlowOnesTakeNone() {
        for (String letters : List.of("abc", "abcd", "abcde", "abcdef", "abcdefg", "abcdefgh")) {
            List<Member> all = workers(letters);
            Jury whole = Jury.NONE.next(all, all, _ -> true);
            for (Set<Member> sound : Sets.powerSet(Set.copyOf(all))) {
                Jury afterDeaths = whole.next(all, List.copyOf(sound), _ -> true);
                Jury afterFailures = whole.next(all, all, sound::contains, sound::contains);
                if (afterDeaths.isSatisfiedBy(sound.stream().collect(toMap(Jury.Juror::of, _ -> true)))) {
                    assertThat(afterFailures.seats()).hasSameSizeAs(afterDeaths.seats());
                }
                assertThat(whole.next(all, all, sound::contains, _ -> true).seats())
                        .hasSameSizeAs(whole.seats());
            }
        }
    }

    @Test
    void drainsShrinkAndEndItOnceItHasBeenHeard() {
        Jury ending = FIRST.next(workers("abcd"), workers("abcd"), _ -> true);
        assertThat(ending.isSatisfiedBy(answers("ab"))).isFalse();
        Jury small = ending.next(workers("abcd"), workers("abcd"), _ -> true);
        assertThat(small.all()).hasSize(4);
        ending = small.next(
                workers("a"),
                workers("abcd").stream()
                        .map(one -> one.id().equals("a") ? one : one.withState(Member.State.DRAINING))
                        .toList(),
                _ -> true);
        assertThat(ending.isSatisfiedBy(answers("ab"))).isFalse();
        assertThat(ending.next(workers("a"), workers("a"), _ -> true)).isEqualTo(Jury.NONE);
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
