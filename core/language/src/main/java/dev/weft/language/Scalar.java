package dev.weft.language;

/** A number that depends on the iteration alone. Implementations are records, and use {@link StrictMath}. */
public interface Scalar {
    double at(long iteration);

    /** False only if every iteration gives the same number. */
    default boolean varies() {
        return true;
    }
}
