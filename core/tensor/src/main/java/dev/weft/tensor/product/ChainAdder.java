package dev.weft.tensor.product;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.product.IntegerBlocking.Segment;
import dev.weft.tensor.raw.Scratch;

/** Adds segments in order, in float32. The running sums are kept in a copy, whose rows cannot fall on the same cache sets as the result's may. */
record ChainAdder(Quantization left, boolean accumulate) implements IntegerBlocking.Adder {
    private static final ScalingKernel KERNEL = ScalingKernel.of(false);
    private static final Scratch RUNNING = new Scratch();

    @Override
    public void add(Segment segment, Matrix tile) {
        int width = IntegerBlock.padded(tile.cols());
        Matrix running = new Matrix(
                RUNNING.take((long) IntegerBlocking.ROWS * IntegerBlock.COLS * Float.BYTES),
                tile.rows(),
                tile.cols(),
                width);
        boolean ragged = width != tile.cols();
        if (ragged && segment.first() && accumulate) {
            tile.copyTo(running);
        }
        Matrix from = segment.first() && !ragged ? tile : running;
        Matrix to = segment.last() && !ragged ? tile : running;
        KERNEL.add(segment, left, segment.first() && !accumulate ? ScalingKernel.ZEROS : from, to, 0);
        if (ragged && segment.last()) {
            running.copyTo(tile);
        }
    }
}
