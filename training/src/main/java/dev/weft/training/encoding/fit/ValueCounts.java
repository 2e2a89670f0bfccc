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

    @JsonProperty
    private long total;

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
            counts.merge(value, count, Long::sum);
            if (counts.size() > limit) {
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

    Optional<Map<String, Long>> counts() {
        return Optional.ofNullable(counts);
    }
}
