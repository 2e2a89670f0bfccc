package dev.weft.training.encoding;

import java.util.function.ObjDoubleConsumer;

/** One column of some {@link RowPage}. A method may be called only for the kinds of column that it names, on non-NULLs. */
public interface Cells {
    boolean isNull(int row);

    /** A number, or a date or time as days since 1970. */
    double number(int row);

    /** The same, for any row: a NULL is NaN. */
    default double numberOrNaN(int row) {
        return isNull(row) ? Double.NaN : number(row);
    }

    /** A category, a label or an id. */
    String text(int row);

    /** The length of a vector. */
    int length(int row);

    /** Copies a vector, with NaN for a NULL element. */
    void vector(int row, double[] into);

    /** The terms of a bag and their weights, in no particular order. */
    void terms(int row, ObjDoubleConsumer<String> consumer);

    /** A hash of any value, NULL included, that is the same on every node and in every release. */
    long hash(int row);

    /** The {@link #hash} of each row. A scan does little else, so it is worth a loop of each column's own. */
    default void hashes(long[] into) {
        for (int row = 0; row < into.length; row++) {
            into[row] = hash(row);
        }
    }
}
