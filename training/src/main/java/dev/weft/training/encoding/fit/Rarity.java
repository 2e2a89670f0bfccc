package dev.weft.training.encoding.fit;

/** Decides what a source has too seldom for training to learn. journal/unseen-and-wild-values.md has the reasons for the figures. */
final class Rarity {
    /** What fewer than one row in this many has is rare, in a source of any size. */
    private static final int RARE_IS_ONE_IN = 100_000;

    private static final int ROWS_MIN = 5;

    /** In a small source, what more than one row in this many has is met in every batch, however few those rows are. */
    private static final int USUAL_IS_ONE_IN = 100;

    private Rarity() {}

    static boolean isRare(long count, long rows) {
        return count < Math.ceilDiv(rows, RARE_IS_ONE_IN);
    }

    static boolean isUsual(long count, long rows) {
        return count > rows / USUAL_IS_ONE_IN;
    }

    static boolean isLearnable(long count, long rows) {
        return count > 0 && !isRare(count, rows) && (count >= ROWS_MIN || isUsual(count, rows));
    }

    /** Whether the rows that have something can be told from those that lack it. */
    static boolean splits(long count, long rows) {
        return isLearnable(count, rows) && isLearnable(rows - count, rows);
    }
}
