package dev.weft.training.encoding.drift;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.IntStream;

/** What a {@link DriftMeter} has gathered, for each of its gauges. Those of any parts of some rows add up to the same whole. */
public record DriftSums(long rows, List<long[]> byGauge) {
    public static final DriftSums NONE = new DriftSums(0, List.of());

    public DriftSums plus(DriftSums other) {
        if (rows == 0 || other.rows == 0) {
            return rows == 0 ? other : this;
        }
        return new DriftSums(
                rows + other.rows,
                Streams.zip(byGauge.stream(), other.byGauge.stream(), DriftSums::sumOf)
                        .toList());
    }

    private static long[] sumOf(long[] ours, long[] theirs) {
        return IntStream.range(0, ours.length)
                .mapToLong(at -> ours[at] + theirs[at])
                .toArray();
    }
}
