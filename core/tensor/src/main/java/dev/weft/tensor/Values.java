package dev.weft.tensor;

/** The elements of a window of a matrix, which are held as floats in a {@link Matrix}, or as bytes in {@code RoundedRows}. */
public interface Values {
    int rows();

    int cols();

    /** A part that shares its memory. */
    Values window(Rect part);

    void copyTo(Matrix target);
}
