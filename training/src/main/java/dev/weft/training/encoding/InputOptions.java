package dev.weft.training.encoding;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The options of {@code CREATE MODEL} that say how columns become inputs.
 *
 * @param embed the columns whose keys get vectors, in the order of the sparse inputs
 * @param embeddingSize the length of those vectors in the standard network
 * @param groups columns that a program reads under a name of their own
 * @param maxCategories if it is set, no column is embedded for having too many values
 * @param maskRate see {@link Feature#maskRate}
 * @param maxBins the most {@link Bins} that a number gets
 * @param crosses the columns of each {@link Cross}
 * @param rareKeyRows see {@link Feature.Embedded}
 * @param text those of the embedded columns that are read as bags of words
 * @param series in the order of their steps' inputs. A model lists all that it has
 * @param maxSteps the most steps of a series that are fed one by one
 */
public record InputOptions(
        List<String> embed,
        Optional<Integer> embeddingSize,
        SortedMap<String, List<String>> groups,
        Optional<Integer> maxCategories,
        Optional<Integer> maxTerms,
        Optional<Double> maskRate,
        int maxBins,
        List<List<String>> crosses,
        Optional<Integer> rareKeyRows,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> text,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> series,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Integer> maxSteps) {
    public static final InputOptions NONE = new InputOptions(
            List.of(),
            Optional.empty(),
            new TreeMap<>(),
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            0,
            List.of(),
            Optional.empty(),
            List.of(),
            List.of(),
            Optional.empty());

    public static final int CATEGORIES_DEFAULT = 256;
    public static final int TERMS_DEFAULT = 2048;
    public static final int STEPS_DEFAULT = 512;
    public static final int STEPS_MAX = 2048;
    public static final double MASK_RATE_DEFAULT = 0.02;

    public InputOptions {
        crosses = Objects.requireNonNullElse(crosses, List.of());
        text = Objects.requireNonNullElse(text, List.of());
        series = Objects.requireNonNullElse(series, List.of());
        List<String> keys = embed;
        embed = Stream.concat(
                        keys.stream(),
                        text.stream().filter(name -> keys.stream().noneMatch(ColumnSpelling.matching(name))))
                .toList();
    }

    public int sparseInputs() {
        return embed.size() + crosses.size();
    }

    /** These options without the length of a vector, for a program that states that length itself. */
    public InputOptions withoutEmbeddingSize() {
        return new InputOptions(
                embed,
                Optional.empty(),
                groups,
                maxCategories,
                maxTerms,
                maskRate,
                maxBins,
                crosses,
                rareKeyRows,
                text,
                series,
                maxSteps);
    }

    public InputOptions masking(double rate) {
        return new InputOptions(
                embed,
                embeddingSize,
                groups,
                maxCategories,
                maxTerms,
                Optional.of(rate),
                maxBins,
                crosses,
                rareKeyRows,
                text,
                series,
                maxSteps);
    }

    InputOptions reading(List<String> keys, List<String> words, List<String> readings) {
        return new InputOptions(
                keys,
                embeddingSize,
                groups,
                maxCategories,
                maxTerms,
                maskRate,
                maxBins,
                crosses,
                rareKeyRows,
                words,
                readings,
                maxSteps);
    }
}
