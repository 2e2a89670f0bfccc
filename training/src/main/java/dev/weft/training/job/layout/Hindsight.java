package dev.weft.training.job.layout;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Tries a change on the iterations since the tiles last moved. Where the slow node is another one every few seconds, relieving the one that
 * is slowest on average gains next to nothing, and only such a replay shows that. See journal/turns-and-grids.md.
 *
 * @param busy for each iteration from the latest backwards, how long each place's node was busy
 */
public record Hindsight(List<double[]> busy, double seconds) {
    /** Slowness that has lasted this long is likely to last as long again. */
    private static final double SECONDS_MIN = 16;

    private static final int ITERATIONS_MIN = 6;
    private static final double FIRST_SPAN_SECONDS = 4 * SECONDS_MIN;

    /** A small gain repays a move only over minutes, and only so long a record tells it from luck. */
    private static final double SECONDS_MAX = 600;

    /** How much of the difference between a node's mean time and the others' lasts. The rest was luck. */
    private static final double LASTING = 0.8;

    public static Hindsight of(List<IterationTime> times, int nodes) {
        long shiftedAt = times.stream()
                .filter(IterationTime::shifted)
                .mapToLong(IterationTime::iteration)
                .max()
                .orElse(-1);
        List<double[]> busy = new ArrayList<>();
        double seconds = 0;
        for (var entry : IterationSplit.byIteration(times)
                .tailMap(shiftedAt, false)
                .descendingMap()
                .entrySet()) {
            if (entry.getValue().size() == nodes && (seconds < SECONDS_MAX || busy.size() < ITERATIONS_MIN)) {
                IterationTime first = entry.getValue().stream()
                        .filter(time -> time.place() == 0)
                        .findFirst()
                        .orElseThrow();
                double[] byPlace = new double[nodes];
                entry.getValue().forEach(time -> byPlace[time.place()] = time.busy());
                busy.add(byPlace);
                seconds += first.seconds() * first.iterations();
            }
        }
        return new Hindsight(busy, seconds);
    }

    /** The latest minute, and spans that go back twice as far each time. Those that are too short to judge by are left out. */
    List<Hindsight> spans() {
        int first = Math.max(ITERATIONS_MIN, (int) Math.ceil(busy.size() * FIRST_SPAN_SECONDS / Math.max(1, seconds)));
        return IntStream.iterate(Math.min(first, busy.size()), count -> count < 2 * busy.size(), count -> 2 * count)
                .mapToObj(count -> part(0, Math.min(count, busy.size())))
                .filter(Hindsight::isLongEnough)
                .toList();
    }

    private Hindsight part(int from, int to) {
        return new Hindsight(busy.subList(from, to), seconds * (to - from) / busy.size());
    }

    /** How long each place's node was busy in the mean. */
    private double[] means() {
        return IntStream.range(0, busy.isEmpty() ? 0 : busy.getFirst().length)
                .mapToDouble(place ->
                        busy.stream().mapToDouble(byPlace -> byPlace[place]).sum() / busy.size())
                .toArray();
    }

    /**
     * The most that new shares could gain. Each half of the iterations gets the shares that would have evened out the other, since any
     * noise can be evened out once it is known.
     */
    double gainOfEvening() {
        Hindsight later = part(0, busy.size() / 2);
        Hindsight earlier = part(busy.size() / 2, busy.size());
        return Math.min(gain(later.busy, earlier.evening()), gain(earlier.busy, later.evening()));
    }

    private IntToDoubleFunction evening() {
        double[] lasting = lasting();
        double mean = Arrays.stream(lasting).average().orElseThrow();
        return place -> lasting[place] > 0 ? mean / lasting[place] : 1;
    }

    /** How long to expect each place's node to be busy. */
    double[] lasting() {
        double[] means = means();
        double mean = Arrays.stream(means).average().orElseThrow();
        return Arrays.stream(means)
                .map(own -> mean * Math.pow(own / mean, LASTING))
                .toArray();
    }

    /** The same iterations, if each place's time had changed by a factor. */
    Hindsight times(IntToDoubleFunction factors) {
        return new Hindsight(
                busy.stream()
                        .map(byPlace -> IntStream.range(0, byPlace.length)
                                .mapToDouble(place -> byPlace[place] * factors.applyAsDouble(place))
                                .toArray())
                        .toList(),
                seconds);
    }

    /** The median node's time over a place's. */
    double usualOver(int place) {
        double[] means = means();
        return Arrays.stream(means).sorted().toArray()[means.length / 2] / means[place];
    }

    /** The places, by how long their nodes were busy in all. */
    List<Integer> busiestFirst() {
        double[] means = means();
        return IntStream.range(0, means.length)
                .boxed()
                .sorted(Comparator.comparingDouble(place -> -means[place]))
                .toList();
    }

    private boolean isLongEnough() {
        return seconds >= SECONDS_MIN && busy.size() >= ITERATIONS_MIN;
    }

    /**
     * By what share the busiest node's time would have been shorter, in whichever half of the iterations had less of it.
     *
     * @param factors by which each place's time would have changed
     */
    double gain(IntToDoubleFunction factors) {
        int half = busy.size() / 2;
        return isLongEnough()
                ? Math.min(gain(busy.subList(0, half), factors), gain(busy.subList(half, busy.size()), factors))
                : 0;
    }

    private static double gain(List<double[]> iterations, IntToDoubleFunction factors) {
        return 1 - longest(iterations, factors) / longest(iterations, _ -> 1);
    }

    private static double longest(List<double[]> iterations, IntToDoubleFunction factors) {
        return iterations.stream()
                .mapToDouble(byPlace -> IntStream.range(0, byPlace.length)
                        .mapToDouble(place -> byPlace[place] * factors.applyAsDouble(place))
                        .max()
                        .orElseThrow())
                .sum();
    }
}
