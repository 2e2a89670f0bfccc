package dev.weft.sql.trino.plan;

import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.TableFunctionProcessorNode;

/**
 * Removes the function that has kept a source apart from the query around it while its ties were broken. From here on that
 * query's conditions can reach the tables, and the columns that it does not use can be pruned.
 */
record UnsealSources() implements PlanOptimizer {
    static final String SEAL = "sealed_source";

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return PlanRewrite.bottomUp(
                plan,
                node -> node instanceof TableFunctionProcessorNode function
                                && function.getName().equals(SEAL)
                        ? new ProjectNode(
                                function.getId(),
                                function.getSource().orElseThrow(),
                                Assignments.identity(function.getOutputSymbols()))
                        : node);
    }
}
