package dev.weft.sql.models.files.onnx;

import static dev.weft.sql.models.files.onnx.OnnxGraph.Type.DOUBLE;
import static dev.weft.sql.models.files.onnx.OnnxGraph.Type.FLOAT;
import static dev.weft.sql.models.files.onnx.OnnxGraph.Type.STRING;
import static dev.weft.sql.models.files.onnx.OnnxInputs.ROWS;

import dev.weft.language.Operator;
import dev.weft.language.Shape;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import dev.weft.sql.spi.web.WebService.Body;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Quantization;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.metrics.Probabilities;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Translates the operators that {@code predict} runs, and so works for any recursive program. */
public final class Onnx {
    /**
     * The batch size for which the program is unrolled. The graph takes any number of rows, but a step must be bound to
     * one number, and a single row would look like a repeated one.
     */
    private static final int SOME_ROWS = 2;

    private static final double MEAN_IN_SCALES_MAX = 100;
    private static final double SCALE_MAX = 1e30;

    private final OnnxGraph graph = new OnnxGraph();
    private final Map<Slot, String> slots = new HashMap<>();
    private final List<String> values = new ArrayList<>();
    private final Function<Slot, Body> weights;
    private final Step step;
    private final long iteration;
    private final String features;
    private final int featureWidth;
    private final OnnxInputs inputs;
    private final Function<Slot, OnnxVectors> vectors;
    private final Map<Slot, Function<OnnxInputs.Keys, String>> lookups = new HashMap<>();

    private Onnx(
            Step step,
            long iteration,
            Encoding encoding,
            UnaryOperator<String> inputNames,
            Function<Slot, Body> weights,
            Function<Slot, OnnxVectors> vectors) {
        this.vectors = vectors;
        this.featureWidth = encoding.featureWidth();
        this.step = step;
        this.iteration = iteration;
        this.weights = weights;
        this.inputs = new OnnxInputs(graph, inputNames);
        this.features = inputs.encode(encoding);
    }

    /** @param weights a slot's rows, as little-endian floats */
    public static Body of(
            Model model,
            long version,
            Encoding encoding,
            UnaryOperator<String> inputNames,
            boolean predictsLogits,
            Function<Slot, Body> weights,
            Function<Slot, OnnxVectors> vectors,
            Map<String, String> metadata) {
        Step step = model.program()
                .scoring(version, SOME_ROWS)
                .orElseThrow(() -> ModelException.invalid("Model '%s' has no PREDICT to export", model.name()));
        Onnx onnx = new Onnx(step, version + 1, encoding, inputNames, weights, vectors);
        step.operators().forEach(operator -> onnx.values.add(onnx.translate(operator)));
        onnx.addOutputs(encoding, model.options().network().isPresent(), predictsLogits);
        Body file = onnx.graph.toModel(model.name(), metadata);
        if (file.length() > Integer.MAX_VALUE) {
            throw ModelException.invalid("An ONNX file holds at most 2 GB; export '%s' as safetensors", model.name());
        }
        return file;
    }

    private String translate(Operator operator) {
        return switch (operator) {
            case Operator.Read(var shape, var slot) ->
                slots.computeIfAbsent(
                        slot, _ -> graph.matrix(slot.toString(), shape.rows(), shape.cols(), weights.apply(slot)));
            case Operator.Batch(var shape, var _, int first, var _) ->
                shape.cols() == featureWidth
                        ? features
                        : graph.apply(
                                "Slice",
                                features,
                                graph.longs(first),
                                graph.longs(first + shape.cols()),
                                graph.longs(1));
            case Operator.Lookup(var _, int input, var slot, var _) ->
                lookups.computeIfAbsent(slot, _ -> vectors.apply(slot).addTo(graph))
                        .apply(inputs.sparseInputs().get(input));
            case Operator.Product product -> product(product);
            case Operator.Apply apply -> roundedAsItsFormulaSays(apply, elementwise(apply));
            case Operator.Reduce reduce ->
                reduce(reduce.fold(), reduce.over() == Operator.Axis.ROWS ? 0 : 1, values.get(reduce.input()));
            case Operator.Orthogonalize _ ->
                throw ModelException.invalid("ONNX has nothing like orthogonalize, which this model's PREDICT calls");
            case Operator.Columns columns -> columns(columns);
            case Operator.Transpose transpose -> graph.apply("Transpose", values.get(transpose.input()));
        };
    }

    /** The left operand of a product of integers has been rounded where it was made. */
    private String product(Operator.Product product) {
        String right = values.get(product.right());
        boolean quantizes = product.summation().quantizes();
        if (quantizes) {
            String byColumn = product.transposeRight() ? right : graph.apply("Transpose", right);
            right = new OnnxRounding(graph)
                    .rows(
                            byColumn,
                            shapeOf(product.left()).cols(),
                            product.summation().right(),
                            false);
        }
        return graph.apply(
                "Gemm",
                Map.of(
                        "transA",
                        product.transposeLeft() ? 1 : 0,
                        "transB",
                        quantizes || product.transposeRight() ? 1 : 0),
                values.get(product.left()),
                right);
    }

    private String roundedAsItsFormulaSays(Operator.Apply apply, String value) {
        return apply.formula() instanceof Formula.Unary last && last.function().quantization() != Quantization.NONE
                ? new OnnxRounding(graph)
                        .rows(
                                value,
                                apply.shape().cols(),
                                last.function().quantization(),
                                last.function() == Formula.UnaryFunction.INT8_RECTIFIED)
                : value;
    }

    private String elementwise(Operator.Apply apply) {
        List<String> operands = apply.inputs().stream().map(values::get).toList();
        double[] parameters = apply.parameters().stream()
                .mapToDouble(scalar -> scalar.at(iteration))
                .toArray();
        String result = new OnnxFormulas(graph, operands, parameters).translate(apply.formula());
        Shape shape = apply.shape();
        if (apply.inputs().stream().anyMatch(input -> shapeOf(input).equals(shape))) {
            return result;
        }
        return graph.apply(
                "Expand",
                result,
                shape.batched() ? graph.shapeLike(features, shape.cols()) : graph.longs(shape.rows(), shape.cols()));
    }

    private String columns(Operator.Columns columns) {
        String input = values.get(columns.input());
        int offset = columns.offset();
        int count = columns.shape().cols();
        int more = count - shapeOf(columns.input()).cols();
        return more > 0
                ? graph.apply("Pad", input, graph.longs(0, -offset, 0, more + offset))
                : graph.apply("Slice", input, graph.longs(offset), graph.longs(offset + count), graph.longs(1));
    }

    private String reduce(Fold fold, int axis, String value) {
        return switch (fold) {
            case SUM -> graph.apply("ReduceSum", value, graph.longs(axis));
            case MAX -> graph.apply("ReduceMax", Map.of("axes", List.of(axis)), value);
        };
    }

    private void addOutputs(Encoding encoding, boolean standardNetwork, boolean predictsLogits) {
        String result = values.get(step.result().orElseThrow());
        int width = shapeOf(step.result().orElseThrow()).cols();
        if (encoding.target().orElse(null) instanceof PredictionTarget.Classes classes && classes.width() == width) {
            String probabilities =
                    standardNetwork ? result : predictsLogits ? graph.apply("Softmax", result) : normalized(result);
            String likeliest = graph.apply("ArgMax", Map.of("axis", 1, "keepdims", 0), probabilities);
            List<String> names = classes.values().stream()
                    .map(name -> OnnxInputs.padded(name, classes.type()))
                    .toList();
            graph.output("prediction", graph.apply("Gather", graph.strings(names), likeliest), STRING, ROWS);
            int reserved = classes.reserved().size();
            graph.output(
                    "probabilities",
                    reserved == 0 ? probabilities : graph.apply("Pad", probabilities, graph.longs(0, 0, 0, reserved)),
                    FLOAT,
                    ROWS,
                    width + reserved);
        } else if (width == 1) {
            String column = graph.apply("Squeeze", result, graph.longs(1));
            if (encoding.target().orElse(null) instanceof PredictionTarget.Quantity quantity
                    && quantity.scaling().isPresent()) {
                Feature.Scaling scaling = quantity.scaling().get();
                String difference = graph.apply("Mul", graph.cast(column, DOUBLE), graph.doubles(scaling.scale()));
                String amount = graph.apply("Add", difference, graph.doubles(scaling.mean()));
                OnnxGraph.Type type = fitsAFloat(scaling) ? FLOAT : DOUBLE;
                graph.output("prediction", graph.cast(amount, type), type, ROWS);
            } else {
                graph.output("prediction", column, FLOAT, ROWS);
            }
        } else {
            graph.output("prediction", result, FLOAT, ROWS, width);
        }
    }

    /** A float cannot hold a large mean together with a small difference from it. */
    private static boolean fitsAFloat(Feature.Scaling label) {
        return Math.abs(label.mean()) <= MEAN_IN_SCALES_MAX * label.scale()
                && label.scale() < SCALE_MAX
                && label.scale() > 1 / SCALE_MAX;
    }

    /** Does in ONNX what {@link Probabilities#normalize} does. */
    private String normalized(String rows) {
        String least = graph.apply("ReduceMin", Map.of("axes", List.of(1)), rows);
        String miss = graph.apply("Abs", graph.apply("Sub", reduce(Fold.SUM, 1, rows), graph.scalar(1)));
        String areLogits = graph.apply(
                "Or", graph.apply("Less", least, graph.scalar(0)), graph.apply("Greater", miss, graph.scalar((float)
                        Probabilities.SUM_TOLERANCE)));
        return graph.apply("Where", areLogits, graph.apply("Softmax", rows), rows);
    }

    private Shape shapeOf(int operator) {
        return step.operators().get(operator).shape();
    }
}
