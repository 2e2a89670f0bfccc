package dev.weft.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.health.Judge.Turn;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class JudgeTest {
    private static final Turn UP = new Turn("a", true);
    private static final Turn DOWN = new Turn("a", false);

    private final Judge judge = new Judge();

    @BeforeEach
    void admit() {
        assertThat(judge.track(Set.of("a"))).containsExactly(UP);
        assertThat(judge.heard("a", "first boot", Evidence.NONE)).isEmpty();
    }

    @Test
    void silenceIsToldOnceAndAHeartbeatEndsIt() {
        assertThat(passSeconds(4)).isEmpty();
        assertThat(passSeconds(10)).containsExactly(DOWN);
        assertThat(judge.heard("a", "first boot", Evidence.NONE)).containsExactly(UP);
    }

    @Test
    void aMemberIsDownAfterFourAndAHalfSecondsOfSilence() {
        assertThat(passSeconds(4)).isEmpty();
        assertThat(judge.tick(Duration.ofMillis(500))).isEmpty();
        assertThat(judge.tick(Duration.ofMillis(1))).containsExactly(DOWN);
    }

    @Test
    void theJudgesOwnPauseCondemnsNobody() {
        assertThat(judge.tick(Duration.ofMinutes(5))).isEmpty();
    }

    @Test
    void aQuickRestartIsADeathAndABirth() {
        assertThat(judge.heard("a", "second boot", Evidence.NONE)).containsExactly(DOWN, UP);
    }

    @Test
    void aNewcomerHasTimeToFetchTheMembers() {
        judge.track(Set.of("a", "new"));
        assertThat(passSeconds(14)).containsExactly(DOWN);
        assertThat(passSeconds(1)).containsExactly(new Turn("new", false));
    }

    @Test
    void aRemovedNodeCannotTalkItsWayBack() {
        assertThat(judge.track(Set.of())).containsExactly(DOWN);
        assertThat(judge.heard("a", "first boot", Evidence.NONE)).isEmpty();
        assertThat(judge.isAlive("a")).isFalse();
    }

    @Test
    void aMemberThatCannotBeCalledIsDownInSpiteOfItsHeartbeats() {
        judge.track(Set.of("a", "b", "c"));
        assertThat(judge.uncallable("a")).containsExactly(DOWN);
        assertThat(judge.heard("a", "first boot", Evidence.NONE)).isEmpty();
        assertThat(judge.uncallable("b")).as("a second of three").isEmpty();

        judge.callable("a");
        assertThat(judge.heard("a", "first boot", Evidence.NONE)).containsExactly(UP);
    }

    private List<Turn> passSeconds(int seconds) {
        return IntStream.range(0, seconds * 10)
                .mapToObj(_ -> judge.tick(Duration.ofMillis(100)))
                .flatMap(List::stream)
                .toList();
    }
}
