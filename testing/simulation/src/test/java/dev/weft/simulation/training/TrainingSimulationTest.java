package dev.weft.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.simulation.machine.Seeds;
import dev.weft.simulation.time.InSimulatedTime;
import dev.weft.simulation.training.world.Plant;
import dev.weft.simulation.training.world.Taps;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@link Seeds} says how to run more schedules, and how to replay one. */
@InSimulatedTime(standIns = {Taps.class, Plant.class})
final class TrainingSimulationTest {
    private static final int SCHEDULES_TO_CATCH_A_BUG = 1_000;

    @Test
    void keepsThePromisesUnderFaultsAndThenFinishes() {
        runSchedules(
                false, "committed version", "collected copy", "read", "finished job", "stopped job", "explained stall");
    }

    @Test
    void keepsThemAlsoForTagsRestoresAndClones() {
        runSchedules(
                true,
                "read published",
                "read clone",
                "restore",
                "clone back",
                "tag",
                "publish",
                "published job",
                "withheld job",
                "scored in the executor",
                "scored elsewhere",
                "restored best");
    }

    @Test
    void keepsThemWhileNodesAreSickOrAway() {
        Map<String, Long> totals = Seeds.run(
                Seeds.count(100),
                seed -> new Simulation(seed, Optional.empty(), Seeds.REPLAYING)
                        .withSickNodes()
                        .run());
        if (!Seeds.REPLAYING) {
            assertThat(totals)
                    .containsKeys(
                            "committed version",
                            "verdict SLOW_READS",
                            "verdict SLOW_SYNCS",
                            "verdict SLOW_LINK",
                            "verdict PAUSES",
                            "verdict AWAY",
                            "tiles taken over");
        }
    }

    @Test
    void keepsThemInSearchesThatAreStoppedWhileNodesLeaveAndLoseTheirDisks() {
        Map<String, Long> totals = Seeds.run(
                Seeds.count(30),
                seed -> new Simulation(seed, Optional.empty(), Seeds.REPLAYING, true)
                        .withSearches()
                        .run());
        if (!Seeds.REPLAYING) {
            assertThat(totals)
                    .containsKeys(
                            "finished search",
                            "stopped search",
                            "published search",
                            "withheld search",
                            "skipped check",
                            "check made up",
                            "LOST_DISK",
                            "verdict AWAY");
        }
    }

    /** The referee knows the batches of a quiet run, and checks every version against them. */
    @Test
    void keepsThemWhenFaultsStrikeWhileSourcesAreSampled() {
        Map<String, Long> totals = Seeds.run(
                Seeds.count(30),
                seed -> new Simulation(seed, Optional.empty(), Seeds.REPLAYING)
                        .withPieces()
                        .run());
        if (!Seeds.REPLAYING) {
            assertThat(totals).containsKeys("committed version", "scan that went on", "scan that read nothing");
        }
    }

    @Test
    void aKeptPieceThatIsLostIsMadeAgain() {
        Seeds.run(Seeds.count(5), seed -> {
            Map<String, Integer> counts =
                    new Simulation(seed, Optional.empty(), Seeds.REPLAYING).runAndLoseAKeptPiece();
            assertThat(counts).containsKeys("unreadable piece", "scan that went on", "finished job");
            return counts;
        });
    }

    @Test
    void aLostOrderToScoreDoesNotHoldUpItsJob() {
        assertThat(new Simulation(Seeds.FIRST, Optional.empty(), Seeds.REPLAYING).runAndLoseAnOrderToScore())
                .containsKeys("finished job", "scored in the executor")
                .doesNotContainKey("scored elsewhere");
    }

    private static void runSchedules(boolean publishing, String... mustHappen) {
        Map<String, Long> totals = Seeds.run(
                Seeds.count(40), seed -> new Simulation(seed, Optional.empty(), Seeds.REPLAYING, publishing).run());
        if (!publishing) {
            // Without tags, restores or a lower keep_jobs, any version that is whole must be enough to go on from.
            assertThat(totals).doesNotContainKey("job lost behind a restore or a gap");
        }
        if (!Seeds.REPLAYING) {
            assertThat(totals).containsKeys(mustHappen);
        }
    }

    @Test
    void aSeedReplays() {
        var first = new Simulation(Seeds.FIRST, Optional.empty(), false);
        var second = new Simulation(Seeds.FIRST, Optional.empty(), false);
        assertThat(first.run()).isEqualTo(second.run());
        assertThat(first.steps()).isEqualTo(second.steps());
    }

    @Test
    void catchesPlantedBugs() {
        Stream.of(Plant.values()).parallel().forEach(plant -> {
            Optional<String> verdict = LongStream.range(0, SCHEDULES_TO_CATCH_A_BUG)
                    .mapToObj(seed -> verdict(seed, plant))
                    .flatMap(Optional::stream)
                    // A bug may break other promises too, and which comes first depends on the schedule.
                    .filter(broken -> broken.contains(plant.breaks))
                    .findFirst();
            System.out.printf("%s: %s%n", plant, verdict.orElse("not caught"));
            assertThat(verdict).as(plant.name()).get().asString().contains(plant.breaks);
        });
    }

    private static Optional<String> verdict(long seed, Plant plant) {
        try {
            boolean searching = plant == Plant.STOPPED_SEARCH_COUNTS_NO_COPIES;
            var simulation = new Simulation(seed, Optional.of(plant), false, searching);
            if (plant == Plant.KEPT_PIECE_LEFT_OUT) {
                simulation.withPieces();
            }
            (searching ? simulation.withSearches() : simulation).run();
            return Optional.empty();
        } catch (AssertionError failure) {
            return Optional.of("Seed %d: %s".formatted(seed, failure.getMessage()));
        }
    }
}
