package dev.weft.tensor.product;

import static dev.weft.tensor.Summation.SEGMENT;
import static dev.weft.tensor.product.Packing.DEPTH;
import static dev.weft.tensor.product.Packing.LEFT_ROW_BYTES;
import static dev.weft.tensor.product.Packing.PANEL;
import static dev.weft.tensor.product.Packing.PANEL_ROW_BYTES;
import static dev.weft.tensor.raw.Raw.LANES;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.product.ProductKernel.Rounds;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import java.lang.foreign.Arena;

/**
 * Cuts a product into register tiles, in an order that suits the caches. A slab of a block of left rows stays in the
 * second-level cache while the right operand streams past it from memory, one panel at a time.
 */
final class CacheBlocking {
    /** Six rows of sums and their operands fill the registers: 32 with a panel of four vectors, 16 with two. */
    private static final int TALL_ROWS = 6;

    /**
     * The terms in one round of a tall kernel's loop. A core that is shared with another thread is short of
     * instructions, so the loop's overhead is spread over several terms.
     */
    private static final int TALL_STEPS = 4;

    private static final int MIDDLE_ROWS = 4;
    private static final int SHORT_ROWS = 2;
    private static final int NARROW_ROWS = Products.ROW_ALIGN;
    private static final int BLOCK_ROWS = 528 / TALL_ROWS * TALL_ROWS;
    private static final int BLOCK_COLS = 1024;

    private static final int LINE_BYTES = 64;

    private static final boolean AMD_WITH_AVX512 = LANES >= 16 && !ReadAhead.INTEL;

    /**
     * Java cannot prefetch, but a slow trickle of reads sets off the processor's own prefetcher. A trickle stalls the kernel whenever it
     * enters a new page, so on AMD's processors with AVX-512 the next panel is read in several streams, whose stalls overlap. On other
     * processors that has not been shown to help, and one stream touches two cache lines at a time.
     */
    static final int STREAMS = AMD_WITH_AVX512 ? 4 : 1;

    static final int LINES_PER_STREAM = AMD_WITH_AVX512 ? 1 : 2;
    static final int STREAM_BYTES = DEPTH * PANEL_ROW_BYTES / STREAMS;

    /** The fewer rows a block has, the faster it must read ahead. On AMD's processors with AVX-512, that stalls it when memory is busy. */
    private static final int READING_AHEAD_ROWS_MIN = AMD_WITH_AVX512 ? 192 : 0;

    /** The sums of this many rows are fetched at once, so that their cache misses overlap. */
    private static final int FETCH_ROWS = 8 * TALL_ROWS;

    private static final ProductKernel TALL =
            ProductKernel.of(TALL_ROWS, PANEL / LANES, TALL_STEPS, true, Rounds.NEVER);
    private static final ProductKernel TALL_ROUNDING =
            ProductKernel.of(TALL_ROWS, PANEL / LANES, TALL_STEPS, true, Rounds.EACH_SEGMENT);
    private static final ProductKernel MIDDLE =
            ProductKernel.of(MIDDLE_ROWS, PANEL / LANES, 1, false, Rounds.AT_THE_END);
    private static final ProductKernel SHORT = ProductKernel.of(SHORT_ROWS, PANEL / LANES, 1, false, Rounds.AT_THE_END);
    private static final ProductKernel NARROW = ProductKernel.of(NARROW_ROWS, 1, 1, false, Rounds.AT_THE_END);

    private static final long ZEROS = Arena.global()
            .allocate((long) STREAMS * STREAM_BYTES, Matrix.ALIGNMENT)
            .address();
    private static final long SINK =
            Arena.global().allocate(LINE_BYTES, LINE_BYTES).address();

    private static final Scratch EDGE = new Scratch();

    private final Packed left;
    private final Packed right;
    private final boolean accumulate;
    private final Summation summation;
    private final int firstTerm;

    /** @param firstTerm where the operands' inner index begins in the whole sum */
    CacheBlocking(Packed left, Packed right, boolean accumulate, Summation summation, int firstTerm) {
        this.summation = summation;
        this.firstTerm = firstTerm;
        this.left = left;
        this.right = right;
        this.accumulate = accumulate;
    }

    void multiply(Span rows, Span cols, long out, long stride) {
        int blocks = Math.ceilDiv(rows.length(), BLOCK_ROWS);
        int height = Math.ceilDiv(rows.length(), Math.max(1, blocks) * TALL_ROWS) * TALL_ROWS;
        for (int top = rows.from(); top < rows.to(); top += height) {
            for (int first = cols.from(); first < cols.to(); first += BLOCK_COLS) {
                long corner = out + (top - rows.from()) * stride + (long) (first - cols.from()) * Float.BYTES;
                block(
                        top,
                        Math.min(height, rows.to() - top),
                        first,
                        Math.min(cols.to(), first + BLOCK_COLS),
                        corner,
                        stride);
            }
        }
    }

    private void block(int top, int height, int first, int last, long out, long stride) {
        for (int k = 0; k < left.inner(); k += DEPTH) {
            long a = left.data().address() + Packing.leftOffset(left.outer(), k, top);
            Span terms = new Span(firstTerm + k, firstTerm + Math.min(k + DEPTH, left.inner()));
            boolean resume = accumulate || k > 0;
            int col = first;
            if (right.skipsZeros() && last - first >= NonZeroTerms.COLS) {
                NonZeroTerms nonZeros = new NonZeroTerms(a, height, terms);
                for (; nonZeros.areFew() && col + NonZeroTerms.COLS <= last; col += NonZeroTerms.COLS) {
                    long next = panelAfter(k, col + NonZeroTerms.COLS, first, last);
                    long c = out + (long) (col - first) * Float.BYTES;
                    if (resume) {
                        use(fetch(c, stride, height, NonZeroTerms.COLS * Float.BYTES));
                    }
                    use(nonZeros.multiply(panelAt(k, col), next, rightEnd(), c, stride, resume, summation));
                }
            }
            for (; col < last; col += PANEL) {
                long b = panelAt(k, col);
                long next = panelAfter(k, col + PANEL, first, last);
                long c = out + (long) (col - first) * Float.BYTES;
                if (last - col >= PANEL) {
                    panel(a, height, b, terms, next, c, stride, resume);
                } else {
                    edge(a, height, b, terms, next, c, stride, resume, (last - col) * Float.BYTES);
                }
            }
        }
    }

    private long panelAt(int k, int col) {
        return right.data().address() + Packing.rightOffset(right.inner(), right.outer(), k, col);
    }

    /** Returns the panel that is needed next, once a block's columns up to {@code col} are done with the slab at {@code k}. */
    private long panelAfter(int k, int col, int first, int last) {
        return col < last ? panelAt(k, col) : k + DEPTH < left.inner() ? panelAt(k + DEPTH, first) : panelAt(0, col);
    }

    private long rightEnd() {
        return right.data().address() + Packing.rightBytes(right.inner(), right.outer());
    }

    /** The JIT would drop the reads ahead if their result were not used. */
    private static void use(int rubbish) {
        Raw.ALL.set(Raw.INT, SINK, rubbish);
    }

    /** Returns where the sums are next rounded, or the end of the terms if that comes first. */
    private int nextStop(int from, Span terms) {
        return summation.rounds() ? Math.min(terms.to(), (from / SEGMENT + 1) * SEGMENT) : terms.to();
    }

    private void panel(long a, int height, long b, Span terms, long next, long c, long stride, boolean resume) {
        // The tall kernels take several terms or whole segments at a time, and leave the odd terms at either end to the
        // others.
        int unit = summation.rounds() ? SEGMENT : TALL_STEPS;
        int from = summation.rounds() ? Math.min(terms.to(), Math.ceilDiv(terms.from(), unit) * unit) : terms.from();
        int to = from + (terms.to() - from) / unit * unit;
        if (from == terms.from() && to == terms.to()) {
            tiles(a, height, b, terms, next, c, stride, resume);
            return;
        }
        lowTiles(a, height, b, new Span(terms.from(), from), c, stride, resume);
        long head = from - terms.from();
        long body = to - terms.from();
        if (to > from) {
            tiles(
                    a + head * Float.BYTES,
                    height,
                    b + head * PANEL_ROW_BYTES,
                    new Span(from, to),
                    next,
                    c,
                    stride,
                    resume || head > 0);
        }
        lowTiles(
                a + body * Float.BYTES,
                height,
                b + body * PANEL_ROW_BYTES,
                new Span(to, terms.to()),
                c,
                stride,
                resume || body > 0);
    }

    private void tiles(long a, int height, long b, Span terms, long next, long c, long stride, boolean resume) {
        long bytes = (long) terms.length() * PANEL_ROW_BYTES;
        // Two middle tiles are faster than a tall and a short one.
        int tall = Math.max(0, height / TALL_ROWS - (height % TALL_ROWS == SHORT_ROWS ? 1 : 0));
        // The tall tiles share the reading of the next panel. If they must not, they read zeros instead.
        boolean readsAhead =
                height >= READING_AHEAD_ROWS_MIN && next + (long) (STREAMS + 1) * STREAM_BYTES <= rightEnd();
        long ahead = readsAhead ? next : ZEROS;
        long step = readsAhead ? Math.ceilDiv(TALL_STEPS * PANEL_ROW_BYTES, STREAMS * Math.max(1, tall)) : 0;
        int rubbish = 0;
        long rounding = Roundings.after(terms.to(), summation);
        for (int row = 0; row < tall * TALL_ROWS; row += TALL_ROWS) {
            long to = c + row * stride;
            if (resume && row % FETCH_ROWS == 0) {
                rubbish ^= fetch(to, stride, Math.min(FETCH_ROWS, height - row), PANEL_ROW_BYTES);
            }
            long rows = a + (long) row * LEFT_ROW_BYTES;
            long from = resume ? to : ZEROS;
            long fromStride = resume ? stride : 0;
            rubbish ^= summation.rounds()
                    ? TALL_ROUNDING.run(rows, b, b + bytes, from, fromStride, to, stride, ahead, step, rounding)
                    : TALL.run(rows, b, b + bytes, from, fromStride, to, stride, ahead, step, rounding);
            ahead += step * (terms.length() / TALL_STEPS);
        }
        use(rubbish);
        long done = (long) tall * TALL_ROWS;
        lowTiles(a + done * LEFT_ROW_BYTES, (int) (height - done), b, terms, c + done * stride, stride, resume);
    }

    /** Computes the rows and terms that the tall tiles leave over. */
    private void lowTiles(long a, int height, long b, Span terms, long c, long stride, boolean resume) {
        for (int term = terms.from(), stop; term < terms.to(); term = stop) {
            stop = nextStop(term, terms);
            long done = term - terms.from();
            long start = b + done * PANEL_ROW_BYTES;
            long end = start + (long) (stop - term) * PANEL_ROW_BYTES;
            long rounding = Roundings.after(stop, summation);
            boolean resumes = resume || done > 0;
            for (int row = 0; row < height; ) {
                long rows = a + (long) row * LEFT_ROW_BYTES + done * Float.BYTES;
                long to = c + row * stride;
                long from = resumes ? to : ZEROS;
                if (height - row >= MIDDLE_ROWS) {
                    MIDDLE.run(rows, start, end, from, resumes ? stride : 0, to, stride, 0, 0, rounding);
                    row += MIDDLE_ROWS;
                } else {
                    long toStride = height - row >= SHORT_ROWS ? stride : 0;
                    SHORT.run(rows, start, end, from, resumes ? toStride : 0, to, toStride, 0, 0, rounding);
                    row += SHORT_ROWS;
                }
            }
        }
    }

    /** Computes the last columns, which do not fill a panel, in a copy that does. */
    private void edge(
            long a, int height, long b, Span terms, long next, long c, long stride, boolean resume, int rowBytes) {
        long copy =
                EDGE.take((long) (BLOCK_ROWS + NARROW_ROWS) * PANEL_ROW_BYTES).address();
        Raw.fillVectors(copy, (long) (height + NARROW_ROWS) * PANEL_ROW_BYTES, 0);
        for (int row = 0; resume && row < height; row++) {
            Raw.copy(c + row * stride, copy + (long) row * PANEL_ROW_BYTES, rowBytes);
        }
        if (rowBytes > PANEL_ROW_BYTES / 2) {
            panel(a, height, b, terms, next, copy, PANEL_ROW_BYTES, true);
        } else {
            for (int at = 0; at < rowBytes; at += VECTOR_BYTES) {
                narrow(a, height, b + at, terms, copy + at);
            }
        }
        for (int row = 0; row < height; row++) {
            Raw.copy(copy + (long) row * PANEL_ROW_BYTES, c + row * stride, rowBytes);
        }
    }

    private void narrow(long a, int height, long b, Span terms, long copy) {
        for (int term = terms.from(), stop; term < terms.to(); term = stop) {
            stop = nextStop(term, terms);
            long done = term - terms.from();
            long start = b + done * PANEL_ROW_BYTES;
            long end = start + (long) (stop - term) * PANEL_ROW_BYTES;
            for (long row = 0; row < height; row += NARROW_ROWS) {
                long tile = copy + row * PANEL_ROW_BYTES;
                long rows = a + row * LEFT_ROW_BYTES + done * Float.BYTES;
                NARROW.run(
                        rows,
                        start,
                        end,
                        tile,
                        PANEL_ROW_BYTES,
                        tile,
                        PANEL_ROW_BYTES,
                        0,
                        0,
                        Roundings.after(stop, summation));
            }
        }
    }

    /** Touches the cache lines of some sums in one burst, so that their misses overlap. */
    private static int fetch(long from, long stride, int rows, int rowBytes) {
        int seen = 0;
        for (int row = 0; row < rows; row++) {
            long start = (from + row * stride) & Raw.ADDRESS_MASK;
            for (int at = 0; at < rowBytes; at += LINE_BYTES) {
                seen ^= Raw.ALL.get(Raw.INT, start + at);
            }
            seen ^= Raw.ALL.get(Raw.INT, start + rowBytes - Float.BYTES);
        }
        return seen;
    }
}
