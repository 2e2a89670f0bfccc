package dev.weft.tensor.product;

import static dev.weft.tensor.Quantization.SEGMENT;
import static dev.weft.tensor.product.IntegerBlock.RUN;
import static dev.weft.tensor.raw.Raw.ADDRESS_MASK;
import static dev.weft.tensor.raw.Raw.ALL;
import static dev.weft.tensor.raw.Raw.FLOATS;
import static dev.weft.tensor.raw.Raw.INTS;
import static dev.weft.tensor.raw.Raw.ORDER;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.LSHR;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.Values;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.function.Supplier;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * A window of rows that have been {@linkplain Quantization rounded}, held as the very bytes that a product reads on its left. An
 * instance belongs to the thread that made it.
 *
 * <p>A segment with a NaN or a huge value has no scale. Its floats are then kept in a second matrix, which is asked for only in that case.
 * A window may be read anywhere, but it is written, multiplied and sent only in whole segments.
 */
@SuppressWarnings("ReachabilityFenceUsage") // No memory is touched after a throw.
public final class RoundedRows implements Values {
    /** The library reads rows up to a multiple of eight. */
    private static final int OVERREAD_BYTES = Products.ROW_ALIGN * SEGMENT;

    /** Of a line's notes, a left operand needs only its scale and its norm. */
    private static final int SENT_NOTE_BYTES = 2 * Float.BYTES;

    private static final int SEGMENT_BYTES = SEGMENT * Float.BYTES;
    private static final int QUARTER_BYTES = RUN / 4 * Float.BYTES;
    private static final Scratch PADDED = new Scratch();

    private final Packed whole;
    private final IntegerBlock[] segments;
    private final Rect window;
    private final Supplier<Matrix> unscaled;
    private final Quantizer quantizer;

    private RoundedRows(
            Packed whole, IntegerBlock[] segments, Rect window, Supplier<Matrix> unscaled, Quantizer quantizer) {
        this.whole = whole;
        this.segments = segments;
        this.window = window;
        this.unscaled = unscaled;
        this.quantizer = quantizer;
    }

    public static long bytes(int rows, int cols) {
        return IntegerBlock.leftBytes(rows, cols) + OVERREAD_BYTES;
    }

    /**
     * @param data aligned, and of at least {@link #bytes}
     * @param unscaled always gives the same matrix, of this shape
     */
    public static RoundedRows in(
            MemorySegment data, int rows, int cols, Quantization quantization, Supplier<Matrix> unscaled) {
        Raw.address(data, bytes(rows, cols));
        var whole = new Packed(data, rows, cols, Packed.Side.LEFT, quantization, false);
        var segments = new IntegerBlock[Math.ceilDiv(cols, SEGMENT)];
        Arrays.setAll(segments, segment -> IntegerBlock.left(whole, segment * SEGMENT));
        return new RoundedRows(whole, segments, Rect.of(rows, cols), unscaled, new Quantizer(quantization));
    }

    public static long bytesInMessage(int rows, int cols) {
        return rows * (IntegerBlock.padded(cols) + (long) Math.ceilDiv(cols, SEGMENT) * SENT_NOTE_BYTES);
    }

    /** Rows with no room between them, which can only be copied. Their layout is the same on every machine. */
    public static RoundedRows inMessage(MemorySegment data, int rows, int cols, Quantization quantization) {
        long start = Raw.address(data, bytesInMessage(rows, cols));
        var segments = new IntegerBlock[Math.ceilDiv(cols, SEGMENT)];
        Arrays.setAll(
                segments,
                segment -> new IntegerBlock(
                        start + bytesInMessage(rows, segment * SEGMENT),
                        rows,
                        IntegerBlock.padded(Math.min(SEGMENT, cols - segment * SEGMENT))));
        return new RoundedRows(
                new Packed(data, rows, cols, Packed.Side.LEFT, quantization, false),
                segments,
                Rect.of(rows, cols),
                () -> {
                    throw new IllegalArgumentException("a message has a segment without a scale");
                },
                new Quantizer(quantization));
    }

    @Override
    public int rows() {
        return window.rows().length();
    }

    @Override
    public int cols() {
        return window.cols().length();
    }

    public Quantization quantization() {
        return whole.quantization();
    }

    @Override
    public RoundedRows window(Rect part) {
        if (part.rows().to() > rows() || part.cols().to() > cols()) {
            throw new IndexOutOfBoundsException(part + " is outside " + rows() + " x " + cols());
        }
        var moved = new Rect(
                part.rows().shift(window.rows().from()),
                part.cols().shift(window.cols().from()));
        return new RoundedRows(whole, segments, moved, unscaled, quantizer);
    }

    /** These columns as a left operand, of which this window is the {@link #operandRows}. */
    public Packed operand() {
        requireWholeSegments();
        long skipped = IntegerBlock.leftBytes(whole.outer(), window.cols().from());
        return new Packed(
                whole.data().asSlice(skipped), whole.outer(), cols(), Packed.Side.LEFT, quantization(), false);
    }

    public Span operandRows() {
        return window.rows();
    }

    /** Whether the window has whole segments, all with a scale, so that its bytes say all. */
    public boolean isSelfContained() {
        boolean scaled = hasWholeSegments();
        for (int col = 0; scaled && col < cols(); col += SEGMENT) {
            for (int row = 0; row < rows(); row++) {
                scaled &= !Float.isNaN(
                        Raw.getFloat(segmentAt(col).scale(window.rows().from() + row)));
            }
        }
        return scaled;
    }

    /** Whether a segment begins at this element, and has a scale. */
    public boolean hasIntegers(int row, int col) {
        return (window.cols().from() + col) % SEGMENT == 0 && !Float.isNaN(scale(row, col));
    }

    /** Where the bytes are of the segment that begins at this element, in the order of an {@link IntegerBlock}. */
    public long integers(int row, int col) {
        return segmentAt(col).integers(window.rows().from() + row);
    }

    /** How many bytes such a segment has, with its padding. */
    public int depth(int col) {
        return segmentAt(col).depth();
    }

    /** The byte that stands for zero. */
    public int zero() {
        return quantization() == Quantization.SIGNED ? IntegerBlock.SHIFT : 0;
    }

    public float scale(int row, int col) {
        return Raw.getFloat(segmentAt(col).scale(window.rows().from() + row));
    }

    /** Completes a segment whose {@link #integers} have been written. */
    public void setScale(int row, int col, float scale) {
        IntegerBlock block = segmentAt(col);
        int line = window.rows().from() + row;
        Raw.setFloat(block.scale(line), scale);
        Raw.setFloat(block.norm(line), Quantizer.norm(loopSquares(block.integers(line), block.depth(), zero()), scale));
    }

    private static int loopSquares(long words, int depth, int zero) {
        IntVector squares = IntVector.zero(INTS);
        for (int at = 0; at < depth; at += VECTOR_BYTES) {
            IntVector word = IntVector.fromMemorySegment(INTS, ALL, (words + at) & ADDRESS_MASK, ORDER);
            IntVector a = word.and(0xff).sub(zero);
            IntVector b = word.lanewise(LSHR, 8).and(0xff).sub(zero);
            IntVector c = word.lanewise(LSHR, 16).and(0xff).sub(zero);
            IntVector d = word.lanewise(LSHR, 24).sub(zero);
            squares = a.mul(a).add(b.mul(b)).add(c.mul(c).add(d.mul(d))).add(squares);
        }
        return IntVector.zero(INTS).add(squares).reduceLanes(ADD);
    }

    /** Copies rows that are {@linkplain #isSelfContained self-contained}. */
    public void copyTo(RoundedRows target) {
        if (target.rows() != rows() || target.cols() != cols() || target.quantization() != quantization()) {
            throw new IllegalArgumentException("shapes or roundings differ");
        }
        requireWholeSegments();
        target.requireWholeSegments();
        int line = window.rows().from();
        int targetLine = target.window.rows().from();
        for (int col = 0; col < cols(); col += SEGMENT) {
            IntegerBlock from = segmentAt(col);
            IntegerBlock to = target.segmentAt(col);
            Raw.copy(from.integers(line), to.integers(targetLine), (long) rows() * from.depth());
            Raw.copy(from.scale(line), to.scale(targetLine), (long) rows() * Float.BYTES);
            Raw.copy(from.norm(line), to.norm(targetLine), (long) rows() * Float.BYTES);
        }
        Reference.reachabilityFence(target);
        Reference.reachabilityFence(this);
    }

    @Override
    public void copyTo(Matrix target) {
        Raw.requireShape(target, rows(), cols());
        widen(Span.of(rows()), Span.of(cols()), Raw.address(target), Raw.strideBytes(target));
        Reference.reachabilityFence(target);
    }

    /** Rounds floats of this shape into the window. */
    public void round(Matrix source) {
        Raw.requireShape(source, rows(), cols());
        for (int row = 0; row < rows(); row++) {
            long from = Raw.address(source) + source.byteOffset(row, 0);
            round(new Span(row, row + 1), Span.of(cols()), from, 0, false);
        }
        Reference.reachabilityFence(source);
    }

    /** Writes some of the window's elements as floats, and nothing beside them. */
    public void widen(Span rows, Span cols, long to, long stride) {
        int end = window.cols().from() + cols.to();
        for (int col = window.cols().from() + cols.from(), count; col < end; col += count) {
            int skipped = col % SEGMENT;
            count = Math.min(SEGMENT - skipped, end - col);
            IntegerBlock block = segments[col / SEGMENT];
            long padded = (skipped | count) % RUN == 0
                    ? 0
                    : PADDED.take(SEGMENT_BYTES).address();
            long bytes = (long) count * Float.BYTES;
            for (int row = 0; row < rows.length(); row++) {
                int line = window.rows().from() + rows.from() + row;
                float scale = Raw.getFloat(block.scale(line));
                if (Float.isNaN(scale)) {
                    Raw.copy(unscaledAt(line, col), to + row * stride, bytes);
                } else if (padded == 0) {
                    loopWiden(block.integers(line) + skipped, count, scale, to + row * stride);
                } else {
                    loopWiden(block.integers(line), block.depth(), scale, padded);
                    Raw.copy(padded + (long) skipped * Float.BYTES, to + row * stride, bytes);
                }
            }
            to += bytes;
        }
        Reference.reachabilityFence(this);
    }

    /**
     * Rounds floats into some whole segments of the window.
     *
     * @param keepsPositive whether what is above zero stays so
     */
    public void round(Span rows, Span cols, long from, long stride, boolean keepsPositive) {
        int start = window.cols().from() + cols.from();
        int end = window.cols().from() + cols.to();
        if (start % SEGMENT != 0 || (end % SEGMENT != 0 && end != whole.inner())) {
            throw new IllegalArgumentException("the columns " + cols + " of " + window + " cut a segment");
        }
        int firstLine = window.rows().from() + rows.from();
        // All scales are found first, so that no rounding has to wait for its own.
        for (int pass = 0; pass < 2; pass++) {
            for (int col = start; col < end; col += SEGMENT) {
                IntegerBlock block = segments[col / SEGMENT];
                int count = Math.min(SEGMENT, end - col);
                for (int row = 0; row < rows.length(); row++) {
                    int line = firstLine + row;
                    long source = padded(from + row * stride + (long) (col - start) * Float.BYTES, count);
                    if (pass == 0) {
                        quantizer.scaleRow(source, block, line);
                        continue;
                    }
                    quantizer.roundRow(source, block.integers(line), block, line, keepsPositive);
                    if (Float.isNaN(Raw.getFloat(block.scale(line)))) {
                        Raw.copy(source, unscaledAt(line, col), (long) count * Float.BYTES);
                    }
                }
            }
        }
        Reference.reachabilityFence(this);
    }

    private static long padded(long source, int count) {
        if (count % RUN == 0) {
            return source;
        }
        long copy = PADDED.take(SEGMENT_BYTES).address();
        Raw.fillVectors(copy + (long) count / RUN * RUN * Float.BYTES, RUN * Float.BYTES, 0);
        Raw.copy(source, copy, (long) count * Float.BYTES);
        return copy;
    }

    private long unscaledAt(int line, int col) {
        Matrix floats = unscaled.get();
        Raw.requireShape(floats, whole.outer(), whole.inner());
        return Raw.address(floats) + floats.byteOffset(line, col);
    }

    private IntegerBlock segmentAt(int col) {
        return segments[(window.cols().from() + col) / SEGMENT];
    }

    private boolean hasWholeSegments() {
        Span cols = window.cols();
        return cols.from() % SEGMENT == 0 && (cols.to() % SEGMENT == 0 || cols.to() == whole.inner());
    }

    public void requireWholeSegments() {
        if (!hasWholeSegments()) {
            throw new IllegalArgumentException(window + " cuts a segment");
        }
    }

    /** A byte in the lowest bits of {@link Quantizer#ROUNDER} is that much more than it, so one multiply-add gives its value exactly. */
    private void loopWiden(long words, int count, float scale, long to) {
        FloatVector factor = FloatVector.broadcast(FLOATS, scale);
        FloatVector offset = FloatVector.broadcast(FLOATS, -(Quantizer.ROUNDER + zero()) * scale);
        for (int at = 0; at < count; at += VECTOR_BYTES) {
            IntVector word = IntVector.fromMemorySegment(INTS, ALL, (words + at) & ADDRESS_MASK, ORDER);
            long target = (to + at + 3L * (at & -RUN)) & ADDRESS_MASK;
            word.and(0xff)
                    .or(Quantizer.ROUNDER_BITS)
                    .reinterpretAsFloats()
                    .fma(factor, offset)
                    .intoMemorySegment(ALL, target, ORDER);
            word.lanewise(LSHR, 8)
                    .and(0xff)
                    .or(Quantizer.ROUNDER_BITS)
                    .reinterpretAsFloats()
                    .fma(factor, offset)
                    .intoMemorySegment(ALL, target + QUARTER_BYTES, ORDER);
            word.lanewise(LSHR, 16)
                    .and(0xff)
                    .or(Quantizer.ROUNDER_BITS)
                    .reinterpretAsFloats()
                    .fma(factor, offset)
                    .intoMemorySegment(ALL, target + 2 * QUARTER_BYTES, ORDER);
            word.lanewise(LSHR, 24)
                    .or(Quantizer.ROUNDER_BITS)
                    .reinterpretAsFloats()
                    .fma(factor, offset)
                    .intoMemorySegment(ALL, target + 3 * QUARTER_BYTES, ORDER);
        }
    }
}
