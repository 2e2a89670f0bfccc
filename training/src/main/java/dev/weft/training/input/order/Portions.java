package dev.weft.training.input.order;

/**
 * Deals a heavy row as several equal portions, each an example of its own. An optimizer that bounds its steps, as Muon, Adam and
 * {@code clip_norm} do, would otherwise give the rare batch that has the row no more than any other. See journal/weights.md.
 *
 * @param weightMax of a portion
 */
public record Portions(double weightMax) {
    public static final Portions WHOLE_ROWS = new Portions(Double.MAX_VALUE);

    /** A portion weighs at most three to six times a row's mean, so a pass grows by a third at most. */
    private static final int MEANS_MAX = 6;

    private static final int OF_A_ROW_MAX = 1 << 30;

    /** Nearly equal means mostly give the same portions, so a scan can start from a guess. */
    public static Portions forMeanWeight(double mean) {
        return new Portions(Math.scalb(1.0, Math.getExponent(MEANS_MAX * mean)));
    }

    public int of(float weight) {
        return weight <= weightMax ? 1 : (int) Math.min(OF_A_ROW_MAX, Math.ceil(weight / weightMax));
    }

    /** Whether both deal every row alike, if none is heavier than this. */
    public boolean agreeWith(Portions other, float heaviest) {
        return equals(other) || (of(heaviest) == 1 && other.of(heaviest) == 1);
    }
}
