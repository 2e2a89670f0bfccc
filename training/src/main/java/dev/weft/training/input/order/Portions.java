package dev.weft.training.input.order;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Deals a heavy row as several equal portions, each an example of its own. An optimizer that bounds its steps, as Muon, Adam and
 * {@code clip_norm} do, would otherwise give the rare batch that has the row no more than any other. See journal/weights.md.
 *
 * @param weightMax of a portion
 * @param boosts see {@link dev.weft.training.encoding.RareClasses#boosts}. Rows are fed without them
 */
public record Portions(
        double weightMax,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Double> boosts) {
    public static final Portions WHOLE_ROWS = new Portions(Double.MAX_VALUE, List.of());

    /** A portion weighs at most three to six times a row's mean, so a pass grows by a third at most. */
    private static final int MEANS_MAX = 6;

    private static final int OF_A_ROW_MAX = 1 << 30;

    public Portions {
        boosts = Objects.requireNonNullElse(boosts, List.of());
    }

    /** Nearly equal means mostly give the same portions, so a scan can start from a guess. */
    public static Portions forMeanWeight(double mean, List<Double> boosts) {
        return new Portions(Math.scalb(1.0, Math.getExponent(MEANS_MAX * mean)), boosts);
    }

    /** Takes the boosts off a weight for each class. */
    public double[] asFed(double[] byClass) {
        return IntStream.range(0, byClass.length)
                .mapToDouble(label -> boosts.isEmpty() ? byClass[label] : byClass[label] / boosts.get(label))
                .toArray();
    }

    /** @param weight {@linkplain #asFed as it is fed} */
    public int of(float weight) {
        return weight <= weightMax ? 1 : (int) Math.min(OF_A_ROW_MAX, Math.ceil(weight / weightMax));
    }

    /** Whether both deal every row alike, if none is heavier than this. */
    public boolean agreeWith(Portions other, float heaviest) {
        return equals(other) || (of(heaviest) == 1 && other.of(heaviest) == 1);
    }
}
