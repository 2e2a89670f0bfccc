package dev.weft.language.unroll;

import dev.weft.language.Operator.Axis;
import dev.weft.language.unroll.MatrixOperation.Rule;
import dev.weft.tensor.Fold;
import dev.weft.tensor.Formula.BinaryFunction;
import dev.weft.tensor.Formula.UnaryFunction;

/**
 * Softmax, cross-entropy and the normalisations, written as sums along rows and element-wise work. Most bring a rule of
 * differentiation of their own, which is shorter and rounds less than the one that would be derived.
 *
 * <p>Like {@link DerivativeRules}, these formulas are part of the arithmetic of stored models.
 */
final class RowFunctions {
    /** Added to the variance, as by PyTorch's LayerNorm. */
    private static final double EPSILON = 1e-5;

    private static final double SQUARED_LENGTH_MIN = 1e-24;

    private final MatrixAlgebra algebra;
    private final DerivativeRules rules;

    RowFunctions(MatrixAlgebra algebra) {
        this.algebra = algebra;
        this.rules = new DerivativeRules(algebra);
    }

    MatrixNode softmax(MatrixNode logits) {
        MatrixNode shifted = shifted(logits);
        return softmax(logits, shifted, mass(shifted));
    }

    private MatrixNode softmax(MatrixNode logits, MatrixNode shifted, MatrixNode mass) {
        MatrixNode shares = algebra.over(algebra.unary(UnaryFunction.EXP, shifted), mass);
        return algebra.composite(
                shares,
                new Rule(
                        logits, g -> algebra.times(shares, algebra.minus(g, algebra.rowSums(rules.chain(g, shares))))));
    }

    MatrixNode logSoftmax(MatrixNode logits) {
        MatrixNode shifted = shifted(logits);
        return algebra.minus(shifted, algebra.unary(UnaryFunction.LN, mass(shifted)));
    }

    /**
     * One column, with the loss of each row.
     *
     * @param oneHot whether each row of the labels is known to add up to 1
     */
    MatrixNode crossEntropy(MatrixNode logits, MatrixNode labels, boolean oneHot) {
        MatrixNode shifted = shifted(logits);
        MatrixNode mass = mass(shifted);
        MatrixNode surprise = algebra.minus(algebra.unary(UnaryFunction.LN, mass), shifted);
        return algebra.composite(
                algebra.rowSums(algebra.times(labels, surprise)),
                new Rule(logits, g -> {
                    MatrixNode shares = softmax(logits, shifted, mass);
                    MatrixNode expected = oneHot ? shares : algebra.times(shares, algebra.rowSums(labels));
                    return rules.chain(g, algebra.minus(expected, labels));
                }),
                new Rule(labels, g -> rules.chain(g, surprise)));
    }

    /**
     * Divides each row by the root of its mean square.
     *
     * @param centred whether the row's mean is taken away first
     */
    MatrixNode normalised(MatrixNode x, boolean centred) {
        MatrixNode deviation = centred ? algebra.minus(x, rowMeans(x)) : x;
        MatrixNode variance = algebra.plus(rowMeans(algebra.times(deviation, deviation)), algebra.number(EPSILON));
        MatrixNode scale =
                algebra.lowered(algebra.over(algebra.number(1), algebra.unary(UnaryFunction.SQRT, variance)));
        MatrixNode result = algebra.times(deviation, scale);
        return algebra.composite(result, new Rule(x, gradient -> {
            MatrixNode g = rules.spread(gradient, result);
            MatrixNode along = algebra.times(result, rowMeans(algebra.times(g, result)));
            return algebra.times(
                    algebra.minus(centred ? algebra.minus(g, rowMeans(algebra.copyOf(g))) : g, along), scale);
        }));
    }

    /** Divides each row by its length. A row of zeros stays as it is. */
    MatrixNode unitRows(MatrixNode x) {
        MatrixNode squared = algebra.binary(
                BinaryFunction.MAX, algebra.rowSums(algebra.times(x, x)), algebra.number(SQUARED_LENGTH_MIN));
        return algebra.over(x, algebra.lowered(algebra.unary(UnaryFunction.SQRT, squared)));
    }

    /**
     * Subtracts each row's maximum, which keeps exp from overflowing. No result depends on the maximum, so no gradient
     * passes through it.
     */
    private MatrixNode shifted(MatrixNode logits) {
        MatrixNode peak = algebra.composite(algebra.reduce(Fold.MAX, Axis.COLS, logits));
        return algebra.lowered(algebra.minus(logits, peak));
    }

    private MatrixNode mass(MatrixNode shifted) {
        return algebra.rowSums(algebra.unary(UnaryFunction.EXP, shifted));
    }

    private MatrixNode rowMeans(MatrixNode x) {
        return algebra.lowered(
                algebra.over(algebra.rowSums(x), algebra.number(x.cols().length())));
    }
}
