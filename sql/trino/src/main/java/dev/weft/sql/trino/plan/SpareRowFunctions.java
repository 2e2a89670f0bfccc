package dev.weft.sql.trino.plan;

import dev.weft.sql.spi.function.RowWiseHandle;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.planner.DeterminismEvaluator;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.iterative.Lookup;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.optimizations.QueryCardinalityUtil;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.LimitNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.TableFunctionProcessorNode;
import io.trino.sql.planner.plan.TopNNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Spares a function with a {@link RowWiseHandle} the rows that a condition or a limit above it would drop. Trino moves nothing through
 * a table function, so a lookup in a view that scores would score the whole table.
 */
record SpareRowFunctions() implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return PlanRewrite.bottomUp(plan, node -> switch (node) {
            case FilterNode filter -> lower(filter, context);
            case LimitNode limit
            when !limit.isWithTies() && !limit.requiresPreSortedInputs() ->
                withCutInput(limit.getSource(), List.of(), input -> limit.replaceChildren(List.of(input)))
                        .orElse(limit);
            case TopNNode top -> lower(top, context);
            default -> node;
        });
    }

    private static Optional<TableFunctionProcessorNode> rowForRow(PlanNode node) {
        return node instanceof TableFunctionProcessorNode function
                        && function.getHandle().functionHandle() instanceof RowWiseHandle
                        && function.getPassThroughSpecifications().stream()
                                .anyMatch(columns -> columns.declaredAsPassThrough())
                ? Optional.of(function)
                : Optional.empty();
    }

    /** A copy goes beneath, and the original stays, since a function's rows may come in another order. */
    private static PlanNode lower(TopNNode top, Context context) {
        UnaryOperator<PlanNode> copy = input -> QueryCardinalityUtil.isAtMost(input, Lookup.noLookup(), top.getCount())
                ? input
                : new TopNNode(
                        context.idAllocator().getNextId(),
                        input,
                        top.getCount(),
                        top.getOrderingScheme(),
                        top.getStep());
        return withCutInput(top.getSource(), top.getOrderingScheme().orderBy(), copy)
                .map(source -> top.replaceChildren(List.of(source)))
                .orElse(top);
    }

    /** Cuts the input of the lowest function that has the needed columns, if only projections and such functions lead to it. */
    private static Optional<PlanNode> withCutInput(PlanNode node, List<Symbol> needed, UnaryOperator<PlanNode> cut) {
        Optional<PlanNode> source = node instanceof ProjectNode project
                ? withCutInput(project.getSource(), needed, cut)
                : rowForRow(node)
                        .flatMap(TableFunctionProcessorNode::getSource)
                        .filter(input -> input.getOutputSymbols().containsAll(needed))
                        .map(input -> withCutInput(input, needed, cut).orElseGet(() -> cut.apply(input)));
        return source.map(spared -> node.replaceChildren(List.of(spared)));
    }

    private static PlanNode lower(FilterNode filter, Context context) {
        if (!(rowForRow(filter.getSource()).orElse(null) instanceof TableFunctionProcessorNode function)) {
            return filter;
        }
        List<Expression> early = new ArrayList<>();
        List<Expression> late = new ArrayList<>();
        for (Expression condition : IrUtils.extractConjuncts(filter.getPredicate())) {
            boolean passes = DeterminismEvaluator.isDeterministic(condition)
                    && Collections.disjoint(SymbolsExtractor.extractUnique(condition), function.getProperOutputs());
            (passes ? early : late).add(condition);
        }
        if (early.isEmpty()) {
            return filter;
        }
        var below = new FilterNode(
                context.idAllocator().getNextId(), function.getSource().orElseThrow(), IrUtils.combineConjuncts(early));
        PlanNode spared = function.replaceChildren(List.of(lower(below, context)));
        return late.isEmpty() ? spared : new FilterNode(filter.getId(), spared, IrUtils.combineConjuncts(late));
    }
}
