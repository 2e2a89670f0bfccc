package dev.weft.sql.trino.preempt;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.inject.Inject;
import com.google.inject.Injector;
import com.sun.management.ThreadMXBean;
import dev.weft.cluster.base.Heap;
import dev.weft.sql.preempt.BlindAllocation;
import dev.weft.sql.preempt.Checkpoint;
import dev.weft.sql.preempt.HotLoops;
import dev.weft.sql.trino.admission.QueryOrigin;
import dev.weft.sql.trino.admission.TokenBucketQuota;
import dev.weft.sql.trino.heap.HeapGuard;
import dev.weft.sql.trino.heap.SplitAllocation;
import io.trino.dispatcher.DispatchManager;
import io.trino.dispatcher.DispatchQuery;
import io.trino.execution.SqlTaskManager;
import io.trino.execution.TaskId;
import io.trino.spi.QueryId;
import io.trino.spi.TrinoException;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stops a thread that fills the heap, or that works on for a query which has ended, and holds a long planning to the quota. Trino does not interrupt the threads
 * that evaluate the arguments of a definition or the rows of a {@code VALUES}, but it names them after their query or task.
 */
public final class QueryInspector implements Checkpoint.Inspector {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Pattern NAME = Pattern.compile("(Query|Task)-(\\w+(?:\\.\\d+){0,3})-\\d+");

    /** How often a thread asks whether its query has ended. It stops only after the next time, so that it can wind the query up. */
    private static final long GRACE_NANOS = MILLISECONDS.toNanos(500);

    private static final long FAILING_MILLIS_MAX = 2000;

    private static final long HELD_NANOS_MAX = SECONDS.toNanos(30);
    private static final long NAP_NANOS_MAX = MILLISECONDS.toNanos(200);

    private static final Executor SOON =
            CompletableFuture.delayedExecutor(250, MILLISECONDS, Thread::startVirtualThread);

    /** A cold planner, or one that reads many manifests, may well compute for a second or two between checkpoints. */
    private static final long HEEDLESS_CPU_NANOS = SECONDS.toNanos(4);

    /** What a thread has done since it took its present name. */
    private final class Work {
        final Thread thread = Thread.currentThread();
        final String name = thread.getName();
        final long allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();
        final BlindAllocation blind = BlindAllocation.begin();
        volatile long askedCpuNanos = THREADS.getCurrentThreadCpuTime();
        long askedNanos = System.nanoTime();
        long chargedCpuNanos = THREADS.getCurrentThreadCpuTime() + TokenBucketQuota.FREE_PLANNING.toNanos();
        boolean ended;

        /** A thread that passes checkpoints asks about its query regularly, so one that computes and does not is in a hot loop. */
        void watch() {
            if (!thread.getName().equals(name) || !thread.isAlive()) {
                blind.close();
                return;
            }
            SOON.execute(this::watch);
            long heedlessNanos = THREADS.getThreadCpuTime(thread.threadId()) - askedCpuNanos;
            if (heedlessNanos > HEEDLESS_CPU_NANOS || heedlessNanos > 2 * GRACE_NANOS && isForNothing()) {
                HotLoops.switchOn("A planning has run long without a checkpoint");
            }
        }

        boolean isForNothing() {
            Matcher parts = NAME.matcher(name);
            return parts.matches()
                    && (parts.group(1).equals("Task")
                            ? hasEnded(TaskId.valueOf(parts.group(2)))
                            : hasEnded(parts.group(2)));
        }
    }

    private final ThreadLocal<Work> works = new ThreadLocal<>();
    private final HeapGuard heap;
    private final TokenBucketQuota cpuQuota;
    private final Injector trino;

    @Inject
    QueryInspector(HeapGuard heap, TokenBucketQuota cpuQuota, Injector trino) {
        this.heap = heap;
        this.cpuQuota = cpuQuota;
        this.trino = trino;
        heap.failPlanningBy(this::failOwn);
    }

    @Override
    public Optional<Runnable> inspect() {
        if (CpuLimit.isExceeded()) {
            return Optional.of(CpuLimit::stop);
        }
        String name = Thread.currentThread().getName();
        if (!name.startsWith("Query-") && !name.startsWith("Task-")) {
            return SplitAllocation.isInTurn() && Heap.isCrowded() ? Optional.of(heap::check) : Optional.empty();
        }
        if (works.get() == null || !works.get().name.equals(name)) {
            works.set(new Work());
            SOON.execute(works.get()::watch);
        }
        Work work = works.get();
        if (System.nanoTime() - work.askedNanos > GRACE_NANOS) {
            return Optional.of(() -> stopIfEnded(work));
        }
        long allocated = THREADS.getCurrentThreadAllocatedBytes() - work.allocatedBefore;
        return heap.isPlanningDue(allocated) ? Optional.of(() -> heap.checkPlanning(allocated)) : Optional.empty();
    }

    /** Another thread does it, since this one would pass checkpoints in the midst of it. */
    private void failOwn(TrinoException reason) {
        Matcher name = NAME.matcher(Thread.currentThread().getName());
        if (name.matches()) {
            Runnable fail = name.group(1).equals("Task")
                    ? () -> trino.getInstance(SqlTaskManager.class).failTask(TaskId.valueOf(name.group(2)), reason)
                    : () -> queryOf(name.group(2)).ifPresent(query -> query.fail(reason));
            CompletableFuture.runAsync(fail, Thread::startVirtualThread)
                    .completeOnTimeout(null, FAILING_MILLIS_MAX, MILLISECONDS)
                    .join();
        }
    }

    /** Charges a long planning of a client's statement to the quota, and waits until that allows more. */
    private void keepToQuota(Work work) {
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        Matcher name = NAME.matcher(work.name);
        if (cpuNanos > work.chargedCpuNanos
                && name.matches()
                && name.group(1).equals("Query")
                && queryOf(name.group(2))
                        .filter(query -> !QueryOrigin.isSystem(query.getSession()))
                        .isPresent()) {
            cpuQuota.charge(cpuNanos - work.chargedCpuNanos);
            work.chargedCpuNanos = cpuNanos;
            long start = System.nanoTime();
            while (cpuQuota.waitNanos() > 0
                    && System.nanoTime() - start < HELD_NANOS_MAX
                    && !work.thread.isInterrupted()
                    && !hasEnded(name.group(2))) {
                LockSupport.parkNanos(Math.min(cpuQuota.waitNanos(), NAP_NANOS_MAX));
            }
        }
    }

    /** Once it has thrown, it throws at each call, since the engine takes some failures for a reason to try another way. */
    private void stopIfEnded(Work work) {
        if (work.ended) {
            throw new CancellationException("The query has ended");
        }
        keepToQuota(work);
        work.askedNanos = System.nanoTime();
        work.askedCpuNanos = THREADS.getCurrentThreadCpuTime();
        work.ended = work.isForNothing();
    }

    private boolean hasEnded(TaskId task) {
        return trino.getInstance(SqlTaskManager.class)
                .getTaskStatus(task)
                .state()
                .isTerminatingOrDone();
    }

    private boolean hasEnded(String query) {
        return queryOf(query).filter(DispatchQuery::isDone).isPresent();
    }

    /** It is empty if the query is not registered yet. */
    private Optional<DispatchQuery> queryOf(String id) {
        return trino.getInstance(DispatchManager.class).getQueryTracker().tryGetQuery(new QueryId(id));
    }
}
