package dev.weft.sql.trino.audit;

import com.google.inject.Inject;
import io.trino.Session;
import io.trino.dispatcher.DispatchExecutor;
import io.trino.dispatcher.FailedDispatchQuery;
import io.trino.dispatcher.FailedDispatchQueryFactory;
import io.trino.event.QueryMonitor;
import io.trino.execution.LocationFactory;
import io.trino.spi.NodeVersion;
import io.trino.spi.resourcegroups.ResourceGroupId;
import java.util.Optional;

/**
 * Makes the engine's record of a statement that could not be parsed or started. Nobody knows where a password or a key
 * stands in such a text, so the list of queries gets no more of it than the audit log does.
 */
public final class FailedStatements extends FailedDispatchQueryFactory {
    @Inject
    FailedStatements(QueryMonitor monitor, LocationFactory locations, DispatchExecutor executor, NodeVersion version) {
        super(monitor, locations, executor, version);
    }

    @Override
    public FailedDispatchQuery createFailedDispatchQuery(
            Session session,
            String query,
            Optional<String> prepared,
            Optional<ResourceGroupId> group,
            Throwable cause) {
        return super.createFailedDispatchQuery(
                session, AuditedText.ofInert(query), prepared.map(AuditedText::ofInert), group, cause);
    }
}
