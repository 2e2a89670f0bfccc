package dev.weft.acceptance.feed;

import dev.weft.harness.Sql;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.List;

/** A rectified network read out through SQL, and run in plain Java as the documents define it. */
final class StoredNetwork {
    private static final int MATRIX_HEADER_BYTES = 12;

    private final List<float[][]> weights = new ArrayList<>();
    private final List<float[]> biases = new ArrayList<>();
    private final List<List<Object>> scalings;

    StoredNetwork(Sql sql, String model, long version, int... widths) {
        scalings = sql.rows("SELECT mean, scale FROM %s.inputs ORDER BY position".formatted(model));
        for (int layer = 1; layer < widths.length; layer++) {
            weights.add(read(sql, model + ".weights", version, layer, new float[widths[layer - 1]][widths[layer]]));
            biases.add(read(sql, model + ".biases", version, layer, new float[1][widths[layer]])[0]);
        }
    }

    /** The last layer's outputs, for a row of numbers. */
    float[] outputs(double... inputs) {
        float[] values = new float[inputs.length];
        for (int input = 0; input < inputs.length; input++) {
            values[input] =
                    (float) ((inputs[input] - (double) scalings.get(input).get(0))
                            / (double) scalings.get(input).get(1));
        }
        for (int layer = 0; layer < weights.size(); layer++) {
            float[] sums = new float[biases.get(layer).length];
            for (int input = 0; input < values.length; input++) {
                float[] row = weights.get(layer)[input];
                for (int output = 0; output < sums.length; output++) {
                    sums[output] = Math.fma(values[input], row[output], sums[output]);
                }
            }
            for (int output = 0; output < sums.length; output++) {
                sums[output] += biases.get(layer)[output];
                sums[output] = layer < weights.size() - 1 ? Math.max(0, sums[output]) : sums[output];
            }
            values = sums;
        }
        return values;
    }

    private static float[][] read(Sql sql, String table, long version, int layer, float[][] matrix) {
        String blocks =
                "SELECT row_offset, col_offset, matrix_cols(block), block FROM %s FOR VERSION AS OF %d WHERE layer = %d";
        for (List<Object> block : sql.rows(blocks.formatted(table, version, layer))) {
            int row = ((Number) block.get(0)).intValue();
            int col = ((Number) block.get(1)).intValue();
            int cols = ((Number) block.get(2)).intValue();
            FloatBuffer values = ByteBuffer.wrap((byte[]) block.get(3))
                    .position(MATRIX_HEADER_BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asFloatBuffer();
            while (values.hasRemaining()) {
                values.get(matrix[row++], col, cols);
            }
        }
        return matrix;
    }
}
