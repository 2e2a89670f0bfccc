package dev.weft.language.unroll;

import dev.weft.language.unroll.MatrixValue.Extent;

/**
 * One matrix that an iteration computes, and how it does so. Operators that do equal work are merged, but nodes never are, so
 * the nodes can be differentiated.
 *
 * <p>An element-wise node is <em>pending</em> until something needs it as a matrix. Until then it is copied into the formula
 * of each node that reads it.
 */
final class MatrixNode {
    private static final int PENDING = Integer.MAX_VALUE;

    private final int id;
    private final MatrixOperation operation;
    private final Extent rows;
    private final Extent cols;
    private final int formulaSize;
    private MatrixValue value;
    private int loweredAt = PENDING;

    /** @param id larger than that of each operand */
    MatrixNode(int id, MatrixOperation operation, Extent rows, Extent cols, int formulaSize) {
        this.id = id;
        this.operation = operation;
        this.rows = rows;
        this.cols = cols;
        this.formulaSize = formulaSize;
    }

    int id() {
        return id;
    }

    MatrixOperation operation() {
        return operation;
    }

    Extent rows() {
        return isPending() ? rows : value.rows();
    }

    Extent cols() {
        return isPending() ? cols : value.cols();
    }

    /** How many terms it adds to a formula that reads it. */
    int formulaSize() {
        return isPending() ? formulaSize : 1;
    }

    boolean isPending() {
        return value == null;
    }

    /** Whether a formula that was lowered for the other node has this one as an input, rather than a copy of its terms. */
    boolean isInputOf(MatrixNode reader) {
        return loweredAt < reader.loweredAt;
    }

    /** What this node has been lowered to, or null while it is pending. */
    MatrixValue value() {
        return value;
    }

    /** @param time larger than at any earlier call, for any node of the iteration */
    void lowerTo(MatrixValue lowered, int time) {
        value = lowered;
        loweredAt = time;
    }

    @Override
    public String toString() {
        return rows().length() + " x " + cols().length();
    }
}
