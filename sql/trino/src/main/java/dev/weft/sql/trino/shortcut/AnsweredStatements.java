package dev.weft.sql.trino.shortcut;

import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.sql.trino.audit.AuditedStatements;
import dev.weft.sql.trino.shortcut.statement.Answer;
import dev.weft.sql.trino.shortcut.statement.Asker;
import io.trino.dispatcher.DispatchManager;
import io.trino.event.QueryMonitor;
import io.trino.exchange.ExchangeMetricsCollector;
import io.trino.execution.LocationFactory;
import io.trino.execution.QueryStateMachine;
import io.trino.execution.querystats.PlanOptimizersStatsCollector;
import io.trino.execution.warnings.WarningCollector;
import io.trino.metadata.Metadata;
import io.trino.security.AccessControl;
import io.trino.spi.NodeVersion;
import io.trino.spi.QueryId;
import io.trino.spi.resourcegroups.QueryType;
import io.trino.spi.resourcegroups.ResourceGroupId;
import io.trino.transaction.TransactionManager;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Enters each statement that a shortcut has answered in the audit log, in the counts of statements, and in the list of recent ones. */
final class AnsweredStatements {
    private static final int LISTED_MAX = 100;
    private static final ResourceGroupId GROUP = new ResourceGroupId("global");

    private final Function<Asker, QueryStateMachine> records;
    private final AuditedStatements audit;
    private final Provider<DispatchManager> dispatcher;
    private final LinkedHashMap<QueryId, QueryStateMachine> latest = new LinkedHashMap<>();

    @Inject
    AnsweredStatements(
            TransactionManager transactions,
            AccessControl accessControl,
            Metadata metadata,
            LocationFactory locations,
            ExchangeMetricsCollector exchanges,
            NodeVersion version,
            QueryMonitor monitor,
            Provider<DispatchManager> dispatcher) {
        this.audit = (AuditedStatements) monitor;
        this.dispatcher = dispatcher;
        this.records = asker -> QueryStateMachine.begin(
                Optional.empty(),
                asker.text().sent(),
                asker.text().prepared(),
                asker.session(),
                locations.createQueryLocation(asker.id()),
                GROUP,
                false,
                transactions,
                accessControl,
                Runnable::run,
                metadata,
                WarningCollector.NOOP,
                new PlanOptimizersStatsCollector(0),
                exchanges,
                Optional.of(QueryType.SELECT),
                false,
                Optional.empty(),
                version);
    }

    void add(Asker asker, Answer answer) {
        QueryStateMachine record = records.apply(asker);
        record.transitionToFinishing();
        record.resultsConsumed();
        audit.recordAnswered(record.getBasicQueryInfo(Optional.empty()), answer.tables());
        dispatcher.get().getStats().getCompletedQueries().update(1);
        synchronized (this) {
            latest.put(asker.id(), record);
            if (latest.size() > LISTED_MAX) {
                latest.pollFirstEntry();
            }
        }
    }

    synchronized Map<QueryId, QueryStateMachine> latest() {
        return Map.copyOf(latest);
    }
}
