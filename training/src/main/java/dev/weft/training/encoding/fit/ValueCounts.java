package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Exact counts of a column's values, until there are too many. An approximate sketch would depend on order. */
final class ValueCounts {
    @JsonProperty
    private final int limit;

    @JsonProperty
    private Map<String, Long> counts;

    ValueCounts(int limit) {
        this(limit, new HashMap<>());
    }

    @JsonCreator
    ValueCounts(@JsonProperty("limit") int limit, @JsonProperty("counts") Map<String, Long> counts) {
        this.limit = limit;
        this.counts = counts;
    }

    boolean overflowed() {
        return counts == null;
    }

    void add(String value, long count) {
        if (!overflowed()) {
            counts.merge(value, count, Long::sum);
            if (counts.size() > limit) {
                counts = null;
            }
        }
    }

    void add(ValueCounts other) {
        if (other.overflowed()) {
            counts = null;
        } else {
            other.counts.forEach(this::add);
        }
    }

    Optional<Map<String, Long>> counts() {
        return Optional.ofNullable(counts);
    }
}
