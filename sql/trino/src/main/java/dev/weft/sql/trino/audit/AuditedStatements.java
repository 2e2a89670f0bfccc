package dev.weft.sql.trino.audit;

import com.google.inject.Inject;
import com.google.inject.Injector;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Deadline;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.tables.audit.Audit;
import dev.weft.sql.tables.audit.AuditEvent;
import dev.weft.sql.tables.audit.AuditStream;
import dev.weft.sql.tables.audit.InnerReads;
import dev.weft.sql.tables.connector.scope.WriteOutcomes;
import dev.weft.sql.tables.connector.scope.WriteOutcomes.Outcome;
import dev.weft.sql.trino.command.Commands;
import io.airlift.json.JsonCodec;
import io.airlift.node.NodeInfo;
import io.trino.cost.StatsAndCosts;
import io.trino.event.QueryMonitor;
import io.trino.event.QueryMonitorConfig;
import io.trino.eventlistener.EventListenerManager;
import io.trino.execution.ExecutionFailureInfo;
import io.trino.execution.QueryInfo;
import io.trino.execution.StagesInfo;
import io.trino.metadata.FunctionManager;
import io.trino.metadata.Metadata;
import io.trino.metadata.SessionPropertyManager;
import io.trino.operator.OperatorStats;
import io.trino.server.BasicQueryInfo;
import io.trino.spi.ErrorCode;
import io.trino.spi.NodeVersion;
import io.trino.spi.QueryId;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.eventlistener.TableInfo;
import io.trino.spi.resourcegroups.QueryType;
import jakarta.annotation.PreDestroy;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Records each client's statement when it ends, and also while it runs if that takes long, since its gateway may not
 * live to see the end. An event listener would do, but for each statement Trino would then print the plan twice.
 */
public final class AuditedStatements extends QueryMonitor {
    private static final Duration LONG = Duration.ofSeconds(1);
    private static final String PREPARED_AS = "\n-- prepared as: ";
    private static final Set<QueryType> READING = Set.of(QueryType.SELECT, QueryType.EXPLAIN, QueryType.DESCRIBE);

    /**
     * The errors whose messages are recorded, because the gateway wrote them. Any other message may quote a row or a
     * password.
     */
    private static final Set<ErrorCode> REFUSALS = Set.of(
            StandardErrorCode.PERMISSION_DENIED.toErrorCode(),
            StandardErrorCode.QUERY_QUEUE_FULL.toErrorCode(),
            StandardErrorCode.QUERY_REJECTED.toErrorCode());

    private record Running(BasicQueryInfo query, Deadline longFrom) {}

    private final Audit audit;
    private final Commands commands;
    private final WriteOutcomes writes;
    private final Map<QueryId, Running> unrecorded = new ConcurrentHashMap<>();
    /** The statements that are running, and have begun no commit. */
    private final Map<String, BasicQueryInfo> uncommitted = new ConcurrentHashMap<>();

    private final BackgroundLoop loop;

    @Inject
    AuditedStatements(Audit audit, Commands commands, WriteOutcomes writes, Injector trino) {
        super(
                JsonCodec.jsonCodec(StagesInfo.class),
                JsonCodec.jsonCodec(OperatorStats.class),
                JsonCodec.jsonCodec(ExecutionFailureInfo.class),
                JsonCodec.jsonCodec(StatsAndCosts.class),
                trino.getInstance(EventListenerManager.class),
                trino.getInstance(NodeInfo.class),
                trino.getInstance(NodeVersion.class),
                trino.getInstance(SessionPropertyManager.class),
                trino.getInstance(Metadata.class),
                trino.getInstance(FunctionManager.class),
                trino.getInstance(QueryMonitorConfig.class));
        this.audit = audit;
        this.commands = commands;
        this.writes = writes;
        loop = BackgroundLoop.start("audit-statements", () -> LONG, this::recordLongOnes);
        commands.reportTo(this::recordNested);
        writes.reportCommitsTo(this::noteCommit);
    }

    @PreDestroy
    public void stop() {
        loop.close();
    }

    @Override
    public void queryCreatedEvent(BasicQueryInfo query) {
        if (!query.getState().isDone()) {
            unrecorded.put(query.getQueryId(), new Running(query, Deadline.after(LONG)));
            uncommitted.put(query.getQueryId().id(), query);
        }
    }

    @Override
    public void queryImmediateFailureEvent(BasicQueryInfo query, ExecutionFailureInfo failure) {
        recordEnd(query, Optional.of(failure), null);
    }

    @Override
    public void queryCompletedEvent(QueryInfo query) {

        recordEnd(
                new BasicQueryInfo(query),
                Optional.ofNullable(query.getFailureInfo()),
                uses(Stream.concat(
                                namesOf(query.getReferencedTables()).stream(),
                                InnerReads.take(query.getQueryId().id()).stream())
                        .distinct()
                        .toList()));
    }

    /** Records a statement that was answered without a query. */
    public void recordAnswered(BasicQueryInfo statement, List<String> tables) {
        lineOf(statement, false, "finished", uses(tables)).ifPresent(audit::record);
    }

    public static List<String> namesOf(List<TableInfo> tables) {
        return tables.stream()
                .map(table -> String.join(".", table.getCatalog(), table.getSchema(), table.getTable()))
                .distinct()
                .toList();
    }

    private static String uses(List<String> tables) {
        return tables.isEmpty() ? null : "Uses " + String.join(", ", tables);
    }

    /** The statement's end waits for this, so that its last line cannot come first. */
    private void noteCommit(String queryId) {
        uncommitted.computeIfPresent(queryId, (_, query) -> {
            lineOf(query, false, "unknown", "Its commit had begun when its gateway ended")
                    .ifPresent(audit::recordIfCutShort);
            return null;
        });
    }

    private void recordLongOnes() {
        unrecorded.forEach((id, running) -> {
            if (running.longFrom().passed() && unrecorded.remove(id) != null) {
                lineOf(running.query(), false, "running", null).ifPresent(audit::record);
            }
        });
    }

    /** A statement can compute the text of a command, or find it in a view, so its own text need not show what it does. */
    private void recordNested(BasicQueryInfo query, Commands.Call call) {
        if (call.sql().equals(AuditedText.executedBy(query.getQuery()))) {
            return;
        }
        query.getSession().getRemoteUserAddress().ifPresent(address -> {
            AuditStream stream = AuditedText.beginsWith(call.sql(), "SHOW") ? AuditStream.QUERIES : AuditStream.CHANGES;
            audit.record(AuditEvent.of(stream, query.getSession().getUser(), address)
                    .withStatement(
                            query.getQueryId().toString(), textOf(AuditedText.ofParsed(call.sql()), Optional.empty()))
                    .withOutcome("called", "In the schema " + call.schema()));
        });
    }

    /** A statement that its client cancels, or leaves, fails in the engine even if its write has been committed. */
    private void recordEnd(BasicQueryInfo query, Optional<ExecutionFailureInfo> failure, String detail) {
        unrecorded.remove(query.getQueryId());
        uncommitted.remove(query.getQueryId().id());
        ErrorCode code = failure.map(ExecutionFailureInfo::errorCode).orElse(null);
        String id = query.getQueryId().id();
        Outcome written = code == null ? Outcome.NOTHING : writes.ruleOutCommit(id);
        if (code == null) {
            record(query, false, failure.isEmpty() ? "finished" : "failed", detail);
        } else if (written == Outcome.UNKNOWN) {
            record(query, false, "unknown", "Its commit had begun when it ended with " + code.getName());
        } else if (written == Outcome.COMMITTED) {
            String outcome = writes.isOwnError(id, code.getName()) ? "failed" : "finished";
            record(query, false, outcome, "It had committed when it ended with " + code.getName());
        } else if (REFUSALS.contains(code)) {
            record(query, true, "refused", failure.get().message());
        } else {
            record(query, false, "failed", code.getName());
        }
    }

    private void record(BasicQueryInfo query, boolean refused, String outcome, String detail) {
        lineOf(query, refused, outcome, detail).ifPresent(audit::recordLast);
    }

    private Optional<AuditEvent> lineOf(BasicQueryInfo query, boolean refused, String outcome, String detail) {
        // The system's own queries come from no address.
        return query.getSession().getRemoteUserAddress().map(address -> {
            String sent = query.getQuery();
            String executed = query.getPreparedQuery().orElseGet(() -> AuditedText.executedBy(sent));
            boolean inert = query.getQueryType().isEmpty() || AuditedText.beginsWith(sent, "PREPARE");
            UnaryOperator<String> concealed = inert ? AuditedText::ofInert : AuditedText::ofParsed;
            String text = textOf(concealed.apply(sent), query.getPreparedQuery().map(concealed));
            AuditStream stream = inert || onlyReads(query, executed) ? AuditStream.QUERIES : AuditStream.CHANGES;
            return AuditEvent.of(
                            refused ? AuditStream.REFUSALS : stream,
                            query.getSession().getUser(),
                            address)
                    .withStatement(query.getQueryId().toString(), text)
                    .withOutcome(outcome, detail);
        });
    }

    /**
     * The text to record for a statement. If it is too long for the log, the beginning of what was executed is kept,
     * whatever surrounds it.
     */
    private static String textOf(String sent, Optional<String> prepared) {
        String whole = sent + prepared.map(PREPARED_AS::concat).orElse("");
        if (whole.length() <= AuditEvent.STATEMENT_LENGTH_MAX) {
            return whole;
        }
        String bare = AuditedText.withoutPadding(sent);
        return prepared.map(text -> AuditEvent.shorten(bare, AuditEvent.STATEMENT_LENGTH_MAX / 4)
                        + PREPARED_AS
                        + AuditedText.withoutPadding(text))
                .orElse(bare);
    }

    /**
     * Whether the statement changes nothing. Trino's own type does not tell, since to Trino a command that returns rows
     * is a query.
     */
    private boolean onlyReads(BasicQueryInfo query, String text) {
        boolean command =
                commands.recognises(text) || text.toLowerCase(Locale.ROOT).contains(Command.ROUTINE);
        return command
                ? AuditedText.beginsWith(text, "SHOW")
                : READING.contains(query.getQueryType().orElseThrow());
    }
}
