package dev.weft.training.job.layout;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * An iteration of the whole cluster, split into five parts that add up to its length.
 *
 * @param arithmetic of the mean node
 * @param links the rest of the mean node's busy time
 * @param slowestNode how much longer than the mean node the busiest one was busy
 * @param roundTrip how long even the busiest node waited, for micro-batches to reach it and to come back
 * @param shifts if tiles changed hands, how much longer than usual that wait was
 */
public record IterationSplit(
        long iteration, double arithmetic, double links, double slowestNode, double roundTrip, double shifts) {
    public double seconds() {
        return arithmetic + links + slowestNode + roundTrip + shifts;
    }

    /** The reports on each iteration that every node which had joined by then has reported on. */
    static NavigableMap<Long, List<IterationTime>> byIteration(List<IterationTime> times) {
        Map<Integer, Long> firstIterations = times.stream()
                .collect(Collectors.toMap(
                        IterationTime::place, time -> time.iteration() - time.iterations() + 1, Math::min));
        // Nodes report on short iterations at different moments, so each report counts for all iterations that it
        // covers.
        NavigableMap<Long, List<IterationTime>> byIteration = new TreeMap<>();
        times.stream()
                .filter(time -> time.place() == 0)
                .forEach(time -> byIteration.put(time.iteration(), new ArrayList<>()));
        for (IterationTime time : times) {
            byIteration
                    .subMap(time.iteration() - time.iterations(), false, time.iteration(), true)
                    .values()
                    .forEach(all -> all.add(time));
        }
        byIteration
                .entrySet()
                .removeIf(entry -> entry.getValue().size()
                        != firstIterations.values().stream()
                                .filter(first -> first <= entry.getKey())
                                .count());
        return byIteration;
    }

    /** Splits each iteration that every node which had joined by then has reported on, in order. */
    public static List<IterationSplit> of(List<IterationTime> times) {
        NavigableMap<Long, List<IterationTime>> byIteration = byIteration(times);
        double[] quiet = byIteration.values().stream()
                .filter(nodes -> !shifted(nodes))
                .mapToDouble(IterationSplit::waitOfAll)
                .sorted()
                .toArray();
        double usual = quiet.length == 0 ? Double.POSITIVE_INFINITY : quiet[(quiet.length - 1) / 2];
        return byIteration.entrySet().stream()
                .map(entry -> of(entry.getKey(), entry.getValue(), usual))
                .toList();
    }

    private static boolean shifted(List<IterationTime> nodes) {
        return nodes.stream().anyMatch(IterationTime::shifted);
    }

    private static double waitOfAll(List<IterationTime> nodes) {
        return mean(nodes, IterationTime::seconds)
                - nodes.stream().mapToDouble(IterationTime::busy).max().orElseThrow();
    }

    private static IterationSplit of(long iteration, List<IterationTime> nodes, double usualRoundTrip) {
        double shifts = shifted(nodes) ? Math.max(0, waitOfAll(nodes) - usualRoundTrip) : 0;
        DoubleSummaryStatistics busy =
                nodes.stream().mapToDouble(IterationTime::busy).summaryStatistics();
        return new IterationSplit(
                iteration,
                mean(nodes, IterationTime::arithmetic),
                mean(nodes, IterationTime::links),
                busy.getMax() - busy.getAverage(),
                waitOfAll(nodes) - shifts,
                shifts);
    }

    /** The mean of some iterations, of which there must be at least one, under the number of the last. */
    public static IterationSplit mean(List<IterationSplit> splits) {
        return new IterationSplit(
                splits.getLast().iteration(),
                mean(splits, IterationSplit::arithmetic),
                mean(splits, IterationSplit::links),
                mean(splits, IterationSplit::slowestNode),
                mean(splits, IterationSplit::roundTrip),
                mean(splits, IterationSplit::shifts));
    }

    private static <T> double mean(List<T> items, ToDoubleFunction<T> value) {
        return items.stream().mapToDouble(value).average().orElseThrow();
    }
}
