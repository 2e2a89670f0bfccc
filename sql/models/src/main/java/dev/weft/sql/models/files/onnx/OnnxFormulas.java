package dev.weft.sql.models.files.onnx;

import dev.weft.tensor.Formula;
import dev.weft.training.model.ModelException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Translates one element-wise formula. ONNX repeats a single row or column just as Weft does. */
final class OnnxFormulas {
    private final OnnxGraph graph;
    private final List<String> inputs;
    private final double[] parameters;
    private final Map<Formula, String> translated = new IdentityHashMap<>();

    OnnxFormulas(OnnxGraph graph, List<String> inputs, double[] parameters) {
        this.graph = graph;
        this.inputs = inputs;
        this.parameters = parameters;
    }

    String translate(Formula formula) {
        if (!translated.containsKey(formula)) {
            translated.put(formula, valueOf(formula));
        }
        return translated.get(formula);
    }

    private String valueOf(Formula formula) {
        return switch (formula) {
            case Formula.Input(int index) -> inputs.get(index);
            case Formula.Constant(float value) -> graph.scalar(value);
            case Formula.Parameter(int index) -> graph.scalar((float) parameters[index]);
            case Formula.Unary(var function, var operand) -> unary(function, translate(operand));
            case Formula.Binary(var function, var left, var right) ->
                binary(function, translate(left), translate(right));
            case Formula.Random _ ->
                throw ModelException.invalid("ONNX cannot repeat the random numbers that this model's PREDICT draws");
        };
    }

    private String unary(Formula.UnaryFunction function, String x) {
        return switch (function) {
            case NEGATE -> graph.apply("Neg", x);
            case ABS -> graph.apply("Abs", x);
            case SIGN -> graph.apply("Sign", x);
            case SQRT -> graph.apply("Sqrt", x);
            case EXP -> graph.apply("Exp", x);
            case LN -> graph.apply("Log", x);
            case RELU -> graph.apply("Relu", x);
            case SIGMOID -> graph.apply("Sigmoid", x);
            case TANH -> graph.apply("Tanh", x);
            case STEP -> graph.cast(isPositive(x), OnnxGraph.Type.FLOAT);
            // Scoring never rounds to bfloat16. Only a whole formula is rounded to integers, which takes its shape.
            case BFLOAT16, INT8_SIGNED, INT8_UNSIGNED, INT8_RECTIFIED -> x;
            case GELU -> graph.apply("Mul", x, normalCumulative(x));
            case GELU_SLOPE -> graph.apply("Add", normalCumulative(x), graph.apply("Mul", x, normalDensity(x)));
        };
    }

    private String binary(Formula.BinaryFunction function, String left, String right) {
        return switch (function) {
            case ADD -> graph.apply("Add", left, right);
            case SUBTRACT -> graph.apply("Sub", left, right);
            case MULTIPLY -> graph.apply("Mul", left, right);
            case DIVIDE -> graph.apply("Div", left, right);
            case MAX -> graph.apply("Max", left, right);
            case MIN -> graph.apply("Min", left, right);
            case GATE -> graph.apply("Where", isPositive(right), left, graph.scalar(0));
        };
    }

    private String isPositive(String x) {
        return graph.apply("Greater", x, graph.scalar(0));
    }

    private String normalCumulative(String x) {
        return times(graph.apply("Add", graph.apply("Erf", times(x, Math.sqrt(0.5))), graph.scalar(1)), 0.5);
    }

    private String normalDensity(String x) {
        return times(graph.apply("Exp", times(graph.apply("Mul", x, x), -0.5)), 1 / Math.sqrt(2 * Math.PI));
    }

    private String times(String x, double factor) {
        return graph.apply("Mul", x, graph.scalar((float) factor));
    }
}
