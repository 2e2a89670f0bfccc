package dev.weft.sql.trino.shortcut.share;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.inject.Inject;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.SenderMark;
import dev.weft.sql.trino.admission.Admission;
import dev.weft.sql.trino.guard.ListenerSettings;
import dev.weft.sql.trino.shortcut.statement.Answer;
import dev.weft.sql.trino.shortcut.statement.Asker;
import dev.weft.sql.trino.shortcut.statement.Basis;
import dev.weft.sql.trino.shortcut.statement.BriefWork;
import dev.weft.sql.trino.shortcut.statement.Drafts;
import dev.weft.sql.trino.shortcut.statement.HeldAnswers;
import dev.weft.sql.trino.shortcut.statement.QueryText;
import io.trino.client.QueryResults;
import io.trino.execution.QueryState;
import io.trino.spi.QueryId;
import io.trino.spi.StandardErrorCode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The results that equal statements share. A statement gets one only if all that it rests on holds in a linearizable snapshot that
 * was taken after the statement arrived, and if its own sender can make a draft of it from that snapshot.
 *
 * <p>Nobody depends on the first asker. If that one fails for a reason of its own, leaves or dawdles, one of those who wait
 * becomes a query too, and whichever ends first answers the rest.
 */
public final class SharedAnswers {
    private static final Duration KEPT_WHEN_IDLE = Duration.ofHours(1);

    /** The failures that tell nothing of what would become of another's statement. */
    private static final Set<String> PERSONAL = Stream.of(
                    StandardErrorCode.USER_CANCELED,
                    StandardErrorCode.ABANDONED_QUERY,
                    StandardErrorCode.ADMINISTRATIVELY_KILLED,
                    StandardErrorCode.PERMISSION_DENIED,
                    StandardErrorCode.QUERY_QUEUE_FULL)
            .map(Enum::name)
            .collect(Collectors.toUnmodifiableSet());

    private record Finished(Basis basis, Answer answer) {}

    private record Reader(HashCode question, String user) {}

    /** @param permitted whether its sender is known to have the rights, in that snapshot */
    private record Follower(Asker asker, HashCode question, Optional<Snapshot> snapshot, boolean permitted) {
        boolean mayFit(Basis basis) {
            return snapshot.isEmpty() || basis.holdsFor(asker.session(), snapshot.get());
        }
    }

    private final Catalog catalog;
    private final boolean rightsDiffer;
    private final Admission admission;
    private final Drafts drafts;
    private final BriefWork work;
    private final HeldAnswers held;
    private final Map<QueryId, Computation> byId = new ConcurrentHashMap<>();
    private final ListMultimap<HashCode, Computation> running = ArrayListMultimap.create();
    private final ListMultimap<HashCode, Follower> waiting = ArrayListMultimap.create();

    private final Cache<HashCode, Finished> finished = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(KEPT_WHEN_IDLE)
            .maximumWeight(Heap.BYTES / 64)
            .weigher((HashCode _, Finished result) -> result.basis.bytes() + (int) result.answer.bytes())
            .build();

    /** What each user's right to a statement was last found to rest on. */
    private final Cache<Reader, Basis> rights = CacheBuilder.newBuilder()
            .expireAfterAccess(KEPT_WHEN_IDLE)
            .maximumWeight(Heap.BYTES / 128)
            .weigher((Reader _, Basis basis) -> basis.bytes())
            .build();

    /** The statements that have lately turned out not to be worth waiting for. */
    private final Cache<HashCode, Boolean> unshared = CacheBuilder.newBuilder()
            .expireAfterWrite(Duration.ofMinutes(1))
            .maximumSize(1000)
            .build();

    @Inject
    SharedAnswers(
            ClusterNode node,
            ListenerSettings listeners,
            Admission admission,
            Drafts drafts,
            BriefWork work,
            HeldAnswers held) {
        this.catalog = node.catalog();
        this.rightsDiffer = listeners.passwords();
        this.admission = admission;
        this.drafts = drafts;
        this.work = work;
        this.held = held;
    }

    /** Sees to it that the statement is answered or becomes a query, now or later. It does not block. */
    public void take(Asker asker) {
        if (SharingProperty.allows(asker)) {
            place(new Follower(asker, questionOf(asker), Optional.empty(), false));
        } else {
            asker.becomeQuery();
        }
    }

    public boolean isComputing(QueryId id) {
        return byId.containsKey(id);
    }

    /** @param basis is empty if the query's rows cannot be shared */
    public synchronized void drafted(QueryId id, Optional<Basis> basis) {
        if (byId.get(id) instanceof Computation computation) {
            computation.basis = basis;
            if (basis.isEmpty()) {
                unshared.put(computation.question, true);
                end(computation);
            } else {
                review(computation.question);
            }
        }
    }

    /** Is shown each reply to a client, before it is sent. */
    public void replied(QueryId id, QueryResults reply) {
        if (byId.get(id) instanceof Computation computation) {
            // A client can ask twice at once. The rows are written outside the common lock.
            synchronized (computation) {
                rowsBefore(computation, reply)
                        .ifPresent(before -> keep(computation, before.plus(reply.getData()), reply));
            }
        }
    }

    /** Forgets a query that will send no more rows. */
    public synchronized void abandon(QueryId id) {
        if (byId.get(id) instanceof Computation computation) {
            end(computation);
        }
    }

    /** Must be called ten times a second. */
    public synchronized void sweep() {
        waiting.values().removeIf(follower -> follower.asker.outcome().isDone());
        for (Computation computation : List.copyOf(running.values())) {
            boolean wasWorthIt = computation.isWorthWaitingFor();
            computation.passRound(admission.isHeldUpByItsUser(computation.asker.id()));
            if (wasWorthIt && !computation.isWorthWaitingFor()) {
                review(computation.question);
            }
        }
        for (Follower follower : waiting.values()) {
            awaitedBy(follower).forEach(computation -> admission.follows(follower.asker.id(), computation.asker.id()));
        }
        finished.cleanUp();
        rights.cleanUp();
    }

    private synchronized void place(Follower follower) {
        Asker asker = follower.asker;
        if (asker.outcome().isDone() || unshared.getIfPresent(follower.question) != null) {
            asker.becomeQuery();
            return;
        }
        Optional<Finished> result = Optional.ofNullable(finished.getIfPresent(follower.question))
                .filter(found -> follower.mayFit(found.basis));
        // Nothing holds up the user who must be able to end the statements of others.
        List<Computation> awaited =
                asker.user().equals(Accounts.ADMIN) ? ofAdmin(awaitedBy(follower)) : awaitedBy(follower);
        if (result.isEmpty() && awaited.isEmpty()) {
            var computation = new Computation(asker, follower.question);
            running.put(follower.question, computation);
            byId.put(asker.id(), computation);
            asker.becomeQuery();
        } else if (!follower.permitted
                && (result.isPresent() || awaited.stream().anyMatch(each -> each.basis.isPresent()))) {
            work.submitInTurn(asker, () -> place(checked(follower)));
        } else if (result.isPresent()) {
            asker.answer(result.get().answer);
        } else {
            waiting.put(follower.question, follower);
            asker.keepWaiting();
        }
    }

    private List<Computation> awaitedBy(Follower follower) {
        return running.get(follower.question).stream()
                .filter(each -> each.isWorthWaitingFor()
                        && each.basis.map(follower::mayFit).orElse(true))
                .toList();
    }

    private static List<Computation> ofAdmin(List<Computation> computations) {
        return computations.stream()
                .filter(each -> each.asker.user().equals(Accounts.ADMIN))
                .toList();
    }

    /** Takes a follower's snapshot, or if it has one that fits, checks its rights there. Throws if it lacks one. */
    private Follower checked(Follower follower) {
        Asker asker = follower.asker;
        var reader = new Reader(follower.question, asker.user());
        if (follower.snapshot.isEmpty()) {
            Snapshot snapshot = catalog.snapshot();
            SenderMark.requireNoNamesake(
                    snapshot, asker.user(), asker.session().getIdentity().getExtraCredentials());
            boolean permitted = !rightsDiffer
                    || (rights.getIfPresent(reader) instanceof Basis known
                            && known.holdsFor(asker.session(), snapshot));
            return new Follower(asker, follower.question, Optional.of(snapshot), permitted);
        }
        rights.put(reader, drafts.inTransaction(asker.session(), session -> {
            drafts.scopeOf(session).readAt(follower.snapshot.orElseThrow());
            return drafts.basisOf(
                            session,
                            asker.text(),
                            drafts.draft(session, asker.text().sent()))
                    .orElseThrow();
        }));
        return new Follower(asker, follower.question, follower.snapshot, true);
    }

    /** The rows to which those of a reply are to be added, if they are. */
    private synchronized Optional<Answer> rowsBefore(Computation computation, QueryResults reply) {
        if (!isComputing(computation.asker.id()) || !computation.isNews(reply)) {
            return Optional.empty();
        }
        if (reply.getError() != null) {
            if (!PERSONAL.contains(reply.getError().getErrorName())) {
                // Each gets an error of its own, since not all may see the same one, and they need not take turns for
                // it.
                waiting.removeAll(computation.question).forEach(follower -> follower.asker.becomeQuery());
            }
            end(computation);
            return Optional.empty();
        }
        var columns = reply.getColumns();
        return columns == null
                ? Optional.empty()
                : computation.rows.or(() -> computation.basis.map(
                        basis -> Answer.withoutRows(columns, basis.tables(), Answer.Effort.NONE)));
    }

    private synchronized void keep(Computation computation, Optional<Answer> rows, QueryResults reply) {
        if (!isComputing(computation.asker.id())) {
            return;
        }
        computation.rows.ifPresent(held::release);
        computation.rows = rows.filter(held::hold);
        if (computation.rows.isEmpty() || !reply.getWarnings().isEmpty()) {
            unshared.put(computation.question, true);
            end(computation);
        } else if (reply.getNextUri() == null) {
            if (reply.getStats().getState().equals(QueryState.FINISHED.name())) {
                finished.put(
                        computation.question, new Finished(computation.basis.orElseThrow(), computation.rows.get()));
            }
            end(computation);
        }
    }

    private void end(Computation computation) {
        byId.remove(computation.asker.id());
        running.remove(computation.question, computation);
        computation.rows.ifPresent(held::release);
        review(computation.question);
    }

    /** Those go first whose users have no such query yet, or one user could hold up the rest with one statement after another. */
    private void review(HashCode question) {
        Set<String> computing =
                running.get(question).stream().map(each -> each.asker.user()).collect(Collectors.toSet());
        waiting.removeAll(question).stream()
                .sorted(Comparator.comparing(follower -> computing.contains(follower.asker.user())))
                .forEachOrdered(this::place);
    }

    private static HashCode questionOf(Asker asker) {
        QueryText text = asker.text();
        Hasher hasher = Hashing.sha256().newHasher();
        for (List<String> texts :
                List.of(asker.settings(), text.shape(), Lists.transform(text.literals(), text::written))) {
            hasher.putInt(texts.size());
            texts.forEach(each -> hasher.putInt(each.length()).putString(each, StandardCharsets.UTF_8));
        }
        return hasher.hash();
    }
}
