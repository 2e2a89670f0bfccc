package dev.weft.sql.trino.plan;

import static dev.weft.sql.trino.plan.FormulasOfColumns.digest;

import com.google.common.collect.Maps;
import io.trino.metadata.TableHandle;
import io.trino.sql.ir.Expression;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.ApplyNode;
import io.trino.sql.planner.plan.CorrelatedJoinNode;
import io.trino.sql.planner.plan.EnforceSingleRowNode;
import io.trino.sql.planner.plan.FilterNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.JoinType;
import io.trino.sql.planner.plan.LimitNode;
import io.trino.sql.planner.plan.OutputNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SortNode;
import io.trino.sql.planner.plan.TableScanNode;
import io.trino.sql.planner.plan.UnionNode;
import io.trino.sql.planner.plan.UnnestNode;
import io.trino.sql.planner.plan.ValuesNode;
import io.trino.sql.planner.plan.WindowNode;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Digests which rows the operators of a plan that has not been optimized yield. One that is not listed here is equal to no other, so equal digests
 * are a proof.
 *
 * @param formulas of an expression, with its dates or without
 */
record RowChoices(Function<TableHandle, String> tableNames, BiFunction<Expression, Boolean, List<String>> formulas) {
    /** @param dated whether the dates in its conditions count. A later date only chooses later rows, unless those are summed or searched */
    String of(PlanNode node, boolean dated) {
        if (node instanceof ProjectNode
                || node instanceof OutputNode
                || node instanceof WindowNode
                || node instanceof ApplyNode
                || (!dated && node instanceof JoinNode join && join.getType() == JoinType.LEFT)) {
            return of(node.getSources().getFirst(), dated);
        }
        return whole(node, dated);
    }

    /** The columns that a node makes of other rows than its first source's one, each with the digest of those. */
    Map<Symbol, String> behindColumnsOf(PlanNode node) {
        return switch (node) {
            case AggregationNode groups -> all(groups.getAggregations().keySet(), whole(node, true));
            case WindowNode window -> all(window.getWindowFunctions().keySet(), of(window.getSource(), true));
            case ApplyNode test -> all(test.getSubqueryAssignments().keySet(), of(test.getSubquery(), true));
            case CorrelatedJoinNode join -> all(join.getSubquery().getOutputSymbols(), of(join.getSubquery(), true));
            case JoinNode join
            when join.getType() == JoinType.LEFT ->
                all(join.getRight().getOutputSymbols(), digest(own(join, true), of(join.getRight(), true)));
            default -> Map.of();
        };
    }

    private static Map<Symbol, String> all(Iterable<Symbol> columns, String digest) {
        return Maps.toMap(columns, _ -> digest);
    }

    private String whole(PlanNode node, boolean dated) {
        boolean below = dated || node instanceof LimitNode;
        return digest(
                node.getClass().getSimpleName(),
                own(node, dated),
                node.getSources().stream().map(source -> of(source, below)).toList());
    }

    private Object own(PlanNode node, boolean dated) {
        return switch (node) {
            case TableScanNode scan -> tableNames.apply(scan.getTable());
            case FilterNode filter -> formulas.apply(filter.getPredicate(), dated);
            case JoinNode join ->
                List.of(
                        join.getType(),
                        ofColumns(join.getCriteria().stream()
                                .flatMap(keys -> Stream.of(keys.getLeft(), keys.getRight()))),
                        join.getFilter().map(filter -> formulas.apply(filter, dated)));
            case CorrelatedJoinNode join -> List.of(join.getType(), formulas.apply(join.getFilter(), dated));
            case AggregationNode groups
            when groups.getGroupingSetCount() == 1 -> ofColumns(groups.getGroupingKeys().stream());
            case UnnestNode unnest ->
                List.of(
                        unnest.getJoinType(),
                        ofColumns(unnest.getMappings().stream().map(UnnestNode.Mapping::getInput)));
            case ValuesNode values ->
                List.of(
                        values.getRowCount(),
                        values.getRows().orElse(List.of()).stream()
                                .map(row -> formulas.apply(row, true))
                                .toList());
            case SortNode sort ->
                List.of(
                        ofColumns(sort.getOrderingScheme().orderBy().stream()),
                        sort.getOrderingScheme().orderingList());
            case LimitNode limit -> List.of(limit.getCount(), limit.isWithTies());
            // Two branches may swap their columns, and leave each with the same set of formulas.
            case UnionNode union ->
                union.getOutputSymbols().stream()
                        .map(column -> ofColumns(union.getSymbolMapping().get(column).stream()))
                        .toList();
            case EnforceSingleRowNode _, BarrierNode _ -> "";
            default -> UUID.randomUUID();
        };
    }

    private List<List<String>> ofColumns(Stream<Symbol> columns) {
        return columns.map(column -> formulas.apply(column.toSymbolReference(), true))
                .toList();
    }
}
