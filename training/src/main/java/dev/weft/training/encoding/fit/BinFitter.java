package dev.weft.training.encoding.fit;

import dev.weft.training.encoding.Bins;
import dev.weft.training.encoding.Feature.Scaling;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Decides the bins of a number. journal/bins-and-rare-keys.md has the reasons for the figures. */
final class BinFitter {
    /** So many columns may each have all of {@code max_bins}. More share that, since every bin is a row of weights to update. */
    private static final int COLUMNS_IN_FULL = 4;

    /** Two knots could only say again what the number says. */
    private static final int KNOTS_MIN = 3;

    private static final int NUMBERS_MIN = 500;
    private static final int NUMBERS_FOR_A_QUANTILE = 512;
    private static final int QUANTILES_MIN = 8;

    private static final double NUMBERS_FOR_UNIT_HEIGHT = 1e6;
    private static final double HEIGHT_MIN = 0.1;
    private static final double HEIGHT_MAX = 2;

    private static final int BUCKETS_FOR_A_KNOT = 8;
    private static final int BUCKETS_MIN = 512;
    private static final int BUCKETS_WITHOUT_KNOTS = 128;

    private BinFitter() {}

    /** The most knots for each of so many columns, or 0 if they get no bins. */
    static int knotsMax(int maxBins, long columns) {
        long each = (long) maxBins * COLUMNS_IN_FULL / Math.max(COLUMNS_IN_FULL, columns);
        return each < KNOTS_MIN ? 0 : (int) each;
    }

    /** A number without bins has a small one, for its {@link DistributionFitter distribution}. */
    static NumberHistogram histogramFor(int knotsMax) {
        return new NumberHistogram(
                knotsMax == 0 ? BUCKETS_WITHOUT_KNOTS : Math.max(BUCKETS_MIN, BUCKETS_FOR_A_KNOT * knotsMax));
    }

    /**
     * Few numbers get few and low bins, with which a network would otherwise learn their noise.
     *
     * @param worthOfARow see {@link dev.weft.training.encoding.RareClasses#worthOfARow}
     */
    static Optional<Bins> fit(NumberHistogram histogram, Scaling scaling, int knotsMax, double worthOfARow) {
        SortedMap<Double, Long> counts = new TreeMap<>();
        for (NumberHistogram.Bucket bucket : histogram.buckets()) {
            counts.merge(Math.clamp(bucket.least(), scaling.low(), scaling.high()) + 0.0, bucket.count(), Long::sum);
        }
        long numbers = sumUpTo(counts.values(), Long.MAX_VALUE);
        long worth = Math.round(worthOfARow * numbers);
        boolean fewValues = counts.size() <= Math.sqrt((double) worth);
        long wanted = fewValues ? counts.size() : Math.max(QUANTILES_MIN, worth / NUMBERS_FOR_A_QUANTILE);
        List<Double> knots = numbers < NUMBERS_MIN
                ? List.of()
                : knots(counts, step(counts.values(), numbers, Math.min(knotsMax, wanted)));
        double height = Math.clamp(Math.sqrt(worth / NUMBERS_FOR_UNIT_HEIGHT), HEIGHT_MIN, HEIGHT_MAX);
        return knots.size() < KNOTS_MIN ? Optional.empty() : Optional.of(new Bins(knots, (float) height));
    }

    /** Puts a knot in the middle of each step of so many numbers. A common value takes up one step only, and is always a knot. */
    private static List<Double> knots(SortedMap<Double, Long> counts, long step) {
        List<Double> knots = new ArrayList<>();
        long passed = step / 2;
        for (var value : counts.entrySet()) {
            passed += Math.min(step, value.getValue());
            if (passed >= step) {
                knots.add(value.getKey());
                passed -= step;
            }
        }
        return knots;
    }

    /** The shortest step that gives no more knots than are wanted, and enough numbers to learn each from. */
    private static long step(Collection<Long> counts, long numbers, long wanted) {
        long enough = numbers;
        for (long tooShort = 0; enough - tooShort > 1; ) {
            long step = (tooShort + enough) / 2;
            if (Rarity.isLearnable(step, numbers) && sumUpTo(counts, step) <= wanted * step) {
                enough = step;
            } else {
                tooShort = step;
            }
        }
        return enough;
    }

    private static long sumUpTo(Collection<Long> counts, long eachMax) {
        return counts.stream().mapToLong(count -> Math.min(count, eachMax)).sum();
    }
}
