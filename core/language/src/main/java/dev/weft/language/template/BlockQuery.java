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

    /** The range of one union's variable. Both ends are included. */
    public record Loop(int variable, IndexExpression from, IndexExpression to) {}

    public record Aggregate(Fold fold, Term term) {}

    /** The query {@code SELECT r, c, m FROM source}. */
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

    /** The query of a {@link FromItem.TableExpression}. */
    public static BlockQuery of(TextPosition position, List<FromItem> sources, Term value) {
        return new BlockQuery(
                position,
                List.copyOf(sources),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(value));
    }

    /** {@code SELECT r, c, sum(m) FROM union GROUP BY r, c}, or the same with {@code max}. */
    public static BlockQuery folding(TextPosition position, Fold fold, FromItem union, List<Loop> loops) {
        return new BlockQuery(
                position,
                List.of(union),
                List.copyOf(loops),
                List.of(),
                List.of("r", "c"),
                List.of(),
                List.of(new Aggregate(fold, new Term.Column(0))),
                List.of(0, 1),
                List.of(new Term.Aggregated(0)));
    }

    /** Whether any part of it is an expression over whole tables, rather than joins and aggregations. */
    public boolean hasTableExpression() {
        return sources.stream().anyMatch(source -> switch (source) {
            case FromItem.TableExpression _ -> true;
            case FromItem.Subquery(var inner) -> inner.hasTableExpression();
            case FromItem.Branches(var _, var queries) -> queries.stream().anyMatch(BlockQuery::hasTableExpression);
            default -> false;
        });
    }
}
