package dev.weft.sql.trino.plan;

import dev.weft.sql.trino.reuse.SharedResultHandle;
import io.trino.sql.ir.Booleans;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.planner.ExpressionSymbolInliner;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.optimizations.PlanOptimizer.Context;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Leaves a shared result only the columns and the rows that some use wants. Without this, two lookups in a view would read all of
 * its table. It runs once the uses' conditions have been pushed down as far as they go.
 */
record NarrowSharedResults() implements PlanOptimizer {
    /** What one use wants, in terms of its own outputs. */
    private record Want(SharedUse use, Set<Symbol> columns, Expression condition) {}

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        Map<SharedResultHandle, List<Want>> wants = new HashMap<>();
        collect(plan, wants);
        return wants.isEmpty()
                ? plan
                : PlanRewrite.bottomUp(
                        plan,
                        node -> SharedUse.at(node)
                                .map(use -> narrowed(use, Objects.requireNonNull(wants.get(use.result())), context))
                                .orElse(node));
    }

    private static void collect(PlanNode node, Map<SharedResultHandle, List<Want>> wants) {
        PlanNode belowProjection = node instanceof ProjectNode project ? project.getSource() : node;
        Expression condition = belowProjection instanceof FilterNode filter ? filter.getPredicate() : Booleans.TRUE;
        Optional<SharedUse> use =
                SharedUse.at(belowProjection instanceof FilterNode filter ? filter.getSource() : belowProjection);
        if (use.isEmpty()) {
            node.getSources().forEach(source -> collect(source, wants));
            return;
        }
        Set<Symbol> columns = new HashSet<>(SymbolsExtractor.extractUnique(condition));
        columns.addAll(
                node instanceof ProjectNode project
                        ? SymbolsExtractor.extractUnique(
                                project.getAssignments().expressions())
                        : use.get().outputs());
        // One use's condition will be tested on the rows of the others, where it must not fail.
        List<Expression> harmless = IrUtils.extractConjuncts(condition).stream()
                .filter(part ->
                        Leakproof.test(part) && use.get().outputs().containsAll(SymbolsExtractor.extractUnique(part)))
                .toList();
        wants.computeIfAbsent(use.get().result(), _ -> new ArrayList<>())
                .add(new Want(use.get(), columns, IrUtils.combineConjuncts(harmless)));
        collect(use.get().source(), wants);
    }

    private static PlanNode narrowed(SharedUse use, List<Want> wants, Context context) {
        if (wants.size() == 1) {
            return use.unshared();
        }
        NavigableSet<Integer> columns = new TreeSet<>();
        List<Expression> conditions = new ArrayList<>();
        for (Want want : wants) {
            List<Symbol> theirs = want.use().outputs();
            want.columns().stream()
                    .filter(theirs::contains)
                    .map(theirs::indexOf)
                    .forEach(columns::add);
            conditions.add(ExpressionSymbolInliner.inlineSymbols(
                    (Symbol column) -> use.inputs().get(theirs.indexOf(column)).toSymbolReference(), want.condition()));
        }
        PlanNode rows = conditions.contains(Booleans.TRUE)
                ? use.source()
                : new FilterNode(context.idAllocator().getNextId(), use.source(), IrUtils.combineDisjuncts(conditions));
        return use.narrowed(rows, columns);
    }
}
