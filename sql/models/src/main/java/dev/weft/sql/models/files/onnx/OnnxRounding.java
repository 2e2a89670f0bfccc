package dev.weft.sql.models.files.onnx;

import dev.weft.tensor.Quantization;
import java.util.List;
import java.util.Map;

/** Rounds as {@link Quantization} does. The results stay floats, whose products with each other are exact. */
record OnnxRounding(OnnxGraph graph) {
    /** The smallest scale. */
    private static final float SCALE_MIN = Quantization.FULL.scale(0);

    /** @param keepsPositive whether a value above zero becomes at least one unit */
    String rows(String matrix, int cols, Quantization range, boolean keepsPositive) {
        long segments = Math.ceilDiv(cols, Quantization.SEGMENT);
        long padded = segments * Quantization.SEGMENT;
        String values = graph.apply(
                "Reshape",
                graph.apply("Pad", matrix, graph.longs(0, 0, 0, padded - cols)),
                graph.longs(0, segments, Quantization.SEGMENT));
        String scale = scale(graph.apply("ReduceMax", Map.of("axes", List.of(2)), graph.apply("Abs", values)), range);
        String units = graph.apply("Round", graph.apply("Div", values, scale));
        if (keepsPositive) {
            units = graph.apply("Max", units, graph.apply("Sign", values));
        }
        String rounded = graph.apply("Reshape", graph.apply("Mul", units, scale), graph.longs(0, padded));
        return graph.apply("Slice", rounded, graph.longs(0), graph.longs(cols), graph.longs(1));
    }

    /** A logarithm is not exact, so it only finds a power of two nearby, and a comparison chooses between that and the next. */
    private String scale(String largest, Quantization range) {
        String limit = graph.scalar(range.highest() + 0.5f);
        String least = graph.apply("Max", graph.apply("Div", largest, limit), graph.scalar(SCALE_MIN));
        String exponent =
                graph.apply("Round", graph.apply("Div", graph.apply("Log", least), graph.scalar((float) Math.log(2))));
        String near = graph.apply("Pow", graph.scalar(2), exponent);
        return graph.apply(
                "Where",
                graph.apply("Less", largest, graph.apply("Mul", near, limit)),
                near,
                graph.apply("Add", near, near));
    }
}
