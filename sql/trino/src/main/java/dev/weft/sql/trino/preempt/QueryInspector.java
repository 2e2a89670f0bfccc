package dev.weft.sql.trino.preempt;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.inject.Inject;
import com.google.inject.Injector;
import com.sun.management.ThreadMXBean;
import dev.weft.cluster.base.Heap;
import dev.weft.sql.preempt.Checkpoint;
import dev.weft.sql.preempt.HotLoops;
import dev.weft.sql.trino.heap.HeapGuard;
import dev.weft.sql.trino.heap.SplitAllocation;
import io.trino.dispatcher.DispatchManager;
import io.trino.execution.SqlTaskManager;
import io.trino.execution.TaskId;
import io.trino.spi.QueryId;
import java.lang.management.ManagementFactory;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stops a thread that fills the heap, or that works on for a query which has ended. Trino does not interrupt the threads
 * that evaluate the arguments of a definition or the rows of a {@code VALUES}, but it names them after their query or task.
 */
public final class QueryInspector implements Checkpoint.Inspector {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Pattern NAME = Pattern.compile("(Query|Task)-(\\w+(?:\\.\\d+){0,3})-\\d+");

    /** How often a thread asks whether its query has ended. It stops only after the next time, so that it can wind the query up. */
    private static final long GRACE_NANOS = MILLISECONDS.toNanos(500);

    private static final Executor SOON = CompletableFuture.delayedExecutor(250, MILLISECONDS, Runnable::run);

    /** What a thread has done since it took its present name. */
    private static final class Work {
        final Thread thread = Thread.currentThread();
        final String name = thread.getName();
        final long allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();
        volatile long askedNanos = System.nanoTime();
        boolean ended;

        /** A thread that passes checkpoints asks about its query regularly, so one that runs and does not is in a hot loop. */
        void watch() {
            if (!thread.getName().equals(name) || !thread.isAlive()) {
                return;
            }
            if (thread.getState() == Thread.State.RUNNABLE && System.nanoTime() - askedNanos > 2 * GRACE_NANOS) {
                HotLoops.switchOn();
            }
            SOON.execute(this::watch);
        }
    }

    private final ThreadLocal<Work> works = new ThreadLocal<>();
    private final HeapGuard heap;
    private final Injector trino;

    @Inject
    QueryInspector(HeapGuard heap, Injector trino) {
        this.heap = heap;
        this.trino = trino;
    }

    @Override
    public Optional<Runnable> inspect() {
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
        return Heap.isCrowded()
                ? Optional.of(() -> heap.checkPlanning(THREADS.getCurrentThreadAllocatedBytes() - work.allocatedBefore))
                : Optional.empty();
    }

    /** Once it has thrown, it throws at each call, since the engine takes some failures for a reason to try another way. */
    private void stopIfEnded(Work work) {
        if (work.ended) {
            throw new CancellationException("The query has ended");
        }
        work.askedNanos = System.nanoTime();
        Matcher name = NAME.matcher(work.name);
        work.ended = name.matches()
                && (name.group(1).equals("Task") ? hasEnded(TaskId.valueOf(name.group(2))) : hasEnded(name.group(2)));
    }

    private boolean hasEnded(TaskId task) {
        return trino.getInstance(SqlTaskManager.class)
                .getTaskStatus(task)
                .state()
                .isTerminatingOrDone();
    }

    private boolean hasEnded(String query) {
        try {
            return trino.getInstance(DispatchManager.class)
                    .getQuery(new QueryId(query))
                    .isDone();
        } catch (NoSuchElementException _) {
            // It is not registered yet.
            return false;
        }
    }
}
