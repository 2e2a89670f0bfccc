package dev.weft.tensor.product;

import static dev.weft.tensor.Quantization.SEGMENT;

import dev.weft.tensor.Matrix;

/**
 * One segment of some lines of a quantized operand, as it is packed. A line is a row of a left operand, or a column of a right one.
 *
 * <p>The integers come first, four to a word: word {@code w} of each run of 64 terms holds its terms {@code w}, {@code w + 16}, {@code w + 32}
 * and {@code w + 48}. A sum of integers does not depend on their order, and this one needs no shuffles. A left block has all rows, one after
 * another. A right block has at most {@link #COLS} columns, in panels of {@link #RUN}, each of which has its columns' first words, then their
 * second ones, and so on. Then come each line's scale, norm and shift. Sizes are the same on every machine, but
 * {@link SegmentSums} may rearrange the words within a panel.
 *
 * @param lines with padding, which holds anything
 * @param depth the terms, padded with zeros to whole runs
 */
record IntegerBlock(long integers, int lines, int depth) {
    static final int RUN = 64;
    static final int COLS = SEGMENT;

    /** What is added to the integers of a signed left operand, so that they are not negative. */
    static final int SHIFT = 64;

    private static final int NOTE_BYTES = 3 * Float.BYTES;

    static long leftBytes(int rows, int inner) {
        return bytes(leftLines(rows), inner);
    }

    static long rightBytes(int inner, int cols) {
        return cols / COLS * bytes(COLS, inner) + (cols % COLS == 0 ? 0 : bytes(padded(cols % COLS), inner));
    }

    /** Returns the block of a left operand that begins at this term. */
    static IntegerBlock left(Packed operand, int term) {
        return at(operand.data().address(), leftLines(operand.outer()), operand.inner(), term);
    }

    /** Returns the block of a right operand that begins at this term and holds this column. */
    static IntegerBlock right(Packed operand, int term, int col) {
        int first = col / COLS * COLS;
        long start = operand.data().address() + rightBytes(operand.inner(), first);
        return at(start, padded(Math.min(COLS, operand.outer() - first)), operand.inner(), term);
    }

    private static IntegerBlock at(long start, int lines, int inner, int term) {
        return new IntegerBlock(start + bytes(lines, term), lines, padded(Math.min(SEGMENT, inner - term)));
    }

    static long bytes(int lines, int inner) {
        return (long) lines * padded(inner)
                + Math.ceilDiv(inner, SEGMENT) * ((long) lines * NOTE_BYTES + Matrix.ALIGNMENT);
    }

    private static int leftLines(int rows) {
        int inCacheLine = Matrix.ALIGNMENT / Float.BYTES;
        return Math.ceilDiv(rows, inCacheLine) * inCacheLine;
    }

    static int padded(int count) {
        return Math.ceilDiv(count, RUN) * RUN;
    }

    /** Where a row's integers begin, or those of the panel that begins with this column. */
    long integers(int line) {
        return integers + (long) line * depth;
    }

    long scale(int line) {
        return integers(lines) + (long) line * Float.BYTES;
    }

    /** Where the Euclidean norm of a line's rounded values is. */
    long norm(int line) {
        return scale(line) + (long) lines * Float.BYTES;
    }

    /** Where the int is that {@link #SHIFT} adds to each sum of this column. */
    long shift(int line) {
        return norm(line) + (long) lines * Float.BYTES;
    }

    /** Where a right block has the root mean square of its values. Columns that count as NaN count as zeros here. */
    long rootMeanSquare() {
        return shift(lines);
    }

    /** Where a right block has the largest of its columns' norms. */
    long largestNorm() {
        return rootMeanSquare() + Float.BYTES;
    }
}
