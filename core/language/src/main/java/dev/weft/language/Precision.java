package dev.weft.language;

/** How many bits a training step keeps of the values that flow with the batch. */
public enum Precision {
    FLOAT32,
    /** Activations, errors and their partial sums are rounded to about 16 bits, as {@link MixedPrecision} defines. */
    MIXED;

    public Program applyTo(Program program) {
        return this == MIXED ? new MixedPrecision(program) : program;
    }
}
