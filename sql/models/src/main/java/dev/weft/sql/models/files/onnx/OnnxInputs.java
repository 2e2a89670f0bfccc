package dev.weft.sql.models.files.onnx;

import static dev.weft.sql.models.files.onnx.OnnxGraph.Type.DOUBLE;
import static dev.weft.sql.models.files.onnx.OnnxGraph.Type.FLOAT;
import static dev.weft.sql.models.files.onnx.OnnxGraph.Type.STRING;

import dev.weft.training.encoding.CalendarCycle;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.Feature.Scaling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** What {@code FeatureEncoder} does, in ONNX: from an input for each column to the matrix of features. */
record OnnxInputs(OnnxGraph graph, Map<Integer, Keys> sparseInputs) {
    static final String ROWS = "rows";

    /** What an embedded column's input takes for NULL. */
    private static final long NO_ID = Long.MIN_VALUE;

    /** Two matrices with a row for each example: the ids of its keys, and their weights. */
    record Keys(String ids, String weights) {}

    OnnxInputs(OnnxGraph graph) {
        this(graph, new HashMap<>());
    }

    String encode(Encoding encoding) {
        return sideBySide(encoding.features().stream().map(this::encode).toList());
    }

    private String encode(Feature feature) {
        return switch (feature) {
            case Feature.Numeric numeric -> scaled(column(numeric, DOUBLE), List.of(numeric.scaling()));
            case Feature.Vector vector ->
                scaled(graph.input(vector.column(), DOUBLE, ROWS, vector.width()), vector.elements());
            case Feature.Moment moment -> moment(moment);
            case Feature.Category category -> {
                String positions =
                        graph.longs(LongStream.range(0, category.width()).toArray());
                yield graph.cast(
                        graph.apply("Equal", positionOf(column(category, STRING), category.values()), positions),
                        FLOAT);
            }
            case Feature.Bag bag -> bag(bag);
            case Feature.Embedded embedded -> embedded(embedded);
        };
    }

    private String column(Feature feature, OnnxGraph.Type type) {
        return graph.apply("Unsqueeze", graph.input(feature.column(), type, ROWS), graph.longs(1));
    }

    private String scaled(String values, List<Scaling> scalings) {
        String filled = graph.apply("Where", isFinite(values), values, each(scalings, Scaling::fill));
        String centred = graph.apply("Sub", filled, each(scalings, Scaling::mean));
        return graph.cast(graph.apply("Div", centred, each(scalings, Scaling::scale)), FLOAT);
    }

    private String moment(Feature.Moment moment) {
        String days = column(moment, DOUBLE);
        String known = isFinite(days);
        List<String> parts = new ArrayList<>();
        if (!moment.cyclesOnly()) {
            parts.add(scaled(days, List.of(moment.scaling())));
        }
        for (CalendarCycle cycle : moment.cycles()) {
            String into = graph.apply("Mod", Map.of("fmod", 1), days, graph.doubles(cycle.days()));
            String angle = graph.cast(graph.apply("Mul", into, graph.doubles(2 * Math.PI / cycle.days())), FLOAT);
            for (String wave : List.of("Sin", "Cos")) {
                parts.add(graph.apply("Where", known, graph.apply(wave, angle), graph.scalar(0)));
            }
        }
        return sideBySide(parts);
    }

    /**
     * Declares the graph's inputs for an embedded column, and returns the dense input that says whether a row has no
     * key.
     */
    private String embedded(Feature.Embedded feature) {
        String length = feature.column() + "_terms";
        String ids = feature.bag()
                ? graph.input(feature.column(), OnnxGraph.Type.INT64, ROWS, length)
                : column(feature, OnnxGraph.Type.INT64);
        String weights = feature.bag()
                ? graph.input(feature.column() + ".weights", FLOAT, ROWS, length)
                : graph.cast(graph.apply("Not", graph.apply("Equal", ids, graph.longs(NO_ID))), FLOAT);
        sparseInputs.put(feature.input(), new Keys(ids, weights));
        String total = graph.apply("ReduceSum", graph.apply("Abs", weights), graph.longs(1));
        return graph.cast(graph.apply("Equal", total, graph.scalar(0)), FLOAT);
    }

    private String bag(Feature.Bag bag) {
        String length = bag.column() + "_terms";
        String terms = graph.input(bag.column(), STRING, ROWS, length);
        String weights = graph.input(bag.column() + ".weights", FLOAT, ROWS, length);
        return graph.apply(
                "ScatterElements",
                Map.of("axis", 1, "reduction", "add"),
                graph.apply("ConstantOfShape", graph.shapeLike(terms, bag.width())),
                positionOf(terms, bag.terms()),
                weights);
    }

    /**
     * Maps texts to their positions among the known ones. Any other text goes to the last position. ONNX wants at least
     * one key, so an empty list gets a placeholder.
     */
    private String positionOf(String texts, List<String> known) {
        List<String> keys = known.isEmpty() ? List.of(Encoding.OTHER) : known;
        List<Integer> positions = IntStream.range(0, keys.size()).boxed().toList();
        return graph.apply(
                "LabelEncoder",
                Map.of("keys_strings", keys, "values_int64s", positions, "default_int64", known.size()),
                texts);
    }

    private String isFinite(String values) {
        return graph.apply("Less", graph.apply("Abs", values), graph.doubles(Double.POSITIVE_INFINITY));
    }

    private String each(List<Scaling> scalings, ToDoubleFunction<Scaling> part) {
        return graph.doubles(scalings.stream().mapToDouble(part).toArray());
    }

    private String sideBySide(List<String> matrices) {
        return graph.apply("Concat", Map.of("axis", 1), matrices.toArray(String[]::new));
    }
}
