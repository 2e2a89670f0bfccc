package dev.weft.simulation.machine;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Chooses the schedules that a test runs. {@code -Dsimulation.schedules=10000} runs more of them, {@code
 * -Dsimulation.seed=S} begins at another seed, and {@code -Dsimulation.replay=S} runs only that one, with its log.
 */
public final class Seeds {
    /**
     * A replay shows what one schedule did, and gains nothing else. It is off because it runs no other schedule. Use it
     * for a seed that has failed. See journal/simulation.md.
     */
    public static final boolean REPLAYING = Long.getLong("simulation.replay") != null;

    public static final long FIRST = Long.getLong(REPLAYING ? "simulation.replay" : "simulation.seed", 0);

    private Seeds() {}

    /** How many schedules to run, for a test that runs {@code usual} unless it is told otherwise. */
    public static int count(int usual) {
        return REPLAYING ? 1 : Integer.getInteger("simulation.schedules", usual);
    }

    /** Runs one schedule for each seed, and returns how often each thing happened in all. It fails if any schedule did. */
    public static Map<String, Long> run(int count, LongFunction<Map<String, Integer>> schedule) {
        Map<String, Long> totals = new ConcurrentSkipListMap<>();
        var failures = new ConcurrentSkipListMap<Long, AssertionError>();
        LongStream.range(FIRST, FIRST + count).parallel().forEach(seed -> {
            try {
                schedule.apply(seed).forEach((event, times) -> totals.merge(event, (long) times, Long::sum));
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
        return totals;
    }
}
