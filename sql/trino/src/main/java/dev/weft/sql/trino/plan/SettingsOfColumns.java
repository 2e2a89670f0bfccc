package dev.weft.sql.trino.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.weft.sql.spi.query.ClientSetting;
import io.trino.spi.type.TimeZoneKey;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.Lambda;
import io.trino.sql.planner.ExpressionExtractor;
import io.trino.sql.planner.OrderingScheme;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.ApplyNode;
import io.trino.sql.planner.plan.CorrelatedJoinNode;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.GroupIdNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.JoinType;
import io.trino.sql.planner.plan.PatternRecognitionNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SetOperationNode;
import io.trino.sql.planner.plan.SortNode;
import io.trino.sql.planner.plan.UnionNode;
import io.trino.sql.planner.plan.UnnestNode;
import io.trino.sql.planner.plan.WindowNode;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Follows the client's settings through a plan, to the columns whose values depend on them. A setting that only chooses rows
 * reaches no column, until those rows are aggregated or paired with others. The plan must not have been optimized, since
 * constants are then folded in the client's settings.
 */
public final class SettingsOfColumns {
    private final SetMultimap<Symbol, ClientSetting> ofValues = HashMultimap.create();
    private final SettingsOfExpressions expressions;

    private SettingsOfColumns(TimeZoneKey zone) {
        expressions = new SettingsOfExpressions(zone, ofValues);
    }

    /** @param zone that of the session in which the plan was made */
    public static List<Set<ClientSetting>> of(PlanNode plan, List<Symbol> columns, TimeZoneKey zone) {
        var settings = new SettingsOfColumns(zone);
        settings.follow(plan);
        return columns.stream()
                .map(column -> Set.copyOf(settings.ofValues.get(column)))
                .toList();
    }

    /** Notes what the node's columns depend on, and returns what the choice of its rows depends on. */
    private Set<ClientSetting> follow(PlanNode node) {
        Set<ClientSetting> ofRows = EnumSet.noneOf(ClientSetting.class);
        List<Set<ClientSetting>> ofSources =
                node.getSources().stream().map(this::follow).toList();
        ofSources.forEach(ofRows::addAll);
        switch (node) {
            case ProjectNode project ->
                project.getAssignments().forEach((column, value) -> ofValues.putAll(column, expressions.of(value)));
            case FilterNode filter -> ofRows.addAll(followCondition(filter));
            case SortNode sort -> ofRows.addAll(ofOrder(sort.getOrderingScheme().orderBy()));
            case JoinNode join -> ofRows.addAll(followPairing(join, ofSources));
            case CorrelatedJoinNode join -> {
                Set<ClientSetting> ofPairs = Sets.union(ofSources.getLast(), expressions.of(join.getFilter()));
                note(join.getSubquery().getOutputSymbols(), ofPairs);
                ofRows.addAll(ofPairs);
            }
            case ApplyNode apply -> {
                note(apply.getSubqueryAssignments().keySet(), ofSources.getLast());
                apply.getSubqueryAssignments().forEach((test, of) -> ofValues.putAll(test, ofOrder(of.inputs())));
            }
            case AggregationNode groups -> {
                ofRows.addAll(ofOrder(groups.getGroupingKeys()));
                groups.getAggregations().forEach((column, aggregate) -> {
                    noteSummary(column, SymbolsExtractor.extractUnique(aggregate), ofRows);
                    noteLambdas(column, aggregate.getArguments());
                });
            }
            case WindowNode window -> {
                Set<ClientSetting> ofFrames = new HashSet<>(ofRows);
                ofFrames.addAll(ofOrder(window.getPartitionBy()));
                window.getOrderingScheme().map(OrderingScheme::orderBy).ifPresent(by -> ofFrames.addAll(ofOrder(by)));
                window.getWindowFunctions().forEach((column, function) -> {
                    noteSummary(column, SymbolsExtractor.extractUnique(function), ofFrames);
                    noteLambdas(column, function.getArguments());
                });
            }
            case GroupIdNode sets -> sets.getGroupingColumns().forEach(this::noteCopy);
            case UnnestNode unnest ->
                unnest.getMappings().forEach(array -> {
                    note(array.getOutputs(), ofAll(List.of(array.getInput())));
                    ofRows.addAll(ofOrder(List.of(array.getInput())));
                });
            case SetOperationNode operation -> {
                operation.getSymbolMapping().forEach(this::noteCopy);
                if (!(operation instanceof UnionNode)) {
                    ofRows.addAll(ofOrder(operation.getOutputSymbols()));
                }
            }
            // Its expressions are of a kind of their own, so they are taken to read every setting.
            case PatternRecognitionNode _ -> note(newColumns(node), EnumSet.allOf(ClientSetting.class));
            default -> followUnknown(node, ofRows);
        }
        return ofRows;
    }

    /** Above a join, a condition on several columns may decide which rows are paired, and so what values stand side by side. */
    private Set<ClientSetting> followCondition(FilterNode filter) {
        for (Expression condition : IrUtils.extractConjuncts(filter.getPredicate())) {
            Set<ClientSetting> read = expressions.of(condition);
            if (!read.isEmpty() && relatesTheSidesOfAJoin(condition, filter)) {
                note(filter.getOutputSymbols(), read);
            }
        }
        return expressions.of(filter.getPredicate());
    }

    private static boolean relatesTheSidesOfAJoin(Expression condition, FilterNode filter) {
        return SymbolsExtractor.extractUnique(condition).size() > 1
                && PlanNodeSearcher.searchFrom(filter)
                        .whereIsInstanceOfAny(JoinNode.class)
                        .matches();
    }

    /** A join's condition decides what values stand side by side. In an outer join, so do the rows that its optional side has. */
    private Set<ClientSetting> followPairing(JoinNode join, List<Set<ClientSetting>> ofSides) {
        if (join.getType() == JoinType.RIGHT || join.getType() == JoinType.FULL) {
            note(join.getLeft().getOutputSymbols(), ofSides.getFirst());
        }
        if (join.getType() == JoinType.LEFT || join.getType() == JoinType.FULL) {
            note(join.getRight().getOutputSymbols(), ofSides.getLast());
        }
        Set<ClientSetting> ofPairs = new HashSet<>();
        join.getCriteria().forEach(keys -> ofPairs.addAll(ofOrder(List.of(keys.getLeft(), keys.getRight()))));
        join.getFilter().ifPresent(condition -> ofPairs.addAll(expressions.of(condition)));
        note(join.getOutputSymbols(), ofPairs);
        return ofPairs;
    }

    /** Whatever a node of another kind makes is taken to depend on all that it is given. */
    private void followUnknown(PlanNode node, Set<ClientSetting> ofRows) {
        Set<ClientSetting> given = new HashSet<>(ofRows);
        node.getSources().forEach(source -> given.addAll(ofAll(source.getOutputSymbols())));
        ExpressionExtractor.extractExpressionsNonRecursive(node).forEach(own -> given.addAll(expressions.of(own)));
        note(newColumns(node), given);
    }

    private static Set<Symbol> newColumns(PlanNode node) {
        Set<Symbol> columns = new HashSet<>(node.getOutputSymbols());
        node.getSources().forEach(source -> source.getOutputSymbols().forEach(columns::remove));
        return columns;
    }

    /** An aggregate or a window function gives an instant its argument's zone, and reads no zone of one otherwise. */
    private void noteSummary(Symbol column, Set<Symbol> arguments, Set<ClientSetting> ofRows) {
        ofValues.putAll(column, ofRows);
        ofValues.putAll(
                column, SettingsOfExpressions.holdsAZone(column.type()) ? ofAll(arguments) : ofOrder(arguments));
    }

    /** Lambdas are the only arguments of an aggregate that are not computed beforehand, as columns. */
    private void noteLambdas(Symbol column, List<Expression> arguments) {
        arguments.stream()
                .filter(Lambda.class::isInstance)
                .forEach(lambda -> ofValues.putAll(column, expressions.of(lambda)));
    }

    private void noteCopy(Symbol column, Symbol original) {
        ofValues.putAll(column, ofAll(List.of(original)));
    }

    private void note(Collection<Symbol> columns, Set<ClientSetting> settings) {
        columns.forEach(column -> ofValues.putAll(column, settings));
    }

    private Set<ClientSetting> ofAll(Collection<Symbol> columns) {
        Set<ClientSetting> settings = EnumSet.noneOf(ClientSetting.class);
        columns.forEach(column -> settings.addAll(ofValues.get(column)));
        return settings;
    }

    /** What it depends on how values compare. Instants compare alike in any zone. */
    private Set<ClientSetting> ofOrder(Collection<Symbol> columns) {
        Set<ClientSetting> settings = ofAll(columns);
        settings.remove(ClientSetting.ZONE_OF_AN_INSTANT);
        return settings;
    }
}
