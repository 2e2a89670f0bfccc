package dev.weft.language;

import dev.weft.language.Operator.BatchPart;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.ShiftedColumns;
import dev.weft.tensor.Span;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.product.Products;
import dev.weft.tensor.product.Transposes;
import dev.weft.tensor.sparse.SparseRows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Evaluates operators on whole matrices, in one thread. It defines the bits that every layout must reproduce.
 *
 * @param slots the previous version
 * @param keys the sparse inputs of the batch, counted from 0
 */
public record Interpreter(
        Function<Slot, Matrix> slots,
        Function<BatchPart, Matrix> batch,
        KeyedState keyed,
        IntFunction<SparseRows> keys) {
    /** For a program without sparse inputs. */
    public Interpreter(Function<Slot, Matrix> slots, Function<BatchPart, Matrix> batch) {
        this(slots, batch, new KeyedState(List.of()), _ -> null);
    }

    /** Its matrices may be the very ones that were given, since nothing is ever changed in place. */
    public record Outcome(SequencedMap<Slot, Matrix> state, Optional<Matrix> result) {}

    public static Outcome run(
            Step step, long iteration, Function<Slot, Matrix> slots, Function<BatchPart, Matrix> batch) {
        return new Interpreter(slots, batch).run(step, iteration);
    }

    /** The keyed tables are not in the outcome, but are updated where they are. */
    public Outcome run(Step step, long iteration) {
        List<Operator> operators = step.operators();
        int[] lastUses = lastUses(step);
        Matrix[] values = new Matrix[operators.size()];
        for (int id = 0; id < values.length; id++) {
            values[id] = evaluate(operators.get(id), iteration, input -> values[input]);
            for (int input : operators.get(id).inputs()) {
                values[input] = lastUses[input] == id ? null : values[input];
            }
        }
        step.updates().forEach(update -> keyed.update(update, iteration, keys, id -> values[id]));
        SequencedMap<Slot, Matrix> state = new LinkedHashMap<>();
        step.state().forEach((slot, id) -> state.put(slot, values[id]));
        return new Outcome(
                state, step.result().stream().mapToObj(id -> values[id]).findFirst());
    }

    public Matrix evaluate(Operator operator, long iteration, IntFunction<Matrix> values) {
        return switch (operator) {
            case Operator.Read(var shape, var slot) -> given(slot, shape, slots.apply(slot));
            case Operator.Batch(var shape, var part, int first, var _) -> {
                Matrix whole = batch.apply(part);
                yield given(
                        part,
                        shape,
                        whole == null
                                ? null
                                : whole.window(new Rect(
                                        Span.of(whole.rows()),
                                        Span.of(shape.cols()).shift(first))));
            }
            case Operator.Lookup lookup -> keyed.lookUp(lookup, keys.apply(lookup.input()));
            case Operator.Product(
                    var shape,
                    int left,
                    boolean transposeLeft,
                    int right,
                    boolean transposeRight,
                    var summation) -> {
                Matrix out = allocate(shape);
                Products.multiply(
                        values.apply(left),
                        transposeLeft,
                        values.apply(right),
                        transposeRight,
                        out,
                        false,
                        summation,
                        0);
                yield out;
            }
            case Operator.Apply(var shape, var formula, var inputs, var parameters) -> {
                Matrix out = allocate(shape);
                Matrix[] operands = inputs.stream().map(values::apply).toArray(Matrix[]::new);
                double[] numbers = parameters.stream()
                        .mapToDouble(parameter -> parameter.at(iteration))
                        .toArray();
                Elementwise.compile(formula).apply(operands, numbers, out, 0, 0);
                yield out;
            }
            case Operator.Reduce(var shape, var fold, var over, int input) -> {
                Matrix out = allocate(shape);
                switch (over) {
                    case ROWS -> Folds.rows(fold, values.apply(input), out, false);
                    case COLS -> Folds.cols(fold, values.apply(input), out, false);
                }
                yield out;
            }
            case Operator.Columns(var shape, int input, int offset) -> {
                Matrix out = allocate(shape);
                ShiftedColumns.copy(values.apply(input), offset, out);
                yield out;
            }
            case Operator.Transpose(var shape, int input) -> {
                Matrix out = allocate(shape);
                Transposes.copy(values.apply(input), out);
                yield out;
            }
        };
    }

    private static Matrix allocate(Shape shape) {
        return Matrix.zeros(shape.rows(), shape.cols());
    }

    private static Matrix given(Object name, Shape shape, Matrix matrix) {
        if (matrix == null || matrix.rows() != shape.rows() || matrix.cols() != shape.cols()) {
            throw new IllegalArgumentException("expected " + name + " to be " + shape.rows() + " x " + shape.cols());
        }
        return matrix;
    }

    private static int[] lastUses(Step step) {
        int[] lastUses = new int[step.operators().size()];
        for (int id = 0; id < lastUses.length; id++) {
            for (int input : step.operators().get(id).inputs()) {
                lastUses[input] = id;
            }
        }
        step.state().values().forEach(id -> lastUses[id] = Integer.MAX_VALUE);
        step.result().ifPresent(id -> lastUses[id] = Integer.MAX_VALUE);
        step.updates()
                .forEach(update ->
                        update.operands().forEach(operand -> lastUses[operand.operator()] = Integer.MAX_VALUE));
        return lastUses;
    }
}
