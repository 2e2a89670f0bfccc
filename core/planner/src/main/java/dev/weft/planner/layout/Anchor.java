package dev.weft.planner.layout;

import dev.weft.language.Operator;
import dev.weft.language.Shape;
import java.util.List;

/** The one of a product's three matrices that stays where it is while the other two travel. */
public enum Anchor {
    LEFT,
    RIGHT,
    RESULT;

    /** Chooses the anchor. Weights stay and the batch moves; where there is no batch, the largest matrix stays. */
    public static Anchor of(Operator.Product product, List<Operator> operators) {
        Shape left = operators.get(product.left()).shape();
        Shape right = operators.get(product.right()).shape();
        if (streamsRows(product, operators)) {
            return RIGHT;
        }
        if (sumsOverBatch(product, operators) || product.shape().bytes() > Math.max(left.bytes(), right.bytes())) {
            return RESULT;
        }
        return left.bytes() > right.bytes() ? LEFT : RIGHT;
    }

    /** Whether each micro-batch of the left gives the same micro-batch of the result. */
    public static boolean streamsRows(Operator.Product product, List<Operator> operators) {
        return product.shape().batched()
                && operators.get(product.left()).shape().batched()
                && !product.transposeLeft();
    }

    /** Whether the inner index is the example, as in a weight's gradient. */
    public static boolean sumsOverBatch(Operator.Product product, List<Operator> operators) {
        return !product.shape().batched()
                && product.transposeLeft()
                && !product.transposeRight()
                && operators.get(product.left()).shape().batched()
                && operators.get(product.right()).shape().batched();
    }

    public static int innerLength(Operator.Product product, List<Operator> operators) {
        Shape left = operators.get(product.left()).shape();
        return product.transposeLeft() ? left.rows() : left.cols();
    }

    public int operator(Operator.Product product, int productId) {
        return switch (this) {
            case LEFT -> product.left();
            case RIGHT -> product.right();
            case RESULT -> productId;
        };
    }
}
