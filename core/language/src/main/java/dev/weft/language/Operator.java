package dev.weft.language;

import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Summation;
import java.util.List;

/**
 * One step over whole tables of blocks. Its result does not depend on how the tables are cut into blocks.
 *
 * <p>Inputs are positions of earlier operators in the same list, not operators: a record hashes its components
 * recursively, which takes exponential time on a deep plan with shared inputs.
 */
public sealed interface Operator {
    Shape shape();

    /** Reads what an earlier step or frame left in a slot. */
    record Read(Shape shape, Slot slot) implements Operator {}

    /**
     * Columns of a part of this iteration's batch.
     *
     * @param firstColumn where they begin in the part, which is 0 unless they are a named group of the features
     * @param nonZeros how many elements of a row are expected not to be zero, at most
     */
    record Batch(Shape shape, BatchPart part, int firstColumn, int nonZeros) implements Operator {}

    /**
     * The product of a sparse input of the batch with a slot of a {@link KeyedTable}, as the previous version has it.
     * Each element is one chain of fused multiply-adds over the example's keys, ascending, from +0.
     *
     * @param input counts the sparse inputs from 0
     * @param keysPerExample what the planner expects
     */
    record Lookup(Shape shape, int input, Slot slot, int keysPerExample) implements Operator {}

    /**
     * A join on the inner block index and the sum of the blocks' products. Each element is one chain of fused
     * multiply-adds over the whole inner index, ascending, from +0, unless its summation says otherwise.
     */
    record Product(Shape shape, int left, boolean transposeLeft, int right, boolean transposeRight, Summation summation)
            implements Operator {
        public Product(Shape shape, int left, boolean transposeLeft, int right, boolean transposeRight) {
            this(shape, left, transposeLeft, right, transposeRight, Summation.FLOAT32);
        }

        public Product with(Summation other) {
            return new Product(shape, left, transposeLeft, right, transposeRight, other);
        }

        @Override
        public Alignment alignment() {
            return new Alignment(1, summation.columnAlignment(), summation.termAlignment());
        }
    }

    /** A join on block position. An input with one row or one column is repeated along that axis. */
    record Apply(Shape shape, Formula formula, List<Integer> inputs, List<Scalar> parameters) implements Operator {
        /** Only a formula's last function may round to integers. */
        @Override
        public Alignment alignment() {
            return formula instanceof Formula.Unary last && last.function().quantization() != Quantization.NONE
                    ? new Alignment(1, Quantization.SEGMENT, 1)
                    : Alignment.NONE;
        }
    }

    /** An aggregation that leaves one row (over {@code ROWS}) or one column (over {@code COLS}). */
    record Reduce(Shape shape, Fold fold, Axis over, int input) implements Operator {}

    record Transpose(Shape shape, int input) implements Operator {}

    /**
     * Brings the singular values of each square of so many rows and columns near 1. The squares count from the first element.
     *
     * @param integers whether its products round their operands to 8 bits
     */
    record Orthogonalize(Shape shape, int input, int side, boolean integers) implements Operator {
        @Override
        public Alignment alignment() {
            return new Alignment(side, side, 1);
        }
    }

    /** Column c of the result is column c + offset of the input, or zeros if there is none. This slices, or pads. */
    record Columns(Shape shape, int input, int offset) implements Operator {}

    enum Axis {
        ROWS,
        COLS
    }

    enum BatchPart {
        FEATURES,
        /** The labels: one-hot classes, or the one column of a regression's target. */
        LABELS,
        /** One column: the weight of each example's class, times its own. */
        WEIGHTS,
        /** Those weights, divided by their mean over all rows that the job can train on. */
        RELATIVE_WEIGHTS,
        /** A column for each class: the logarithm of how much oftener than in the source it is drawn at this example's place. */
        LOG_CHANCES
    }

    default Alignment alignment() {
        return Alignment.NONE;
    }

    default List<Integer> inputs() {
        return switch (this) {
            case Read _, Batch _, Lookup _ -> List.of();
            case Product product -> List.of(product.left(), product.right());
            case Apply apply -> apply.inputs();
            case Reduce reduce -> List.of(reduce.input());
            case Columns columns -> List.of(columns.input());
            case Transpose transpose -> List.of(transpose.input());
            case Orthogonalize tiles -> List.of(tiles.input());
        };
    }
}
