package dev.weft.language.network;

/**
 * Writes the offset that holds a classifier's averaged weights to the rates of its rare classes. Training sees only the live weights, and
 * their average can give such a class half its probability. See journal/drawing-by-class.md.
 *
 * <p>It compares two running means, of the labels and of what the average predicts without the offset. Either starts afresh where it is 0.
 */
public final class Calibration {
    private static final String SEEN = StandardNetwork.BIASES + Minimization.AVERAGE + "_seen";
    private static final String EXPECTED = StandardNetwork.BIASES + Minimization.AVERAGE + "_expected";
    private static final String OFFSET = StandardNetwork.BIASES + Minimization.OFFSET;

    private Calibration() {}

    public static boolean isItsState(String family) {
        return isRunningMean(family) || family.equals(OFFSET);
    }

    public static boolean isRunningMean(String family) {
        return family.equals(SEEN) || family.equals(EXPECTED);
    }

    /**
     * The labels' mean spans about 150 rows of a class, and 100 to 1,000 batches. The offset fades beyond 8 rows in a batch, where the
     * weights follow a drifting table sooner than that mean does. A pooled share may be far from a class's own, so it counts as one row.
     *
     * @param logits those of the averaged weights
     * @param counted the factor by which each row counts, with its operator, or nothing
     */
    static String definitions(ClassShares shares, String logits, String counted) {
        String pace = "minimum(0.01, maximum(0.001, class_rows[i] / 150))";
        return """

                -- Calibration
                %1$s[0][$L] AS (zero_blocks(1, label_width)),
                %2$s[0][$L] AS (zero_blocks(1, label_width)),
                %3$s[0][$L] AS (zero_blocks(1, label_width)),
                class_rates[i:1...] AS (%1$s[i-1][$L] + (1 - step(%1$s[i-1][$L])) * exp(%4$s)),
                class_rows[i:1...] AS (batch_size * maximum(class_rates[i], %2$s[i-1][$L])),
                %1$s[i:1...][$L] AS (
                    maximum(1e-9, class_rates[i] + %7$s
                        * (col_sums(labels[i]%6$s) / batch_size - class_rates[i]))),
                %2$s[i:1...][$L] AS (
                    maximum(1e-9, %2$s[i-1][$L] + maximum(greatest(0.01, least(1, 20e0 / i)), 1 - step(%2$s[i-1][$L]))
                        * (col_sums(softmax(%5$s - %3$s[i-1][$L])%6$s) / batch_size - %2$s[i-1][$L]))),
                %3$s[i:1...][$L] AS (
                    minimum(1, 8 / class_rows[i]) * minimum(2, maximum(-2, ln(%1$s[i][$L] / %2$s[i][$L]))))""".formatted(
                        SEEN,
                        EXPECTED,
                        OFFSET,
                        shares.text("i"),
                        logits,
                        counted,
                        shares.arePooled() ? "maximum(1 / (1e0 * i + 1 / class_rows[i]), %s)".formatted(pace) : pace);
    }
}
