package dev.weft.sql.models.files.onnx;

import static dev.weft.sql.models.files.onnx.OnnxGraph.Type.DOUBLE;
import static dev.weft.sql.models.files.onnx.OnnxGraph.Type.FLOAT;
import static dev.weft.sql.models.files.onnx.OnnxGraph.Type.INT64;
import static dev.weft.sql.models.files.onnx.OnnxInputs.ROWS;

import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.SeriesCells;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** What {@link SeriesCells} does, in ONNX. Its tensors are rows by steps by channels, and the caller pads a series after its end. */
final class OnnxSeries {
    private final OnnxGraph graph;
    private final Feature.Series series;

    /** It has one more step than the input, so that even empty series have one to gather. */
    private final String readings;

    private final String lengths;

    OnnxSeries(OnnxGraph graph, String name, Feature.Series series) {
        this.graph = graph;
        this.series = series;
        String steps = series.column() + "_steps";
        String given = series.readsVectors()
                ? graph.apply("Unsqueeze", graph.input(name, DOUBLE, ROWS, steps), graph.longs(2))
                : graph.input(name, DOUBLE, ROWS, steps, series.channels().size());
        lengths = graph.apply("Unsqueeze", graph.input(name + ".lengths", INT64, ROWS), graph.longs(1, 2));
        String padded = graph.apply("Pad", given, graph.longs(0, 0, 0, 0, 1, 0));
        String before = graph.apply("Pad", given, graph.longs(0, 1, 0, 0, 0, 0));
        String millis = graph.apply(
                "Round", graph.apply("Mul", minus(padded, before), graph.doubles(SeriesCells.MILLIS_IN_DAY)));
        String elapsed = where(
                graph.apply("Greater", stepsOf(padded), graph.longs(0)), over(millis, graph.doubles(1000)), Double.NaN);
        String isElapsed = graph.apply(
                "Greater",
                graph.longs(series.channels().stream()
                        .mapToLong(channel -> channel.elapsed() ? 1 : 0)
                        .toArray()),
                graph.longs(0));
        readings = graph.apply("Where", isElapsed, elapsed, padded);
    }

    /** A matrix of doubles, which are not finite where a summary is missing. */
    String summaries() {
        String steps = graph.cast(stepsOf(readings), DOUBLE);
        String length = graph.cast(lengths, DOUBLE);
        String counts = graph.apply(
                "And",
                graph.apply("Less", steps, length),
                graph.apply("Less", graph.apply("Abs", readings), graph.doubles(Double.POSITIVE_INFINITY)));
        String count = sum(graph.cast(counts, DOUBLE));
        String lastStep = graph.cast(extreme("ReduceMax", where(counts, steps, 0)), INT64);
        String last = graph.apply("GatherElements", Map.of("axis", 1), where(counts, readings, Double.NaN), lastStep);
        String distances = where(counts, minus(readings, last), 0);
        String mean = over(sum(distances), count);
        String scattered = where(counts, minus(distances, mean), 0);
        String stepsApart = where(counts, minus(steps, over(sum(where(counts, steps, 0)), count)), 0);
        List<String> all = new ArrayList<>(List.of(graph.apply("Log", graph.cast(lengths, FLOAT))));
        for (SeriesCells.Statistic statistic : SeriesCells.Statistic.values()) {
            String value = switch (statistic) {
                case LAST -> last;
                case MEAN -> graph.apply("Add", last, mean);
                case MIN -> extreme("ReduceMin", where(counts, readings, Double.POSITIVE_INFINITY));
                case MAX -> extreme("ReduceMax", where(counts, readings, Double.NEGATIVE_INFINITY));
                case DEVIATION -> graph.apply("Sqrt", over(dot(scattered, scattered), count));
                case TREND -> over(dot(distances, stepsApart), dot(stepsApart, stepsApart));
                case GAPS -> minus(graph.doubles(1), over(count, length));
            };
            all.add(graph.cast(value, FLOAT));
        }
        return graph.cast(
                graph.apply("Flatten", graph.apply("Concat", Map.of("axis", 2), all.toArray(String[]::new))), DOUBLE);
    }

    /** @param encoder gives the inputs of some steps, but for the one that marks a step as present */
    String steps(UnaryOperator<String> encoder) {
        int places = series.steps().places();
        String back = graph.apply(
                "Unsqueeze", graph.longs(LongStream.range(-places, 0).toArray()), graph.longs(0, 2));
        String positions = graph.apply("Add", lengths, back);
        String isKept = graph.apply(
                "And",
                graph.apply("Greater", positions, graph.longs(-1)),
                graph.apply("Greater", back, graph.longs(-series.kept() - 1L)));
        String sources = graph.apply(
                "Expand",
                graph.apply("Where", isKept, positions, graph.longs(0)),
                graph.longs(1, 1, series.channels().size()));
        String inputs = encoder.apply(graph.apply("GatherElements", Map.of("axis", 1), readings, sources));
        String marked = graph.apply(
                "Concat",
                Map.of("axis", 2),
                graph.apply("Where", isKept, inputs, graph.scalar(0)),
                graph.cast(isKept, FLOAT));
        return graph.apply("Flatten", marked);
    }

    /** The number of each of a tensor's steps, from 0. */
    private String stepsOf(String tensor) {
        String count = graph.apply("Squeeze", graph.apply("Shape", Map.of("start", 1, "end", 2), tensor));
        return graph.apply(
                "Unsqueeze",
                graph.apply(
                        "Range", graph.apply("Squeeze", graph.longs(0)), count, graph.apply("Squeeze", graph.longs(1))),
                graph.longs(0, 2));
    }

    private String where(String condition, String value, double otherwise) {
        return graph.apply("Where", condition, value, graph.doubles(otherwise));
    }

    private String extreme(String reduction, String tensor) {
        return graph.apply(reduction, Map.of("axes", List.of(1)), tensor);
    }

    private String sum(String tensor) {
        return graph.apply("ReduceSum", tensor, graph.longs(1));
    }

    private String dot(String left, String right) {
        return sum(graph.apply("Mul", left, right));
    }

    private String minus(String left, String right) {
        return graph.apply("Sub", left, right);
    }

    private String over(String left, String right) {
        return graph.apply("Div", left, right);
    }
}
