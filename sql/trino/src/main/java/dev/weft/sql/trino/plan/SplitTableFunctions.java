package dev.weft.sql.trino.plan;

import static io.trino.spi.type.VarbinaryType.VARBINARY;

import dev.weft.sql.spi.function.TwoStepHandle;
import io.trino.metadata.TableFunctionHandle;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.TableFunctionNode;
import io.trino.sql.planner.plan.TableFunctionNode.TableArgumentProperties;
import java.util.List;
import java.util.Optional;

/** Gives a function with a {@link TwoStepHandle} its two steps. Row semantics are what keep the first beside its rows. */
record SplitTableFunctions() implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return PlanRewrite.bottomUp(
                plan,
                node -> node instanceof TableFunctionNode function
                                && function.getHandle().functionHandle() instanceof TwoStepHandle handle
                        ? split(function, handle, context)
                        : node);
    }

    private static PlanNode split(TableFunctionNode function, TwoStepHandle handle, Context context) {
        TableArgumentProperties input = function.getTableArgumentProperties().getFirst();
        if (input.specification()
                .filter(given -> !given.partitionBy().isEmpty())
                .isPresent()) {
            // Without rows there is no partition, as there is no group, and so no result.
            var partitions = new TableArgumentProperties(
                    input.argumentName(),
                    false,
                    true,
                    input.passThroughSpecification(),
                    input.requiredColumns(),
                    input.specification());
            return step(
                    function,
                    function.getHandle().functionHandle(),
                    function.getSources().getFirst(),
                    partitions,
                    function.getProperOutputs(),
                    context);
        }
        if (input.specification()
                .filter(given -> given.orderingScheme().isPresent())
                .isPresent()) {
            return function;
        }
        List<Symbol> partial = List.of(context.symbolAllocator().newSymbol("partial", VARBINARY));
        var rows = new TableArgumentProperties(
                input.argumentName(),
                true,
                true,
                input.passThroughSpecification(),
                input.requiredColumns(),
                Optional.empty());
        var partials = new TableArgumentProperties(
                input.argumentName(),
                false,
                input.pruneWhenEmpty(),
                input.passThroughSpecification(),
                partial,
                input.specification());
        PlanNode first =
                step(function, handle.partialStep(), function.getSources().getFirst(), rows, partial, context);
        return step(function, handle.finalStep(), first, partials, function.getProperOutputs(), context);
    }

    private static PlanNode step(
            TableFunctionNode function,
            ConnectorTableFunctionHandle handle,
            PlanNode source,
            TableArgumentProperties input,
            List<Symbol> outputs,
            Context context) {
        TableFunctionHandle whole = function.getHandle();
        return new TableFunctionNode(
                context.idAllocator().getNextId(),
                function.getName(),
                function.getFunctionCatalog(),
                function.getArguments(),
                outputs,
                List.of(source),
                List.of(input),
                List.of(),
                new TableFunctionHandle(whole.catalogHandle(), handle, whole.transactionHandle()));
    }
}
