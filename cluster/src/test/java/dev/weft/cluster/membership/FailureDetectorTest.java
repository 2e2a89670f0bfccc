package dev.weft.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.membership.Membership.Change;
import dev.weft.knownbugs.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class FailureDetectorTest {
    private static final Change UP = new Change("a", true);
    private static final Change DOWN = new Change("a", false);

    private final FailureDetector detector = new FailureDetector();

    @BeforeEach
    void admit() {
        assertThat(detector.track(Set.of("a"))).containsExactly(UP);
        assertThat(detector.heard(report("first boot"))).isEmpty();
    }

    @Test
    void silenceIsToldOnceAndAHeartbeatEndsIt() {
        assertThat(passSeconds(4)).isEmpty();
        assertThat(passSeconds(10)).containsExactly(DOWN);
        assertThat(detector.heard(report("first boot"))).containsExactly(UP);
    }

    @Test
    void aMemberIsDownAfterFourAndAHalfSecondsOfSilence() {
        assertThat(passSeconds(4)).isEmpty();
        assertThat(detector.tick(Duration.ofMillis(500))).isEmpty();
        assertThat(detector.tick(Duration.ofMillis(1))).containsExactly(DOWN);
    }

    @Test
    @KnownBug(value = "flapping-node-holds-up-reads", failsWith = "a member that was heard only every four seconds")
    void aMemberThatKeepsFallingSilentIsTakenForDown() {
        List<Change> changes = new ArrayList<>();
        for (int spell = 0; spell < 15; spell++) {
            changes.addAll(passSeconds(4));
            changes.addAll(detector.heard(report("first boot")));
        }
        assertThat(changes)
                .as("a member that was heard only every four seconds")
                .contains(DOWN);
    }

    @Test
    void theJudgesOwnPauseCondemnsNobody() {
        assertThat(detector.tick(Duration.ofMinutes(5))).isEmpty();
    }

    @Test
    void aQuickRestartIsADeathAndABirth() {
        assertThat(detector.heard(report("second boot"))).containsExactly(DOWN, UP);
    }

    @Test
    void aNewcomerHasTimeToFetchTheMembers() {
        detector.track(Set.of("a", "new"));
        assertThat(passSeconds(14)).containsExactly(DOWN);
        assertThat(passSeconds(1)).containsExactly(new Change("new", false));
    }

    @Test
    void aRemovedNodeCannotTalkItsWayBack() {
        assertThat(detector.track(Set.of())).containsExactly(DOWN);
        assertThat(detector.heard(report("first boot"))).isEmpty();
        assertThat(detector.lastReport("a")).isEmpty();
    }

    @Test
    void aMemberThatCannotBeCalledIsDownInSpiteOfItsHeartbeats() {
        detector.track(Set.of("a", "b", "c"));
        assertThat(detector.uncallable("a")).containsExactly(DOWN);
        assertThat(detector.heard(report("first boot"))).isEmpty();
        assertThat(detector.uncallable("b")).as("a second of three").isEmpty();

        detector.callable("a");
        assertThat(detector.heard(report("first boot"))).containsExactly(UP);
    }

    private List<Change> passSeconds(int seconds) {
        return IntStream.range(0, seconds * 10)
                .mapToObj(_ -> detector.tick(Duration.ofMillis(100)))
                .flatMap(List::stream)
                .toList();
    }

    private static NodeReport report(String bootId) {
        return new NodeReport("a", bootId, Map.of());
    }
}
