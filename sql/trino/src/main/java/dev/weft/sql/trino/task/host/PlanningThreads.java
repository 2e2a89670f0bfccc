package dev.weft.sql.trino.task.host;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.inject.Inject;
import com.google.inject.Singleton;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Deadline;
import dev.weft.sql.preempt.TurnRunner;
import dev.weft.sql.spi.statement.CpuAccount;
import dev.weft.sql.trino.admission.TokenBucketQuota;
import io.trino.execution.TaskId;
import io.trino.spi.QueryId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Takes planning and parsing off the virtual threads, which are never preempted, and on which the node also answers
 * heartbeats. The time is charged to the clients' quota, unless it is for the system's own task, but as a rule not held back: the debt holds back the tasks themselves.
 * Planning evaluates the rows of a {@code VALUES}, which can take for ever, so work that overruns gives up its place, and a
 * client's is then held to the quota.
 */
@Singleton
final class PlanningThreads {
    /** A call that is sent again waits for the first, without using a processor. */
    private static final Duration PLACE_TIME_MAX = Duration.ofSeconds(1);

    private final TurnRunner threads;

    /** It has cores of its own, since work that waits for the quota keeps its core, and training's scans must not wait with it. */
    private final TurnRunner held;

    private final TokenBucketQuota quota;
    private final Semaphore places;
    private final CpuAccount account;
    private final Cache<QueryId, Boolean> systemQueries =
            CacheBuilder.newBuilder().maximumSize(1000).build();

    @Inject
    PlanningThreads(ClusterNode node, TokenBucketQuota quota) {
        // Threads are few, because each runnable one gets as much of a core as training does.
        this.places = new Semaphore(4 + 4 * node.self().cores(), true);
        this.threads = new TurnRunner("task-work", node.self().cores(), () -> 0);
        this.held = new TurnRunner("task-work", node.self().cores(), quota::waitNanos);
        this.quota = quota;
        this.account = quota.forOverhead();
    }

    /** Says that the rest of the current work is a client's, which must keep to the quota if it goes on for long. */
    void holdToQuota() {
        held.takeOverAfter(TokenBucketQuota.FREE_PLANNING, quota::charge);
    }

    /** Says that a task, and all others of its query, are the system's own. */
    void exempt(TaskId task) {
        systemQueries.put(task.queryId(), true);
    }

    <T> T get(Supplier<T> work) {
        return get(account, work);
    }

    /** Work for a task, which may find out on the way that it is {@link #exempt}. */
    <T> T get(TaskId task, Supplier<T> work) {
        return get(
                cpuNanos -> {
                    if (systemQueries.getIfPresent(task.queryId()) == null) {
                        account.charge(cpuNanos);
                    } else {
                        quota.exempt(cpuNanos);
                    }
                },
                work);
    }

    private <T> T get(CpuAccount payer, Supplier<T> work) {
        if (!Thread.currentThread().isVirtual()) {
            return work.get();
        }
        CompletableFuture<T> result;
        places.acquireUninterruptibly();
        try {
            Deadline deadline = Deadline.after(PLACE_TIME_MAX);
            result = threads.run(payer::charge, work, () -> !deadline.passed());
        } finally {
            places.release();
        }
        try {
            return result.join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw e;
        }
    }
}
