package dev.weft.sql.models.files.onnx;

import static dev.weft.sql.models.files.onnx.OnnxGraph.Type.DOUBLE;
import static dev.weft.sql.models.files.onnx.OnnxGraph.Type.FLOAT;
import static dev.weft.sql.models.files.onnx.OnnxGraph.Type.STRING;

import com.google.common.primitives.Doubles;
import dev.weft.training.encoding.Bins;
import dev.weft.training.encoding.CalendarCycle;
import dev.weft.training.encoding.Cross;
import dev.weft.training.encoding.CrossEncoder;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.Feature.Scaling;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.FittedTypes;
import dev.weft.training.encoding.KeyType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What {@code FeatureEncoder} does, in ONNX: from an input for each column to the matrix of features.
 *
 * @param names gives the name of each column's input
 * @param codes for each column that could be crossed, what adds its {@linkplain CrossEncoder code} to the graph
 */
record OnnxInputs(
        OnnxGraph graph,
        UnaryOperator<String> names,
        Map<Integer, Keys> sparseInputs,
        Map<String, Supplier<String>> codes,
        Map<String, OnnxSeries> series) {
    static final String ROWS = "rows";

    /** What an embedded column's input takes for NULL. */
    private static final long NO_ID = Long.MIN_VALUE;

    private static final Pattern CHAR = Pattern.compile("\\bchar\\((\\d+)\\)");

    /** Two matrices with a row for each example: the ids of its keys, and their weights. */
    record Keys(String ids, String weights) {}

    OnnxInputs(OnnxGraph graph, UnaryOperator<String> names) {
        this(graph, names, new HashMap<>(), new HashMap<>(), new HashMap<>());
    }

    String encode(Encoding encoding) {
        Map<String, String> types = FittedTypes.of(encoding);
        String features = sideBySide(encoding.fed().stream()
                .map(feature -> encode(feature, types.getOrDefault(feature.column(), "")))
                .toList());
        encoding.crosses().forEach(cross -> sparseInputs.put(sparseInputs.size(), crossed(cross)));
        return features;
    }

    private Keys crossed(Cross cross) {
        String ids = cross.columns().stream()
                .map(column -> codes.get(column).get())
                .reduce((id, code) ->
                        graph.apply("Add", graph.apply("Mul", id, graph.longs(CrossEncoder.MULTIPLIER)), code))
                .orElseThrow();
        return new Keys(ids, graph.apply("Expand", graph.scalar(1), graph.shapeLike(ids, 1)));
    }

    private String number(Feature.Numeric numeric) {
        String values = column(numeric, DOUBLE);
        codes.put(numeric.column(), () -> {
            String whole = graph.cast(
                    clipped(values, -CrossEncoder.NUMBER_MAX, CrossEncoder.NUMBER_MAX), OnnxGraph.Type.INT64);
            return graph.apply("Where", isFinite(values), whole, graph.longs(CrossEncoder.MISSING));
        });
        List<String> parts = new ArrayList<>(List.of(scaled(values, List.of(numeric.scaling()))));
        if (numeric.flagsNull()) {
            parts.add(missing(values));
        }
        numeric.bins().ifPresent(bins -> parts.add(binned(values, bins, numeric.placeOf(Double.NaN))));
        return sideBySide(parts);
    }

    /** A number's place is the sum of how much of each gap between knots it has passed. The place -1 is in no bin. */
    private String binned(String values, Bins bins, float placeOfNull) {
        double[] knots = Doubles.toArray(bins.knots());
        String starts = graph.doubles(Arrays.copyOf(knots, knots.length - 1));
        String gaps = graph.doubles(IntStream.range(1, knots.length)
                .mapToDouble(knot -> knots[knot] - knots[knot - 1])
                .toArray());
        String passed = clipped(graph.apply("Div", graph.apply("Sub", values, starts), gaps), 0, 1);
        String place = graph.apply(
                "Where",
                isFinite(values),
                graph.cast(graph.apply("ReduceSum", passed, graph.longs(1)), FLOAT),
                graph.scalar(Float.isNaN(placeOfNull) ? -1 : placeOfNull));
        String ofKnots =
                graph.cast(graph.longs(LongStream.range(0, knots.length).toArray()), FLOAT);
        String nearness = graph.apply("Sub", graph.scalar(1), graph.apply("Abs", graph.apply("Sub", place, ofKnots)));
        return graph.apply("Mul", graph.apply("Relu", nearness), graph.scalar(bins.height()));
    }

    private String clipped(String values, double low, double high) {
        return graph.apply("Min", graph.apply("Max", values, graph.doubles(low)), graph.doubles(high));
    }

    private String encode(Feature feature, String type) {
        return switch (feature) {
            case Feature.Numeric numeric -> number(numeric);
            case Feature.Vector vector ->
                vector(
                        vector,
                        graph.input(
                                names.apply(vector.column()),
                                DOUBLE,
                                ROWS,
                                vector.elements().size()),
                        1);
            case Feature.Series readings ->
                vector(readings.summaries(), seriesOf(readings).summaries(), 1);
            case Feature.Steps steps ->
                seriesOf(steps.series()).steps(last -> vector(steps.series().step(), last, 2));
            case Feature.Moment moment -> moment(moment);
            case Feature.Category category -> {
                String found =
                        positionOf(column(category, STRING), category.positions(), category.positionOfOthers(), type);
                long[] codeByPosition = IntStream.range(0, category.width())
                        .mapToLong(category::codeOf)
                        .toArray();
                codes.put(category.column(), () -> graph.apply("Gather", graph.longs(codeByPosition), found));
                String positions =
                        graph.longs(LongStream.range(0, category.width()).toArray());
                yield graph.cast(graph.apply("Equal", found, positions), FLOAT);
            }
            case Feature.Bag bag -> bag(bag, type);
            case Feature.Embedded embedded -> embedded(embedded);
        };
    }

    private String column(Feature feature, OnnxGraph.Type type) {
        return graph.apply("Unsqueeze", graph.input(names.apply(feature.column()), type, ROWS), graph.longs(1));
    }

    private String scaled(String values, List<Scaling> scalings) {
        String raised = graph.apply("Max", values, each(scalings, Scaling::low));
        String bounded = graph.apply("Min", raised, each(scalings, Scaling::high));
        String filled = graph.apply("Where", isFinite(values), bounded, each(scalings, Scaling::fill));
        String centred = graph.apply("Sub", filled, each(scalings, Scaling::mean));
        return graph.cast(graph.apply("Div", centred, each(scalings, Scaling::scale)), FLOAT);
    }

    private String missing(String values) {
        return graph.cast(graph.apply("Not", isFinite(values)), FLOAT);
    }

    private OnnxSeries seriesOf(Feature.Series feature) {
        return series.computeIfAbsent(feature.column(), column -> new OnnxSeries(graph, names.apply(column), feature));
    }

    /** @param axis the last one, along which the elements lie */
    private String vector(Feature.Vector vector, String values, int axis) {
        String inputs = scaled(values, vector.elements());
        if (vector.flagged().isEmpty()) {
            return inputs;
        }
        String flagged =
                graph.longs(vector.flagged().stream().mapToLong(Long::valueOf).toArray());
        return graph.apply(
                "Concat",
                Map.of("axis", axis),
                inputs,
                missing(graph.apply("Gather", Map.of("axis", axis), values, flagged)));
    }

    private String moment(Feature.Moment moment) {
        String days = column(moment, DOUBLE);
        List<String> parts = new ArrayList<>();
        if (!moment.cyclesOnly()) {
            parts.add(scaled(days, List.of(moment.scaling())));
        }
        Iterator<Scaling> waves = moment.waves().iterator();
        for (CalendarCycle cycle : moment.cycles()) {
            String into = graph.apply("Mod", Map.of("fmod", 1), days, graph.doubles(cycle.days()));
            String angle = graph.cast(graph.apply("Mul", into, graph.doubles(2 * Math.PI / cycle.days())), FLOAT);
            for (String wave : List.of("Sin", "Cos")) {
                String value = graph.apply("Where", isFinite(days), graph.apply(wave, angle), graph.scalar(Float.NaN));
                parts.add(scaled(graph.cast(value, DOUBLE), List.of(waves.next())));
            }
        }
        if (moment.flagsNull()) {
            parts.add(missing(days));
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
                ? graph.input(names.apply(feature.column()), OnnxGraph.Type.INT64, ROWS, length)
                : column(feature, OnnxGraph.Type.INT64);
        String weights = feature.bag()
                ? keyWeights(feature, weightsOf(feature, length))
                : graph.cast(graph.apply("Not", graph.apply("Equal", ids, graph.longs(NO_ID))), FLOAT);
        codes.put(
                feature.column(),
                () -> graph.apply(
                        "Where",
                        graph.apply("Equal", ids, graph.longs(NO_ID)),
                        graph.longs(CrossEncoder.MISSING),
                        ids));
        sparseInputs.put(feature.input(), new Keys(ids, weights));
        return allZero(weights);
    }

    /** Declares the input for a bag's weights. One that is not finite counts as 0. */
    private String weightsOf(Feature bag, String length) {
        String weights = graph.input(names.apply(bag.column()) + ".weights", FLOAT, ROWS, length);
        return graph.apply("Where", isFinite(graph.cast(weights, DOUBLE)), weights, graph.scalar(0));
    }

    private String keyWeights(Feature.Embedded feature, String weights) {
        if (feature.keyType() == KeyType.WORDS) {
            String given = graph.apply("Abs", graph.apply("Sign", weights));
            return graph.apply(
                    "Div", given, graph.apply("Sqrt", graph.apply("Max", magnitude(given), graph.scalar(1))));
        }
        if (feature.weights().isEmpty()) {
            return weights;
        }
        String each = scaled(
                graph.cast(weights, DOUBLE), List.of(feature.weights().get().each()));
        String totalMax = graph.scalar((float) feature.weights().get().totalMax());
        return graph.apply("Mul", each, graph.apply("Div", totalMax, graph.apply("Max", magnitude(each), totalMax)));
    }

    private String bag(Feature.Bag bag, String type) {
        String length = bag.column() + "_terms";
        String terms = graph.input(names.apply(bag.column()), STRING, ROWS, length);
        int others = bag.terms().size();
        String totals = graph.apply(
                "ScatterElements",
                Map.of("axis", 1, "reduction", "add"),
                graph.apply("ConstantOfShape", graph.shapeLike(terms, others + 1)),
                positionOf(terms, FeatureEncoder.positionsOf(bag.terms()), others, type),
                weightsOf(bag, length));
        if (bag.weights().isEmpty()) {
            return totals;
        }
        String inputs = graph.apply(
                "Where",
                graph.apply("Equal", totals, graph.scalar(0)),
                totals,
                scaled(graph.cast(totals, DOUBLE), bag.weights()));
        if (!bag.flagsEmpty()) {
            return inputs;
        }
        String counted = bag.ignoresOthers()
                ? graph.apply("Slice", totals, graph.longs(0), graph.longs(others), graph.longs(1))
                : totals;
        return sideBySide(List.of(inputs, allZero(counted)));
    }

    private String magnitude(String rows) {
        return graph.apply("ReduceSum", graph.apply("Abs", rows), graph.longs(1));
    }

    private String allZero(String rows) {
        return graph.cast(graph.apply("Equal", magnitude(rows), graph.scalar(0)), FLOAT);
    }

    /**
     * Maps texts to their positions. A {@code CHAR} is also known with its padding, as clients get it. ONNX wants at least one
     * key, so an empty map gets a placeholder.
     */
    private String positionOf(String texts, Map<String, Integer> known, int ofOthers, String type) {
        SortedMap<String, Integer> positions =
                new TreeMap<>(known.isEmpty() ? Map.of(Encoding.OTHER, ofOthers) : known);
        known.forEach((text, position) -> positions.put(padded(text, type), position));
        return graph.apply(
                "LabelEncoder",
                Map.of(
                        "keys_strings",
                        List.copyOf(positions.keySet()),
                        "values_int64s",
                        List.copyOf(positions.values()),
                        "default_int64",
                        ofOthers),
                texts);
    }

    /** A text as a client gets it from a column of this type, or from an array or a map of it. */
    static String padded(String text, String type) {
        Matcher fixed = CHAR.matcher(type);
        int length = fixed.find() ? Integer.parseInt(fixed.group(1)) : 0;
        return text + " ".repeat(Math.max(0, length - text.codePointCount(0, text.length())));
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
