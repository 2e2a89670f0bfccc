package dev.weft.sql.trino.task.host;

import com.google.common.base.Throwables;
import com.google.inject.Inject;
import com.google.inject.Singleton;
import dev.weft.cluster.ClusterNode;
import dev.weft.sql.spi.statement.CpuAccount;
import dev.weft.sql.trino.admission.TokenBucketQuota;
import io.airlift.concurrent.BoundedExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Takes planning and parsing off the virtual threads, which are never preempted, and on which the node also answers
 * heartbeats. The time is charged to the queries' quota but never held back: the debt holds back the tasks themselves.
 */
@Singleton
final class PlanningThreads {
    private final Executor threads;
    private final CpuAccount account;

    @Inject
    PlanningThreads(ClusterNode node, TokenBucketQuota quota) {
        // Threads are few, because each runnable one gets as much of a core as training does.
        this.threads = new BoundedExecutor(
                Executors.newCachedThreadPool(
                        Thread.ofPlatform().daemon().name("task-work-", 0).factory()),
                4 + 4 * node.self().cores());
        this.account = quota.forOverhead();
    }

    <T> T get(Supplier<T> work) {
        if (!Thread.currentThread().isVirtual()) {
            return work.get();
        }
        try {
            return CompletableFuture.supplyAsync(() -> account.charging(work), threads)
                    .join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw e;
        }
    }
}
