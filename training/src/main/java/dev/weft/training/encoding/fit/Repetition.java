package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;

/**
 * Estimates how much a source's rows repeat, within about 5%: the sum of the squares of their numbers of copies (Alon, Matias
 * and Szegedy, 1996). Its state does not depend on the order in which rows are added or estimates are merged.
 */
public final class Repetition {
    private static final int COUNTERS = 1024;

    /** This is over five standard deviations above what a source without copies gives. */
    private static final double COPIES_MIN = 1.25;

    /** A source that is worth more different rows than this is split evenly enough with each row's copies kept together. */
    private static final double DIFFERENT_ROWS_MAX = 1e6;

    @JsonProperty
    private long[] counters = new long[COUNTERS];

    /** @param row a hash */
    public void add(long row) {
        counters[(int) row & (COUNTERS - 1)] += row < 0 ? -1 : 1;
    }

    public void add(Repetition other) {
        Arrays.setAll(counters, index -> counters[index] + other.counters[index]);
    }

    /** Whether a sample of the different rows would be no fair sample of all the rows, of which there are so many. */
    public boolean skewsSamples(long rows) {
        double squares = Arrays.stream(counters)
                .mapToDouble(counter -> (double) counter * counter)
                .sum();
        double copiesOfATypicalRow = squares / rows;
        return copiesOfATypicalRow > COPIES_MIN && rows / copiesOfATypicalRow < DIFFERENT_ROWS_MAX;
    }
}
