package dev.weft.language;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.fold.Folds;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A step over the rows of a {@link KeyedTable}, compiled to run on many keys at once. It is not thread-safe. */
public final class RowRule {
    /** So many elements of each operator stay in the cache together. */
    private static final int ELEMENTS_AT_ONCE = 4096;

    private final Step step;
    private final int capacity;
    private final Matrix[] values;
    private final Elementwise[] kernels;
    private final boolean[] random;
    private final Map<Slot, Matrix> inputs = new HashMap<>();

    public RowRule(Step step) {
        this.step = step;
        List<Operator> operators = step.operators();
        int widest = operators.stream()
                .mapToInt(operator -> operator.shape().cols())
                .max()
                .orElse(1);
        capacity = Math.max(1, ELEMENTS_AT_ONCE / widest);
        values = new Matrix[operators.size()];
        kernels = new Elementwise[operators.size()];
        random = new boolean[operators.size()];
        for (int id = 0; id < values.length; id++) {
            Shape shape = operators.get(id).shape();
            values[id] = Matrix.zeros(shape.keyed() ? capacity : 1, shape.cols());
            if (operators.get(id) instanceof Operator.Apply apply) {
                kernels[id] = Elementwise.compile(apply.formula());
                random[id] = KeyedTable.randomKeys(apply.formula()).findAny().isPresent();
            } else if (operators.get(id) instanceof Operator.Read read) {
                inputs.put(read.slot(), values[id]);
            }
        }
    }

    /** The most keys of one {@link #run}. */
    public int capacity() {
        return capacity;
    }

    /** For each slot that it reads, where the caller puts the keys' rows before a run. */
    public Map<Slot, Matrix> inputs() {
        return inputs;
    }

    /** The slots that it fills. */
    public Set<Slot> outputs() {
        return step.state().keySet();
    }

    /** A slot's new values. Its first rows belong to the keys of the latest {@link #run}. */
    public Matrix output(Slot slot) {
        return values[step.state().get(slot)];
    }

    public void run(long iteration, long[] keys, Span among) {
        Span rows = Span.of(among.length());
        for (int id = 0; id < values.length; id++) {
            Operator operator = step.operators().get(id);
            if (operator instanceof Operator.Reduce reduce) {
                Folds.cols(reduce.fold(), part(reduce.input(), rows), part(id, rows), false);
            } else if (operator instanceof Operator.Apply apply
                    && random[id]
                    && apply.shape().keyed()) {
                for (int row = 0; row < rows.length(); row++) {
                    apply(
                            id,
                            KeyedTable.parameters(apply, iteration, keys[among.from() + row]),
                            new Span(row, row + 1));
                }
            } else if (operator instanceof Operator.Apply apply) {
                apply(
                        id,
                        apply.parameters().stream()
                                .mapToDouble(parameter -> parameter.at(iteration))
                                .toArray(),
                        rows);
            }
        }
    }

    private void apply(int id, double[] numbers, Span rows) {
        Matrix out = part(id, rows);
        Matrix[] operands = step.operators().get(id).inputs().stream()
                .map(input -> part(input, rows))
                .toArray(Matrix[]::new);
        // The kernel works row by row, and a vector is short. Where nothing is repeated, all rows can pass as one.
        if (!random[id]
                && Arrays.stream(operands)
                        .allMatch(operand -> operand.rows() == out.rows() && operand.cols() == out.cols())) {
            kernels[id].apply(
                    Arrays.stream(operands).map(RowRule::asOneRow).toArray(Matrix[]::new),
                    numbers,
                    asOneRow(out),
                    0,
                    0);
        } else {
            kernels[id].apply(operands, numbers, out, 0, 0);
        }
    }

    private Matrix part(int id, Span rows) {
        return step.operators().get(id).shape().keyed()
                ? values[id].window(new Rect(rows, Span.of(values[id].cols())))
                : values[id];
    }

    private static Matrix asOneRow(Matrix matrix) {
        int elements = matrix.rows() * matrix.cols();
        return new Matrix(matrix.data(), 1, elements, elements);
    }
}
