package dev.weft.language.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.language.Interpreter;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.tensor.Matrix;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.DoubleBinaryOperator;

/** Runs a program in the interpreter, from version 0, and shows its matrices as arrays. */
final class Run {
    record Batch(double[][] features, double[][] labels, double[][] weights) {
        static final Batch NONE = new Batch(null, null, null);
    }

    interface Cell {
        double at(int row, int col);
    }

    private final Program program;
    private Map<Slot, Matrix> slots = Map.of();
    private long version = -1;

    Run(Program program) {
        this.program = program;
        step(Batch.NONE);
    }

    /** @return the loss, or NaN if there is none */
    double step(Batch batch) {
        version++;
        Interpreter.Outcome outcome = Interpreter.run(
                program.step(version),
                version,
                slots::get,
                part -> matrix(
                        switch (part) {
                            case FEATURES -> batch.features();
                            case LABELS -> batch.labels();
                            case WEIGHTS -> batch.weights();
                            case LOG_CHANCES -> new double[batch.labels().length][batch.labels()[0].length];
                            case RELATIVE_WEIGHTS -> relative(batch.weights());
                        }));
        slots = outcome.state();
        return outcome.result().map(loss -> (double) loss.get(0, 0)).orElse(Double.NaN);
    }

    /** The batch stands for the whole source. */
    private static double[][] relative(double[][] weights) {
        double mean =
                Arrays.stream(weights).mapToDouble(row -> row[0]).average().orElseThrow();
        return Arrays.stream(weights).map(row -> new double[] {row[0] / mean}).toArray(double[][]::new);
    }

    void set(Slot slot, double[][] values) {
        slots = new HashMap<>(slots);
        slots.put(slot, matrix(values));
    }

    Run skip(int iterations) {
        for (int iteration = 0; iteration < iterations; iteration++) {
            step(Batch.NONE);
        }
        return this;
    }

    double[][] predict(double[][] features) {
        return array(Interpreter.run(
                        program.scoring(version, features.length).orElseThrow(),
                        version + 1,
                        slots::get,
                        _ -> matrix(features))
                .result()
                .orElseThrow());
    }

    double[][] get(String family, Integer... indices) {
        return array(slots.get(new Slot(family, List.of(indices))));
    }

    Map<Slot, double[][]> state() {
        Map<Slot, double[][]> state = new HashMap<>();
        slots.forEach((slot, matrix) -> state.put(slot, array(matrix)));
        return state;
    }

    void assertSameBits(Run other) {
        Map<Slot, double[][]> expected = other.state();
        assertThat(slots.keySet()).isEqualTo(expected.keySet());
        state().forEach((slot, values) -> assertThat(Arrays.deepToString(values))
                .as("%s", slot)
                .isEqualTo(Arrays.deepToString(expected.get(slot))));
    }

    static double[][] table(int rows, int cols, Cell cell) {
        double[][] table = new double[rows][cols];
        for (int row = 0; row < rows; row++) {
            for (int col = 0; col < cols; col++) {
                table[row][col] = cell.at(row, col);
            }
        }
        return table;
    }

    static double[][] random(Random random, int rows, int cols, double scale) {
        return table(rows, cols, (_, _) -> (float) (random.nextGaussian() * scale));
    }

    static double[][] combine(double[][] left, double[][] right, DoubleBinaryOperator function) {
        return table(
                left.length, left[0].length, (row, col) -> function.applyAsDouble(left[row][col], right[row][col]));
    }

    /** @param tolerance as a share of the largest expected magnitude */
    static void assertClose(Object name, double[][] actual, double[][] expected, double tolerance) {
        double largest = Arrays.stream(expected)
                .flatMapToDouble(Arrays::stream)
                .map(Math::abs)
                .max()
                .orElseThrow();
        assertThat(actual).as("%s", name).hasDimensions(expected.length, expected[0].length);
        for (int row = 0; row < expected.length; row++) {
            assertThat(actual[row])
                    .as("row %d of %s", row, name)
                    .containsExactly(expected[row], within(largest * tolerance));
        }
    }

    private static double[][] array(Matrix matrix) {
        return table(matrix.rows(), matrix.cols(), matrix::get);
    }

    static Matrix matrix(double[][] array) {
        Matrix matrix = Matrix.zeros(array.length, array[0].length);
        for (int row = 0; row < matrix.rows(); row++) {
            for (int col = 0; col < matrix.cols(); col++) {
                matrix.set(row, col, (float) array[row][col]);
            }
        }
        return matrix;
    }
}
