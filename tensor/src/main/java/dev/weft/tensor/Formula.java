package dev.weft.tensor;

/**
 * Computes one element from the elements at the same position of some matrices.
 *
 * <p>Every node rounds to float32 by itself, so putting one formula inside another never changes a bit.
 */
public sealed interface Formula {
    record Input(int index) implements Formula {}

    record Constant(float value) implements Formula {}

    /** A number given with each call, such as Adam's correction for this iteration. */
    record Parameter(int index) implements Formula {}

    /** A pure function of the key in the given parameter and of the element's row and column in the whole matrix. */
    record Random(Distribution distribution, int keyParameter) implements Formula {}

    record Unary(UnaryFunction function, Formula operand) implements Formula {}

    record Binary(BinaryFunction function, Formula left, Formula right) implements Formula {}

    enum Distribution {
        /** In [0, 1). */
        UNIFORM,
        NORMAL
    }

    enum UnaryFunction {
        NEGATE,
        ABS,
        SIGN,
        SQRT,
        EXP,
        LN,
        RELU,
        /** 1 above zero, otherwise 0. */
        STEP,
        SIGMOID,
        TANH,
        GELU,
        /** The derivative of GELU. */
        GELU_SLOPE
    }

    enum BinaryFunction {
        ADD,
        SUBTRACT,
        MULTIPLY,
        DIVIDE,
        MAX,
        MIN,
        /** The left value where the right is above zero, otherwise +0. It is what {@code x * step(y)} means. */
        GATE
    }
}
