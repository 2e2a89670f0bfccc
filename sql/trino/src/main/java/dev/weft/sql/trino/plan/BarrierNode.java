package dev.weft.sql.trino.plan;

import com.google.common.collect.Iterables;
import io.trino.cost.CostCalculatorUsingExchanges;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PropertyDerivations;
import io.trino.sql.planner.optimizations.StreamPropertyDerivations;
import io.trino.sql.planner.optimizations.UnaliasSymbolReferences;
import io.trino.sql.planner.plan.LimitNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.PlanNodeId;
import io.trino.sql.planner.plan.PlanVisitor;
import java.util.List;
import java.util.Set;

/**
 * The top of a view in a plan. It passes every row on. None of Trino's rules knows this kind of node, so none of them
 * moves any of the reader's expressions below it, where they would meet hidden rows. It is removed before the plan runs.
 */
final class BarrierNode extends PlanNode {
    /**
     * The parts of Trino that fail on a node they do not know. In place of a barrier they are shown a limit that limits
     * nothing, which has the same properties.
     */
    private static final Set<Class<?>> SHOWN_A_LIMIT = Set.of(
            UnaliasSymbolReferences.class,
            PropertyDerivations.class,
            StreamPropertyDerivations.class,
            CostCalculatorUsingExchanges.class);

    private final PlanNode source;

    BarrierNode(PlanNodeId id, PlanNode source) {
        super(id);
        this.source = source;
    }

    /** Turns the limit that a rewriting visitor was shown back into a barrier, and leaves other nodes alone. */
    static PlanNode restore(PlanNode node) {
        return node instanceof LimitNode limit && limit.isPartial() && limit.getCount() == Long.MAX_VALUE
                ? new BarrierNode(limit.getId(), limit.getSource())
                : node;
    }

    PlanNode source() {
        return source;
    }

    @Override
    public List<PlanNode> getSources() {
        return List.of(source);
    }

    @Override
    public List<Symbol> getOutputSymbols() {
        return source.getOutputSymbols();
    }

    @Override
    public PlanNode replaceChildren(List<PlanNode> children) {
        return new BarrierNode(getId(), Iterables.getOnlyElement(children));
    }

    @Override
    public <R, C> R accept(PlanVisitor<R, C> visitor, C context) {
        return SHOWN_A_LIMIT.contains(visitor.getClass().getNestHost())
                ? visitor.visitLimit(new LimitNode(getId(), source, Long.MAX_VALUE, true), context)
                : super.accept(visitor, context);
    }
}
