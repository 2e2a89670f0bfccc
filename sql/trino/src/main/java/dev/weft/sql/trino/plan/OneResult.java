package dev.weft.sql.trino.plan;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;

import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.sql.trino.mend.UseMark;
import dev.weft.sql.trino.plan.RepeatedUses.Repeat;
import dev.weft.sql.trino.reuse.SharedResultHandle;
import dev.weft.sql.trino.reuse.SharedResults;
import io.trino.Session;
import io.trino.connector.system.GlobalSystemConnector;
import io.trino.dispatcher.DispatchManager;
import io.trino.metadata.Metadata;
import io.trino.spi.TrinoException;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.optimizations.PlanOptimizer.Context;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.PlanNodeId;
import io.trino.sql.planner.plan.ProjectNode;
import java.util.List;
import java.util.Map;

/**
 * Gives a {@code WITH} query or a view that a statement uses twice one result. If the query is {@linkplain Steadiness steady}, its
 * aggregates are made exact, and each use is optimized and run by itself. Otherwise its uses become {@link SharedUse}s.
 * {@link DrawForEachOuterRow} needs the marks of the uses too, so it runs before they are removed.
 */
public final class OneResult implements PlanOptimizer {
    private final Metadata metadata;
    private final Provider<DispatchManager> dispatcher;
    private final SharedResults shared;

    @Inject
    OneResult(Metadata metadata, Provider<DispatchManager> dispatcher, SharedResults shared) {
        this.metadata = metadata;
        this.dispatcher = dispatcher;
        this.shared = shared;
    }

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        PlanNode settled = PlanRewrite.bottomUp(plan, new Settling(RepeatedUses.in(plan), context)::settle);
        return PlanRewrite.bottomUp(
                new DrawForEachOuterRow(metadata).optimize(settled, context),
                node -> UseMark.at(node).isPresent() ? node.replaceChildren(List.of(UseMark.below(node))) : node);
    }

    /** Settles the innermost uses first. To the query around it, a use that has been settled is as good as a table. */
    private final class Settling {
        private final Map<PlanNodeId, Repeat> repeated;
        private final Context context;

        Settling(Map<PlanNodeId, Repeat> repeated, Context context) {
            this.repeated = repeated;
            this.context = context;
        }

        PlanNode settle(PlanNode node) {
            Repeat repeat = repeated.get(node.getId());
            if (repeat == null) {
                return node;
            }
            if (isSteady(UseMark.below(node))) {
                return node.replaceChildren(List.of(exact(node.getSources().getFirst())));
            }
            if (repeat.isCorrelated()) {
                throw new TrinoException(
                        NOT_SUPPORTED,
                        "A WITH query that is used twice cannot both refer to an outer query and depend on chance or on the order of rows, since it would have two results; move it out of the subquery");
            }
            Session session = context.session();
            // Asking for a catalog makes it a part of the statement's transaction, as that of a function must be.
            metadata.getCatalogHandle(session, GlobalSystemConnector.NAME);
            dispatcher.get().getQueryTracker().tryGetQuery(session.getQueryId()).ifPresent(shared::expect);
            return SharedUse.of((ProjectNode) node, new SharedResultHandle(repeat.number()), context);
        }

        private boolean isSteady(PlanNode node) {
            return repeated.containsKey(node.getId())
                    || Steadiness.isSteady(node) && node.getSources().stream().allMatch(this::isSteady);
        }

        private PlanNode exact(PlanNode node) {
            if (repeated.containsKey(node.getId()) || node.getSources().isEmpty()) {
                return node;
            }
            PlanNode rewritten = node.replaceChildren(
                    node.getSources().stream().map(this::exact).toList());
            return rewritten instanceof AggregationNode groups
                    ? new OrderAggregateResults(new Twins(metadata))
                            .rewrite(new MakeAggregatesExact(metadata).exact(groups), context)
                    : rewritten;
        }
    }
}
