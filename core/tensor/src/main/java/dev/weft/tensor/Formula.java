package dev.weft.tensor;

/**
 * Computes one element from the elements at the same position of some matrices.
 *
 * <p>Every node rounds to float32 by itself, so putting one formula inside another never changes a bit.
 */
public sealed interface Formula {
    record Input(int index) implements Formula {}

    record Constant(float value) implements Formula {}

    /** A number that is given with each call, such as Adam's correction for this iteration. */
    record Parameter(int index) implements Formula {}

    /**
     * A random number that is a pure function of the key in the given parameter and of the element's row and column in
     * the whole matrix.
     */
    record Random(Distribution distribution, int keyParameter) implements Formula {}

    record Unary(UnaryFunction function, Formula operand) implements Formula {}

    record Binary(BinaryFunction function, Formula left, Formula right) implements Formula {}

    /**
     * Returns a formula for a power. Whole powers up to 64 are repeated products, 1/2 is a square root, and any other
     * is exp(exponent * ln(base)).
     */
    static Formula power(Formula base, double exponent) {
        if (exponent == 0) {
            return new Constant(1);
        }
        if (exponent < 0) {
            return new Binary(BinaryFunction.DIVIDE, new Constant(1), power(base, -exponent));
        }
        if (exponent == 0.5) {
            return new Unary(UnaryFunction.SQRT, base);
        }
        if (exponent != Math.rint(exponent) || exponent > 64) {
            Formula logarithm = new Unary(UnaryFunction.LN, base);
            return new Unary(
                    UnaryFunction.EXP, new Binary(BinaryFunction.MULTIPLY, new Constant((float) exponent), logarithm));
        }
        if (exponent == 1) {
            return base;
        }
        Formula half = power(base, Math.floor(exponent / 2));
        Formula square = new Binary(BinaryFunction.MULTIPLY, half, half);
        return exponent % 2 == 0 ? square : new Binary(BinaryFunction.MULTIPLY, square, base);
    }

    enum Distribution {
        /** Uniform in [0, 1). */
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
        /** Gives 1 above zero, and otherwise 0. */
        STEP,
        SIGMOID,
        TANH,
        GELU,
        /** The derivative of GELU. */
        GELU_SLOPE,
        /** The nearest bfloat16, with ties to even. A value too small for one stays as it is, so that none becomes zero. */
        BFLOAT16,
        /**
         * The value as a product's left operand has it. This function and the next two look at neighbours: each segment of a row shares a
         * scale. A segment that has no scale, because of a NaN or a huge value, stays as it is.
         */
        INT8_SIGNED,
        INT8_UNSIGNED,
        /** Like {@link #INT8_UNSIGNED}, but what is above zero stays so. The result therefore opens the same gates. */
        INT8_RECTIFIED;

        public Quantization quantization() {
            return switch (this) {
                case INT8_SIGNED -> Quantization.SIGNED;
                case INT8_UNSIGNED, INT8_RECTIFIED -> Quantization.UNSIGNED;
                default -> Quantization.NONE;
            };
        }
    }

    enum BinaryFunction {
        ADD,
        SUBTRACT,
        MULTIPLY,
        DIVIDE,
        MAX,
        MIN,
        /**
         * Gives the left value where the right is above zero, and otherwise +0. It is what {@code x * step(y)} means.
         */
        GATE
    }
}
