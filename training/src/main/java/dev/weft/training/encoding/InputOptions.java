package dev.weft.training.encoding;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The options of {@code CREATE MODEL} that say how columns become inputs.
 *
 * @param embed the columns whose keys get vectors, in the order of the sparse inputs
 * @param embeddingSize the length of those vectors in the standard network
 * @param groups columns that a program reads under a name of their own
 * @param maxCategories if it is set, no column is embedded for having too many values
 * @param maskRate see {@link Feature#maskRate}
 */
public record InputOptions(
        List<String> embed,
        Optional<Integer> embeddingSize,
        SortedMap<String, List<String>> groups,
        Optional<Integer> maxCategories,
        Optional<Integer> maxTerms,
        Optional<Double> maskRate) {
    public static final InputOptions NONE = new InputOptions(
            List.of(), Optional.empty(), new TreeMap<>(), Optional.empty(), Optional.empty(), Optional.empty());

    public static final int CATEGORIES_DEFAULT = 256;
    public static final int TERMS_DEFAULT = 2048;
    public static final double MASK_RATE_DEFAULT = 0.02;

    /** These options without the length of a vector, for a program that states that length itself. */
    public InputOptions withoutEmbeddingSize() {
        return new InputOptions(embed, Optional.empty(), groups, maxCategories, maxTerms, maskRate);
    }

    public InputOptions masking(double rate) {
        return new InputOptions(embed, embeddingSize, groups, maxCategories, maxTerms, Optional.of(rate));
    }
}
