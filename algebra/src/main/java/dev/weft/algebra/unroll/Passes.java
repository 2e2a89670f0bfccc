package dev.weft.algebra.unroll;

import dev.weft.algebra.Checkpoint;
import dev.weft.algebra.template.BlockQuery;
import dev.weft.algebra.template.Source;
import java.util.function.Consumer;

/** Runs through the unions of a query. A query without unions has one pass. */
final class Passes {
    private Passes() {}

    /** Sets the loops' variables for each pass that the filters let through, in ascending order. */
    static void forEach(BlockQuery query, int[] variables, Budget budget, Runnable pass) {
        loop(query, 0, variables, budget, pass);
    }

    /** Visits the references of every pass, subqueries included, with the variables set for it. */
    static void forEachReference(BlockQuery query, int[] variables, Budget budget, Consumer<Source.Reference> visitor) {
        forEach(query, variables, budget, () -> {
            for (Source source : query.sources()) {
                switch (source) {
                    case Source.Reference reference -> visitor.accept(reference);
                    case Source.Subquery(var inner) -> forEachReference(inner, variables, budget, visitor);
                    case Source.Branches(int variable, var queries) ->
                        forEachReference(queries.get(variables[variable]), variables, budget, visitor);
                    case Source.Batch _, Source.Generated _ -> {}
                }
            }
        });
    }

    private static void loop(BlockQuery query, int depth, int[] variables, Budget budget, Runnable pass) {
        Checkpoint.pass();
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
