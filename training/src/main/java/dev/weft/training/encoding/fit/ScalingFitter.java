package dev.weft.training.encoding.fit;

import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.Feature.Scaling;
import dev.weft.training.encoding.SourceColumn;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Decides how the numbers of one column are scaled and bounded. journal/unseen-and-wild-values.md has the reasons. */
record ScalingFitter(SourceColumn column) {
    /** So few numbers show little of their range, and the bounds lie a whole range further out. */
    private static final double NUMBERS_FOR_A_RANGE = 20;

    /** Where nearly all numbers are equal, the usual size of the others' inputs is at most this. */
    private static final double RARE_INPUT_MAX = 5;

    private static final double SHORT_TAIL_SCALES = 2;

    private static final int ROUNDING_ULPS_OF_A_DOUBLE = 16;
    private static final int ROUNDING_ULPS_OF_A_REAL = 4;

    /** What is left when large numbers cancel is tiny, and has few significant bits, unlike a tiny measurement. */
    private static final double RESIDUE_MAX = 1e-9;

    private static final int RESIDUE_BITS_MAX = 8;
    private static final int BITS_OF_A_DOUBLE = 53;

    /** Leaves numbers as they are. */
    Scaling raw(NumberSummary numbers) {
        return Scaling.unbounded(0, 1, numbers.count() == 0 ? 0 : new TameNumbers(numbers, 0, 0).mean());
    }

    /** @param rows with those in which the number is missing */
    Scaling standard(NumberSummary numbers, long rows) {
        if (numbers.count() == 0) {
            return Scaling.constant(0);
        }
        TameNumbers tame = TameNumbers.ofFeature(numbers);
        long varying = tame.varying();
        if (!Rarity.isLearnable(varying, tame.count()) || !Rarity.isLearnable(tame.count(), rows)) {
            return Scaling.constant(tame.mode().value());
        }
        requireSquares(tame);
        double mean = Math.clamp(tame.mean(), tame.min(), tame.max());
        if (variesOnlyByRounding(tame)) {
            return new Scaling(
                    mean, Math.max(1, Math.abs(mean)), mean, tame.min() - tame.range(), tame.max() + tame.range());
        }
        double deviation = deviationOf(tame);
        double scale = Math.max(deviation, deviation * Math.sqrt(tame.weightOverVarying()) / RARE_INPUT_MAX);
        double under = mean - tame.min();
        double over = tame.max() - mean;
        double doubt = tame.range() * NUMBERS_FOR_A_RANGE / tame.count();
        return new Scaling(
                mean,
                scale,
                mean,
                rounded(tame.min() - margin(under, over, scale) - doubt, scale, RoundingMode.FLOOR),
                rounded(tame.max() + margin(over, under, scale) + doubt, scale, RoundingMode.CEILING));
    }

    /** Keeps a bound's digits down to a hundredth of the scale, so that it is short to store. */
    private static double rounded(double bound, double scale, RoundingMode outwards) {
        int digits = 2 - (int) Math.floor(StrictMath.log10(scale));
        return new BigDecimal(bound).setScale(digits, outwards).doubleValue();
    }

    /**
     * How far a trend is followed beyond one end: as far again as that end lies from the mean, or half as far in a long tail. The
     * short side of skewed numbers gets less, since they crowd against a limit there, and the network is steepest.
     */
    private static double margin(double side, double otherSide, double scale) {
        double reach = Math.min(side, Math.max(side / 2, SHORT_TAIL_SCALES * scale));
        return side >= otherSide ? reach : reach * (side / otherSide);
    }

    /**
     * Scales a term's weights where it is present, so that an absent term is 0. A term that is in every row and never near 0 has
     * no zeros to keep. It is standardised as a column is, and counts as its mean where it is absent.
     */
    Scaling ofTerm(NumberSummary weights, long rows) {
        Scaling standard = standard(weights, weights.count());
        return !standard.covers(0) && !Rarity.isLearnable(rows - weights.count(), rows)
                ? standard
                : keepingZero(weights);
    }

    /** Divides a map's weights by their root mean square. The counts of an array are only bounded. */
    Scaling keepingZero(NumberSummary weights) {
        Scaling standard = standard(weights, weights.count());
        double scale = 1;
        if (column.isMap() && weights.count() > 0) {
            TameNumbers tame = TameNumbers.ofFeature(weights);
            scale = standard.isConstant() ? Math.abs(standard.mean()) : StrictMath.hypot(tame.mean(), tame.deviation());
        }
        // A wild weight must not reach further on the side of 0 that the source never had.
        return new Scaling(
                0,
                scale > 0 ? scale : 1,
                0,
                standard.low() < 0 && weights.lowest().value(0) > 0 ? standard.low() : 0,
                standard.high() > 0 && weights.highest().value(0) > 0 ? standard.high() : 0);
    }

    /** Standardises a regression's label. Its bounds are far out, since a row beyond them is not trained on. */
    Scaling ofLabel(NumberSummary labels) {
        TameNumbers tame = TameNumbers.ofLabel(labels);
        double mean = tame.mean();
        double scale = tame.range() == 0 ? 1 : deviationOf(tame);
        // Labels that hardly vary, or are very few, say nothing of how far later ones may lie.
        if (tame.count() == labels.count() && tame.varying() < NUMBERS_FOR_A_RANGE) {
            return Scaling.unbounded(mean, scale, mean);
        }
        double margin = TameNumbers.LABEL_CAUTION * tame.tameGap();
        return new Scaling(mean, scale, mean, tame.min() - margin, tame.max() + margin);
    }

    private static double deviationOf(TameNumbers tame) {
        double deviation = tame.deviation();
        return deviation > 0 ? deviation : tame.range();
    }

    private void requireSquares(TameNumbers tame) {
        if (Math.max(-tame.min(), tame.max()) > NumberSummary.MAGNITUDE_MAX) {
            throw new EncodingException("Column '%s' has numbers too large to standardise".formatted(column.name()));
        }
    }

    boolean variesOnlyByRounding(TameNumbers tame) {
        double magnitude = Math.max(-tame.min(), tame.max());
        if (column.type().contains("real")) {
            return tame.range() <= ROUNDING_ULPS_OF_A_REAL * Math.ulp((float) magnitude);
        }
        long significand = Double.doubleToLongBits(tame.range()) | (1L << (BITS_OF_A_DOUBLE - 1));
        boolean isResidue = tame.range() < RESIDUE_MAX
                && BITS_OF_A_DOUBLE - Long.numberOfTrailingZeros(significand) <= RESIDUE_BITS_MAX;
        return column.type().contains("double")
                && (isResidue || tame.range() <= ROUNDING_ULPS_OF_A_DOUBLE * Math.ulp(magnitude));
    }
}
