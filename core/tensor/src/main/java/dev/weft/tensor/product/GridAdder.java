package dev.weft.tensor.product;

import static dev.weft.tensor.product.IntegerBlock.COLS;
import static dev.weft.tensor.product.IntegerBlocking.ROWS;

import dev.weft.tensor.Grid;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Summation;
import dev.weft.tensor.product.IntegerBlocking.Segment;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Rounds segments to their {@link Grid}, and adds them exactly.
 *
 * <p>Floats are twice as fast as doubles, and are exact while a row's sums cannot reach 2^24 of its finest step, which the operands' norms
 * show. That nearly always holds to the end. A row in which it would not is first moved into doubles, and starts afresh.
 */
final class GridAdder implements IntegerBlocking.Adder {
    /** So many steps, added to a sum and taken away again, round it to whole steps. A sum has at most about 2^13. */
    private static final float ROUNDING_STEPS = 0x1.8p23f;

    private static final long ROW_BYTES = (long) COLS * Float.BYTES;
    private static final ScalingKernel.Pair KERNELS = ScalingKernel.Pair.of(true);
    private static final Scratch FLOATS = new Scratch();
    private static final Scratch DOUBLES = new Scratch();

    private final Summation summation;
    private final boolean partial;
    private final boolean accumulate;

    private final MemorySegment memory = FLOATS.take(ROWS * (ROW_BYTES + Float.BYTES));
    private final long floats = memory.address();
    private final long rounders = floats + ROWS * ROW_BYTES;
    private final long doubles = DOUBLES.take(2 * ROWS * ROW_BYTES).address();

    /** For each row, a bound on its floats. It is infinite if they are one segment that may be beyond the grid's limit. */
    private final float[] bounds = new float[ROWS];

    private final float[] finestSteps = new float[ROWS];
    private final boolean[] hasDoubles = new boolean[ROWS];

    /** @param partial whether the result holds {@link PartialSums} */
    GridAdder(Summation summation, boolean partial, boolean accumulate) {
        this.summation = summation;
        this.partial = partial;
        this.accumulate = accumulate;
    }

    @Override
    public void add(Segment segment, Matrix tile) {
        int cols = partial ? tile.cols() / 2 : tile.cols();
        if (segment.first()) {
            Arrays.fill(bounds, 0);
            Arrays.fill(finestSteps, Float.POSITIVE_INFINITY);
            Arrays.fill(hasDoubles, false);
        }
        chooseSteps(segment, tile.rows(), cols);
        Matrix running = new Matrix(memory, tile.rows(), cols, COLS);
        KERNELS.of(segment)
                .add(segment, summation.left(), segment.first() ? ScalingKernel.ZEROS : running, running, rounders);
        if (segment.last()) {
            // The note of partial sums follows their floats.
            ReadAhead.rows(tile, partial ? cols + 1 : cols);
        }
        for (int row = 0; segment.last() && row < tile.rows(); row++) {
            finish(row, cols, tile.data().address() + tile.byteOffset(row, 0));
        }
    }

    private void chooseSteps(Segment segment, int rows, int cols) {
        Grid grid = summation.grid();
        float rootMeanSquare = Raw.getFloat(segment.right().rootMeanSquare());
        float largestNorm = Raw.getFloat(segment.right().largestNorm());
        long norms = segment.left().norm(segment.row());
        for (int row = 0; row < rows; row++) {
            float norm = Raw.getFloat(norms + (long) row * Float.BYTES);
            float step = grid.step(norm * rootMeanSquare);
            Raw.setFloat(rounders + (long) row * Float.BYTES, ROUNDING_STEPS * step);
            // Zeros and NaN are added exactly to anything.
            if (norm * largestNorm > 0) {
                float bound = norm * largestNorm + step;
                makeRoom(row, cols, step, bound < grid.limit() / 2 ? bound : Float.POSITIVE_INFINITY);
            }
        }
    }

    private void makeRoom(int row, int cols, float step, float bound) {
        float finest = Math.min(step, finestSteps[row]);
        if (bounds[row] + bound > PartialSums.EXACT_UNITS * finest && bounds[row] > 0) {
            moveToDoubles(row, cols);
            finest = step;
        }
        bounds[row] += bound;
        finestSteps[row] = finest;
    }

    private void moveToDoubles(int row, int cols) {
        long sums = floats + row * ROW_BYTES;
        for (long col = 0; Float.isInfinite(bounds[row]) && col < cols; col++) {
            if (Math.abs(Raw.getFloat(sums + col * Float.BYTES))
                    > summation.grid().limit()) {
                Raw.setFloat(sums + col * Float.BYTES, Float.NaN);
            }
        }
        PartialSums.loopWiden(sums, doubles + 2 * ROW_BYTES * row, cols, hasDoubles[row]);
        Raw.fillVectors(sums, ROW_BYTES, 0);
        hasDoubles[row] = true;
        bounds[row] = 0;
    }

    private void finish(int row, int cols, long to) {
        if (hasDoubles[row] || Float.isInfinite(bounds[row])) {
            moveToDoubles(row, cols);
            long sums = doubles + 2 * ROW_BYTES * row;
            if (partial) {
                PartialSums.putDoubles(sums, to, cols, accumulate);
            } else {
                PartialSums.loopNarrow(sums, to, cols);
            }
        } else if (partial) {
            PartialSums.putFloats(floats + row * ROW_BYTES, finestSteps[row], bounds[row], to, cols, accumulate);
        } else {
            Raw.copy(floats + row * ROW_BYTES, to, (long) cols * Float.BYTES);
        }
    }
}
