package dev.weft.cluster.health;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.health.Evidence.Reading;
import dev.weft.cluster.health.Verdict.Standing;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The judge's verdicts on nodes that are up. */
final class SicknessTest {
    private static final int STEP_MILLIS = 250;

    private final Judge judge = new Judge();
    private final Set<String> everBlamed = new HashSet<>();
    private int nodes = 12;
    private long now;

    @Test
    void aSlowNodeIsSickWithinTenSecondsAndTakenBackOnceItIsWell() {
        pass(7, node -> syncs(node == 3 ? 300 : 2));
        assertThat(everBlamed).isEmpty();
        pass(3, node -> syncs(node == 3 ? 300 : 2));
        assertThat(everBlamed).containsExactly("n3");
        Verdict verdict = judge.verdict("n3");
        assertThat(verdict.reason()).contains("its disk syncs slowly (300 ms, against 2.0 on other nodes)");
        assertThat(verdict.isFitFor(Duty.NEW_FILES)).isFalse();
        assertThat(verdict.isFitFor(Duty.LEADING)).isFalse();
        assertThat(verdict.isFitFor(Duty.READS)).isTrue();

        pass(14, _ -> syncs(2));
        assertThat(judge.verdicts()).containsOnlyKeys("n3");
        pass(2, _ -> syncs(2));
        assertThat(judge.verdicts()).isEmpty();
    }

    @Test
    void amongAThousandLinksABadSpellIsNoProofButALastingSlownessIs() {
        nodes = 1000;
        pass(14, node -> transfers(node == 3 ? 80 : 8));
        pass(1, _ -> transfers(8));
        assertThat(everBlamed).isEmpty();

        pass(17, node -> transfers(node == 3 ? 80 : 8));
        assertThat(everBlamed).containsExactly("n3");
    }

    private static Optional<Evidence> transfers(double millis) {
        return Optional.of(new Evidence(List.of(), Map.of(Measure.TRANSFER, new Reading(millis, false)), Map.of()));
    }

    @Test
    void aRelapseDoublesTheProbation() {
        pass(10, node -> syncs(node == 3 ? 300 : 2));
        pass(16, _ -> syncs(2));
        pass(10, node -> syncs(node == 3 ? 300 : 2));
        pass(29, _ -> syncs(2));
        assertThat(judge.verdicts()).containsOnlyKeys("n3");
        pass(2, _ -> syncs(2));
        assertThat(judge.verdicts()).isEmpty();
    }

    @Test
    void aClusterThatIsSlowEverywhereBlamesNobody() {
        pass(60, node -> syncs(500 + 200 * node));
        pass(60, _ -> now % 4000 < 3000 ? Optional.empty() : syncs(2));
        assertThat(everBlamed).isEmpty();
    }

    @Test
    void anHourOfBusyNodesBlamesNobody() {
        var random = new Random(1);
        for (int second = 0; second < 3600; second++) {
            double[] draws = random.doubles(nodes).toArray();
            pass(1, node -> draws[node] < 0.03 ? Optional.empty() : syncs(draws[node] < 0.2 ? 900 : 3));
        }
        assertThat(everBlamed).isEmpty();
    }

    @Test
    void aNodeWhoseOwnWorkExplainsMostOfItsTimesIsNotBlamed() {
        var busy = new Evidence(List.of(), Map.of(Measure.SYNC, new Reading(9000, true)), Map.of());
        pass(120, node -> node != 3 ? syncs(2) : now % 5000 < 1000 ? syncs(9000) : Optional.of(busy));
        assertThat(everBlamed).isEmpty();
    }

    @Test
    void aStartingNodeIsNotSick() {
        var cold = new Evidence(List.of(Ailment.STARTING), Map.of(Measure.SYNC, new Reading(900, false)), Map.of());
        pass(60, node -> node == 3 ? Optional.of(cold) : syncs(2));
        assertThat(everBlamed).isEmpty();
        assertThat(judge.verdict("n3").standing()).isEqualTo(Standing.STARTING);
    }

    @Test
    void atMostAThirdAreBlamed() {
        pass(60, node -> syncs(node < 5 ? 300 : 2));
        assertThat(everBlamed).hasSize(4);
    }

    @Test
    void aMemberThatKeepsFallingSilentGetsNoWork() {
        nodes = 3;
        IntFunction<Optional<Evidence>> flapping = node -> node == 1 && now % 4000 != 0 ? Optional.empty() : syncs(2);
        pass(15, flapping);
        for (int second = 0; second < 45; second++) {
            pass(1, flapping);
            assertThat(Duty.values()).noneMatch(judge.verdict("n1")::isFitFor);
        }
        assertThat(everBlamed).containsExactly("n1");
    }

    @Test
    void pausesAreFoundAmongAThousandNodesThatAreHeardOnceASecond() {
        nodes = 1000;
        pass(20, node -> now % (node == 7 ? 4000 : 1000) == 0 ? syncs(2) : Optional.empty());
        assertThat(everBlamed).containsExactly("n7");
    }

    @Test
    void onePauseOfAnyLengthIsNoSickness() {
        for (int seconds : List.of(2, 4, 5, 60)) {
            pass(30, _ -> syncs(2));
            pass(seconds, node -> node == 1 ? Optional.empty() : syncs(2));
        }
        pass(30, _ -> syncs(2));
        assertThat(everBlamed).isEmpty();
    }

    @Test
    void anAccusedNodeIsKeptOutOfJobsUntilItRestarts() {
        pass(1, _ -> syncs(2));
        judge.heard("n0", "boot", new Evidence(List.of(), Map.of(), Map.of("n3", "it saved nothing")));
        assertThat(judge.verdict("n3").reason()).contains("a job failed through it (it saved nothing)");
        assertThat(judge.verdict("n3").isFitFor(Duty.TRAINING)).isFalse();
        assertThat(judge.verdict("n3").isFitFor(Duty.QUERIES)).isTrue();
        judge.heard("n3", "another boot", Evidence.NONE);
        assertThat(judge.verdicts()).isEmpty();
    }

    /** @param beats what each node says at each step, if it is heard */
    private void pass(int seconds, IntFunction<Optional<Evidence>> beats) {
        judge.track(IntStream.range(0, nodes).mapToObj(node -> "n" + node).collect(toSet()));
        for (long end = now + 1000L * seconds; now < end; now += STEP_MILLIS) {
            for (int node = 0; node < nodes; node++) {
                String id = "n" + node;
                beats.apply(node).ifPresent(evidence -> judge.heard(id, "boot", evidence));
            }
            judge.tick(Duration.ofMillis(STEP_MILLIS));
            judge.verdicts().forEach((id, verdict) -> {
                if (verdict.standing() == Standing.SICK) {
                    everBlamed.add(id);
                }
            });
        }
    }

    private static Optional<Evidence> syncs(double millis) {
        return Optional.of(new Evidence(List.of(), Map.of(Measure.SYNC, new Reading(millis, false)), Map.of()));
    }
}
