package dev.weft.training.encoding.fit;

import java.util.HashMap;
import java.util.Map;

/**
 * What makes a {@link SplitProfile} large: it has a summary for each element of its vectors, and for each term of its bags.
 *
 * @param lengths of the vectors, by their columns
 * @param split whether rows are held out by their ids. Both sides then have their summaries, and so has the whole
 */
public record ProfileSize(Map<Integer, Integer> lengths, long terms, boolean split, boolean weighted) {
    private static final int SUMMARY_BYTES = 512;

    /** Weights add an exact sum for each moment and each extreme value. */
    private static final int WEIGHTED_SUMMARY_BYTES = 1408;

    /** At most the size of both profiles, merged. */
    public ProfileSize plus(ProfileSize other) {
        Map<Integer, Integer> both = new HashMap<>(lengths);
        other.lengths.forEach((column, length) -> both.merge(column, length, Math::max));
        return new ProfileSize(both, terms + other.terms, split || other.split, weighted || other.weighted);
    }

    public long bytes() {
        long elements = lengths.values().stream().mapToLong(Integer::longValue).sum();
        return (weighted ? WEIGHTED_SUMMARY_BYTES : SUMMARY_BYTES)
                * (split ? 3 * elements + 2 * terms : elements + terms);
    }
}
