package dev.weft.language;

import dev.weft.tensor.Grid;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Summation;
import dev.weft.tensor.product.OrthogonalTiles;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Chooses the products of a step that run on integers, and how each adds up its segments. They are those of a wide layer: values
 * with a row for each example times weights, and the sums over the batch that make the weights' gradient.
 *
 * <p>A value that comes from the batch with no product in between keeps its digits, since its columns are unlike each other. A
 * feature would lose resolution that no width averages out. And the error of an output with many classes is large at the label and
 * tiny elsewhere, so rounding would leave only the label. Dense features do take part in their layer's gradient, where each column
 * has its own scale. See journal/int8-precision.md.
 */
public final class IntegerProducts {
    /** Along a shorter side, rounding the operands costs more than the product gains. */
    private static final int SIDE_MIN = 128;

    /** A layer with this many inputs and outputs gains enough for a new model to get integers unasked. */
    private static final int WIDE_LAYER_MIN = 512;

    /** The longest sum that is added in order. It seldom crosses more than two nodes, so a grid would only cost it precision. */
    private static final int ORDERED_TERMS_MAX = 4096;

    /** A grid spans 53 bits. The values that make the loss are near 1, and errors are smaller by the batch and the width. */
    private static final int FINEST_EXPONENT_OF_VALUES = -24;

    private static final int FINEST_EXPONENT_OF_ERRORS = -38;

    /** That is for batches of up to two to this power. The errors of a larger one shrink with it, and so does their grid. */
    private static final int BATCH_EXPONENT = 7;

    private final List<Operator> operators;
    private final BitSet besideTheBatch = new BitSet();

    private IntegerProducts(Step step) {
        operators = step.operators();
        for (int id = 0; id < operators.size(); id++) {
            besideTheBatch.set(
                    id,
                    switch (operators.get(id)) {
                        case Operator.Batch _, Operator.Lookup _ -> true;
                        case Operator.Product _ -> false;
                        case Operator other -> other.inputs().stream().anyMatch(besideTheBatch::get);
                    });
        }
    }

    /** The summation of each integer product, by its position in the step. Sums over the batch are dithered. */
    public static SortedMap<Integer, Summation> ofTraining(Step step) {
        return ofTraining(step, /* fixedGrid= */ false);
    }

    /** @param fixedGrid whether errors have the grid of a small batch in any batch, with its room for large ones */
    static SortedMap<Integer, Summation> ofTraining(Step step, boolean fixedGrid) {
        BitSet forward = forwardPass(step);
        SortedMap<Integer, Summation> summations = ofScoring(step);
        summations.replaceAll((id, ordered) -> {
            var product = (Operator.Product) step.operators().get(id);
            if (product.transposeLeft()) {
                return Summation.inOrder(ordered.left().dithered());
            }
            int terms = terms(product, step.operators());
            int finest = forward.get(id)
                    ? FINEST_EXPONENT_OF_VALUES
                    : finestExponentOfErrors(fixedGrid ? 1 : product.shape().rows());
            return terms > ORDERED_TERMS_MAX ? Summation.inAnyOrder(ordered.left(), Grid.of(terms, finest)) : ordered;
        });
        return summations;
    }

    private static int finestExponentOfErrors(int rows) {
        return FINEST_EXPONENT_OF_ERRORS - Math.max(0, Math.getExponent((float) rows) - BATCH_EXPONENT);
    }

    /**
     * This training step with integer products in its largest orthogonal tiles. Smaller ones would gain too little, and those that lead to the
     * loss stay as scoring has them. See journal/muon-on-tiles.md.
     */
    static Step withIntegerTiles(Step step) {
        BitSet forward = forwardPass(step);
        List<Operator> operators = new ArrayList<>(step.operators());
        for (int id = forward.nextClearBit(0); id < operators.size(); id = forward.nextClearBit(id + 1)) {
            if (operators.get(id) instanceof Operator.Orthogonalize tiles && tiles.side() == OrthogonalTiles.SIDE_MAX) {
                operators.set(id, new Operator.Orthogonalize(tiles.shape(), tiles.input(), tiles.side(), true));
            }
        }
        return new Step(List.copyOf(operators), step.state(), step.result(), step.updates());
    }

    private static BitSet forwardPass(Step step) {
        return OperatorGraph.needed(
                step.operators(), step.result().stream().boxed().toList());
    }

    /** Scoring adds every sum in order. The choice does not depend on how many rows are scored. */
    public static SortedMap<Integer, Summation> ofScoring(Step step) {
        var products = new IntegerProducts(step);
        BitSet nonNegative = NonNegativeValues.of(step.operators());
        SortedMap<Integer, Summation> summations = new TreeMap<>();
        for (int id = 0; id < step.operators().size(); id++) {
            if (step.operators().get(id) instanceof Operator.Product product && products.suitsIntegers(product)) {
                summations.put(
                        id,
                        Summation.inOrder(
                                nonNegative.get(product.left()) ? Quantization.UNSIGNED : Quantization.SIGNED));
            }
        }
        return summations;
    }

    /** Whether a program has a layer so wide that it should multiply integers, unless its author says otherwise. */
    public static boolean hasWideLayer(Program program) {
        Step step = program.step(program.steadyFrom());
        return ofScoring(step).keySet().stream()
                .map(id -> (Operator.Product) step.operators().get(id))
                .anyMatch(product -> product.shape().batched()
                        && Math.min(product.shape().cols(), terms(product, step.operators())) >= WIDE_LAYER_MIN);
    }

    /** Whether some sum would be added on a grid, and so would have a narrower range than float32. */
    public static boolean hasSumOnAGrid(Program program) {
        return Precision.INT8.applyTo(program).step(program.steadyFrom()).operators().stream()
                .anyMatch(operator -> operator instanceof Operator.Product product
                        && product.summation().anyOrder());
    }

    private boolean suitsIntegers(Operator.Product product) {
        Operator left = operators.get(product.left());
        if (!left.shape().batched()
                || besideTheBatch.get(product.right())
                || Math.min(product.shape().cols(), terms(product, operators)) < SIDE_MIN) {
            return false;
        }
        boolean rightIsBatched = operators.get(product.right()).shape().batched();
        if (!product.transposeLeft()) {
            return !rightIsBatched && !besideTheBatch.get(product.left());
        }
        return rightIsBatched
                && !product.transposeRight()
                && product.shape().rows() >= SIDE_MIN
                && (!besideTheBatch.get(product.left()) || isDenseFeatures(left));
    }

    private static boolean isDenseFeatures(Operator operator) {
        return operator instanceof Operator.Batch batch
                && batch.part() == Operator.BatchPart.FEATURES
                && batch.nonZeros() > batch.shape().cols() / 2;
    }

    private static int terms(Operator.Product product, List<Operator> operators) {
        Shape left = operators.get(product.left()).shape();
        return product.transposeLeft() ? left.rows() : left.cols();
    }
}
