package dev.weft.sql.models.statement;

import dev.weft.executor.Activity;
import dev.weft.executor.RunProfile;
import dev.weft.planner.explain.Explanation;
import dev.weft.planner.explain.MemoryShortage;
import dev.weft.training.input.SamplingTally;
import dev.weft.training.job.layout.IterationSplit;
import dev.weft.training.job.layout.NodeProfile;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** The measured half of {@code EXPLAIN ANALYZE TRAIN}: where each node's time went, beside what was expected. */
final class MeasuredRun {
    private record Column(String title, String format, ToDoubleFunction<NodeProfile> value) {}

    private static final List<Column> COLUMNS = List.of(
            seconds("products", Activity.PRODUCTS),
            seconds("elements", Activity.ELEMENTWISE),
            seconds("packing", Activity.PACKING),
            seconds("sending", Activity.SENDING),
            seconds("receiving", Activity.RECEIVING),
            seconds("feed", Activity.FEED),
            seconds("commit", Activity.COMMIT),
            seconds("gc", Activity.GARBAGE_COLLECTION),
            seconds("displaced", Activity.DISPLACED),
            seconds("waiting", Activity.WAITING),
            seconds("for input", Activity.WAITING_FOR_INPUT),
            new Column(
                    "busy", "%10.3f", node -> node.perIteration(node.profile().busySeconds())),
            new Column("expected", "%10.3f", node -> node.expected().busySeconds()),
            new Column("GFLOP/s", "%10.0f", MeasuredRun::gigaflops),
            new Column("expected", "%10.0f", node -> node.machine().flops() / 1e9),
            new Column(
                    "MB sent",
                    "%10.1f",
                    node -> node.perIteration(node.profile().bytesSent()) / 1e6),
            new Column("expected", "%10.1f", node -> node.expected().bytesSent() / 1e6),
            new Column("MB held", "%10.0f", node -> node.profile().peakMemoryBytes() / 1e6),
            new Column("expected", "%10.0f", node -> node.expected().memoryBytes() / 1e6));

    private static final int SPLITS_SHOWN_MAX = 12;

    private MeasuredRun() {}

    static String text(List<NodeProfile> nodes, MemoryShortage expected) {
        if (nodes.isEmpty()) {
            return "";
        }
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "Measured over %,d iterations of the last attempt: %.3f s an iteration, in which %s crossed the sockets (%s expected)\n"
                        + "Seconds an iteration; \"displaced\" is time when links, commits, queries or the kernel had the processor\n",
                nodes.getFirst().profile().iterations(),
                mean(nodes, node -> node.perIteration(node.profile().elapsedSeconds())),
                Explanation.size(bytesPerIteration(nodes)),
                Explanation.size(nodes.stream()
                        .mapToLong(node -> node.expected().bytesSent())
                        .sum())));
        text.insert(text.indexOf("\n") + 1, shortage(nodes, expected));
        text.append("%-22s".formatted("node"));
        COLUMNS.forEach(column -> text.append("%10s".formatted(column.title())));
        row(text, "mean", nodes);
        nodes.forEach(node -> row(text, node.node().toString(), List.of(node)));
        return text.append('\n').append(criticalPath(nodes)).toString();
    }

    private static String criticalPath(List<NodeProfile> nodes) {
        StringBuilder text = new StringBuilder("The critical path of an iteration, in seconds\n");
        NodeProfile.criticalPath(nodes)
                .forEach((part, seconds) -> text.append(String.format(Locale.ROOT, "  %-45s%10.3f\n", part, seconds)));
        return text.toString();
    }

    static String text(SamplingTally sampled) {
        return String.format(
                Locale.ROOT,
                "Sampled: %,d rows in %.1f s, into %,d %s of %s in all\n",
                sampled.rows(),
                sampled.seconds(),
                sampled.spools(),
                sampled.spools() == 1 ? "spool" : "spools",
                Explanation.size(sampled.bytes()));
    }

    /** The mean of all but the first quarter of the iterations, and the latest few, each in the parts that {@link IterationSplit} explains. */
    static String text(List<IterationSplit> splits) {
        if (splits.isEmpty()) {
            return "";
        }
        StringBuilder text =
                new StringBuilder("Where an iteration's seconds went; system.iterations has them for each node\n");
        text.append("%-22s%13s%13s%13s%13s%13s%13s\n"
                .formatted("iteration", "in all", "arithmetic", "links", "slowest node", "round trip", "shifts"));
        text.append(row("mean", IterationSplit.mean(splits.subList(splits.size() / 4, splits.size()))));
        splits.subList(Math.max(0, splits.size() - SPLITS_SHOWN_MAX), splits.size())
                .forEach(split -> text.append(row(String.valueOf(split.iteration()), split)));
        return text.toString();
    }

    private static String row(String name, IterationSplit split) {
        return String.format(
                Locale.ROOT,
                "%-22s%13.3f%13.3f%13.3f%13.3f%13.3f%13.3f\n",
                name,
                split.seconds(),
                split.arithmetic(),
                split.links(),
                split.slowestNode(),
                split.roundTrip(),
                split.shifts());
    }

    /** The share of its threads' time that a node waited for batches, on the node that waited most. */
    static double inputWaitShare(List<NodeProfile> nodes) {
        return nodes.stream()
                .map(NodeProfile::profile)
                .mapToDouble(profile -> profile.seconds(Activity.WAITING_FOR_INPUT)
                        / Math.max(1e-9, profile.threads() * profile.elapsedSeconds()))
                .max()
                .orElse(0);
    }

    static long bytesPerIteration(List<NodeProfile> nodes) {
        return (long) perIteration(nodes, RunProfile::bytesSent);
    }

    static long spilledBytesPerIteration(List<NodeProfile> nodes) {
        return (long) perIteration(nodes, profile -> profile.spills().bytesWritten());
    }

    static double recomputedFlopsPerIteration(List<NodeProfile> nodes) {
        return perIteration(nodes, RunProfile::recomputedFlops);
    }

    private static String shortage(List<NodeProfile> nodes, MemoryShortage expected) {
        String text = "";
        if (spilledBytesPerIteration(nodes) > 0 || expected.spilledBytes() > 0) {
            text += String.format(
                    Locale.ROOT,
                    "Spilled in an iteration: %s (%s expected), and %s read back, in %.3f s on the mean node\n",
                    Explanation.size(spilledBytesPerIteration(nodes)),
                    Explanation.size(expected.spilledBytes()),
                    Explanation.size((long)
                            perIteration(nodes, profile -> profile.spills().bytesRead())),
                    perIteration(nodes, profile -> profile.spills().seconds()) / nodes.size());
        }
        if (recomputedFlopsPerIteration(nodes) > 0 || expected.recomputedFlops() > 0) {
            text += String.format(
                    Locale.ROOT,
                    "Recomputed in an iteration: %.2f GFLOP (%.2f expected)\n",
                    recomputedFlopsPerIteration(nodes) / 1e9,
                    expected.recomputedFlops() / 1e9);
        }
        return text;
    }

    /** Adds up a figure over all nodes, for one iteration. */
    private static double perIteration(List<NodeProfile> nodes, ToDoubleFunction<RunProfile> total) {
        return nodes.stream()
                .mapToDouble(node -> node.perIteration(total.applyAsDouble(node.profile())))
                .sum();
    }

    private static void row(StringBuilder text, String name, List<NodeProfile> nodes) {
        text.append("\n%-22s".formatted(name));
        COLUMNS.forEach(
                column -> text.append(String.format(Locale.ROOT, column.format(), mean(nodes, column.value()))));
    }

    private static double mean(List<NodeProfile> nodes, ToDoubleFunction<NodeProfile> value) {
        return nodes.stream().mapToDouble(value).average().orElseThrow();
    }

    private static double gigaflops(NodeProfile node) {
        return node.profile().flops() / Math.max(1e-9, node.profile().seconds(Activity.PRODUCTS)) / 1e9;
    }

    private static Column seconds(String title, Activity activity) {
        return new Column(
                title, "%10.3f", node -> node.perIteration(node.profile().seconds(activity)));
    }
}
