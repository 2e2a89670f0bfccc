package dev.weft.training.encoding;

import java.util.function.ObjDoubleConsumer;
import java.util.function.ObjLongConsumer;

/**
 * One column of a {@link RowPage}. Each method may be called only for the kinds of column that it names, and only on
 * values that are not NULL.
 */
public interface Cells {
    boolean isNull(int row);

    /** Reads a number, or a date or time as days since 1970. */
    double number(int row);

    /** Reads as {@link #number} does, but also from a NULL, which gives NaN. */
    default double numberOrNaN(int row) {
        return isNull(row) ? Double.NaN : number(row);
    }

    /** Reads a category, a label or an id. */
    String text(int row);

    /** The length of a vector. */
    int length(int row);

    /** The {@link EncodingMemory} that it takes to work on any value, NULL included. */
    default long heapBytes(int row) {
        return 0;
    }

    /** Copies a vector, with NaN for a NULL element. */
    void vector(int row, double[] into);

    /** Passes the terms of a bag and their weights to the consumer, in no particular order. */
    void terms(int row, ObjDoubleConsumer<String> consumer);

    /** The terms of a bag or of an array of whole numbers, each as the {@link #hash} that it would have alone. */
    default void termIds(int row, TermIds consumer) {
        throw new UnsupportedOperationException("This column has no terms");
    }

    interface TermIds {
        void accept(long id, double weight);
    }

    /** A hash of any value, NULL included, that is the same on every node and in every release. */
    long hash(int row);

    /**
     * Computes the {@link #hash} of each row. A scan does little else, so each kind of column may have a fast loop of
     * its own.
     */
    default void hashes(long[] into) {
        for (int row = 0; row < into.length; row++) {
            into[row] = hash(row);
        }
    }

    /** The {@link #numberOrNaN} of each row. */
    default void numbers(double[] into) {
        for (int row = 0; row < into.length; row++) {
            into[row] = numberOrNaN(row);
        }
    }

    /** The {@link #numberOrNaN} of each of some rows. */
    default void numbers(int[] rows, double[] into) {
        for (int index = 0; index < rows.length; index++) {
            into[index] = numberOrNaN(rows[index]);
        }
    }

    /** Gives the texts of those of some rows that are not NULL, each with a count. One text may come several times. */
    default void countTexts(int[] rows, ObjLongConsumer<String> consumer) {
        for (int row : rows) {
            if (!isNull(row)) {
                consumer.accept(text(row), 1);
            }
        }
    }

    /** Whether some row may be NULL. It is false only if none is. */
    default boolean mayHaveNull() {
        return true;
    }
}
