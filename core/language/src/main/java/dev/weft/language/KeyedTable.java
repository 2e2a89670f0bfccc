package dev.weft.language;

import dev.weft.tensor.Formula;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.tensor.SplitMix;
import dev.weft.tensor.fold.Fingerprint;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Slots that have a row for every possible key and are updated together, such as vectors and their optimizer's moments.
 * Only the rows that some iteration has updated are stored. Every other row is what {@code initial} makes it.
 *
 * @param initial element-wise operators that read nothing, and fill every slot
 * @param expectedKeys about how many rows it will come to store
 */
public record KeyedTable(Step initial, long expectedKeys) {
    /** The key, the last update and the index, for each stored row. */
    private static final int OVERHEAD_BYTES = 40;

    public List<Slot> slots() {
        return List.copyOf(initial.state().keySet());
    }

    public boolean has(Slot slot) {
        return initial.state().containsKey(slot);
    }

    public int widthOf(Slot slot) {
        return initial.operators().get(initial.state().get(slot)).shape().cols();
    }

    /** The number of floats in a stored row, which holds all slots side by side in their order. */
    public int width() {
        return slots().stream().mapToInt(this::widthOf).sum();
    }

    /** Where a slot lies when all are side by side. */
    public Span columnsOf(Slot slot) {
        int first = slots().stream()
                .takeWhile(other -> !other.equals(slot))
                .mapToInt(this::widthOf)
                .sum();
        return new Span(first, first + widthOf(slot));
    }

    /** The memory that the table takes once it has met all the keys that are expected. */
    public long expectedBytes() {
        return expectedKeys * (OVERHEAD_BYTES + (long) width() * Float.BYTES);
    }

    /** The part that one stored row, with all slots side by side, has in the fingerprint of its table. */
    public static long fingerprint(long key, Matrix row) {
        return Fingerprint.of(row, key, 0, 0);
    }

    /** The numbers of a formula in the row of one key. Each key has random numbers of its own, as if it were row 0. */
    public static double[] parameters(Operator.Apply apply, long iteration, long key) {
        double[] numbers = apply.parameters().stream()
                .mapToDouble(parameter -> parameter.at(iteration))
                .toArray();
        if (apply.shape().keyed()) {
            randomKeys(apply.formula())
                    .distinct()
                    .forEach(index -> numbers[index] = SplitMix.mix((long) numbers[index] ^ key) >>> 11);
        }
        return numbers;
    }

    /** The parameters that a formula's random numbers are drawn by. */
    static IntStream randomKeys(Formula formula) {
        return switch (formula) {
            case Formula.Random(var _, int key) -> IntStream.of(key);
            case Formula.Unary(var _, var operand) -> randomKeys(operand);
            case Formula.Binary(var _, var left, var right) -> IntStream.concat(randomKeys(left), randomKeys(right));
            default -> IntStream.empty();
        };
    }
}
