package dev.weft.language.template;

import dev.weft.language.syntax.TextPosition;
import dev.weft.tensor.Fold;
import java.util.List;

/**
 * One SELECT over tables of blocks. Its columns are keys, which number blocks along one axis, and values. Keys count
 * through all the sources.
 *
 * @param loops the unions among the sources; the aggregates fold over every pass that the filters let through
 * @param keyNames for messages, the name of each key of the sources
 * @param keys the result's keys, or {@link #ZERO} for the constant 0
 * @param values the result's values
 */
public record BlockQuery(
        TextPosition position,
        List<FromItem> sources,
        List<Loop> loops,
        List<IndexExpression> filters,
        List<String> keyNames,
        List<ShapeCheck> checks,
        List<Aggregate> aggregates,
        List<Integer> keys,
        List<Term> values) {
    public static final int ZERO = -1;

    /** Both ends are included. */
    public record Loop(int variable, IndexExpression from, IndexExpression to) {}

    public record Aggregate(Fold fold, Term term) {}

    /** {@code SELECT r, c, m FROM source} */
    public static BlockQuery of(TextPosition position, FromItem source) {
        return new BlockQuery(
                position,
                List.of(source),
                List.of(),
                List.of(),
                List.of("r", "c"),
                List.of(),
                List.of(),
                List.of(0, 1),
                List.of(new Term.Column(0)));
    }
}
