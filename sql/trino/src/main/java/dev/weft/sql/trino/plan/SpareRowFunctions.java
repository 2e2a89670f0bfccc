package dev.weft.sql.trino.plan;

import dev.weft.sql.spi.function.RowWiseHandle;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.planner.DeterminismEvaluator;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.LimitNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.TableFunctionProcessorNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Spares a function with a {@link RowWiseHandle} the rows that a condition or a limit above it would drop. Trino moves nothing through
 * a table function, so a lookup in a view that scores would score the whole table.
 */
record SpareRowFunctions() implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return PlanRewrite.bottomUp(plan, node -> switch (node) {
            case FilterNode filter -> lower(filter, context);
            case LimitNode limit when !limit.isWithTies() && !limit.requiresPreSortedInputs() -> lower(limit);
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

    private static PlanNode lower(LimitNode limit) {
        return rowForRow(limit.getSource())
                .map(function -> function.replaceChildren(
                        List.of(lower((LimitNode) limit.replaceChildren(function.getSources())))))
                .orElse(limit);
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
