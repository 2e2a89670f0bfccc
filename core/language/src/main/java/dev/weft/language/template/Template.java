package dev.weft.language.template;

import dev.weft.language.Cancellation;
import dev.weft.language.syntax.TextPosition;
import java.util.List;
import java.util.Optional;

/**
 * One definition after binding. It defines some of the tables of a family, which are called its members.
 *
 * @param first the first iteration that it covers
 * @param last the last, or {@link #ENDLESS}
 * @param patterns the indices after the iteration's; index n is variable n
 * @param variables how many variables it has: its patterns', then its unions'
 * @param onDemand whether members exist only when something reads them, because they cannot or need not be listed
 * @param query has one value
 * @param columns the result's, in the order of the text, with the value called {@code m}
 * @param characters the length of its query's text
 */
public record Template(
        TextPosition position,
        String family,
        long first,
        long last,
        List<Pattern> patterns,
        int variables,
        boolean onDemand,
        BlockQuery query,
        List<String> columns,
        int characters) {
    public static final long ENDLESS = Long.MAX_VALUE;

    /** The families that stand for the two clauses. Those of the text are in lower case, so they cannot clash. */
    public static final String LOSS = "LOSS";

    public static final String PREDICT = "PREDICT";

    /** The range of one index. Both ends are included, and may depend on earlier patterns' variables. */
    public record Pattern(IndexExpression from, Optional<IndexExpression> to) {}

    public boolean covers(long iteration) {
        return first <= iteration && iteration <= last;
    }

    /** The variables of the member with these indices, if this defines it. */
    public Optional<int[]> match(List<Integer> indices) {
        Cancellation.pass();
        int[] values = new int[variables];
        for (int index = 0; index < patterns.size(); index++) {
            Pattern pattern = patterns.get(index);
            int value = indices.get(index);
            if (value < pattern.from().integer(values)
                    || pattern.to().filter(to -> value > to.integer(values)).isPresent()) {
                return Optional.empty();
            }
            values[index] = value;
        }
        return Optional.of(values);
    }
}
