package dev.weft.training.scoring;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.sparse.SparseRows;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.RowHashes;
import java.util.List;

/**
 * Made-up examples, the same everywhere, which have no keys and no series. They keep to what real rows can be, since a program may rely on
 * that: a category has one input that is 1, and numbers that reach the program as they are may be the shares of a whole.
 */
record TrialRows(List<Feature> columns) implements EncodedInputs {
    @Override
    public void features(int firstColumn, Matrix into) {
        for (int row = 0; row < into.rows(); row++) {
            float[] inputs = inputsOf(row);
            for (int col = 0; col < into.cols(); col++) {
                into.set(row, col, inputs[firstColumn + col]);
            }
        }
    }

    private float[] inputsOf(int row) {
        float[] inputs = new float[columns.stream().mapToInt(Feature::width).sum()];
        int offset = 0;
        for (Feature feature : columns) {
            long random = RowHashes.combine(row, offset);
            switch (feature) {
                case Feature.Numeric numeric -> inputs[offset] = number(numeric.scaling(), random);
                case Feature.Vector vector -> {
                    for (int element = 0; element < vector.elements().size(); element++) {
                        inputs[offset + element] =
                                number(vector.elements().get(element), RowHashes.combine(random, element));
                    }
                }
                case Feature.Series _, Feature.Steps _ -> {}
                case Feature.Moment moment -> moment.expand(moment.scaling().fill(), inputs, offset);
                case Feature.Category _, Feature.Bag _, Feature.Embedded _ ->
                    inputs[offset + Math.floorMod(random, feature.width())] = 1;
            }
            offset += feature.width();
        }
        return inputs;
    }

    /** A standardised input lies between -2 and 2. Any other is at its mean, which keeps the sum of some shares. */
    private static float number(Feature.Scaling scaling, long random) {
        boolean standardised = scaling.mean() != 0 || scaling.scale() != 1;
        return standardised ? random * 0x1p-62f : scaling.apply(scaling.fill());
    }

    @Override
    public SparseRows keys(int input, int rows) {
        return new SparseRows(new int[rows + 1], new long[0], new float[0]);
    }
}
