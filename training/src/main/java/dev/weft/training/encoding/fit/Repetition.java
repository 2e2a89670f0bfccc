package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;

/**
 * Estimates how much a source's rows repeat, within about 1%: the sum of the squares of their numbers of copies (Alon, Matias
 * and Szegedy, 1996). Its state does not depend on the order in which rows are added or estimates are merged.
 */
public final class Repetition {
    private static final int COUNTERS = 16_384;

    /** This is many standard deviations above what a source without copies gives. */
    private static final double COPIES_MIN = 1.25;

    /** A source that is worth more different rows than this is split evenly enough with each row's copies kept together. */
    private static final double DIFFERENT_ROWS_MAX = 1e6;

    /** A counter that is this many standard deviations and as many copies from zero holds a row that is far more common than others. */
    private static final double STANDING_OUT = 6;

    @JsonProperty
    private long[] counters = new long[COUNTERS];

    /** @param row a hash */
    public void add(long row) {
        counters[(int) row & (COUNTERS - 1)] += row < 0 ? -1 : 1;
    }

    public void add(Repetition other) {
        Arrays.setAll(counters, index -> counters[index] + other.counters[index]);
    }

    /**
     * Whether a sample of the different rows would be no fair sample of all the rows, of which there are so many. That is so if most
     * rows repeat, but also if one alone does so heavily, since it may be all that there is to learn about its kind.
     */
    public boolean skewsSamples(long rows) {
        double squares = Arrays.stream(counters)
                .mapToDouble(counter -> (double) counter * counter)
                .sum();
        double copiesOfATypicalRow = squares / rows;
        double ordinaryMax = STANDING_OUT * (Math.sqrt(squares / COUNTERS) + 1);
        return (copiesOfATypicalRow > COPIES_MIN && rows / copiesOfATypicalRow < DIFFERENT_ROWS_MAX)
                || Arrays.stream(counters).anyMatch(counter -> Math.abs(counter) > ordinaryMax);
    }
}
