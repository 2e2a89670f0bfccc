package dev.weft.training.encoding;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The options of {@code CREATE MODEL} that shape the encoding.
 *
 * @param classWeights by the text of a class; classes that are left out weigh 1
 * @param embedsWideText whether text of many values is embedded even if the options do not name it
 * @param maskRate see {@link Feature#maskRate}
 */
public record EncodingOptions(
        Optional<String> label,
        Optional<String> id,
        boolean regression,
        boolean standardize,
        boolean standardizeLabel,
        boolean extrapolateDates,
        Map<String, Double> classWeights,
        InputOptions inputs,
        boolean embedsWideText,
        Optional<String> sampleWeight,
        double maskRate) {
    private static final int RARE_KEY_ROWS_DEFAULT = 8;

    /** A source's keys are counted no further. */
    private static final int RARE_KEY_ROWS_DEFAULT_MAX = 255;

    /**
     * See {@link Feature.Embedded}. By default, a model that hides nothing else does not hide rare keys either.
     *
     * @param worthOfARow see {@link RareClasses#worthOfARow}
     */
    public int rareRows(double worthOfARow) {
        return inputs.rareKeyRows()
                .orElse(
                        maskRate > 0
                                ? (int) Math.min(RARE_KEY_ROWS_DEFAULT_MAX, RARE_KEY_ROWS_DEFAULT / worthOfARow)
                                : 0);
    }

    /** These options, under which just the given columns are embedded, as a fit has embedded them. */
    public EncodingOptions embeddingOnly(List<String> columns, Encoding fitted) {
        List<String> text = fitted.texts().stream().filter(columns::contains).toList();
        return with(
                inputs.reading(
                        columns,
                        text,
                        fitted.series().stream().map(Feature::column).toList()),
                false);
    }

    /** These options, with more columns that are free text, and more that are series. */
    public EncodingOptions alsoReading(List<String> text, List<String> series) {
        return with(
                inputs.reading(
                        inputs.embed(),
                        Stream.concat(inputs.text().stream(), text.stream()).toList(),
                        Stream.concat(inputs.series().stream(), series.stream()).toList()),
                embedsWideText);
    }

    private EncodingOptions with(InputOptions others, boolean embedsUnasked) {
        return new EncodingOptions(
                label,
                id,
                regression,
                standardize,
                standardizeLabel,
                extrapolateDates,
                classWeights,
                others,
                embedsUnasked,
                sampleWeight,
                maskRate);
    }
}
