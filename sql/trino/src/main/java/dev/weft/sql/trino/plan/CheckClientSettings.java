package dev.weft.sql.trino.plan;

import dev.weft.sql.spi.function.SettingsCheckingHandle;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.TableFunctionNode;

/** Tells each {@link SettingsCheckingHandle} which of the client's settings its input depends on. It changes nothing. */
record CheckClientSettings() implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return PlanRewrite.bottomUp(plan, node -> {
            if (node instanceof TableFunctionNode function
                    && function.getHandle().functionHandle() instanceof SettingsCheckingHandle handle) {
                handle.checkSettings(() -> SettingsOfColumns.of(
                        function.getSources().getFirst(),
                        function.getTableArgumentProperties().getFirst().requiredColumns(),
                        context.session().getTimeZoneKey()));
            }
            return node;
        });
    }
}
