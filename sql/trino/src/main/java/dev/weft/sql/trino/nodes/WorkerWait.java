package dev.weft.sql.trino.nodes;

import static io.trino.sql.planner.optimizations.PlanNodeSearcher.searchFrom;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.inject.Inject;
import dev.weft.sql.spi.table.SystemTables;
import io.airlift.concurrent.MoreFutures;
import io.airlift.units.Duration;
import io.trino.Session;
import io.trino.SystemSessionProperties;
import io.trino.execution.ClusterSizeMonitor;
import io.trino.execution.scheduler.NodeSchedulerConfig;
import io.trino.metadata.Metadata;
import io.trino.node.InternalNodeManager;
import io.trino.spi.TrinoException;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.TableScanNode;

/**
 * Holds a statement back while a dedicated gateway has no worker. Trino does that to every statement, before planning it.
 * Here it is a step of planning, so that a small query of the system tables can go ahead and tell which nodes are down.
 */
public final class WorkerWait extends ClusterSizeMonitor implements PlanOptimizer {
    private final Metadata metadata;

    @Inject
    WorkerWait(InternalNodeManager nodes, NodeSchedulerConfig config, Metadata metadata) {
        super(nodes, config);
        this.metadata = metadata;
    }

    @Override
    public synchronized ListenableFuture<Void> waitForMinimumWorkers(int count, Duration limit) {
        return Futures.immediateVoidFuture();
    }

    /** This is the first step, since planning a query of stored tables already reads from the workers' disks. */
    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        Session session = context.session();
        boolean readsOnlySystemTables = searchFrom(plan)
                .where(node -> node.getSources().isEmpty())
                .findAll()
                .stream()
                .allMatch(leaf -> leaf instanceof TableScanNode scan && isOfTheSystem(scan, session));
        if (!readsOnlySystemTables) {
            await(session);
        }
        return plan;
    }

    /** Returns when there is a worker, and throws if none has come within the session's limit. */
    public void await(Session session) {
        Duration limit = SystemSessionProperties.getRequiredWorkersMaxWait(session);
        ListenableFuture<Void> worker = super.waitForMinimumWorkers(1, limit);
        try {
            MoreFutures.getFutureValue(worker);
        } catch (TrinoException e) {
            throw new TrinoException(
                    e::getErrorCode,
                    "No worker has come up in %s; nothing was changed, and the statement can be retried"
                            .formatted(limit),
                    e);
        } finally {
            worker.cancel(true);
        }
    }

    private boolean isOfTheSystem(TableScanNode scan, Session session) {
        return metadata.getTableName(session, scan.getTable())
                .getSchemaTableName()
                .getSchemaName()
                .equals(SystemTables.SCHEMA);
    }
}
