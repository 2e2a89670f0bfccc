package dev.weft.sql.trino.admission;

import static io.airlift.units.DataSize.succinctBytes;
import static io.trino.spi.StandardErrorCode.CLUSTER_OUT_OF_MEMORY;
import static io.trino.spi.StandardErrorCode.QUERY_QUEUE_FULL;
import static io.trino.spi.StandardErrorCode.QUERY_TEXT_TOO_LARGE;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.language.Cancellation;
import dev.weft.sql.tables.accounts.Accounts;
import io.trino.Session;
import io.trino.dispatcher.DispatchManager;
import io.trino.execution.QueryPreparer;
import io.trino.execution.QueryPreparer.PreparedQuery;
import io.trino.spi.QueryId;
import io.trino.spi.TrinoException;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.StartTransaction;
import io.trino.sql.tree.Statement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Shares a part of the gateway's heap among clients' long statements. Trino counts none of the memory that parsing and
 * planning take, which is hundreds of times that of the text. One statement may need all of that part, so no user has a
 * fixed share. But whoever holds more than half must give way to another user who waits, and everyone gives way to {@code admin}.
 */
public final class LongStatements extends QueryPreparer {
    private static final long BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 3;
    private static final long SHORT_BYTES = 512 << 10;

    private static final long PATIENCE_NANOS = MINUTES.toNanos(1);
    private static final long RECHECK_MILLIS = 50;

    /** How long a statement waits before others must give way to it. */
    private static final long DEFERENCE_NANOS = SECONDS.toNanos(15);

    private record Share(String user, long bytes) {}

    private final Provider<DispatchManager> dispatcher;
    private final StatementMemory memory;
    private final Map<QueryId, Share> shares = new HashMap<>();
    private final AtomicLong systemBytes = new AtomicLong();
    private final Admission admission;
    private final OpenTransactions transactions;

    @Inject
    LongStatements(
            SqlParser parser,
            Admission admission,
            OpenTransactions transactions,
            Provider<DispatchManager> dispatcher,
            StatementMemory memory) {
        super(parser);
        this.admission = admission;
        this.transactions = transactions;
        this.dispatcher = dispatcher;
        this.memory = memory;
    }

    @Override
    public PreparedQuery prepareQuery(Session session, String text) {
        if (QueryOrigin.isSystem(session)) {
            return super.prepareQuery(session, text);
        }
        Runnable check = () -> admission.throwVerdict(session.getQueryId());
        check.run();
        long toParse = StatementSize.ofText(text);
        reserve(session, toParse);
        PreparedQuery prepared = Cancellation.during(check, () -> super.prepareQuery(session, text));
        Unloads.check(session, prepared.getStatement());
        if (prepared.getStatement() instanceof StartTransaction) {
            transactions.requireRoom(session.getUser());
        }
        long toPlan = StatementSize.ofTree(prepared.getStatement(), session);
        if (toPlan > toParse) {
            reserve(session, toPlan);
        }
        return prepared;
    }

    /**
     * Runs a statement's analysis, and enlarges its share if that outgrows it. It cannot wait for room, since it holds
     * memory by then.
     */
    public <T> T analyze(Session session, Statement statement, Supplier<T> analysis) {
        if (QueryOrigin.isSystem(session)) {
            requireWithinBudget(StatementSize.ofTree(statement, session));
            return analyzeForSystem(session, analysis);
        }
        return AnalysisSize.during(session, bytes -> enlarge(session, bytes), analysis);
    }

    /** A model's source is a user's text too. Those have a budget apart, so that no client's statement can hold up a job. */
    private <T> T analyzeForSystem(Session session, Supplier<T> analysis) {
        AtomicLong own = new AtomicLong();
        try {
            return AnalysisSize.during(
                    session,
                    bytes -> {
                        requireWithinBudget(bytes);
                        if (systemBytes.addAndGet(bytes - own.getAndSet(bytes)) > BUDGET_BYTES) {
                            throw noRoom();
                        }
                    },
                    analysis);
        } finally {
            systemBytes.addAndGet(-own.get());
        }
    }

    private synchronized void enlarge(Session session, long bytes) {
        QueryId query = session.getQueryId();
        requireWithinBudget(bytes);
        long held = bytesHeld();
        long own = shares.containsKey(query) ? shares.get(query).bytes() : 0;
        if (bytes > own) {
            if (held - own + bytes > BUDGET_BYTES) {
                throw noRoom();
            }
            shares.put(query, new Share(session.getUser(), bytes));
        }
    }

    private void reserve(Session session, long bytes) {
        requireWithinBudget(bytes);
        if (bytes > SHORT_BYTES) {
            awaitRoom(session, bytes);
        }
    }

    private static void requireWithinBudget(long bytes) {
        if (bytes > BUDGET_BYTES) {
            throw new TrinoException(
                    QUERY_TEXT_TOO_LARGE,
                    "Planning this statement would exceed the gateway's memory limit of %s; split it, or use weft load"
                            .formatted(succinctBytes(BUDGET_BYTES)));
        }
    }

    private static TrinoException noRoom() {
        return new TrinoException(
                QUERY_QUEUE_FULL,
                "Too many long statements are running; nothing was changed, and the statement can be retried");
    }

    private synchronized void awaitRoom(Session session, long bytes) {
        QueryId query = session.getQueryId();
        // Two that each waited for the other's share would wait in vain.
        shares.remove(query);
        long start = System.nanoTime();
        try {
            while (bytesHeld() + bytes > BUDGET_BYTES) {
                if (System.nanoTime() - start > PATIENCE_NANOS) {
                    throw noRoom();
                }
                if (System.nanoTime() - start > DEFERENCE_NANOS) {
                    takeRoomFor(session.getUser(), bytes);
                }
                admission.throwVerdict(query);
                wait(RECHECK_MILLIS);
            }
            shares.put(query, new Share(session.getUser(), bytes));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The statement ended while it was waiting");
        }
    }

    /** Fails the largest statement of the user who holds most, if that user must give way. */
    private void takeRoomFor(String user, long bytes) {
        Map<String, Long> heldByUser =
                shares.values().stream().collect(groupingBy(Share::user, summingLong(Share::bytes)));
        long heldMax =
                user.equals(Accounts.ADMIN) ? 0 : Math.max(BUDGET_BYTES / 2, heldByUser.getOrDefault(user, 0L) + bytes);
        shares.entrySet().stream()
                .filter(share -> !share.getValue().user().equals(Accounts.ADMIN)
                        && heldByUser.get(share.getValue().user()) > heldMax)
                .max(Map.Entry.comparingByValue(Comparator.<Share>comparingLong(share -> heldByUser.get(share.user()))
                        .thenComparingLong(Share::bytes)))
                .flatMap(share -> dispatcher.get().getQueryTracker().tryGetQuery(share.getKey()))
                .filter(victim -> !victim.isDone())
                .ifPresent(
                        victim -> Thread.startVirtualThread(
                                () -> victim.fail(
                                        new TrinoException(
                                                CLUSTER_OUT_OF_MEMORY,
                                                "The statement held more than your share of the memory for long statements, while another user waited"))));
    }

    private long bytesHeld() {
        shares.keySet().removeIf(this::letGo);
        return shares.values().stream().mapToLong(Share::bytes).sum();
    }

    /** The dispatcher knows a statement only from when it has been parsed, and until it is forgotten. */
    private boolean letGo(QueryId id) {
        return !admission.isYetToBeParsed(id)
                && dispatcher
                        .get()
                        .getQueryTracker()
                        .tryGetQuery(id)
                        .map(query -> query.isDone() && memory.clear(id))
                        .orElse(true);
    }
}
