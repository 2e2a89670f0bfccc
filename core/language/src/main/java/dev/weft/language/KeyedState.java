package dev.weft.language;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.sparse.SparseProducts;
import dev.weft.tensor.sparse.SparseRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * The {@link Interpreter}'s keyed tables, which it changes in place, one key at a time. This defines the bits of lookups,
 * scattered sums and sparse updates.
 */
public final class KeyedState {
    private final List<KeyedTable> tables;
    private final Map<Slot, SortedMap<Long, Matrix>> stored = new HashMap<>();

    public KeyedState(List<KeyedTable> tables) {
        this.tables = tables;
        tables.forEach(table -> table.slots().forEach(slot -> stored.put(slot, new TreeMap<>())));
    }

    /** The rows that have been updated, by their keys. */
    public SortedMap<Long, Matrix> rowsOf(Slot slot) {
        return Collections.unmodifiableSortedMap(stored.get(slot));
    }

    Matrix lookUp(Operator.Lookup lookup, SparseRows input) {
        Matrix out = Matrix.zeros(lookup.shape().rows(), lookup.shape().cols());
        for (int example = 0; example < out.rows(); example++) {
            for (int entry = input.starts()[example]; entry < input.starts()[example + 1]; entry++) {
                addScaled(input.weights()[entry], row(lookup.slot(), input.keys()[entry]), 0, out, example);
            }
        }
        return out;
    }

    void update(KeyedUpdate update, long iteration, IntFunction<SparseRows> inputs, IntFunction<Matrix> values) {
        Map<Slot, Function<Long, Matrix>> operands = new HashMap<>();
        Set<Long> met = new TreeSet<>();
        for (KeyedUpdate.Operand operand : update.operands()) {
            Slot slot = KeyedUpdate.slotOf(operands.size());
            Matrix value = values.apply(operand.operator());
            if (operand.isScattered()) {
                Map<Long, Matrix> sums = scatter(inputs.apply(operand.input()), value);
                met.addAll(sums.keySet());
                operands.put(slot, key -> sums.computeIfAbsent(key, _ -> Matrix.zeros(1, value.cols())));
            } else {
                operands.put(slot, _ -> value);
            }
        }
        for (long key : met) {
            update.table().slots().forEach(slot -> stored.get(slot).put(key, row(slot, key)));
            evaluate(
                            update.rule(),
                            iteration,
                            key,
                            slot -> operands.containsKey(slot)
                                    ? operands.get(slot).apply(key)
                                    : row(slot, key))
                    .forEach((slot, row) -> stored.get(slot).put(key, row));
        }
    }

    private static Map<Long, Matrix> scatter(SparseRows input, Matrix value) {
        Map<Long, Matrix> sums = new HashMap<>();
        for (int first = 0; first < value.rows(); first += KeyedUpdate.BLOCK_ROWS) {
            Map<Long, Matrix> ofBlock = new HashMap<>();
            for (int example = first; example < Math.min(value.rows(), first + KeyedUpdate.BLOCK_ROWS); example++) {
                for (int entry = input.starts()[example]; entry < input.starts()[example + 1]; entry++) {
                    Matrix sum = ofBlock.computeIfAbsent(input.keys()[entry], _ -> Matrix.zeros(1, value.cols()));
                    addScaled(input.weights()[entry], value, example, sum, 0);
                }
            }
            ofBlock.forEach((key, sum) ->
                    addScaled(1, sum, 0, sums.computeIfAbsent(key, _ -> Matrix.zeros(1, value.cols())), 0));
        }
        return sums;
    }

    private static void addScaled(float weight, Matrix from, int fromRow, Matrix to, int toRow) {
        for (int col = 0; col < to.cols(); col++) {
            float operand = SparseProducts.flushed(from.get(fromRow, col));
            to.set(toRow, col, Math.fma(SparseProducts.flushed(weight), operand, to.get(toRow, col)));
        }
    }

    private Matrix row(Slot slot, long key) {
        Matrix known = stored.get(slot).get(key);
        if (known != null) {
            return known;
        }
        KeyedTable table =
                tables.stream().filter(each -> each.has(slot)).findFirst().orElseThrow();
        return evaluate(table.initial(), 0, key, _ -> null).get(slot);
    }

    private static Map<Slot, Matrix> evaluate(Step step, long iteration, long key, Function<Slot, Matrix> slots) {
        List<Matrix> values = new ArrayList<>();
        for (Operator operator : step.operators()) {
            Matrix out = operator instanceof Operator.Read read
                    ? slots.apply(read.slot())
                    : Matrix.zeros(1, operator.shape().cols());
            if (operator instanceof Operator.Apply apply) {
                Matrix[] operands = apply.inputs().stream().map(values::get).toArray(Matrix[]::new);
                Elementwise.compile(apply.formula())
                        .apply(operands, KeyedTable.parameters(apply, iteration, key), out, 0, 0);
            } else if (operator instanceof Operator.Reduce reduce) {
                Folds.cols(reduce.fold(), values.get(reduce.input()), out, false);
            }
            values.add(out);
        }
        Map<Slot, Matrix> rows = new HashMap<>();
        step.state().forEach((slot, id) -> rows.put(slot, values.get(id)));
        return rows;
    }
}
