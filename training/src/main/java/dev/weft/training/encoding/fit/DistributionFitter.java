package dev.weft.training.encoding.fit;

import com.google.common.primitives.Longs;
import dev.weft.training.encoding.Distribution;
import dev.weft.training.encoding.Feature;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Decides what is kept of a feature's values, for later rows to be compared with. */
final class DistributionFitter {
    private static final int QUANTILES = 16;

    private DistributionFitter() {}

    /** Dates get none, since they always move on. A vector's elements are too many. */
    static Optional<Distribution> of(Feature feature, SourceProfile.Summary summary, long rows) {
        return switch (feature) {
            case Feature.Numeric _ -> Optional.of(ofNumbers(summary, rows));
            case Feature.Category _, Feature.Bag _, Feature.Embedded _ ->
                Optional.of(new Distribution(List.of(), List.copyOf(Longs.asList(summary.byHash()))));
            case Feature.Moment _, Feature.Vector _ -> Optional.empty();
        };
    }

    /** Cuts at quantiles, before each common value, and at both ends. The buckets beyond those are empty. */
    private static Distribution ofNumbers(SourceProfile.Summary summary, long rows) {
        List<NumberHistogram.Bucket> buckets = summary.histogram().buckets();
        if (buckets.isEmpty()) {
            return new Distribution(List.of(0.0), List.of(rows, 0L, 0L));
        }
        long numbers = buckets.stream().mapToLong(NumberHistogram.Bucket::count).sum();
        long step = Math.ceilDiv(numbers, QUANTILES);
        List<Double> cuts = new ArrayList<>();
        List<Long> counts = new ArrayList<>(List.of(rows - numbers, 0L));
        for (NumberHistogram.Bucket bucket : buckets) {
            if (cuts.isEmpty() || counts.getLast() >= step || bucket.count() >= step) {
                cuts.add(bucket.least());
                counts.add(bucket.count());
            } else {
                counts.add(counts.removeLast() + bucket.count());
            }
        }
        double highest = summary.numbers().getFirst().highest().value(0);
        if (highest < Double.MAX_VALUE) {
            cuts.add(Math.nextUp(highest));
            counts.add(0L);
        }
        return new Distribution(cuts, counts);
    }
}
