package dev.weft.training.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.training.simulation.world.Plant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs more with {@code -Dsimulation.schedules=10000}, and replays one, with its log, with {@code -Dsimulation.replay=SEED}. */
@ExtendWith(InSimulatedTime.class)
final class SimulationTest {
    private static final Long REPLAY = Long.getLong("simulation.replay");
    private static final long FIRST_SEED = REPLAY != null ? REPLAY : Long.getLong("simulation.seed", 0);
    private static final int SCHEDULES = REPLAY != null ? 1 : Integer.getInteger("simulation.schedules", 40);
    private static final int SCHEDULES_TO_CATCH_A_BUG = 1_000;

    @Test
    void keepsThePromisesUnderFaultsAndThenFinishes() {
        runSchedules(false, "committed version", "collected copy", "read", "finished job", "stopped job");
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
                "restored best");
    }

    private static void runSchedules(boolean publishing, String... mustHappen) {
        Map<String, Long> totals = new ConcurrentSkipListMap<>();
        var failures = new ConcurrentSkipListMap<Long, AssertionError>();
        LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES).parallel().forEach(seed -> {
            try {
                new Simulation(seed, Optional.empty(), REPLAY != null, publishing)
                        .run()
                        .forEach((event, count) -> totals.merge(event, (long) count, Long::sum));
            } catch (AssertionError failure) {
                failures.put(seed, failure);
                System.out.printf("Seed %d: %s%n", seed, failure.getMessage());
            }
        });
        System.out.println(totals);
        if (!failures.isEmpty()) {
            throw new AssertionError(
                    "%d schedules failed, with seeds %s".formatted(failures.size(), failures.keySet()),
                    failures.firstEntry().getValue());
        }
        if (!publishing) {
            // Without tags, restores or a lower keep_jobs, any version that is whole must be enough to go on from.
            assertThat(totals).doesNotContainKey("job lost behind a restore or a gap");
        }
        if (REPLAY == null) {
            assertThat(totals).containsKeys(mustHappen);
        }
    }

    @Test
    void aSeedReplays() {
        var first = new Simulation(FIRST_SEED, Optional.empty(), false);
        var second = new Simulation(FIRST_SEED, Optional.empty(), false);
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
            new Simulation(seed, Optional.of(plant), false).run();
            return Optional.empty();
        } catch (AssertionError failure) {
            return Optional.of("Seed %d: %s".formatted(seed, failure.getMessage()));
        }
    }
}
