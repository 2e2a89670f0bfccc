package dev.weft.training.input.order;

import java.util.List;

/**
 * Divides the training rows by class into <em>strata</em>, each of which has a {@link Shuffle} of its own, and so can be drawn at its own pace.
 *
 * @param apart the classes that are a stratum each, from 1 on. Stratum 0 has all other rows
 */
public record Strata(List<Integer> apart) {
    public static final Strata ONE = new Strata(List.of());

    public int size() {
        return 1 + apart.size();
    }

    public int of(int label) {
        for (int at = 0; at < apart.size(); at++) {
            if (apart.get(at) == label) {
                return 1 + at;
            }
        }
        return 0;
    }

    /** Adds up a figure of each class. */
    public long[] sums(long[] byClass) {
        long[] sums = new long[size()];
        for (int label = 0; label < byClass.length; label++) {
            sums[of(label)] += byClass[label];
        }
        return sums;
    }

    public double[] sums(double[] byClass) {
        double[] sums = new double[size()];
        for (int label = 0; label < byClass.length; label++) {
            sums[of(label)] += byClass[label];
        }
        return sums;
    }
}
