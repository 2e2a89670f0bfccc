package dev.weft.sql.trino.plan;

import dev.weft.sql.spi.function.WarningHandle;
import io.trino.spi.TrinoWarning;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.TableFunctionNode;
import java.util.List;
import java.util.stream.Stream;

/** Gives a statement the warning of each {@link WarningHandle} in its plan. It changes nothing. */
public record FunctionWarnings() implements PlanOptimizer {
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        of(plan).forEach(context.warningCollector()::add);
        return plan;
    }

    public static List<TrinoWarning> of(PlanNode plan) {
        return PlanNodeSearcher.searchFrom(plan).whereIsInstanceOfAny(TableFunctionNode.class).findAll().stream()
                .flatMap(node -> ((TableFunctionNode) node).getHandle().functionHandle() instanceof WarningHandle handle
                        ? handle.warning().stream()
                        : Stream.<TrinoWarning>empty())
                .distinct()
                .toList();
    }
}
