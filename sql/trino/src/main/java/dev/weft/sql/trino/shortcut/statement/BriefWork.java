package dev.weft.sql.trino.shortcut.statement;

import com.google.inject.Inject;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.membership.Membership;
import dev.weft.sql.preempt.Checkpoint;
import dev.weft.sql.preempt.Stops;
import dev.weft.sql.spi.statement.CpuAccount;
import dev.weft.sql.spi.statement.FairQueue;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.trino.admission.Admission;
import dev.weft.sql.trino.admission.SpareTime;
import dev.weft.sql.trino.admission.TokenBucketQuota;
import io.airlift.concurrent.SetThreadName;
import io.airlift.log.Logger;
import jakarta.annotation.PreDestroy;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * The threads on which the shortcuts work. Users share their slots as they do a lane's, and their time is charged to the clients'
 * quota. They bear the names of planning threads, and so are stopped like those when they fill the heap. If a piece of work fails,
 * finds no room or takes long, its statement becomes an ordinary query.
 */
public final class BriefWork {
    private static final Logger LOG = Logger.get(BriefWork.class);
    private static final Duration EXPECTED = Duration.ofMillis(200);
    private static final int LINE = 1000;
    private static final ScopedValue<Boolean> UNDER_WAY = ScopedValue.newInstance();

    private final FairQueue slots;
    private final Admission admission;
    private final Membership membership;
    private final CpuAccount account;
    private final SpareTime spareTime;
    private final Set<Piece> running = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("shortcut-", 0).factory());

    private static final class Piece {
        final Thread thread = Thread.currentThread();
        final Deadline deadline = Deadline.after(TokenBucketQuota.FREE_PLANNING);
        final FairQueue.Ticket ticket;
        private boolean ended;

        Piece(FairQueue.Ticket ticket) {
            this.ticket = ticket;
        }

        synchronized void stopIfLate() {
            if (!ended && deadline.passed()) {
                thread.interrupt();
            }
        }

        synchronized void end() {
            ended = true;
            Thread.interrupted();
        }
    }

    @Inject
    BriefWork(ClusterNode node, Admission admission, TokenBucketQuota quota) {
        int cores = node.self().cores();
        this.admission = admission;
        this.membership = node.membership();
        this.account = quota.forOverhead();
        this.spareTime = new SpareTime(cores, quota::recoveryNanos, System::nanoTime);
        this.slots = new FairQueue(
                new FairQueue.Limits(4 + 2 * cores, 16, LINE, LINE), Accounts.ADMIN::equals, System::nanoTime);
    }

    @PreDestroy
    public void close() {
        threads.shutdownNow();
    }

    /** For a user who is beyond their share, the work gets only the time that the node can spare. */
    public void submitInTurn(Asker asker, Runnable work) {
        long waitNanos = admission.takeShare(asker.id()) ? 0 : spareTime.takeTurn();
        if (waitNanos == 0) {
            submit(asker, work);
        } else {
            CompletableFuture.delayedExecutor(waitNanos, TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(() -> submit(asker, work));
        }
    }

    private void submit(Asker asker, Runnable work) {
        FairQueue.Ticket ticket = slots.join(asker.user());
        var _ = ticket.turn()
                .thenAcceptAsync(
                        served -> {
                            if (served) {
                                run(asker, new Piece(ticket), work);
                            } else {
                                asker.becomeQuery();
                            }
                        },
                        threads);
    }

    /** Whether the current thread is one of these. */
    public static boolean isUnderWay() {
        return UNDER_WAY.isBound();
    }

    /** Must be called several times a second. */
    public void sweep() {
        for (Piece piece : running) {
            slots.markOverdue(piece.ticket, EXPECTED);
            piece.stopIfLate();
        }
    }

    private void run(Asker asker, Piece piece, Runnable work) {
        LongAdder spent = new LongAdder();
        CpuAccount own = cpuNanos -> {
            spent.add(cpuNanos);
            account.charge(cpuNanos);
        };
        running.add(piece);
        try (var _ = new SetThreadName("Query-" + asker.id())) {
            // Without a leader, a wait for the catalog here would only add to the query's own.
            if (asker.outcome().isDone() || membership.leader().isEmpty()) {
                asker.becomeQuery();
                return;
            }
            own.charging(() -> {
                // From its first checkpoint on, a thread is watched for loops that have none.
                Checkpoint.pass();
                ScopedValue.where(UNDER_WAY, true).run(work);
                return true;
            });
        } catch (RuntimeException | Error e) {
            LOG.debug(e, "No shortcut for %s", asker.id());
            asker.becomeQuery();
        } finally {
            running.remove(piece);
            piece.end();
            Stops.forget();
            spareTime.noteCost(spent.sum());
            slots.leave(piece.ticket);
        }
    }
}
