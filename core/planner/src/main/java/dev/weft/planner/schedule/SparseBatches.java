package dev.weft.planner.schedule;

import dev.weft.language.Operator;
import java.util.List;

/** Decides which parts of a batch are fetched without their zeros, as the inputs of categories and bags mostly are. */
final class SparseBatches {
    /**
     * The largest share of non-zeros for a sparse batch. A term of a sparse product costs several times as much as one
     * of a dense product.
     */
    private static final double DENSITY_MAX = 0.1;

    /** The most entries in a sparse batch. They are on the heap, outside the run's budget, and take 12 bytes each. */
    private static final long ENTRIES_MAX = 1 << 20;

    private SparseBatches() {}

    /**
     * Returns the share of the elements that are expected not to be zero, or 1 if the batch is to be held in full.
     *
     * @param id the batch's position among the operators
     */
    static double density(Operator.Batch batch, int id, List<Operator> consumers) {
        double density = (double) batch.nonZeros() / batch.shape().cols();
        boolean worthwhile = density <= DENSITY_MAX
                && (long) batch.nonZeros() * batch.shape().rows() <= ENTRIES_MAX;
        return worthwhile && consumers.stream().allMatch(consumer -> takesSparse(consumer, id)) ? density : 1;
    }

    private static boolean takesSparse(Operator consumer, int id) {
        return consumer instanceof Operator.Product product
                && product.right() != id
                && !product.transposeRight()
                && !(product.transposeLeft() && product.summation().rounds());
    }
}
