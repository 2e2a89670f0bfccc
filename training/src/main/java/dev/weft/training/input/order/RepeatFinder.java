package dev.weft.training.input.order;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Finds the rows that may have more copies than one group holds, from a random sample of all rows' hashes.
 *
 * <p>The sample differs from run to run, but it only picks candidates, which are then counted exactly. A row that
 * matters is expected 48 times, and is missed if it comes fewer than 6 times: a chance of 3 in 10^15.
 */
public final class RepeatFinder {
    private static final double SIGHTINGS_EXPECTED = 48;
    private static final int SIGHTINGS_MIN = 6;

    private RepeatFinder() {}

    /** The chance with which each row should enter the sample. */
    public static double rate(Shuffle shuffle) {
        return shuffle.singleSegment() ? 0 : Math.min(1, SIGHTINGS_EXPECTED / shuffle.groupSize());
    }

    /** Sorts the sample, and returns the suspects in ascending order. */
    public static long[] suspects(Shuffle shuffle, long[] sample) {
        long threshold = rate(shuffle) == 1 ? shuffle.groupSize() + 1 : SIGHTINGS_MIN;
        Arrays.parallelSort(sample);
        LongStream.Builder suspects = LongStream.builder();
        int run = 0;
        for (int index = 0; index < sample.length; index++) {
            run = index > 0 && sample[index] == sample[index - 1] ? run + 1 : 1;
            if (run == threshold) {
                suspects.add(sample[index]);
            }
        }
        return suspects.build().toArray();
    }
}
