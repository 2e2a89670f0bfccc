package dev.weft.sql.trino.plan;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.spi.StandardErrorCode.SUBQUERY_MULTIPLE_ROWS;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.sql.ir.Booleans.FALSE;
import static io.trino.sql.ir.Booleans.NULL_BOOLEAN;
import static io.trino.sql.ir.Booleans.TRUE;
import static io.trino.sql.ir.ComparisonOperator.EQUAL;
import static io.trino.sql.ir.ComparisonOperator.GREATER_THAN;
import static io.trino.sql.ir.ComparisonOperator.LESS_THAN_OR_EQUAL;
import static io.trino.sql.ir.IrExpressions.ifExpression;
import static io.trino.sql.planner.optimizations.QueryCardinalityUtil.isScalar;

import dev.weft.sql.trino.mend.PlanNodes;
import io.trino.metadata.Metadata;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.SortOrder;
import io.trino.spi.type.RowType;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Coalesce;
import io.trino.sql.ir.ComparisonOperator;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.FieldReference;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.IsNull;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.ExpressionSymbolInliner;
import io.trino.sql.planner.LogicalPlanner;
import io.trino.sql.planner.OrderingScheme;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolAllocator;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.PlanOptimizer.Context;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.AggregationNode.Aggregation;
import io.trino.sql.planner.plan.ApplyNode;
import io.trino.sql.planner.plan.AssignUniqueId;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.CorrelatedJoinNode;
import io.trino.sql.planner.plan.DataOrganizationSpecification;
import io.trino.sql.planner.plan.EnforceSingleRowNode;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.JoinType;
import io.trino.sql.planner.plan.LimitNode;
import io.trino.sql.planner.plan.OffsetNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.PlanNodeId;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SortNode;
import io.trino.sql.planner.plan.UnnestNode;
import io.trino.sql.planner.plan.ValuesNode;
import io.trino.sql.planner.plan.WindowNode;
import io.trino.sql.tree.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Plans a correlated subquery, step by step, over the pairs of a numbered outer row and one of the subquery's. A pair that a step
 * would drop stays, and is no longer {@code live}. So each outer row has a pair to the end, even if its subquery is empty.
 */
final class PairedRows {
    private final Metadata metadata;
    private final SymbolAllocator symbols;
    private final PlanNodes nodes;
    private final Node origin;
    private final List<Symbol> outer;
    private final Symbol id;

    private PlanNode pairs;
    private Symbol live;
    private Optional<OrderingScheme> order = Optional.empty();

    private PairedRows(PlanNode input, Node origin, Metadata metadata, Context context) {
        this.metadata = metadata;
        this.origin = origin;
        symbols = context.symbolAllocator();
        nodes = new PlanNodes(context.idAllocator());
        outer = input.getOutputSymbols();
        id = symbols.newSymbol("unique", BIGINT);
        live = symbols.newSymbol("live", BOOLEAN);
        pairs = new AssignUniqueId(nextId(), input, id);
    }

    /** @param subquery an {@link ApplyNode} or a {@link CorrelatedJoinNode} */
    static PlanNode inPlaceOf(PlanNode subquery, Metadata metadata, Context context) {
        if (subquery instanceof ApplyNode apply) {
            return new PairedRows(apply.getInput(), apply.getOriginSubquery(), metadata, context).answer(apply);
        }
        var join = (CorrelatedJoinNode) subquery;
        return new PairedRows(join.getInput(), join.getOriginSubquery(), metadata, context).join(join);
    }

    private PlanNode join(CorrelatedJoinNode join) {
        plan(join.getSubquery(), List.of());
        keep(join.getFilter());
        if (join.getType() == JoinType.INNER) {
            pairs = new FilterNode(nextId(), pairs, live.toSymbolReference());
        } else {
            padWithNulls(join.getSubquery().getOutputSymbols(), TRUE);
        }
        return new ProjectNode(nextId(), pairs, Assignments.identity(join.getOutputSymbols()));
    }

    private PlanNode answer(ApplyNode apply) {
        plan(apply.getSubquery(), List.of());
        Map<Symbol, Aggregation> aggregates = new LinkedHashMap<>();
        Assignments.Builder answers = Assignments.builder().putIdentities(outer);
        apply.getSubqueryAssignments()
                .forEach((result, question) -> answers.put(
                        result,
                        switch (question) {
                            case ApplyNode.Exists _ -> any(TRUE, aggregates);
                            case ApplyNode.In in -> any(compare(EQUAL, in.value(), in.reference()), aggregates);
                            case ApplyNode.QuantifiedComparison each -> {
                                Expression test = compare(
                                        ComparisonOperator.valueOf(
                                                each.operator().name()),
                                        each.value(),
                                        each.reference());
                                yield each.quantifier() == ApplyNode.Quantifier.ALL
                                        ? not(any(not(test), aggregates))
                                        : any(test, aggregates);
                            }
                        }));
        group(List.of(id), aggregates);
        return new ProjectNode(nextId(), pairs, answers.build());
    }

    /** True if the test is true for a live pair, else NULL if it is NULL for one, and else false. */
    private Expression any(Expression test, Map<Symbol, Aggregation> aggregates) {
        Symbol holds = add(ifExpression(live.toSymbolReference(), test, FALSE));
        Symbol anyHolds = symbols.newSymbol("any_holds", BOOLEAN);
        Symbol anyUnknown = symbols.newSymbol("any_unknown", BOOLEAN);
        aggregates.put(anyHolds, aggregate("bool_or", holds));
        aggregates.put(anyUnknown, aggregate("bool_or", add(new IsNull(holds.toSymbolReference()))));
        return ifExpression(
                anyHolds.toSymbolReference(), TRUE, ifExpression(anyUnknown.toSymbolReference(), NULL_BOOLEAN, FALSE));
    }

    /** @param conditions on the node's rows. They draw nothing, and go down as far as they can, to become the keys of the join */
    private void plan(PlanNode node, List<Expression> conditions) {
        // Trino cannot join a projection that refers to the outer row, so that is planned here even if it draws
        // nothing.
        if (node instanceof ProjectNode
                ? !DrawForEachOuterRow.refersTo(node, Set.copyOf(outer)) && !draws(node)
                : !draws(node)) {
            pairWith(node, conditions);
            return;
        }
        List<Expression> left = new ArrayList<>(conditions);
        switch (node) {
            case FilterNode filter -> {
                left.addAll(0, IrUtils.extractConjuncts(filter.getPredicate()));
                plan(filter.getSource(), take(left, condition -> !RefuseNondeterminism.hasChance(condition)));
            }
            case ProjectNode project -> project(project, left);
            case ValuesNode values
            when values.getRowCount() == 1 -> {
                pairs = nodes.with(pairs, live, TRUE);
                Symbol row = add(values.getRows().orElseThrow().getFirst());
                for (int field = 0; field < values.getOutputSymbols().size(); field++) {
                    pairs = nodes.with(
                            pairs,
                            values.getOutputSymbols().get(field),
                            new FieldReference(row.toSymbolReference(), field));
                }
            }
            case SortNode sort -> {
                plan(sort.getSource(), List.of());
                order = Optional.of(sort.getOrderingScheme());
            }
            case LimitNode limit -> {
                plan(limit.getSource(), List.of());
                keep(compare(LESS_THAN_OR_EQUAL, rank(limit.isWithTies(), List.of(id, live), order), limit.getCount()));
            }
            case OffsetNode offset -> {
                plan(offset.getSource(), List.of());
                keep(compare(GREATER_THAN, rank(false, List.of(id, live), order), offset.getCount()));
            }
            case EnforceSingleRowNode single -> {
                plan(single.getSource(), List.of());
                if (!isScalar(single.getSource())) {
                    padWithNulls(
                            single.getOutputSymbols(),
                            new Cast(
                                    LogicalPlanner.failFunction(
                                            metadata,
                                            SUBQUERY_MULTIPLE_ROWS,
                                            "Scalar sub-query has returned multiple rows"),
                                    BOOLEAN));
                }
            }
            case AggregationNode groups when groups.getGroupingSetCount() == 1 -> aggregate(groups, left);
            case WindowNode window -> {
                plan(window.getSource(), List.of());
                window(withPair(window.getPartitionBy()), window.getOrderingScheme(), window.getWindowFunctions());
            }
            case UnnestNode unnest -> {
                plan(unnest.getSource(), takeWithout(left, unnest));
                Symbol position = unnest.getOrdinalitySymbol().orElseGet(() -> symbols.newSymbol("position", BIGINT));
                pairs = new UnnestNode(
                        nextId(),
                        pairs,
                        pairs.getOutputSymbols(),
                        unnest.getMappings(),
                        Optional.of(position),
                        JoinType.LEFT);
                if (unnest.getJoinType() == JoinType.INNER) {
                    keep(not(new IsNull(position.toSymbolReference())));
                }
            }
            // A subquery of the subquery takes the pairs for its outer rows.
            case ApplyNode apply -> {
                plan(apply.getInput(), takeWithout(left, apply));
                pairs = new ApplyNode(
                        nextId(),
                        pairs,
                        apply.getSubquery(),
                        apply.getSubqueryAssignments(),
                        pairs.getOutputSymbols(),
                        origin);
            }
            case CorrelatedJoinNode join
            when isScalar(join.getSubquery()) && join.getFilter().equals(TRUE) -> {
                plan(join.getInput(), takeWithout(left, join));
                correlate(join.getSubquery(), JoinType.INNER);
            }
            default ->
                throw new TrinoException(
                        NOT_SUPPORTED,
                        "A correlated subquery cannot draw for each outer row below a join, a set operation, grouping sets, a pattern or a table function; call random() above those, or in a WITH query to draw once for all outer rows");
        }
        left.forEach(this::keep);
    }

    private boolean draws(PlanNode node) {
        return DrawForEachOuterRow.draws(node, Set.copyOf(outer));
    }

    /** Trino joins the part that draws nothing. */
    private void pairWith(PlanNode rows, List<Expression> conditions) {
        PlanNode kept = conditions.isEmpty() ? rows : new FilterNode(nextId(), rows, IrUtils.and(conditions));
        correlate(nodes.with(kept, live, TRUE), isScalar(kept) ? JoinType.INNER : JoinType.LEFT);
        live = add(new Coalesce(live.toSymbolReference(), FALSE));
    }

    private void correlate(PlanNode subquery, JoinType type) {
        pairs = new CorrelatedJoinNode(nextId(), pairs, subquery, pairs.getOutputSymbols(), type, TRUE, origin);
    }

    private void project(ProjectNode project, List<Expression> conditions) {
        Map<Symbol, Expression> values = project.getAssignments().assignments();
        UnaryOperator<Expression> inlined = condition -> ExpressionSymbolInliner.inlineSymbols(
                symbol -> values.getOrDefault(symbol, symbol.toSymbolReference()), condition);
        List<Expression> below =
                take(conditions, condition -> !RefuseNondeterminism.hasChance(inlined.apply(condition)));
        plan(project.getSource(), below.stream().map(inlined).toList());
        // What is computed for a dropped pair must not fail.
        Map<Symbol, Expression> guarded = new LinkedHashMap<>();
        values.forEach((column, value) -> guarded.put(
                column,
                value instanceof Reference
                                || SymbolsExtractor.extractUnique(value).isEmpty()
                        ? value
                        : ifExpression(live.toSymbolReference(), value)));
        assign(guarded);
    }

    private void aggregate(AggregationNode groups, List<Expression> conditions) {
        boolean global = groups.getGroupingKeys().isEmpty();
        plan(groups.getSource(), global ? List.of() : takeWithout(conditions, groups));
        Map<Symbol, Aggregation> aggregates = new LinkedHashMap<>();
        groups.getAggregations()
                .forEach((result, call) -> aggregates.put(
                        result,
                        new Aggregation(
                                call.getResolvedFunction(),
                                call.getArguments(),
                                call.isDistinct(),
                                Optional.of(call.getFilter()
                                        .map(own -> add(IrUtils.and(live.toSymbolReference(), own.toSymbolReference())))
                                        .orElse(live)),
                                call.getOrderingScheme(),
                                call.getMask())));
        group(global ? List.of(id) : withPair(groups.getGroupingKeys()), aggregates);
        if (global) {
            live = add(TRUE);
        }
    }

    /** The outer columns pass as aggregates, which need no equality, and are pruned if nothing reads them. */
    private void group(List<Symbol> keys, Map<Symbol, Aggregation> aggregates) {
        Map<Symbol, Expression> restored = new LinkedHashMap<>();
        for (Symbol column : outer) {
            Symbol carried = symbols.newSymbol(column);
            aggregates.put(carried, aggregate("any_value", column));
            restored.put(column, carried.toSymbolReference());
        }
        pairs = nodes.grouped(pairs, keys, aggregates);
        assign(restored);
        order = Optional.empty();
    }

    /** Leaves the live pairs, and one with NULLs for each outer row that has none. */
    private void padWithNulls(List<Symbol> columns, Expression keepsFurtherRows) {
        var liveFirst = new OrderingScheme(List.of(live), Map.of(live, SortOrder.DESC_NULLS_LAST));
        Expression isFirst = compare(EQUAL, rank(false, List.of(id), Optional.of(liveFirst)), 1);
        pairs = new FilterNode(
                nextId(),
                pairs,
                ifExpression(isFirst, TRUE, ifExpression(live.toSymbolReference(), keepsFurtherRows, FALSE)));
        Map<Symbol, Expression> padded = new LinkedHashMap<>();
        columns.forEach(
                column -> padded.put(column, ifExpression(live.toSymbolReference(), column.toSymbolReference())));
        assign(padded);
        live = add(TRUE);
    }

    private void keep(Expression condition) {
        live = add(ifExpression(live.toSymbolReference(), new Coalesce(condition, FALSE), FALSE));
    }

    private Symbol rank(boolean withTies, List<Symbol> among, Optional<OrderingScheme> by) {
        Symbol rank = symbols.newSymbol("rank", BIGINT);
        var function = metadata.resolveBuiltinFunction(withTies ? "rank" : "row_number", List.of());
        window(
                among,
                by,
                Map.of(
                        rank,
                        new WindowNode.Function(
                                function, List.of(), Optional.empty(), WindowNode.Frame.DEFAULT_FRAME, false, false)));
        return rank;
    }

    private void window(List<Symbol> among, Optional<OrderingScheme> by, Map<Symbol, WindowNode.Function> functions) {
        pairs = new WindowNode(nextId(), pairs, new DataOrganizationSpecification(among, by), functions, Set.of(), 0);
    }

    private List<Symbol> withPair(List<Symbol> keys) {
        return Stream.concat(Stream.of(id, live), keys.stream()).toList();
    }

    private Symbol add(Expression value) {
        Symbol column = symbols.newSymbol("paired", value.type());
        pairs = nodes.with(pairs, column, value);
        return column;
    }

    private void assign(Map<Symbol, Expression> values) {
        List<Symbol> others = pairs.getOutputSymbols().stream()
                .filter(column -> !values.containsKey(column))
                .toList();
        pairs = new ProjectNode(
                nextId(),
                pairs,
                Assignments.builder().putIdentities(others).putAll(values).build());
    }

    /** Removes and returns the conditions that read no column which the node adds to those of its first source. */
    private static List<Expression> takeWithout(List<Expression> conditions, PlanNode node) {
        List<Symbol> added = new ArrayList<>(node.getOutputSymbols());
        added.removeAll(node.getSources().getFirst().getOutputSymbols());
        return take(conditions, condition -> Collections.disjoint(SymbolsExtractor.extractUnique(condition), added));
    }

    private static List<Expression> take(List<Expression> conditions, Predicate<Expression> wanted) {
        List<Expression> taken = conditions.stream().filter(wanted).toList();
        conditions.removeAll(taken);
        return taken;
    }

    /** The planner wraps a single value in a row, which would not be compared as the value is. */
    private Expression compare(ComparisonOperator operator, Symbol left, Symbol right) {
        Expression first = left.toSymbolReference();
        Expression second = right.toSymbolReference();
        return left.type() instanceof RowType row && row.getFields().size() == 1
                ? IrExpressions.comparison(
                        metadata, operator, new FieldReference(first, 0), new FieldReference(second, 0))
                : IrExpressions.comparison(metadata, operator, first, second);
    }

    private Expression compare(ComparisonOperator operator, Symbol rank, long bound) {
        return IrExpressions.comparison(metadata, operator, rank.toSymbolReference(), new Constant(BIGINT, bound));
    }

    private Expression not(Expression condition) {
        return IrExpressions.not(metadata, condition);
    }

    private Aggregation aggregate(String function, Symbol argument) {
        return PlanNodes.call(metadata, function, argument);
    }

    private PlanNodeId nextId() {
        return nodes.ids().getNextId();
    }
}
