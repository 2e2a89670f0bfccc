package dev.weft.tensor.elementwise;

import dev.weft.tensor.Formula;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Span;
import dev.weft.tensor.Values;
import dev.weft.tensor.product.RoundedRows;
import dev.weft.tensor.raw.HashCounters;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * A formula, ready to be applied to matrices by any number of threads.
 *
 * <p>It is evaluated node by node over strips that stay in the first-level cache, and equal nodes only once. A strip is
 * a part of a long row, or several short rows one after another.
 * A node that rounds writes +0 for a result below 2^-126. NaN propagates, except that STEP and GATE treat it as not
 * above zero, and is stored as {@link Float#NaN}.
 */
public final class Elementwise {
    /** The elements of a strip at least and at most. It holds whole segments of a {@link Quantization}. */
    private static final int STRIP_MIN = 512;

    private static final int STRIP_MAX = 2048;

    /** The elements that the strips of a short formula may have together. Longer strips take fewer calls. */
    private static final int CACHED_ELEMENTS = 8192;

    private static final Scratch SLOTS = new Scratch();

    /** A node whose operands are earlier steps, named by their positions. */
    private sealed interface Step {}

    private record Leaf(Formula formula) implements Step {}

    private record Unary(UnaryFunction function, int operand) implements Step {}

    private record Binary(BinaryFunction function, int left, int right) implements Step {}

    private final Step[] steps;
    private final boolean sharesScales;
    private final int strip;

    /** The room for one strip. The padding keeps the strips from falling on the same cache sets. */
    private final int slotBytes;

    private Elementwise(List<Step> steps) {
        this.steps = steps.toArray(Step[]::new);
        // One input is usually read where it lies.
        this.strip = Math.clamp(
                Integer.highestOneBit(CACHED_ELEMENTS / Math.max(1, steps.size() - 1)), STRIP_MIN, STRIP_MAX);
        this.slotBytes = strip * Float.BYTES + Matrix.ALIGNMENT;
        this.sharesScales = steps.stream()
                .anyMatch(
                        step -> step instanceof Unary unary && unary.function().quantization() != Quantization.NONE);
    }

    public static Elementwise compile(Formula formula) {
        Numbering numbering = new Numbering();
        numbering.number(formula);
        return new Elementwise(numbering.steps);
    }

    /**
     * Computes every element of {@code out}, which may be the very same window as an input.
     *
     * @param inputs each has the shape of {@code out}, or one row or column that is repeated
     * @param out floats, or else rows that are rounded as the formula's last function says
     * @param rowOrigin where {@code out} lies in the whole matrix, for random numbers
     */
    public void apply(Values[] inputs, double[] parameters, Values out, int rowOrigin, int colOrigin) {
        if (sharesScales && colOrigin % Quantization.SEGMENT != 0) {
            throw new IllegalArgumentException("column " + colOrigin + " is inside a segment");
        }
        // Rounding into bytes takes the place of the last step.
        int evaluated = out instanceof RoundedRows rounded ? stepsBefore(rounded.quantization()) : steps.length;
        long to = out instanceof Matrix floats ? Raw.address(floats) : 0;
        // Each step has a slot for its strip. After them come a spare strip and the address of each step's values.
        long slots = SLOTS.take((steps.length + 1L) * (slotBytes + Long.BYTES)).address();
        long spare = slots + (long) steps.length * slotBytes;
        long addresses = spare + slotBytes;
        int rowsInStrip = Math.clamp(strip / Math.max(1, out.cols()), 1, Math.max(1, out.rows()));
        prepare(inputs, parameters, out, slots, Math.min(strip, rowsInStrip * out.cols()) * Float.BYTES);
        for (int row = 0; row < out.rows(); row += rowsInStrip) {
            int rows = Math.min(rowsInStrip, out.rows() - row);
            for (int col = 0; col < out.cols(); col += strip) {
                int cols = Math.min(strip, out.cols() - col);
                int rowBytes = cols * Float.BYTES;
                int bytes = rows * rowBytes;
                for (int i = 0; i < evaluated; i++) {
                    long values = slots + (long) i * slotBytes;
                    Step step = steps[i];
                    if (step instanceof Binary(var function, int left, int right)) {
                        Strips.apply(function, valuesOf(addresses, left), valuesOf(addresses, right), values, bytes);
                    } else if (step instanceof Unary(var function, int operand)) {
                        Strips.apply(function, valuesOf(addresses, operand), values, bytes, rowBytes);
                    } else if (step instanceof Leaf(Formula.Input(int index))) {
                        boolean unchanged = row > 0 && rowsInStrip > 1 && inputs[index].rows() == 1;
                        values = unchanged ? valuesOf(addresses, i) : read(inputs[index], row, rows, col, cols, values);
                    } else if (step instanceof Leaf(Formula.Random(var distribution, int key))) {
                        for (int next = 0; next < rows; next++) {
                            long counter = HashCounters.counter(
                                    (long) parameters[key], (long) rowOrigin + row + next, (long) colOrigin + col);
                            RandomStrips.fill(distribution, counter, values + (long) next * rowBytes, spare, rowBytes);
                        }
                    }
                    Raw.ALL.set(Raw.LONG, addresses + (long) i * Long.BYTES, values);
                }
                if (out instanceof Matrix floats) {
                    int rowsAtOnce = floats.stride() == cols ? rows : 1;
                    for (int next = 0; next < rows; next += rowsAtOnce) {
                        Strips.store(
                                valuesOf(addresses, evaluated - 1) + (long) next * rowBytes,
                                to + floats.byteOffset(row + next, col),
                                rowsAtOnce * rowBytes);
                    }
                } else {
                    Unary last = (Unary) steps[evaluated];
                    ((RoundedRows) out)
                            .round(
                                    new Span(row, row + rows),
                                    new Span(col, col + cols),
                                    valuesOf(addresses, last.operand()),
                                    rowBytes,
                                    last.function() == UnaryFunction.INT8_RECTIFIED);
                }
            }
        }
        Reference.reachabilityFence(inputs);
        Reference.reachabilityFence(out);
    }

    private int stepsBefore(Quantization rounding) {
        if (steps[steps.length - 1] instanceof Unary last && last.function().quantization() == rounding) {
            return steps.length - 1;
        }
        throw new IllegalArgumentException("the formula does not end in a rounding of the kind " + rounding);
    }

    /** Checks the inputs, and fills the strips that never change. */
    private void prepare(Values[] inputs, double[] parameters, Values out, long slots, int bytes) {
        for (int i = 0; i < steps.length; i++) {
            long slot = slots + (long) i * slotBytes;
            if (steps[i] instanceof Leaf(Formula.Constant(float value))) {
                Raw.fillVectors(slot, bytes, value);
            } else if (steps[i] instanceof Leaf(Formula.Parameter(int index))) {
                Raw.fillVectors(slot, bytes, (float) parameters[index]);
            } else if (steps[i] instanceof Leaf(Formula.Input(int index))) {
                Values input = inputs[index];
                Raw.requireShape(input, input.rows() == 1 ? 1 : out.rows(), input.cols() == 1 ? 1 : out.cols());
                if (input instanceof Matrix floats) {
                    Raw.address(floats);
                }
            }
        }
    }

    private static long valuesOf(long addresses, int step) {
        return Raw.ALL.get(Raw.LONG, addresses + (long) step * Long.BYTES);
    }

    /** The address of whole vectors that hold a strip of the input: in place if possible, or else in the slot. */
    private static long read(Values input, int row, int rows, int col, int cols, long slot) {
        if (!(input instanceof RoundedRows rounded)) {
            return read((Matrix) input, row, rows, col, cols, slot);
        }
        int rowBytes = cols * Float.BYTES;
        Raw.fillVectors(slot + rows * rowBytes / Raw.VECTOR_BYTES * Raw.VECTOR_BYTES, 1, 0);
        int rowsAtOnce = input.rows() == 1 || input.cols() == 1 ? 1 : rows;
        for (int next = 0; next < rows; next += rowsAtOnce) {
            long to = slot + (long) next * rowBytes;
            Span some = Span.of(rowsAtOnce).shift(input.rows() == 1 ? 0 : row + next);
            rounded.widen(some, input.cols() == 1 ? Span.of(1) : new Span(col, col + cols), to, rowBytes);
            if (input.cols() == 1) {
                Raw.fillVectors(to, rowBytes, Raw.getFloat(to));
            }
        }
        return slot;
    }

    private static long read(Matrix input, int row, int rows, int col, int cols, long slot) {
        long step = input.rows() == 1 ? 0 : Raw.strideBytes(input);
        long from = input.data().address() + row * step;
        int rowBytes = cols * Float.BYTES;
        if (input.cols() == 1 && (cols > 1 || step != Float.BYTES)) {
            for (int next = 0; next < rows; next++) {
                Raw.fillVectors(slot + (long) next * rowBytes, rowBytes, Raw.getFloat(from + next * step));
            }
            return slot;
        }
        from += input.cols() == 1 ? 0 : (long) col * Float.BYTES;
        int bytes = rows * rowBytes;
        int rowsAtOnce = step == rowBytes ? rows : 1;
        if (rowsAtOnce == rows && bytes % Raw.VECTOR_BYTES == 0) {
            return from;
        }
        Raw.fillVectors(slot + bytes / Raw.VECTOR_BYTES * Raw.VECTOR_BYTES, 1, 0);
        for (int next = 0; next < rows; next += rowsAtOnce) {
            Raw.copy(from + next * step, slot + (long) next * rowBytes, (long) rowsAtOnce * rowBytes);
        }
        return slot;
    }

    /** Gives equal sub-formulas one number, without hashing them whole, which is exponential where they are shared. */
    private static final class Numbering {
        private final List<Step> steps = new ArrayList<>();
        private final Map<Step, Integer> numbers = new HashMap<>();
        private final Map<Formula, Integer> seen = new IdentityHashMap<>();

        int number(Formula formula) {
            Integer known = seen.get(formula);
            if (known != null) {
                return known;
            }
            Step step = switch (formula) {
                case Formula.Unary(var function, var operand) -> new Unary(function, number(operand));
                case Formula.Binary(var function, var left, var right) ->
                    new Binary(function, number(left), number(right));
                case Formula.Input _, Formula.Constant _, Formula.Parameter _, Formula.Random _ -> new Leaf(formula);
            };
            int number = numbers.computeIfAbsent(step, _ -> {
                steps.add(step);
                return steps.size() - 1;
            });
            seen.put(formula, number);
            return number;
        }
    }
}
