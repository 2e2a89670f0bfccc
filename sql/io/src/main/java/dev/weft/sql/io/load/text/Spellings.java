package dev.weft.sql.io.load.text;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The ways in which the values in one place are spelled, each with its first example. Those of any pieces add up, in any order.
 */
public record Spellings(Place place, Map<Sign, Sighting> seen) {
    /**
     * A column, or the elements, keys or values inside one.
     *
     * @param part tells the places within a column apart
     */
    public record Place(String column, int part, Kind kind) {}

    /** What the table holds in a place. */
    public enum Kind {
        NUMBER,
        TIME,
        BINARY,
        OTHER
    }

    public enum Sign {
        /** As 980. */
        WHOLE,
        /** As +47 and 1E5. */
        CODE,
        /** As -3 and 0.5. */
        NO_CODE,
        /** As 1.250 and 1.251, which are numbers with either decimal mark. */
        POINT_OR_GROUP,
        /** As 1.250, but not 1.251. */
        LAST_ZERO,
        /** As 3,50. */
        ONLY_COMMA,
        /** As 0.5. */
        ONLY_POINT,
        /** No number at all, where the table wants none. */
        WORD,
        /** As 03.04.2026. */
        EITHER_ORDER,
        /** As 12.25.2026. */
        MONTH_FIRST,
        /** As AAAA. */
        HEX_OR_BASE64,
        /** As 00ff. */
        ONLY_HEX;

        boolean endsDoubts() {
            return this == NO_CODE || this == ONLY_POINT || this == WORD || this == ONLY_HEX;
        }
    }

    Spellings and(Spellings other) {
        Map<Sign, Sighting> both = new HashMap<>(seen);
        other.seen.forEach((sign, example) -> both.merge(sign, example, Sighting::orEarlier));
        return new Spellings(place, both);
    }

    boolean has(Sign sign) {
        return seen.containsKey(sign);
    }

    Optional<Sighting> example(Sign sign) {
        return Optional.ofNullable(seen.get(sign));
    }
}
