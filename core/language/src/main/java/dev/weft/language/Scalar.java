package dev.weft.language;

/** A number that depends on the iteration alone. Implementations are records, and use {@link StrictMath}. */
public interface Scalar {
    double at(long iteration);

    /** Whether the number may change. It is false only if every iteration gives the same one. */
    default boolean varies() {
        return true;
    }
}
