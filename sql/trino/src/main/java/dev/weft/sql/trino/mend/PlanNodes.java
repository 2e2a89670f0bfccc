package dev.weft.sql.trino.mend;

import static io.trino.sql.analyzer.TypeDescriptorProvider.fromTypes;

import io.trino.metadata.Metadata;
import io.trino.sql.ir.Expression;
import io.trino.sql.planner.PlanNodeIdAllocator;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.JoinType;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.UnnestNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Makes the few kinds of plan node that our optimizers need. */
public record PlanNodes(PlanNodeIdAllocator ids) {
    /** The source's columns, and one more. */
    public PlanNode with(PlanNode source, Symbol column, Expression value) {
        return projected(source, source.getOutputSymbols(), column, value);
    }

    PlanNode projected(PlanNode source, List<Symbol> kept, Symbol column, Expression value) {
        return new ProjectNode(
                ids.getNextId(),
                source,
                Assignments.builder().putIdentities(kept).put(column, value).build());
    }

    public static AggregationNode.Aggregation call(Metadata metadata, String function, Symbol argument) {
        return new AggregationNode.Aggregation(
                metadata.resolveBuiltinFunction(function, fromTypes(argument.type())),
                List.of(argument.toSymbolReference()),
                false,
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    public PlanNode grouped(PlanNode source, List<Symbol> keys, Map<Symbol, AggregationNode.Aggregation> aggregates) {
        return AggregationNode.singleAggregation(
                ids.getNextId(), source, aggregates, AggregationNode.singleGroupingSet(keys));
    }

    /** Each row of the source once for each element of an array, which takes the array's place. */
    PlanNode unnested(PlanNode source, Symbol array, Symbol element) {
        return new UnnestNode(
                ids.getNextId(),
                source,
                source.getOutputSymbols().stream()
                        .filter(column -> !column.equals(array))
                        .toList(),
                List.of(new UnnestNode.Mapping(array, List.of(element))),
                Optional.empty(),
                JoinType.INNER);
    }

    PlanNode leftJoin(PlanNode left, PlanNode right, List<JoinNode.EquiJoinClause> keys, Optional<Expression> filter) {
        return new JoinNode(
                ids.getNextId(),
                JoinType.LEFT,
                left,
                right,
                keys,
                left.getOutputSymbols(),
                right.getOutputSymbols(),
                false,
                filter,
                Optional.empty(),
                Optional.empty(),
                Map.of(),
                Optional.empty());
    }
}
