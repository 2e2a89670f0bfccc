package dev.weft.sql.trino.task.placed;

import dev.weft.sql.trino.task.placed.Outbox.PendingUpdate;
import io.opentelemetry.api.trace.Span;
import io.trino.Session;
import io.trino.execution.TaskId;
import io.trino.server.DynamicFilterService;
import io.trino.server.TaskUpdateRequest;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.predicate.Domain;
import io.trino.sql.planner.PlanFragment;
import io.trino.sql.planner.plan.DynamicFilterId;
import io.trino.sql.planner.plan.PlanNodeId;
import java.util.Map;
import java.util.Optional;

/**
 * The facts about a task that never change.
 *
 * @param credentials what an Iceberg catalog has issued for reading or writing each table
 * @param summary false if the statement will show each operator's statistics
 */
record TaskAssignment(
        TaskId task,
        Session session,
        PlanFragment fragment,
        Map<PlanNodeId, ConnectorTableCredentials> credentials,
        boolean summary,
        DynamicFilterService filters) {
    TaskUpdateRequest request(PendingUpdate pending, boolean first) {
        return new TaskUpdateRequest(
                session.toSessionRepresentation(),
                session.getIdentity().getExtraCredentials(),
                Span.getInvalid(),
                first ? Optional.of(fragment.withoutEmbeddedJsonRepresentation()) : Optional.empty(),
                credentials,
                pending.splits(),
                pending.buffers(),
                pending.filters(),
                session.getExchangeEncryptionKey(),
                false);
    }

    /** Passes on the join keys that the task has found, for other tasks to skip rows by. */
    void collected(Map<DynamicFilterId, Domain> keys) {
        filters.addTaskDynamicFilters(task, keys);
    }
}
