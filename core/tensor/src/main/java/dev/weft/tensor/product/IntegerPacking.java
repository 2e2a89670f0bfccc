package dev.weft.tensor.product;

import static dev.weft.tensor.Quantization.SEGMENT;
import static dev.weft.tensor.product.IntegerBlock.COLS;
import static dev.weft.tensor.product.IntegerBlock.RUN;
import static dev.weft.tensor.product.IntegerBlock.padded;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.Values;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Quantizes a matrix into the {@link IntegerBlock}s of a packed operand. What must be transposed is transposed as words, which are fewer. */
final class IntegerPacking {
    /** So many lines have words that fill a cache line of a panel. */
    private static final int BAND = Matrix.ALIGNMENT / Integer.BYTES;

    private static final int PANEL_ROW_BYTES = RUN * Integer.BYTES;
    private static final Scratch PADDED = new Scratch();
    private static final Scratch WORDS = new Scratch();

    private final Values source;

    /** Where the source's floats are, or 0 if it has none. */
    private final long from;

    private final long stride;
    private final Packed packed;
    private final Quantizer quantizer;

    IntegerPacking(Values source, Packed packed) {
        this.source = source;
        this.from = source instanceof Matrix floats ? Raw.address(floats) : 0;
        this.stride = source instanceof Matrix floats ? Raw.strideBytes(floats) : 0;
        this.packed = packed;
        this.quantizer = new Quantizer(packed.quantization());
    }

    void left(boolean transpose) {
        if (transpose) {
            leftFromColumns();
            return;
        }
        IntegerBlock[] blocks = new IntegerBlock[Math.ceilDiv(packed.inner(), SEGMENT)];
        Arrays.setAll(blocks, segment -> IntegerBlock.left(packed, segment * SEGMENT));
        for (int row = 0; row < packed.outer(); row++) {
            scaleRow(row, blocks, row);
            for (int segment = 0; segment < blocks.length; segment++) {
                quantizer.roundRow(
                        paddedRow(row, segment * SEGMENT), blocks[segment].integers(row), blocks[segment], row, false);
            }
        }
    }

    /** All of a row's scales are found first, so that reading it from memory does not wait for each. */
    private void scaleRow(int row, IntegerBlock[] blocks, int line) {
        if (packed.quantization().dithers()) {
            throw new IllegalArgumentException("only a sum over the rows of both operands is dithered");
        }
        for (int segment = 0; segment < blocks.length; segment++) {
            quantizer.scaleRow(paddedRow(row, segment * SEGMENT), blocks[segment], line);
        }
    }

    private void leftFromColumns() {
        long words = WORDS.take(IntegerBlock.bytes(COLS, SEGMENT)).address();
        for (int term = 0; term < packed.inner(); term += SEGMENT) {
            IntegerBlock block = IntegerBlock.left(packed, term);
            for (int first = 0; first < packed.outer(); first += COLS) {
                int lines = Math.min(COLS, packed.outer() - first);
                IntegerBlock panels = new IntegerBlock(words, padded(lines), block.depth());
                columns(term, first, panels);
                for (int line = 0; line < lines; line += RUN) {
                    long to = block.integers(first + line);
                    int width = Math.min(RUN, lines - line);
                    Transposes.copy(
                            panels.integers(line), PANEL_ROW_BYTES, block.depth() / 4, width, to, block.depth(), 0);
                }
                Raw.copy(panels.scale(0), block.scale(first), (long) lines * Float.BYTES);
                Raw.copy(panels.norm(0), block.norm(first), (long) lines * Float.BYTES);
            }
        }
    }

    void right(boolean transpose) {
        for (int first = 0; transpose && first < packed.outer(); first += BAND) {
            rightFromRows(first, Math.min(BAND, packed.outer() - first));
        }
        for (int term = 0; term < packed.inner(); term += SEGMENT) {
            for (int first = 0; first < packed.outer(); first += COLS) {
                IntegerBlock block = IntegerBlock.right(packed, term, first);
                if (!transpose) {
                    columns(term, first, block);
                }
                SegmentSums.prepare(block);
                summarize(block, depthAt(term), Math.min(COLS, packed.outer() - first));
            }
        }
    }

    private void rightFromRows(int first, int lines) {
        long lineBytes = (long) padded(packed.inner()) + Matrix.ALIGNMENT;
        long words = WORDS.take(BAND * lineBytes).address();
        IntegerBlock[] blocks = new IntegerBlock[Math.ceilDiv(packed.inner(), SEGMENT)];
        Arrays.setAll(blocks, segment -> IntegerBlock.right(packed, segment * SEGMENT, first));
        for (int line = 0; line < lines; line++) {
            scaleRow(first + line, blocks, first % COLS + line);
            for (int term = 0; term < packed.inner(); term += SEGMENT) {
                long to = words + line * lineBytes + term;
                quantizer.roundRow(
                        paddedRow(first + line, term), to, blocks[term / SEGMENT], first % COLS + line, false);
            }
        }
        for (int term = 0; term < packed.inner(); term += SEGMENT) {
            IntegerBlock block = blocks[term / SEGMENT];
            long to = block.integers(first % COLS / RUN * RUN) + (long) (first % RUN) * Integer.BYTES;
            Transposes.copy(words + term, lineBytes, BAND, block.depth() / 4, to, PANEL_ROW_BYTES, 0);
        }
    }

    /** Returns the address of a segment of a source row, with zeros after it up to a whole run. */
    private long paddedRow(int row, int term) {
        int depth = depthAt(term);
        return from != 0 && depth % RUN == 0
                ? from + row * stride + (long) term * Float.BYTES
                : paddedCopy(row, 1, 1, term, depth);
    }

    private void columns(int term, int first, IntegerBlock block) {
        int cols = Math.min(COLS, packed.outer() - first);
        if (from != 0 && cols == block.lines() && depthAt(term) == block.depth()) {
            quantizer.columns(from + term * stride + (long) first * Float.BYTES, stride, block);
        } else {
            quantizer.columns(paddedCopy(term, depthAt(term), block.depth(), first, cols), paddedStride(cols), block);
        }
    }

    private long paddedCopy(int top, int rows, int paddedRows, int left, int cols) {
        int rowBytes = paddedStride(cols);
        MemorySegment memory = PADDED.take((long) paddedRows * rowBytes);
        long copy = memory.address();
        for (long row = 0; cols % RUN != 0 && row < rows; row++) {
            Raw.fillVectors(copy + row * rowBytes + (long) cols / RUN * PANEL_ROW_BYTES, PANEL_ROW_BYTES, 0);
        }
        source.window(new Rect(new Span(top, top + rows), new Span(left, left + cols)))
                .copyTo(new Matrix(memory, rows, cols, rowBytes / Float.BYTES));
        Raw.fillVectors(copy + (long) rows * rowBytes, (long) (paddedRows - rows) * rowBytes, 0);
        return copy;
    }

    /** Rows that lie a power of two apart would share a few cache sets. */
    private static int paddedStride(int cols) {
        return padded(cols) * Float.BYTES + Matrix.ALIGNMENT;
    }

    private int depthAt(int term) {
        return Math.min(SEGMENT, packed.inner() - term);
    }

    private static void summarize(IntegerBlock block, int depth, int cols) {
        double squares = 0;
        float largest = 0;
        for (int col = 0; col < cols; col++) {
            float norm = Raw.getFloat(block.norm(col));
            if (!Float.isNaN(norm)) {
                squares += (double) norm * norm;
                largest = Math.max(largest, norm);
            }
        }
        Raw.setFloat(block.rootMeanSquare(), (float) Math.sqrt(squares / depth / cols));
        Raw.setFloat(block.largestNorm(), largest);
        // Rubbish might be subnormal, which is slow to multiply.
        for (int col = cols; col < block.lines(); col++) {
            Raw.setFloat(block.scale(col), 0);
        }
    }
}
