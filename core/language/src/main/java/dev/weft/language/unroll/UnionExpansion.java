package dev.weft.language.unroll;

import dev.weft.language.Cancellation;
import dev.weft.language.template.BlockQuery;
import dev.weft.language.template.FromItem;
import java.util.function.Consumer;

/** Runs through the unions of a query. A query without unions has one pass. */
final class UnionExpansion {
    private UnionExpansion() {}

    /** Sets the loops' variables for each pass that the filters let through, in ascending order. */
    static void forEach(BlockQuery query, int[] variables, UnrollBudget budget, Runnable pass) {
        loop(query, 0, variables, budget, pass);
    }

    /** Visits the references of every pass, subqueries included, with the variables set for it. */
    static void forEachReference(
            BlockQuery query, int[] variables, UnrollBudget budget, Consumer<FromItem.Reference> visitor) {
        forEach(query, variables, budget, () -> {
            for (FromItem source : query.sources()) {
                switch (source) {
                    case FromItem.Reference reference -> visitor.accept(reference);
                    case FromItem.Subquery(var inner) -> forEachReference(inner, variables, budget, visitor);
                    case FromItem.TableExpression(var inner) -> forEachReference(inner, variables, budget, visitor);
                    case FromItem.Branches(int variable, var queries) ->
                        forEachReference(queries.get(variables[variable]), variables, budget, visitor);
                    case FromItem.Batch _, FromItem.Generated _ -> {}
                }
            }
        });
    }

    private static void loop(BlockQuery query, int depth, int[] variables, UnrollBudget budget, Runnable pass) {
        Cancellation.pass();
        if (depth == query.loops().size()) {
            if (query.filters().stream().allMatch(filter -> filter.integer(variables) != 0)) {
                pass.run();
            }
            return;
        }
        BlockQuery.Loop loop = query.loops().get(depth);
        long from = loop.from().integer(variables);
        long to = loop.to().integer(variables);
        budget.spend(query.position(), (to - from + 1) * query.sources().size());
        for (long value = from; value <= to; value++) {
            variables[loop.variable()] = (int) value;
            loop(query, depth + 1, variables, budget, pass);
        }
    }
}
