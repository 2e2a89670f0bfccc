package dev.weft.language.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.primitives.Doubles;
import dev.weft.language.ExtraInputs;
import dev.weft.language.Interpreter;
import dev.weft.language.KeyedState;
import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.Slot;
import dev.weft.language.network.NetworkDesign;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.StandardNetwork;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.sparse.SparseRows;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The standard network with embeddings, against a float64 reference that shares no code with it. The reference has a dense
 * row for every key, takes central differences of the loss for its gradients, and applies the documented rule of each
 * optimizer: a vector and its moments change only in the iterations that meet its key.
 */
final class EmbeddingTest {
    private static final int ROWS = 150;
    private static final int KEYS = 60;
    private static final int SIZE = 3;
    private static final int HIDDEN = 4;
    private static final double RATE = 0.05;
    private static final double DECAY = 0.01;

    private final Map<Slot, double[][]> reference = new HashMap<>();
    private double[][] features;
    private double[][] labels;

    /** For each sparse input, the weight of each key in each example. */
    private double[][][] keys;

    @ParameterizedTest
    @EnumSource
    void stepsMatchAFloat64Reference(StandardNetwork.Optimizer optimizer) {
        var options = new StandardNetwork.Options(
                StandardNetwork.Task.REGRESSION,
                List.of(HIDDEN),
                StandardNetwork.Activation.TANH,
                0,
                false,
                NetworkDesign.PLAIN,
                Optimization.of(optimizer, DECAY),
                new StandardNetwork.Embedding(2, SIZE),
                0);
        var inputs = new ExtraInputs(Collections.nCopies(2, new ExtraInputs.Keys(Optional.empty(), KEYS)), List.of());
        Program program = ProgramCompiler.bind(
                StandardNetwork.text(options), new Signature(ROWS, 2, 1, 7, Map.of("learning_rate", RATE), inputs));
        KeyedState keyed = new KeyedState(program.keyedTables());
        Map<Slot, Matrix> state =
                new Interpreter(_ -> null, _ -> null).run(program.step(0), 0).state();
        state.forEach((slot, matrix) -> reference.put(slot, Run.table(matrix.rows(), matrix.cols(), matrix::get)));
        program.keyedTables()
                .forEach(table -> table.slots().forEach(slot -> reference.put(slot, new double[KEYS][SIZE])));

        Random random = new Random(optimizer.ordinal());
        for (int iteration = 1; iteration <= 6; iteration++) {
            drawBatch(random);
            var outcome = new Interpreter(
                            state::get,
                            part -> Run.matrix(part == Operator.BatchPart.FEATURES ? features : labels),
                            keyed,
                            this::sparse)
                    .run(program.step(iteration), iteration);
            assertThat((double) outcome.result().orElseThrow().get(0, 0)).isCloseTo(loss(), within(1e-5));
            state = outcome.state();
            stepReference(optimizer, iteration);
        }

        for (var expected : reference.entrySet()) {
            Slot slot = expected.getKey();
            Run.Cell actual = state.containsKey(slot)
                    ? state.get(slot)::get
                    : (key, col) -> keyed.rowsOf(slot)
                            .getOrDefault((long) key, Matrix.zeros(1, SIZE))
                            .get(0, col);
            Run.assertClose(
                    slot,
                    Run.table(expected.getValue().length, expected.getValue()[0].length, actual),
                    expected.getValue(),
                    2e-4);
        }
        assertThat(keyed.rowsOf(slot("embeddings", 1)))
                .as("only the keys that were met are stored")
                .hasSizeBetween(KEYS / 2, KEYS - 1);
    }

    /** The first input has one key or none, of which many are rare. The second is a bag with weights. */
    private void drawBatch(Random random) {
        features = Run.random(random, ROWS, 2, 1);
        labels = Run.random(random, ROWS, 1, 1);
        keys = new double[2][ROWS][KEYS];
        for (int row = 0; row < ROWS; row++) {
            keys[0][row][(int) Math.pow(KEYS, random.nextDouble())] = row % 10 == 0 ? 0 : 1;
            for (int term = random.nextInt(3); term > 0; term--) {
                keys[1][row][random.nextInt(KEYS)] = (float) random.nextDouble(0.5, 2);
            }
        }
    }

    private SparseRows sparse(int input) {
        SparseRows.Builder builder = new SparseRows.Builder(ROWS);
        for (double[] row : keys[input]) {
            IntStream.range(0, KEYS).filter(key -> row[key] != 0).forEach(key -> builder.add(key, (float) row[key]));
            builder.endRow();
        }
        return builder.build();
    }

    private double loss() {
        double sum = 0;
        for (int row = 0; row < ROWS; row++) {
            double[] hidden = reference.get(slot("biases", 1))[0].clone();
            addProduct(features[row], slot("weights", 1), hidden);
            double[] vectors = Doubles.concat(
                    addProduct(keys[0][row], slot("embeddings", 1), new double[SIZE]),
                    addProduct(keys[1][row], slot("embeddings", 2), new double[SIZE]));
            addProduct(vectors, new Slot("embedding_weights", List.of()), hidden);
            double[] output = addProduct(
                    Arrays.stream(hidden).map(Math::tanh).toArray(),
                    slot("weights", 2),
                    reference.get(slot("biases", 2))[0].clone());
            sum += Math.pow(output[0] - labels[row][0], 2);
        }
        return sum / ROWS;
    }

    private double[] addProduct(double[] row, Slot slot, double[] sums) {
        double[][] matrix = reference.get(slot);
        for (int inner = 0; inner < row.length; inner++) {
            for (int col = 0; col < sums.length; col++) {
                sums[col] += row[inner] * matrix[inner][col];
            }
        }
        return sums;
    }

    private void stepReference(StandardNetwork.Optimizer optimizer, int iteration) {
        Map<Slot, double[][]> gradients = new HashMap<>();
        reference.forEach((slot, values) -> {
            if (!slot.family().contains("_moment")) {
                gradients.put(slot, Run.table(values.length, values[0].length, (row, col) -> slope(values[row], col)));
            }
        });
        gradients.forEach((slot, gradient) -> {
            for (int row = 0; row < gradient.length; row++) {
                if (!slot.family().equals("embeddings") || isMet(slot.indices().getFirst() - 1, row)) {
                    ReferenceNetwork.updateRow(
                            reference, slot, row, gradient[row], Optimization.of(optimizer, DECAY), RATE, iteration);
                }
            }
        });
    }

    private boolean isMet(int input, int key) {
        return Arrays.stream(keys[input]).anyMatch(row -> row[key] != 0);
    }

    private double slope(double[] row, int col) {
        double value = row[col];
        row[col] = value + 1e-5;
        double above = loss();
        row[col] = value - 1e-5;
        double below = loss();
        row[col] = value;
        return (above - below) / 2e-5;
    }

    private static Slot slot(String family, int index) {
        return new Slot(family, List.of(index));
    }
}
