package dev.weft.sql.trino.plan;

import io.trino.sql.planner.plan.PlanNode;
import java.util.List;
import java.util.function.UnaryOperator;

final class PlanRewrite {
    private PlanRewrite() {}

    /** Applies a rule to every node, after its sources. */
    static PlanNode bottomUp(PlanNode node, UnaryOperator<PlanNode> rule) {
        List<PlanNode> sources =
                node.getSources().stream().map(source -> bottomUp(source, rule)).toList();
        return rule.apply(sources.equals(node.getSources()) ? node : node.replaceChildren(sources));
    }
}
