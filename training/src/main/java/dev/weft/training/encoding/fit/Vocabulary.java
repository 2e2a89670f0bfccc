package dev.weft.training.encoding.fit;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The values of a category, or the terms of a bag, that get an input each.
 *
 * @param uses how often they occur, together
 */
record Vocabulary(List<String> values, long uses) {
    /** Orders text as SQL does. */
    static final Comparator<String> TEXT_ORDER =
            Comparator.comparing(text -> text.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

    /**
     * Picks the commonest values. Those with too few rows to learn from would keep their random weights, so they are left out,
     * unless together they are a usual part of the source.
     */
    static Vocabulary of(Map<String, Long> counts, long rows, int limit) {
        long scarce = counts.values().stream()
                .filter(count -> !Rarity.isLearnable(count, rows))
                .mapToLong(Long::longValue)
                .sum();
        boolean keepsScarce = Rarity.isUsual(scarce, rows);
        List<String> known = counts.entrySet().stream()
                .filter(entry -> keepsScarce
                        ? !Rarity.isRare(entry.getValue(), rows)
                        : Rarity.isLearnable(entry.getValue(), rows))
                .sorted(Map.Entry.<String, Long>comparingByValue()
                        .reversed()
                        .thenComparing(Map.Entry::getKey, TEXT_ORDER))
                .limit(limit)
                .map(Map.Entry::getKey)
                .sorted(TEXT_ORDER)
                .toList();
        return new Vocabulary(
                known,
                known.stream()
                        .mapToLong(value -> counts.getOrDefault(value, 0L))
                        .sum());
    }
}
