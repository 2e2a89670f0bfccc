package dev.weft.sql.trino.plan;

import io.trino.metadata.Metadata;
import io.trino.metadata.ResolvedFunction;
import io.trino.spi.type.MapType;
import io.trino.sql.analyzer.TypeDescriptorProvider;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Expression;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.AggregationNode.Aggregation;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.WindowNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A histogram's entries come in the order in which its keys arrived, which {@code map_values} would show. */
record SortHistograms(Metadata metadata) implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return PlanRewrite.bottomUp(plan, node -> switch (node) {
            case AggregationNode aggregation ->
                sort(
                        aggregation,
                        aggregation.getAggregations(),
                        Aggregation::getResolvedFunction,
                        context,
                        calls -> AggregationNode.builderFrom(aggregation)
                                .setAggregations(calls)
                                .build());
            case WindowNode window ->
                sort(
                        window,
                        window.getWindowFunctions(),
                        WindowNode.Function::getResolvedFunction,
                        context,
                        calls -> new WindowNode(
                                window.getId(),
                                window.getSource(),
                                window.getSpecification(),
                                calls,
                                window.getPrePartitionedInputs(),
                                window.getPreSortedOrderPrefix()));
            default -> node;
        });
    }

    /** Gives each histogram a new name, and its old name to a sorted copy. */
    private <C> PlanNode sort(
            PlanNode node,
            Map<Symbol, C> calls,
            Function<C, ResolvedFunction> functionOf,
            Context context,
            Function<Map<Symbol, C>, PlanNode> withCalls) {
        Map<Symbol, C> renamed = new LinkedHashMap<>();
        Map<Symbol, Expression> sorted = new LinkedHashMap<>();
        calls.forEach((output, call) -> {
            Symbol name = output;
            if (functionOf.apply(call).name().functionName().equals("histogram")) {
                name = context.symbolAllocator().newSymbol(output);
                sorted.put(output, sorted(name));
            }
            renamed.put(name, call);
        });
        if (sorted.isEmpty()) {
            return node;
        }
        Assignments.Builder outputs = Assignments.builder();
        node.getOutputSymbols()
                .forEach(output -> outputs.put(output, sorted.getOrDefault(output, output.toSymbolReference())));
        return new ProjectNode(context.idAllocator().getNextId(), withCalls.apply(renamed), outputs.build());
    }

    private Expression sorted(Symbol histogram) {
        if (!((MapType) histogram.type()).getKeyType().isOrderable()) {
            throw Unrepeatable.because("histogram() of this type", "its entries could not be put in order");
        }
        return call("map_from_entries", call("array_sort", call("map_entries", histogram.toSymbolReference())));
    }

    private Expression call(String function, Expression argument) {
        return new Call(
                metadata.resolveBuiltinFunction(function, TypeDescriptorProvider.fromTypes(List.of(argument.type()))),
                List.of(argument));
    }
}
