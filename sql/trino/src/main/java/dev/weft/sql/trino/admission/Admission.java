package dev.weft.sql.trino.admission;

import static io.trino.spi.StandardErrorCode.ABANDONED_QUERY;
import static io.trino.spi.StandardErrorCode.QUERY_QUEUE_FULL;
import static io.trino.spi.StandardErrorCode.USER_CANCELED;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.sql.spi.statement.FairQueue;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.catalog.WeftError;
import io.trino.dispatcher.DispatchQuery;
import io.trino.execution.QueryState;
import io.trino.spi.QueryId;
import io.trino.spi.TrinoException;
import jakarta.annotation.PreDestroy;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;

/**
 * The one place where a gateway decides whether a client's statement may come in, and when it may run.
 *
 * <ol>
 *   <li>Before its text is read, it is {@link #open opened}, within limits on the number and bytes of open statements.
 *   <li>Its text chooses a {@link Lane}, where it waits without a thread, a snapshot or a plan. The {@link Pace} may make it wait
 *       although a slot is free.
 *   <li>It keeps its slot while it is parsed, planned and run, unless its plan sends it to a costlier lane.
 * </ol>
 *
 * Nothing that a client leaves undone can hold a slot of the cheap lanes for long, since a sweeper takes it back. Time is
 * counted in the sweeper's rounds, so that a pause of this node is not taken for a client's silence.
 */
public final class Admission {
    public static final int WAIT_MINUTES_MAX = 30;

    /**
     * The most open statements. Trino itself runs a thousand at most, and some of those must be left for {@code admin}
     * and for training.
     */
    private static final int OPEN_MAX = 700;

    private static final int OPEN_EACH_MAX = 100;

    /**
     * The limit on the bytes of texts and headers. Trino holds a text as up to two bytes a character, and copies it
     * while it arrives.
     */
    private static final long BYTES_MAX = Heap.BYTES / 20;

    /** Shorter statements are not counted in bytes, since their number bounds them. */
    private static final long SHORT_BYTES = 8 << 10;

    private static final Duration ROUND = Duration.ofMillis(100);
    private static final int ROUNDS_A_SECOND = 10;

    /**
     * After so many rounds a client counts as silent. One that is alive asks again at once, and each of its requests is
     * answered within a second.
     */
    private static final int SILENT_ROUNDS = 2 * ROUNDS_A_SECOND;

    private static final int ABANDONED_ROUNDS = 15 * ROUNDS_A_SECOND;

    /** The longest wait in the lane that a statement's text chose, including the time that it takes to parse. */
    private static final int WAITING_ROUNDS_MAX = 120 * ROUNDS_A_SECOND;

    /**
     * After so many rounds without a leader, nobody waits this long for a slot. Those who have one each wait for the catalog in
     * vain, and those waits would add up.
     */
    static final int OUTAGE_ROUNDS = 15 * ROUNDS_A_SECOND;

    /** A statement that has ended is remembered for as long as Trino keeps it, for its client to ask about. */
    private static final int REMEMBERED_ROUNDS = 10 * ROUNDS_A_SECOND;

    private static final String NO_MAJORITY =
            CatalogRetries.NO_MAJORITY + "; nothing was changed, and the statement can be retried";

    private final Map<Lane, FairQueue> lanes = new EnumMap<>(Lane.class);
    private final UserShares shares = new UserShares(System::nanoTime);
    private final Provider<StatementMemory> memory;
    private final Pace pace;
    private final Map<QueryId, OpenStatement> byId = new ConcurrentHashMap<>();
    private final Multiset<String> openByUser = HashMultiset.create();
    private final Multiset<String> bytesByUser = HashMultiset.create();
    private final LateReaders lateReaders = new LateReaders();
    private final LongAdder refusals = new LongAdder();
    private final Membership membership;
    private final Catalog catalog;
    private final BackgroundLoop sweeper;
    private final int cores;
    private int leaderlessRounds;
    private long rounds;

    @Inject
    Admission(ClusterNode node, Provider<StatementMemory> memory, Pace pace) {
        this.membership = node.membership();
        this.catalog = node.catalog();
        this.cores = node.self().cores();
        this.pace = pace;
        this.memory = memory;
        for (Lane lane : Lane.values()) {
            lanes.put(lane, new FairQueue(lane.limits.apply(cores, 0), Admission::isAdmin, System::nanoTime));
        }
        sweeper = BackgroundLoop.start(Thread.ofPlatform().daemon().name("admission"), () -> ROUND, this::sweep);
    }

    @PreDestroy
    public void close() {
        sweeper.closeAndWait(Duration.ofSeconds(5));
    }

    /** How many statements have been turned away for want of room. */
    public long refusals() {
        return refusals.sum();
    }

    /** How many statements are waiting in a lane. */
    public synchronized long waiting() {
        return byId.values().stream().filter(OpenStatement::waitsForSlot).count();
    }

    /** Whether a statement looks like a lookup, and comes from a user who has not sent many lately. */
    public synchronized boolean isWithinShare(QueryId id) {
        return find(id).filter(statement -> statement.withinShare).isPresent();
    }

    /** Whether a statement is within its user's share of lookups, whatever its text looks like. */
    public synchronized boolean takeShare(QueryId id) {
        return find(id).filter(
                        statement -> statement.withinShare || isAdmin(statement.user) || shares.take(statement.user, 1))
                .isPresent();
    }

    /** Whether a statement is open, and has been neither refused, cancelled nor abandoned. */
    public synchronized boolean isWanted(QueryId id) {
        return find(id).filter(statement -> !statement.ended && statement.verdict == null)
                .isPresent();
    }

    /** Whether a statement waits for its client to start it, or for a slot while its user has other tickets. */
    public synchronized boolean isHeldUpByItsUser(QueryId id) {
        return find(id).filter(statement -> !statement.submitted
                        || (statement.waitsForSlot()
                                && lanes.get(statement.lane).ticketsOf(statement.user) > 1))
                .isPresent();
    }

    /** Opens a short statement that only the {@link Bypass} will see, if there is room. */
    public synchronized boolean tryToOpen(String user, QueryId id) {
        if (openByUser.count(user) >= OPEN_EACH_MAX || openByUser.size() >= OPEN_MAX) {
            return false;
        }
        register(open(user, 0), id);
        return true;
    }

    /** Lets go of a statement that the {@link Bypass} is done with. */
    public synchronized void answered(QueryId id) {
        find(id).ifPresent(this::discard);
    }

    /** Frees the slot of a statement that will wait for a job. That may take hours, and goes on without this gateway. */
    public synchronized void leaveLane(QueryId id) {
        find(id).ifPresent(statement -> {
            statement.holdsUpAStop = false;
            leaveLane(statement);
        });
    }

    /** Whether a stop would break a statement, or the client of one that has ended may not have heard so. */
    synchronized boolean hasUnfinished() {
        return lateReaders.areDue()
                || byId.values().stream().anyMatch(statement -> statement.holdsUpAStop && !statement.ended);
    }

    /**
     * Waits for a scan's slot, for a statement that turns out to be as costly as a scan, though it has no plan to show
     * that.
     */
    public void awaitScanLane(QueryId id) {
        awaitLane(id, Lane.SCAN);
    }

    /** @param bytes the most that its text and headers can have */
    synchronized OpenStatement open(String user, long bytes) {
        long counted = bytes > SHORT_BYTES ? bytes : 0;
        if (openByUser.count(user) >= OPEN_EACH_MAX) {
            throw refusal("You have %d statements open on this gateway".formatted(OPEN_EACH_MAX));
        }
        if (counted > 0 && !hasBytesFor(user, counted)) {
            throw refusal("Too many long statements have just been sent");
        }
        if (openByUser.size() >= OPEN_MAX && !isAdmin(user) && !dropOneAbandoned()) {
            throw refusal("Too many statements are open on this gateway");
        }
        openByUser.add(user);
        bytesByUser.add(user, (int) counted);
        return new OpenStatement(user, counted);
    }

    /** Chooses a statement's lane once its text has been read. */
    void chooseLane(OpenStatement statement, String text, long bytes) {
        // The text may be long, so it is read outside the lock.
        chooseLane(statement, text, bytes, TextLane.of(text));
    }

    private synchronized void chooseLane(OpenStatement statement, String text, long bytes, Lane guess) {
        long counted = Math.min(statement.bytes, bytes > SHORT_BYTES ? bytes : 0);
        bytesByUser.remove(statement.user, (int) (statement.bytes - counted));
        statement.bytes = counted;
        if (guess == Lane.LOOKUP) {
            int lookups = TextLane.countsAsLookups(text);
            statement.withinShare = shares.take(statement.user, lookups) || isAdmin(statement.user);
            // A user beyond their share keeps one slot, so that they can always cancel what they have sent.
            if (statement.withinShare || (lookups == 1 && lanes.get(Lane.LOOKUP).ticketsOf(statement.user) == 0)) {
                statement.lane = Lane.LOOKUP;
            }
        }
    }

    synchronized boolean hasRoom(OpenStatement statement) {
        return lanes.get(statement.lane).hasRoomFor(statement.user);
    }

    /** Notes that a statement's client has asked for its results. */
    synchronized void asked(QueryId id) {
        find(id).ifPresent(statement -> statement.submitted = true);
    }

    synchronized void register(OpenStatement statement, QueryId id) {
        statement.id = id;
        byId.put(id, statement);
    }

    /** Forgets a statement of which the engine holds nothing. */
    synchronized void discard(OpenStatement statement) {
        end(statement);
        bytesByUser.remove(statement.user, (int) statement.bytes);
        statement.bytes = 0;
        if (statement.id != null) {
            byId.remove(statement.id);
        }
    }

    /**
     * Puts a statement in its lane. The result completes when the engine may take it up, or has a {@link #throwVerdict
     * verdict} to report. The system's own statements never wait.
     */
    synchronized CompletableFuture<?> submit(QueryId id) {
        return find(id).<CompletableFuture<?>>map(statement -> {
                    if (statement.verdict != null) {
                        return CompletableFuture.completedFuture(null);
                    }
                    return join(statement, statement.lane).turn().thenAccept(served -> {
                        if (!served && statement.verdict == null) {
                            statement.verdict = lineIsFull(statement.lane);
                        }
                    });
                })
                .orElseGet(() -> CompletableFuture.completedFuture(null));
    }

    /** Throws if the statement was refused, cancelled or abandoned before the engine knew it. */
    void throwVerdict(QueryId id) {
        OpenStatement statement = byId.get(id);
        if (statement != null && statement.verdict != null) {
            throw statement.verdict;
        }
    }

    /** Whether a statement has arrived, and the engine has not yet made a query of it. */
    boolean isYetToBeParsed(QueryId id) {
        return find(id).filter(statement -> statement.query.isEmpty()).isPresent();
    }

    /** Called once the engine has made a query of the statement. */
    void track(DispatchQuery query) {
        find(query.getQueryId()).ifPresent(statement -> {
            synchronized (this) {
                statement.query = Optional.of(query);
            }
            query.addStateChangeListener(state -> {
                if (state.isDone()) {
                    end(statement, state);
                }
            });
        });
    }

    private synchronized void end(OpenStatement statement, QueryState outcome) {
        if (outcome == QueryState.FINISHED && statement.holdsUpAStop && !statement.closed) {
            lateReaders.awaitReader(statement.id, statement.rowsSent);
        }
        end(statement);
    }

    /** Notes that a statement's client has been sent its last reply, or wants no more. */
    synchronized void closed(QueryId id) {
        find(id).ifPresent(statement -> statement.closed = true);
        lateReaders.sent(id);
    }

    void heardFrom(QueryId id) {
        find(id).ifPresent(statement -> statement.silentRounds = 0);
    }

    synchronized void replied(QueryId id, long rows) {
        find(id).ifPresent(statement -> statement.rowsSent += rows);
        lateReaders.replied(id, rows);
    }

    synchronized void cancel(QueryId id) {
        find(id).ifPresent(statement -> stop(statement, new TrinoException(USER_CANCELED, "Query was canceled")));
    }

    synchronized void cancelIfSentBy(String user, QueryId id) {
        if (find(id).filter(statement -> statement.user.equals(user)).isPresent()) {
            cancel(id);
        }
    }

    /** Moves a statement to a lane, if that is costlier than its own, and returns when it has a slot there. */
    void awaitLane(QueryId id, Lane lane) {
        FairQueue.Ticket ticket;
        synchronized (this) {
            OpenStatement statement = byId.get(id);
            if (statement == null || statement.ended || !lane.isCostlierThan(statement.lane)) {
                return;
            }
            ticket = join(statement, lane);
        }
        try {
            if (!ticket.turn().get(WAIT_MINUTES_MAX, TimeUnit.MINUTES)) {
                throwVerdict(id);
                throw lineIsFull(lane);
            }
        } catch (TimeoutException | ExecutionException e) {
            throw refusal("Waited %d minutes behind other %s".formatted(WAIT_MINUTES_MAX, lane.description));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The statement ended while it was waiting");
        }
    }

    /** Says that a statement waits for the answer of an equal one. While that one runs, this is no wait for a slot. */
    public synchronized void follows(QueryId follower, QueryId leader) {
        if (find(leader)
                .flatMap(statement -> statement.query)
                .filter(Admission::hasStarted)
                .isPresent()) {
            find(follower).ifPresent(statement -> statement.waitingRounds = 0);
        }
    }

    private FairQueue.Ticket join(OpenStatement statement, Lane lane) {
        leaveLane(statement);
        statement.lane = lane;
        statement.ticket = Optional.of(lanes.get(lane).join(statement.user));
        return statement.ticket.get();
    }

    private void leaveLane(OpenStatement statement) {
        statement.ticket.ifPresent(lanes.get(statement.lane)::leave);
        statement.ticket = Optional.empty();
    }

    private synchronized void end(OpenStatement statement) {
        leaveLane(statement);
        if (!statement.ended) {
            statement.ended = true;
            openByUser.remove(statement.user);
            if (statement.holdsUpAStop) {
                lateReaders.awaitDelivery();
            }
        }
    }

    private void stop(OpenStatement statement, TrinoException reason) {
        if (statement.query.isEmpty()) {
            statement.verdict = reason;
            leaveLane(statement);
        }
    }

    /**
     * Whether a user's statement fits in the limit on bytes. One statement always fits, and {@code admin} has a
     * separate allowance.
     */
    private boolean hasBytesFor(String user, long bytes) {
        int own = bytesByUser.count(user);
        return (own == 0 || own + bytes <= BYTES_MAX / 2) && (isAdmin(user) || bytesByUser.size() + bytes <= BYTES_MAX);
    }

    /** Makes room at the cost of the user who has left most open, if any client has left a statement unread. */
    private boolean dropOneAbandoned() {
        Optional<OpenStatement> victim = byId.values().stream()
                .filter(statement -> !statement.ended && statement.silentRounds >= SILENT_ROUNDS)
                .max(Comparator.<OpenStatement>comparingInt(statement -> openByUser.count(statement.user))
                        .thenComparingInt(statement -> statement.silentRounds));
        victim.ifPresent(this::abandon);
        return victim.isPresent();
    }

    private void abandon(OpenStatement statement) {
        var reason = new TrinoException(ABANDONED_QUERY, AbandonedQueryReaper.CLIENT_IS_SILENT);
        stop(statement, reason);
        end(statement);
        if (!statement.submitted) {
            memory.get().forget(statement.id);
            discard(statement);
        }
        statement.query.ifPresent(query -> Thread.startVirtualThread(() -> query.fail(reason)));
    }

    void sweep() {
        leaderlessRounds = membership.leader().isPresent() ? 0 : Math.min(leaderlessRounds + 1, OUTAGE_ROUNDS);
        if (catalog.isInLongOutage()) {
            // A leader whose witnesses are absent is as good as none.
            leaderlessRounds = OUTAGE_ROUNDS;
        }
        lateReaders.pass(ROUND);
        if (nextRound() % ROUNDS_A_SECOND == 0) {
            fitLanesToCluster();
        }
        for (OpenStatement statement : byId.values()) {
            // This is read outside the lock, because it takes the engine's lock.
            long cpuMillis = statement.silentRounds > ROUNDS_A_SECOND ? cpuMillisOf(statement) : -1;
            synchronized (this) {
                if (statement.ended) {
                    sweepEnded(statement);
                } else {
                    sweepOpen(statement, cpuMillis);
                }
            }
        }
        synchronized (this) {
            shares.forgetFullBuckets();
            // Every statement that its text does not show to be a lookup begins in this lane.
            lanes.get(Lane.LIGHT).pace(pace.gapNanos());
        }
    }

    private synchronized long nextRound() {
        return rounds++;
    }

    private void fitLanesToCluster() {
        int nodes = (int) membership.alive().stream().filter(Member::computes).count();
        synchronized (this) {
            lanes.forEach((lane, queue) -> queue.resize(lane.limits.apply(cores, nodes)));
        }
    }

    private void sweepOpen(OpenStatement statement, long cpuMillis) {
        statement.silentRounds++;
        statement.idleRounds = cpuMillis >= 0 && cpuMillis == statement.cpuMillis ? statement.idleRounds + 1 : 0;
        statement.cpuMillis = cpuMillis;
        if (statement.query.isEmpty() || statement.waitsForSlot()) {
            statement.waitingRounds++;
        }
        if (statement.query.isEmpty() && statement.silentRounds >= ABANDONED_ROUNDS) {
            abandon(statement);
        } else if (statement.query.isEmpty() && statement.waitingRounds == WAITING_ROUNDS_MAX) {
            stop(statement, refusal("Waited two minutes behind other " + statement.lane.description));
        } else if (statement.waitsForSlot() && Math.min(statement.waitingRounds, leaderlessRounds) >= OUTAGE_ROUNDS) {
            statement.verdict =
                    WeftError.CATALOG_UNAVAILABLE.withoutRestart(NO_MAJORITY + CatalogRetries.reasonOf(catalog), null);
            leaveLane(statement);
        } else {
            boolean waitsForItsClient = statement.idleRounds >= ROUNDS_A_SECOND
                    && statement.query.filter(Admission::hasStarted).isPresent();
            // A costlier statement holds memory while it waits, so it stays counted.
            if (waitsForItsClient && !statement.lane.isCostlierThan(Lane.LIGHT)) {
                leaveLane(statement);
            }
            statement.ticket.ifPresent(
                    ticket -> lanes.get(statement.lane).markOverdue(ticket, statement.lane.expected));
        }
    }

    /** A long text counts for as long as the engine keeps it, which is cut short when others need the room. */
    private void sweepEnded(OpenStatement statement) {
        if (statement.query.isEmpty()) {
            // The statement is still being parsed, and has yet to report its verdict.
            return;
        }
        if (++statement.endedRounds > REMEMBERED_ROUNDS && statement.bytes > 0 && bytesByUser.size() > BYTES_MAX / 8) {
            memory.get().forget(statement.id);
        }
        if (statement.bytes == 0 || !memory.get().isKept(statement.id)) {
            discard(statement);
        }
    }

    private long cpuMillisOf(OpenStatement statement) {
        Optional<DispatchQuery> query;
        synchronized (this) {
            query = statement.ticket.flatMap(_ -> statement.query);
        }
        return query.map(found -> found.getTotalCpuTime().toMillis()).orElse(0L);
    }

    private static boolean hasStarted(DispatchQuery query) {
        return query.getState().compareTo(QueryState.RUNNING) >= 0;
    }

    private Optional<OpenStatement> find(QueryId id) {
        return Optional.ofNullable(byId.get(id));
    }

    private static boolean isAdmin(String user) {
        return user.equals(Accounts.ADMIN);
    }

    TrinoException lineIsFull(Lane lane) {
        return refusal("Too many %s are waiting".formatted(lane.description));
    }

    private TrinoException refusal(String reason) {
        refusals.increment();
        return new TrinoException(QUERY_QUEUE_FULL, reason + "; nothing was changed, and the statement can be retried");
    }
}
