package dev.weft.sql.trino.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.Row;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.plan.CorrelatedJoinNode;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.UnnestNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds, in a plan that has not been optimized, the conditions that choose which row of a joined table goes with a row of the
 * tables before it. They tell the two uses of one table apart, as for an origin and a destination.
 */
final class JoinConditions {
    /** The tables and other makers of rows, in the order of the query. */
    private final List<PlanNode> sources = new ArrayList<>();

    private final SetMultimap<Symbol, Integer> sourcesOfColumns = HashMultimap.create();
    private final SetMultimap<Integer, Expression> conditions = HashMultimap.create();
    private final Set<Integer> joined = new HashSet<>();

    private JoinConditions() {}

    /** The conditions of each source. One that is not joined to another has none, since its filters only choose the query's rows. */
    static Map<PlanNode, Set<Expression>> of(PlanNode plan) {
        var found = new JoinConditions();
        found.follow(plan);
        Map<PlanNode, Set<Expression>> bySource = new LinkedHashMap<>();
        for (int source = 0; source < found.sources.size(); source++) {
            bySource.put(
                    found.sources.get(source), found.joined.contains(source) ? found.conditions.get(source) : Set.of());
        }
        return bySource;
    }

    /** The columns that a node does not just pass on. */
    static List<Symbol> madeBy(PlanNode node) {
        Set<Symbol> given = node.getSources().stream()
                .flatMap(input -> input.getOutputSymbols().stream())
                .collect(Collectors.toSet());
        return node.getOutputSymbols().stream()
                .filter(column -> !given.contains(column))
                .toList();
    }

    private void follow(PlanNode node) {
        int first = sources.size();
        for (PlanNode input : node.getSources()) {
            int before = sources.size();
            follow(input);
            if (before > first && (node instanceof JoinNode || node instanceof CorrelatedJoinNode)) {
                joined.addAll(sourcesFrom(before));
            }
        }
        if (node.getSources().isEmpty() || node instanceof UnnestNode) {
            sources.add(node);
        }
        switch (node) {
            case FilterNode filter -> note(filter.getPredicate());
            case CorrelatedJoinNode join -> note(join.getFilter());
            case JoinNode join -> {
                join.getFilter().ifPresent(this::note);
                join.getCriteria()
                        .forEach(keys -> note(new Row(List.of(
                                keys.getLeft().toSymbolReference(),
                                keys.getRight().toSymbolReference()))));
            }
            default -> {}
        }
        for (Symbol column : madeBy(node)) {
            sourcesOfColumns.putAll(
                    column,
                    node instanceof ProjectNode project
                            ? SymbolsExtractor.extractUnique(
                                            project.getAssignments().get(column))
                                    .stream()
                                    .flatMap(read -> sourcesOfColumns.get(read).stream())
                                    .toList()
                            : sourcesFrom(first));
        }
    }

    private List<Integer> sourcesFrom(int first) {
        return IntStream.range(first, sources.size()).boxed().toList();
    }

    /** Each part of a condition belongs to the last table that it reads. */
    private void note(Expression condition) {
        for (Expression part : IrUtils.extractConjuncts(condition)) {
            SymbolsExtractor.extractUnique(part).stream()
                    .map(sourcesOfColumns::get)
                    .filter(some -> !some.isEmpty())
                    .max(Comparator.comparing(Collections::max))
                    .ifPresent(last -> last.forEach(source -> conditions.put(source, part)));
        }
    }
}
