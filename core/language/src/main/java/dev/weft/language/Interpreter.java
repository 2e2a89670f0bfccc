package dev.weft.language;

import dev.weft.language.Operator.BatchPart;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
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
    /** Makes an interpreter for a program without sparse inputs. */
    public Interpreter(Function<Slot, Matrix> slots, Function<BatchPart, Matrix> batch) {
        this(slots, batch, new KeyedState(List.of()), _ -> null);
    }

    /**
     * The new state and the result of a step. Its matrices may be the very ones that were given, since nothing is ever
     * changed in place.
     */
    public record Outcome(SequencedMap<Slot, Matrix> state, Optional<Matrix> result) {}

    public static Outcome run(
            Step step, long iteration, Function<Slot, Matrix> slots, Function<BatchPart, Matrix> batch) {
        return new Interpreter(slots, batch).run(step, iteration);
    }

    /** Computes one step. The keyed tables are not in the outcome, but are updated where they are. */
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
            default -> {
                Matrix out =
                        Matrix.zeros(operator.shape().rows(), operator.shape().cols());
                WholeOperator.of(operator).compute(iteration, values, out);
                yield out;
            }
        };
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
