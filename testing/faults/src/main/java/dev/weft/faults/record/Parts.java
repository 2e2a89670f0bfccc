package dev.weft.faults.record;

import java.util.Collections;
import java.util.List;

/** A table that is written with mistakes. Its rows are dealt into parts, and each of the first few is put right by one statement. */
public final class Parts {
    public static final int ALL = 60;
    public static final int MISTAKEN = 9;
    public static final int ROWS_IN_EACH = 400;

    public enum Mistake {
        /** The rows do not belong, and {@code DELETE} removes them. */
        SPURIOUS,
        /** Their labels are wrong, and {@code UPDATE} changes them. */
        MISLABELLED,
        /** Half have wrong labels and half are missing, and {@code MERGE} mends both. */
        INCOMPLETE;

        public static Mistake in(long part) {
            return values()[(int) (part % values().length)];
        }

        /** The part's rows, distinct ids and right labels. */
        public List<Integer> counts(boolean corrected) {
            if (corrected) {
                return Collections.nCopies(3, this == SPURIOUS ? 0 : ROWS_IN_EACH);
            }
            int rows = this == INCOMPLETE ? ROWS_IN_EACH / 2 : ROWS_IN_EACH;
            return List.of(rows, rows, 0);
        }
    }

    private Parts() {}
}
