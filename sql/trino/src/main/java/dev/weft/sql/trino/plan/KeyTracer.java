package dev.weft.sql.trino.plan;

import io.trino.sql.ir.Coalesce;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.ExpressionRewriter;
import io.trino.sql.ir.ExpressionTreeRewriter;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.ExpressionSymbolInliner;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.AssignUniqueId;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.JoinType;
import io.trino.sql.planner.plan.MarkDistinctNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.RowNumberNode;
import io.trino.sql.planner.plan.SemiJoinNode;
import io.trino.sql.planner.plan.TableScanNode;
import io.trino.sql.planner.plan.TopNRankingNode;
import io.trino.sql.planner.plan.UnionNode;
import io.trino.sql.planner.plan.UnnestNode;
import io.trino.sql.planner.plan.WindowNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Follows a key, which is any expression of an operator's rows, down to the branches of a plan. An operator that is not listed here ends the search. */
final class KeyTracer {
    /** A branch, and the key in its own columns. */
    record Spot(PlanNode branch, Expression key) {}

    private KeyTracer() {}

    /** The projections on top are no part of a branch, so that they are computed only for the rows that are kept. */
    static boolean isBranch(PlanNode node) {
        return !(node instanceof ProjectNode) && goesRowByRow(node);
    }

    private static boolean goesRowByRow(PlanNode node) {
        return switch (node) {
            case TableScanNode _ -> true;
            case ProjectNode _, FilterNode _, UnionNode _, BarrierNode _ ->
                node.getSources().stream().allMatch(KeyTracer::goesRowByRow);
            default -> false;
        };
    }

    /** Where a condition on the key does just what it would do above the node, if it is applied at all these spots. */
    static List<Spot> restricting(PlanNode node, Expression key) {
        if (isBranch(node)) {
            return List.of(new Spot(node, key));
        }
        if (node instanceof JoinNode join) {
            List<Spot> left = restricting(join, true, key);
            List<Spot> right = restricting(join, false, key);
            // Rows that merely lost their partners would stay.
            boolean exact =
                    (keepsWhole(join, true) && !left.isEmpty()) || (keepsWhole(join, false) && !right.isEmpty());
            return exact ? Stream.concat(left.stream(), right.stream()).toList() : List.of();
        }
        if (node instanceof UnionNode union) {
            List<Spot> all = new ArrayList<>();
            for (int part = 0; part < union.getSources().size(); part++) {
                List<Spot> own = restricting(union.getSources().get(part), inlined(key, union.sourceSymbolMap(part)));
                if (own.isEmpty()) {
                    return List.of();
                }
                all.addAll(own);
            }
            return all;
        }
        return below(node, key)
                .map(lower -> restricting(node.getSources().getFirst(), lower))
                .orElse(List.of());
    }

    private static List<Spot> restricting(JoinNode join, boolean left, Expression key) {
        return onSide(join, left, key)
                .map(own -> restricting(left ? join.getLeft() : join.getRight(), own))
                .orElse(List.of());
    }

    /**
     * Where a condition on the key removes rows of the node and changes none, whatever is done at the other spots. The optional side of an outer
     * join is no such spot: rows would seem to have no partners, and the source's expressions could fail on those.
     *
     * @param grouped whether the node's rows are grouped further up, so that a part of a key's rows will not do
     */
    static List<Spot> restrictingAlone(PlanNode node, Expression key, boolean grouped) {
        if (isBranch(node)) {
            return List.of(new Spot(node, key));
        }
        if (node instanceof JoinNode join) {
            return Stream.of(true, false)
                    .filter(left -> keepsWhole(join, left))
                    .flatMap(left -> onSide(join, left, key).stream()
                            .flatMap(own -> restrictingAlone(sideOf(join, left), own, grouped).stream()))
                    .toList();
        }
        if (node instanceof UnionNode union) {
            return IntStream.range(0, grouped ? 0 : union.getSources().size())
                    .boxed()
                    .flatMap(part ->
                            restrictingAlone(
                                    union.getSources().get(part), inlined(key, union.sourceSymbolMap(part)), false)
                                    .stream())
                    .toList();
        }
        return below(node, key)
                .map(lower -> restrictingAlone(
                        node.getSources().getFirst(),
                        lower,
                        grouped || keysOf(node).isPresent()))
                .orElse(List.of());
    }

    /**
     * The branches of which any one decides the key. Each of the node's rows comes from rows of that branch that have its value of the
     * key, and depends on no others there.
     *
     * @param orNull whether it will do that the key may also be NULL
     */
    static List<Spot> deciding(PlanNode node, Expression key, boolean orNull) {
        if (isBranch(node)) {
            return List.of(new Spot(node, key));
        }
        if (node instanceof JoinNode join) {
            return Stream.of(true, false)
                    .filter(left -> keepsWhole(join, left)
                            || (orNull
                                    && key instanceof Reference
                                    && reads(key, sideOf(join, left).getOutputSymbols())))
                    .flatMap(left -> onSide(join, left, key).stream()
                            .flatMap(own -> deciding(sideOf(join, left), own, orNull).stream()))
                    .toList();
        }
        return below(node, key)
                .map(lower -> deciding(node.getSources().getFirst(), lower, orNull))
                .orElse(List.of());
    }

    /** Whether each row of the join has a row of this side. */
    static boolean keepsWhole(JoinNode join, boolean left) {
        return join.getType() == JoinType.INNER || join.getType() == (left ? JoinType.LEFT : JoinType.RIGHT);
    }

    static PlanNode sideOf(JoinNode join, boolean left) {
        return left ? join.getLeft() : join.getRight();
    }

    /** The key in the columns of a side, for those of its rows that are in the result. */
    private static Optional<Expression> onSide(JoinNode join, boolean left, Expression key) {
        Map<Symbol, Expression> equal = new HashMap<>();
        Map<Expression, Expression> merged = new HashMap<>();
        for (JoinNode.EquiJoinClause clause : join.getCriteria()) {
            Symbol own = left ? clause.getLeft() : clause.getRight();
            // USING shows the first of its two columns that is not NULL.
            merged.put(
                    new Coalesce(
                            clause.getLeft().toSymbolReference(),
                            clause.getRight().toSymbolReference()),
                    own.toSymbolReference());
            if (keepsWhole(join, !left)) {
                equal.put(left ? clause.getRight() : clause.getLeft(), own.toSymbolReference());
            }
        }
        Expression plain = ExpressionTreeRewriter.rewriteWith(
                new ExpressionRewriter<Void>() {
                    @Override
                    public Expression rewriteCoalesce(Coalesce node, Void context, ExpressionTreeRewriter<Void> tree) {
                        return join.getType() == JoinType.FULL ? node : merged.getOrDefault(node, node);
                    }
                },
                key);
        return Optional.of(inlined(plain, equal))
                .filter(own -> reads(own, sideOf(join, left).getOutputSymbols()));
    }

    /** The key in the columns of the node's first source, if rows with different keys do not meet in the node. */
    private static Optional<Expression> below(PlanNode node, Expression key) {
        if (node instanceof ProjectNode project) {
            return Optional.of(inlined(key, project.getAssignments().assignments()));
        }
        return (goesThrough(node) ? Optional.of(node.getSources().getFirst().getOutputSymbols()) : keysOf(node))
                .filter(columns -> reads(key, columns))
                .map(_ -> key);
    }

    /** Whether the node makes its rows of each row of its first source, whatever the others are. */
    static boolean goesThrough(PlanNode node) {
        return switch (node) {
            case ProjectNode _, FilterNode _, BarrierNode _, UnnestNode _, SemiJoinNode _, AssignUniqueId _ -> true;
            default -> false;
        };
    }

    /** The columns by which a node divides its rows into groups that it treats apart. One of {@link Twins} would stand for the other. */
    static Optional<List<Symbol>> keysOf(PlanNode node) {
        Optional<List<Symbol>> keys = switch (node) {
            case AggregationNode groups
            when groups.getGroupingSetCount() == 1 && !groups.hasEmptyGroupingSet() ->
                Optional.of(groups.getGroupingKeys());
            case WindowNode window -> Optional.of(window.getPartitionBy());
            case RowNumberNode numbers -> Optional.of(numbers.getPartitionBy());
            case TopNRankingNode best -> Optional.of(best.getPartitionBy());
            case MarkDistinctNode marks -> Optional.of(marks.getDistinctSymbols());
            default -> Optional.empty();
        };
        return keys.map(
                all -> all.stream().filter(key -> !Twins.occurIn(key.type())).toList());
    }

    /** Whether the node has a single key, and only a few rows for each of its values. */
    static boolean mergesEachKey(PlanNode node) {
        return switch (node) {
            case AggregationNode groups -> groups.getGroupingKeys().size() == 1;
            case TopNRankingNode best ->
                best.getPartitionBy().size() == 1 && best.getRankingType() == TopNRankingNode.RankingType.ROW_NUMBER;
            default -> false;
        };
    }

    private static boolean reads(Expression key, List<Symbol> columns) {
        return columns.containsAll(SymbolsExtractor.extractUnique(key));
    }

    private static Expression inlined(Expression key, Map<Symbol, ? extends Expression> values) {
        return ExpressionSymbolInliner.inlineSymbols(
                column -> values.containsKey(column) ? values.get(column) : column.toSymbolReference(), key);
    }
}
