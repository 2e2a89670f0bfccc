package dev.weft.faults.record;

import java.util.List;

/** A table that is written with mistakes. Its rows are dealt into parts, and each of the first few is put right by one statement. */
public final class Parts {
    public static final int ALL = 60;
    public static final int MISTAKEN = 9;
    public static final int ROWS_IN_EACH = 400;

    public enum Mistake {
        /** The rows do not belong, and {@code DELETE} removes them. */
        SPURIOUS(List.of(ROWS_IN_EACH, ROWS_IN_EACH, 0), List.of(0, 0, 0)),
        /** Their labels are wrong, and {@code UPDATE} changes them. */
        MISLABELLED(List.of(ROWS_IN_EACH, ROWS_IN_EACH, 0), List.of(ROWS_IN_EACH, ROWS_IN_EACH, ROWS_IN_EACH)),
        /** Half have wrong labels and half are missing, and {@code MERGE} mends both. */
        INCOMPLETE(List.of(ROWS_IN_EACH / 2, ROWS_IN_EACH / 2, 0), List.of(ROWS_IN_EACH, ROWS_IN_EACH, ROWS_IN_EACH));

        private final List<Integer> before;
        private final List<Integer> after;

        Mistake(List<Integer> before, List<Integer> after) {
            this.before = before;
            this.after = after;
        }

        public static Mistake in(long part) {
            return values()[(int) (part % values().length)];
        }

        /** The part's rows, distinct ids and right labels. */
        public List<Integer> counts(boolean corrected) {
            return corrected ? after : before;
        }
    }

    private Parts() {}
}
