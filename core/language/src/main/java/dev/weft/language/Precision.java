package dev.weft.language;

/** How many bits a step keeps of the values that flow with the batch. */
public enum Precision {
    FLOAT32,
    /** Activations, errors and their partial sums are rounded to about 16 bits, as {@link MixedPrecision} defines. */
    MIXED,
    /** Besides that, wide layers multiply 8-bit integers, as {@link Int8Precision} defines. */
    INT8;

    public Program applyTo(Program program) {
        return applyTo(program, /* fixedGrid= */ false);
    }

    /** @param fixedGrid whether the grid of 8-bit errors does not get finer with the batch, as before format 5 */
    public Program applyTo(Program program, boolean fixedGrid) {
        return switch (this) {
            case FLOAT32 -> program;
            case MIXED -> new MixedPrecision(program);
            case INT8 -> new Int8Precision(program, fixedGrid);
        };
    }
}
