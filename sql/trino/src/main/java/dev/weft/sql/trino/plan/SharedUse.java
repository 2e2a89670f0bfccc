package dev.weft.sql.trino.plan;

import com.google.common.collect.Streams;
import dev.weft.sql.trino.mend.UseMark;
import dev.weft.sql.trino.reuse.SharedResultHandle;
import io.trino.connector.system.GlobalSystemConnector;
import io.trino.connector.system.GlobalSystemTransactionHandle;
import io.trino.cost.PlanNodeStatsEstimate;
import io.trino.cost.StatsProvider;
import io.trino.metadata.TableFunctionHandle;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.DataOrganizationSpecification;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.PlanNodeId;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.TableFunctionProcessorNode;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One use of a shared result in a plan. It is a table function that takes all its input as one set. So Trino gathers that input
 * on the gateway, and moves no filter, limit or projection through it.
 */
record SharedUse(TableFunctionProcessorNode node) {
    /** Puts a use in the place of a {@link UseMark}. */
    static PlanNode of(ProjectNode mark, SharedResultHandle result, PlanOptimizer.Context context) {
        var handle = new TableFunctionHandle(
                GlobalSystemConnector.CATALOG_HANDLE,
                result,
                new GlobalSystemTransactionHandle(context.session().getRequiredTransactionId()));
        List<Symbol> inputs = UseMark.columns(mark);
        List<Symbol> outputs =
                inputs.stream().map(context.symbolAllocator()::newSymbol).toList();
        Assignments.Builder columns = Assignments.builder();
        mark.getAssignments()
                .forEach((column, input) -> columns.put(
                        column, outputs.get(inputs.indexOf(Symbol.from(input))).toSymbolReference()));
        return new ProjectNode(
                mark.getId(),
                function(context.idAllocator().getNextId(), handle, UseMark.below(mark), inputs, outputs),
                columns.build());
    }

    static Optional<SharedUse> at(PlanNode node) {
        return SharedResultHandle.isUsedBy(node)
                ? Optional.of(new SharedUse((TableFunctionProcessorNode) node))
                : Optional.empty();
    }

    SharedResultHandle result() {
        return (SharedResultHandle) node.getHandle().functionHandle();
    }

    PlanNode source() {
        return node.getSource().orElseThrow();
    }

    List<Symbol> inputs() {
        return node.getRequiredSymbols().getFirst();
    }

    List<Symbol> outputs() {
        return node.getProperOutputs();
    }

    /** The same use with another source, and only the columns at some positions. */
    PlanNode narrowed(PlanNode source, Collection<Integer> columns) {
        return function(
                node.getId(),
                node.getHandle(),
                source,
                columns.stream().map(inputs()::get).toList(),
                columns.stream().map(outputs()::get).toList());
    }

    /** The rows as this use computes them. */
    PlanNode unshared() {
        Assignments.Builder columns = Assignments.builder();
        Streams.forEachPair(
                outputs().stream(),
                inputs().stream(),
                (output, input) -> columns.put(output, input.toSymbolReference()));
        return new ProjectNode(node.getId(), source(), columns.build());
    }

    PlanNodeStatsEstimate estimate(StatsProvider estimates) {
        PlanNodeStatsEstimate input = estimates.getStats(source());
        PlanNodeStatsEstimate.Builder output =
                PlanNodeStatsEstimate.builder().setOutputRowCount(input.getOutputRowCount());
        Streams.forEachPair(
                outputs().stream(),
                inputs().stream(),
                (column, origin) -> output.addSymbolStatistics(column, input.getSymbolStatistics(origin)));
        return output.build();
    }

    private static PlanNode function(
            PlanNodeId id, TableFunctionHandle handle, PlanNode source, List<Symbol> inputs, List<Symbol> outputs) {
        return new TableFunctionProcessorNode(
                id,
                "shared_result",
                outputs,
                Optional.of(source),
                false,
                List.of(),
                List.of(inputs),
                Optional.empty(),
                Optional.of(new DataOrganizationSpecification(List.of(), Optional.empty())),
                Set.of(),
                0,
                handle);
    }
}
