package dev.weft.language;

import java.util.Map;

/**
 * What a program may know of its model. The text reads the sizes as {@code batch_size}, {@code feature_width} and
 * {@code label_width}.
 *
 * @param labelWidth the number of classes, 1 for a regression, 0 for a model without a label
 * @param constants numbers that the text reads by their lower-case names, such as {@code learning_rate}
 * @param inputs the tables of the batch beside {@code features}, which has {@code featureWidth} columns
 * @param evenTies whether the tables that tie for the maximum of a union get equal shares of its gradient, or share it in pairs
 */
public record Signature(
        int batchSize,
        int featureWidth,
        int labelWidth,
        long seed,
        Map<String, Double> constants,
        ExtraInputs inputs,
        boolean evenTies) {
    public Signature(
            int batchSize,
            int featureWidth,
            int labelWidth,
            long seed,
            Map<String, Double> constants,
            ExtraInputs inputs) {
        this(batchSize, featureWidth, labelWidth, seed, constants, inputs, true);
    }

    public Signature(int batchSize, int featureWidth, int labelWidth, long seed, Map<String, Double> constants) {
        this(batchSize, featureWidth, labelWidth, seed, constants, ExtraInputs.NONE);
    }

    public Signature {
        if (batchSize < 1 || featureWidth < 0 || labelWidth < 0) {
            throw new IllegalArgumentException("bad sizes: " + batchSize + ", " + featureWidth + ", " + labelWidth);
        }
        constants = Map.copyOf(constants);
    }
}
