package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Exact counts of a column's values, until they are too many or too long. An approximate sketch would depend on order. */
final class ValueCounts {
    /** A longer value is a document, and no category. JSON would not take it for a name either. */
    static final int VALUE_CHARACTERS_MAX = 16_000;

    @JsonProperty
    private final int limit;

    @JsonProperty
    private final long charactersMax;

    @JsonProperty
    private Map<String, Long> counts;

    @JsonProperty
    private long characters;

    @JsonProperty
    private long total;

    /** @param charactersMax of all the different values together */
    ValueCounts(int limit, long charactersMax) {
        this(limit, charactersMax, new HashMap<>());
    }

    @JsonCreator
    ValueCounts(
            @JsonProperty("limit") int limit,
            @JsonProperty("charactersMax") long charactersMax,
            @JsonProperty("counts") Map<String, Long> counts) {
        this.limit = limit;
        this.charactersMax = charactersMax;
        this.counts = counts;
    }

    boolean overflowed() {
        return counts == null;
    }

    /** How many values have been added, also after there were too many to tell apart. */
    long total() {
        return total;
    }

    void add(String value, long count) {
        total += count;
        tally(value, count);
    }

    private void tally(String value, long count) {
        if (!overflowed()) {
            characters += counts.containsKey(value) ? 0 : value.length();
            counts.merge(value, count, Long::sum);
            if (counts.size() > limit || characters > charactersMax || value.length() > VALUE_CHARACTERS_MAX) {
                counts = null;
            }
        }
    }

    void add(ValueCounts other) {
        total += other.total;
        if (other.overflowed()) {
            counts = null;
        } else {
            other.counts.forEach(this::tally);
        }
    }

    /** Adds another's values as if each had been seen once. With none, a class would be left out of the thinning and the starting biases. */
    void addValuesOf(ValueCounts other) {
        if (other.overflowed()) {
            counts = null;
        } else {
            other.counts.keySet().forEach(value -> add(value, 1));
        }
    }

    Optional<Map<String, Long>> counts() {
        return Optional.ofNullable(counts);
    }
}
