package dev.weft.sql.trino.shortcut;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.inject.Inject;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.catalog.CatalogReads;
import dev.weft.sql.tables.access.SignIn;
import dev.weft.sql.trino.admission.Admission;
import dev.weft.sql.trino.admission.Bypass;
import dev.weft.sql.trino.admission.StatementMemory;
import dev.weft.sql.trino.shortcut.direct.KeptPlans;
import dev.weft.sql.trino.shortcut.share.SharedAnswers;
import dev.weft.sql.trino.shortcut.statement.Answer;
import dev.weft.sql.trino.shortcut.statement.Asker;
import dev.weft.sql.trino.shortcut.statement.Basis;
import dev.weft.sql.trino.shortcut.statement.BriefWork;
import dev.weft.sql.trino.shortcut.statement.Drafts;
import dev.weft.sql.trino.shortcut.statement.HeldAnswers;
import dev.weft.sql.trino.shortcut.statement.QueryText;
import io.airlift.concurrent.MoreFutures;
import io.opentelemetry.api.trace.Span;
import io.trino.Session;
import io.trino.client.QueryResults;
import io.trino.execution.QueryIdGenerator;
import io.trino.execution.QueryStateMachine;
import io.trino.server.SessionContext;
import io.trino.server.SessionSupplier;
import io.trino.spi.QueryId;
import io.trino.spi.eventlistener.TableInfo;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.planner.plan.PlanNode;
import jakarta.annotation.PreDestroy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** Offers each query that a client posts to the shortcuts, and keeps track of it until its client has an answer or it has ended as a query. */
final class Shortcuts implements Bypass {
    private static final Duration ROUND = Duration.ofMillis(100);
    private static final int WAIT_MILLIS_MAX = 1000;

    /** A session's prepared statements are kept with it, in the list of recent statements. */
    private static final int PREPARED_CHARACTERS_MAX = 2 * QueryText.CHARACTERS_MAX;

    /** @param outcome is the asker's, unless there was no room for its answer to wait */
    private record Open(
            Asker asker, CompletableFuture<Optional<Answer>> outcome, AtomicReference<List<TableInfo>> tables) {}

    /** So many of the server's threads may wait for an answer. Any other client fetches its answer with a second request. */
    private final Semaphore waitingThreads = new Semaphore(48);

    private final QueryIdGenerator ids;
    private final SessionSupplier sessions;
    private final Admission admission;
    private final StatementMemory memory;
    private final Drafts drafts;
    private final BriefWork work;
    private final HeldAnswers held;
    private final KeptPlans plans;
    private final SharedAnswers shared;
    private final AnsweredStatements answered;
    private final BackgroundLoop sweeper;
    private final Map<QueryId, Open> open = new ConcurrentHashMap<>();

    /** The hashes of the texts and the outlines that a shortcut has lately taken up. */
    private final Cache<Integer, Boolean> familiar =
            CacheBuilder.newBuilder().maximumSize(4096).build();

    /** For clients whose reply was lost, and who ask again. */
    private final Cache<QueryId, Answer> fetched = CacheBuilder.newBuilder()
            .expireAfterWrite(Duration.ofMinutes(1))
            .concurrencyLevel(1)
            .maximumWeight(2 * Answer.BYTES_MAX)
            .<QueryId, Answer>weigher((_, answer) -> Math.toIntExact(answer.bytes()))
            .build();

    @Inject
    Shortcuts(
            SessionSupplier sessions,
            QueryIdGenerator ids,
            Admission admission,
            StatementMemory memory,
            Drafts drafts,
            BriefWork work,
            HeldAnswers held,
            KeptPlans plans,
            SharedAnswers shared,
            AnsweredStatements answered) {
        this.sessions = sessions;
        this.ids = ids;
        this.admission = admission;
        this.memory = memory;
        this.drafts = drafts;
        this.work = work;
        this.held = held;
        this.plans = plans;
        this.shared = shared;
        this.answered = answered;
        sweeper = BackgroundLoop.start("shortcuts", () -> ROUND, this::sweep);
    }

    @PreDestroy
    public void close() {
        sweeper.close();
    }

    /** Takes up a statement that has just been posted, and waits a moment for its outcome. Returns its session, if it was taken up. */
    Optional<Session> offer(QueryId id) {
        return memory.posted(id).flatMap(posted -> askerOf(id, posted)).map(asker -> {
            var statement = new Open(
                    asker,
                    asker.outcome().thenApply(answer -> answer.filter(held::hold)),
                    new AtomicReference<>(List.of()));
            open.put(id, statement);
            if (plans.isWorthTrying(asker)) {
                work.submitInTurn(
                        asker,
                        () -> plans.answer(asker, new CatalogReads())
                                .ifPresentOrElse(asker::answer, () -> shared.take(asker)));
            } else {
                shared.take(asker);
            }
            await(CompletableFuture.anyOf(statement.outcome, asker.waiting()));
            return asker.session();
        });
    }

    Session sessionLike(Session earlier) {
        return Session.builder(earlier)
                .setQueryId(ids.createNextQueryId())
                .setStart(Instant.now())
                .build();
    }

    /** Gives the short path a moment for a statement of which Trino knows nothing. */
    Optional<Answer> answerAtOnce(Session session, String sql, CatalogReads signIn) {
        return QueryText.of(
                        sql,
                        name -> Optional.ofNullable(
                                session.getPreparedStatements().get(name)))
                .map(text -> new Asker(session, text))
                .filter(asker -> waitingThreads.availablePermits() > 0
                        && plans.isWorthTrying(asker)
                        && admission.tryToOpen(asker.user(), asker.id()))
                .flatMap(asker -> {
                    try {
                        work.submitInTurn(
                                asker,
                                () -> plans.answer(asker, signIn).ifPresentOrElse(asker::answer, asker::becomeQuery));
                        await(asker.outcome());
                    } finally {
                        asker.becomeQuery();
                        admission.answered(asker.id());
                    }
                    Optional<Answer> answer = asker.outcome().join();
                    answer.ifPresent(found -> answered.add(asker, found));
                    return answer;
                });
    }

    private void await(CompletableFuture<?> news) {
        if (!news.isDone() && waitingThreads.tryAcquire()) {
            try {
                MoreFutures.tryGetFutureValue(news, WAIT_MILLIS_MAX, TimeUnit.MILLISECONDS);
            } finally {
                waitingThreads.release();
            }
        }
    }

    /** Takes the answer for the reply to the request that posted a statement, if it is there. No other request will follow then. */
    Optional<Answer> fetchAtOnce(QueryId id) {
        Optional<Answer> answer = answerOf(id);
        answer.ifPresent(_ -> {
            close(id);
            memory.forget(id);
        });
        return answer;
    }

    Optional<Answer> fetch(QueryId id) {
        Optional<Answer> answer = answerOf(id);
        answer.ifPresent(found -> {
            fetched.put(id, found);
            close(id);
        });
        return answer;
    }

    /** Is called before a client cancels a query or one of its stages. The query may yet succeed then, with only some of its rows. */
    void cancelling(QueryId id) {
        shared.abandon(id);
    }

    void replied(QueryId id, QueryResults reply) {
        shared.replied(id, reply);
        if (reply.getNextUri() == null) {
            close(id);
        }
    }

    @Override
    public boolean mayAnswer(String text) {
        return familiar.getIfPresent(text.hashCode()) != null
                || QueryText.of(text, _ -> Optional.of("SELECT"))
                        .map(found -> familiar.getIfPresent(found.outline().hashCode()))
                        .isPresent();
    }

    @Override
    public CompletableFuture<Boolean> answers(QueryId id) {
        return open.get(id) instanceof Open statement
                ? statement.outcome.thenApply(Optional::isPresent)
                : CompletableFuture.completedFuture(false);
    }

    @Override
    public boolean holdsAnswer(QueryId id) {
        return answerOf(id).isPresent();
    }

    @Override
    public Map<QueryId, QueryStateMachine> latest() {
        return answered.latest();
    }

    @Override
    public void analyzed(Session session, Analysis analysis) {
        queryOf(session).ifPresent(statement -> statement.tables.set(analysis.getReferencedTables()));
    }

    @Override
    public void drafted(Session session, PlanNode plan) {
        queryOf(session).ifPresent(statement -> {
            QueryText text = statement.asker.text();
            Optional<Basis> basis =
                    drafts.basisOf(session, text, new Drafts.Draft(plan, statement.tables.getAndSet(List.of())));
            shared.drafted(session.getQueryId(), basis);
            if (basis.isPresent() && shared.isComputing(session.getQueryId())) {
                familiar.put(text.sent().hashCode(), true);
            }
            if (basis.isPresent() && plans.learn(text, plan)) {
                familiar.put(text.outline().hashCode(), true);
            }
        });
    }

    /** A statement in a transaction has a snapshot of its own. One whose session is wrong is left to fail as a query. */
    private Optional<Asker> askerOf(QueryId id, StatementMemory.Posted posted) {
        SessionContext context = posted.context();
        if (context.getTransactionId().isPresent()
                || !SignIn.isConfirmed(context.getIdentity().getExtraCredentials())
                || !context.getIdentity().getCatalogRoles().isEmpty()
                || !context.getCatalogSessionProperties().isEmpty()
                || context.getQueryDataEncoding().isPresent()
                || context.getPreparedStatements().values().stream()
                                .mapToInt(String::length)
                                .sum()
                        > PREPARED_CHARACTERS_MAX) {
            return Optional.empty();
        }
        try {
            return QueryText.of(
                            posted.text(),
                            name -> Optional.ofNullable(
                                    context.getPreparedStatements().get(name)))
                    .map(text -> new Asker(sessions.createSession(id, Span.getInvalid(), context), text));
        } catch (RuntimeException _) {
            return Optional.empty();
        }
    }

    private Optional<Answer> answerOf(QueryId id) {
        return Optional.ofNullable(open.get(id))
                .flatMap(statement -> statement.outcome.getNow(Optional.empty()))
                .or(() -> Optional.ofNullable(fetched.getIfPresent(id)));
    }

    /** The statement of a session, if it has become a query. A shortcut's own drafts have the same id. */
    private Optional<Open> queryOf(Session session) {
        return Optional.ofNullable(open.get(session.getQueryId())).filter(_ -> !BriefWork.isUnderWay());
    }

    private void close(QueryId id) {
        if (open.remove(id) instanceof Open statement) {
            shared.abandon(id);
            var _ = statement.outcome.thenAccept(outcome -> outcome.ifPresent(answer -> {
                held.release(answer);
                admission.answered(id);
                answered.add(statement.asker, answer);
            }));
        }
    }

    private void sweep() {
        open.forEach((id, statement) -> {
            if (!admission.isWanted(id)) {
                // If it was cancelled or abandoned while it waited, a query reports that.
                statement.asker.becomeQuery();
                if (fetchAtOnce(id).isEmpty() && !(memory.isKept(id) && shared.isComputing(id))) {
                    close(id);
                }
            }
        });
        fetched.cleanUp();
        work.sweep();
        shared.sweep();
        plans.sweep();
    }
}
