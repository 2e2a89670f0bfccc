package dev.weft.faults.workload;

import java.util.List;
import java.util.stream.Collectors;

/**
 * What the model computes.
 *
 * @param widths those of the three hidden layers, or one for all of them
 * @param keysPerRow how many keys of each row have a vector that is learned. More than one make a bag
 * @param handWritten whether the model is a program of its own, and not the standard network
 * @param moreOptions further options of {@code CREATE MODEL}
 */
public record Design(List<Integer> widths, int keysPerRow, boolean handWritten, List<String> moreOptions) {
    private static final int LAYERS = 3;

    /** This has a join, tied weights, a skip connection, and state that is not the optimizer's. */
    private static final String PROGRAM = """
             USING RECURSIVE \
            weights[0][l:1...4] AS (random_blocks(ARRAY[feature_width, %1$d, %1$d, %3$d][l], ARRAY[%1$d, %2$d, %3$d, label_width][l], \
            stream => l, scale => 0.05)), \
            biases[0][l:1...4] AS (zero_blocks(1, ARRAY[%1$d, %2$d, %3$d, label_width][l])), \
            centre[0] AS (zero_blocks(1, %2$d)), \
            h1[i:1...] AS (dropout(relu(matmul(features[i], weights[i-1][1]) + biases[i-1][1]), 0.1, 1)), \
            z[i:1...] AS (SELECT h.r, w.c, sum(matmul(h.m, w.m)) AS m FROM h1[i] h JOIN weights[i-1][2] w ON h.c = w.r GROUP BY h.r, w.c), \
            centre[i:1...] AS (0.9 * centre[i-1] + 0.1 * col_sums(z[i]) / batch_size), \
            h2[i:1...] AS (gelu(layer_norm(z[i] - centre[i-1]) + biases[i-1][2])), \
            echo[i:1...] AS (relu(h1[i] + matmul(h2[i], transpose(weights[i-1][2])))), \
            h3[i:1...] AS (relu(matmul(echo[i], weights[i-1][3]) + biases[i-1][3])), \
            logits[i:1...] AS (matmul(h3[i], weights[i-1][4]) + biases[i-1][4]), \
            cost[i:1...] AS (mean(cross_entropy(logits[i], labels[i]))) \
            MINIMIZE cost[i] OVER weights, biases PREDICT logits[i]""";

    public Design {
        if (widths.size() != 1 && widths.size() != LAYERS) {
            throw new IllegalArgumentException("Give one width, or three");
        }
        if (handWritten && keysPerRow > 0) {
            throw new IllegalArgumentException("The hand-written program has no vectors of keys");
        }
    }

    /** The options of {@code CREATE MODEL}, each after a comma. */
    String options() {
        return (handWritten
                        ? ""
                        : ", hidden = ARRAY[%d, %d, %d], dropout = 0.1".formatted(width(0), width(1), width(2)))
                + (keysPerRow == 0 ? "" : ", embed = ARRAY['k']")
                + moreOptions.stream().map(option -> ", " + option).collect(Collectors.joining());
    }

    /** The column of keys after a comma, if there is one. */
    String keys() {
        return switch (keysPerRow) {
            case 0 -> "";
            case 1 -> ", id % 5003 AS k";
            default -> ", transform(sequence(1, " + keysPerRow + "), j -> (id * j + j * j) % 1009) AS k";
        };
    }

    /** What follows the query in {@code CREATE MODEL}. */
    String program() {
        return handWritten ? PROGRAM.formatted(width(0), width(1), width(2)) : "";
    }

    private int width(int layer) {
        return widths.get(layer % widths.size());
    }
}
