package dev.weft.sql.trino.plan;

import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.sql.planner.SymbolAllocator;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.PlanNode;

/**
 * Gives the symbols that the optimizers make numbers of one length, so that their names sort in the order of their making.
 * {@link BreakTies} goes by those names, and whether {@code expr_99} is followed by {@code expr_100} would otherwise depend on how
 * many symbols the query around a source has taken.
 */
record NumberLaterSymbolsApart() implements PlanOptimizer {
    private static final int FIRST_NUMBER = 999_000_000;
    private static final PrivateField<Integer> NEXT_NUMBER = PrivateField.of(SymbolAllocator.class, "nextId");

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        NEXT_NUMBER.set(context.symbolAllocator(), FIRST_NUMBER);
        return plan;
    }
}
