package dev.weft.tensor.product;

import static dev.weft.tensor.product.IntegerBlock.COLS;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.onednn.ScaledSums;
import dev.weft.tensor.product.IntegerBlocking.Segment;
import dev.weft.tensor.raw.Scratch;
import java.lang.foreign.MemorySegment;

/** Adds segments in order, in float32. The running sums are kept in a copy, whose rows cannot fall on the same cache sets as the result's may. */
record ChainAdder(Quantization left, boolean accumulate) implements IntegerBlocking.Adder {
    private static final ScalingKernel.Pair KERNELS = ScalingKernel.Pair.of(false);
    private static final Scratch RUNNING = new Scratch();

    @Override
    public void add(Segment segment, Matrix tile) {
        int width = IntegerBlock.padded(tile.cols());
        Matrix running = running(tile);
        boolean ragged = width != tile.cols();
        if (ragged && segment.first() && accumulate) {
            tile.copyTo(running);
        }
        Matrix from = segment.first() && !ragged ? tile : running;
        Matrix to = segment.last() && !ragged ? tile : running;
        KERNELS.of(segment).add(segment, left, segment.first() && !accumulate ? ScalingKernel.ZEROS : from, to, 0);
        if (ragged && segment.last()) {
            running.copyTo(tile);
        }
    }

    /** The library knows no shift. */
    @Override
    public boolean multiplyAndAdd(Segment segment, Matrix tile) {
        IntegerBlock rows = segment.left();
        IntegerBlock cols = segment.right();
        boolean touchesTile = segment.last() || (segment.first() && accumulate);
        Matrix running = running(tile);
        if (tile.stride() != COLS && (accumulate ? segment.first() : segment.last())) {
            ReadAhead.rows(tile, tile.cols());
        }
        if (SegmentSums.SCALED.isEmpty()
                || left.isSigned()
                || tile.rows() % ScaledSums.ROWS != 0
                || tile.cols() != COLS
                || rows.depth() != Quantization.SEGMENT
                || (touchesTile && running.stride() != tile.stride())
                || !ScaledSums.takes(rows.scale(segment.row()), tile.rows())
                || !ScaledSums.takes(cols.scale(0), COLS)) {
            return false;
        }
        SegmentSums.SCALED
                .get()
                .multiply(
                        rows.integers(segment.row()),
                        rows.scale(segment.row()),
                        tile.rows(),
                        cols.integers(),
                        cols.scale(0),
                        running.data().address(),
                        running.stride(),
                        accumulate || !segment.first());
        return true;
    }

    /** A tile whose rows have no room between them is as good as a copy. One that the library can add to is better, for a gradient's few segments. */
    private Matrix running(Matrix tile) {
        if (tile.cols() == COLS && (tile.stride() == COLS || libraryAddsTo(tile))) {
            return tile;
        }
        MemorySegment memory = RUNNING.take((long) IntegerBlocking.ROWS * COLS * Float.BYTES);
        return new Matrix(memory, tile.rows(), tile.cols(), IntegerBlock.padded(tile.cols()));
    }

    private boolean libraryAddsTo(Matrix tile) {
        return accumulate
                && !left.isSigned()
                && tile.rows() == ScaledSums.STRIDED_ROWS
                && SegmentSums.SCALED.isPresent()
                && SegmentSums.SCALED.get().addsTo(tile.stride());
    }
}
