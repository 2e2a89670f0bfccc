package dev.weft.language.network;

import dev.weft.language.ExtraInputs;
import dev.weft.language.Slot;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Writes the part of the standard network that reads the steps of a series: a convolution, and a pooling of each filter over all
 * positions, which feeds the first layer. journal/series-and-text.md has the designs that were tried.
 *
 * <p>The pooling is the 4-norm, which is near the maximum for one event, grows with the number of events, and is only sums. Filters
 * have no bias, so padding adds exactly nothing. The 1 that each real step has does a bias's work.
 */
public final class SeriesLayers {
    private static final int FILTERS = 32;

    /** The steps that a filter spans: 9, and up to 33 in a long series, whose shapes are seldom as short. */
    private static final String TAPS = "(9 + 8 * least(3, $S_steps / 96))";

    /** One product computes so many positions, since a product for each would be too small to be worth its scheduling. */
    private static final int SHIFTS = 4;

    /** One window of the shortest filters. */
    private static final int PLACES_MIN = 12;

    private static final Pattern FAMILY = Pattern.compile("series_(\\d+)(_.*)");

    private SeriesLayers() {}

    /** The length to which series are padded, so that the windows cover it. */
    public static int placesFor(int steps) {
        return Math.max(PLACES_MIN, Math.ceilDiv(steps, SHIFTS) * SHIFTS);
    }

    /** The table of the batch that has the steps of a series, which is counted from 0. */
    public static String table(int series) {
        return "series_" + (series + 1);
    }

    /** The state that has a row for each filter, with its weights for one step after another. */
    public static String filters(int series) {
        return table(series) + "_filters";
    }

    static String weights(int series) {
        return table(series) + "_weights";
    }

    /** The series to which a matrix of the standard network's state belongs, or of its optimizer's. */
    public static OptionalInt seriesOf(Slot slot) {
        Matcher name = FAMILY.matcher(slot.family());
        return name.matches() ? OptionalInt.of(Integer.parseInt(name.group(1)) - 1) : OptionalInt.empty();
    }

    public static boolean isOfFilters(Slot slot) {
        return seriesOf(slot).stream().anyMatch(series -> slot.family().startsWith(filters(series)));
    }

    /** The matrix that has the same part in another series. */
    public static Slot renumbered(Slot slot, int series) {
        return new Slot(FAMILY.matcher(slot.family()).replaceFirst(table(series) + "$2"), slot.indices());
    }

    /** Sizes with which the text can be bound, where the true ones do not matter. */
    static ExtraInputs.Group anyGroup(int series) {
        return new ExtraInputs.Group(table(series), 2 + series * PLACES_MIN, PLACES_MIN, 1);
    }

    /** What the series adds to the first layer's sums. */
    static String output(int series) {
        return "from_" + table(series) + "[i]";
    }

    /**
     * Defines the state at version 0.
     *
     * @param units of the first layer
     * @param stream the first of two that are free
     */
    static String initialState(int series, String units, int stream) {
        return filled(series, """
                $S_filters[0] AS (random_blocks(
                    $F, $T * $S_channels, stream => %d,
                    scale => sqrt(1e0 / (3 * $T * $S_channels)))),
                $S_weights[0] AS (random_blocks($F, %s, stream => %d, scale => sqrt(1e0 / $F)))""".formatted(stream, units, stream + 1));
    }

    static String forward(int series) {

        return filled(series, """
                -- A convolution. The band has the filters at $G neighbouring positions, and each window of steps is multiplied by it
                $S_shifted[i:1...][s:0...$H] AS (pad_columns(
                    transpose(pad_columns($S_filters[i-1], s * $S_channels, ($H - s) * $S_channels)), s * $F, ($H - s) * $F)),
                $S_band[i:1...] AS (SELECT r, c, sum(m) AS m FROM $S_shifted[i][0...$H] GROUP BY r, c),
                $S_windows[i:1...][t:1...$N] AS (
                    columns($S[i], 1 + (t - 1) * $G * $S_channels, ($T + $H) * $S_channels)),
                $S_responses[i:1...][t:1...$N] AS (
                    SELECT x.r, f.c, relu(sum(matmul(x.m, f.m))) AS m
                    FROM $S_windows[i][t] x JOIN $S_band[i] f ON x.c = f.r GROUP BY x.r, f.c),
                -- The pooling: each filter's 4-norm over all windows and positions
                $S_powers[i:1...] AS (
                    SELECT r, c, sum(pow(m, 4)) AS m FROM $S_responses[i][1...$N] GROUP BY r, c),
                $S_parts[i:1...][s:0...$H] AS (columns($S_powers[i], 1 + s * $F, $F)),
                $S_pooled[i:1...] AS (SELECT r, c, sqrt(sqrt(sum(m) + 1e-6)) AS m FROM $S_parts[i][0...$H] GROUP BY r, c),
                from_$S[i:1...] AS (matmul($S_pooled[i], $S_weights[i-1]))""");
    }

    private static String filled(int series, String text) {
        return text.replace("$N", "($S_steps + 1 - $T) / $G")
                .replace("$T", TAPS)
                .replace("$S", table(series))
                .replace("$F", String.valueOf(FILTERS))
                .replace("$G", String.valueOf(SHIFTS))
                .replace("$H", String.valueOf(SHIFTS - 1));
    }
}
