package dev.weft.sql.trino.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.sql.preempt.TurnRunner;
import dev.weft.sql.spi.statement.CpuAccount;
import dev.weft.sql.spi.statement.LongWait;
import dev.weft.sql.trino.heap.HeapGuard;
import dev.weft.sql.trino.heap.SplitAllocation;
import io.airlift.concurrent.MoreFutures;
import io.airlift.units.Duration;
import io.opentelemetry.api.trace.Span;
import io.trino.Session;
import io.trino.execution.SplitRunner;
import io.trino.execution.SqlTaskManager;
import io.trino.execution.TaskId;
import io.trino.execution.executor.RunningSplitInfo;
import io.trino.execution.executor.TaskExecutor;
import io.trino.execution.executor.TaskHandle;
import io.trino.execution.executor.timesharing.TimeSharingTaskExecutor;
import io.trino.memory.LocalMemoryManager;
import io.trino.memory.MemoryPool;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Runs tasks in short turns, so that a new one soon gets a thread, and clients' tasks within the node's {@link TokenBucketQuota}. */
public final class QuotaTaskExecutor implements TaskExecutor {
    private static final Duration TURN = new Duration(50, MILLISECONDS);
    private static final long BRIEF_TASK_NANOS = MILLISECONDS.toNanos(150);
    private static final long NAP_NANOS_MAX = MILLISECONDS.toNanos(500);

    /** Those who wake first take what has accrued, and no split should be unlucky for ever. */
    private static final long HELD_NANOS_MAX = SECONDS.toNanos(5);

    /** The older query may have a client that never reads on. */
    private static final long YIELD_NANOS_MAX = SECONDS.toNanos(300);

    private final TaskExecutor executor;
    private final MemoryPool memory;
    private final Provider<SqlTaskManager> tasks;
    private final TokenBucketQuota cpuQuota;
    private final HeapGuard heap;
    private final TurnRunner clientTurns;

    /**
     * Runs the turns of the system's own queries. The system's queries hold users' expressions too, in the sources of
     * models. They are neither charged to the quota nor paused by it, and have a rotation of their own, since a
     * client's turn keeps its core while it pauses.
     */
    private final TurnRunner systemTurns;

    /** Hears of each piece of a file that reaches any turn. */
    private final ProgressWatch reads;

    private record Task(
            TaskId id, TaskHandle handle, boolean limited, boolean lookup, long bornNanos, AtomicLong cpuNanos)
            implements TaskHandle {
        @Override
        public boolean isDestroyed() {
            return handle.isDestroyed();
        }
    }

    @Inject
    QuotaTaskExecutor(
            TimeSharingTaskExecutor executor,
            Provider<SqlTaskManager> tasks,
            TokenBucketQuota cpuQuota,
            LocalMemoryManager memory,
            HeapGuard heap,
            ClusterNode node) {
        int cores = Heap.queryCores(node.self().cores());
        this.clientTurns = new TurnRunner("turn", cores, cpuQuota::waitNanos);
        this.systemTurns = new TurnRunner("turn", cores, () -> 0);
        this.reads = new ProgressWatch(node.clock());
        this.heap = heap;
        this.memory = memory.getMemoryPool();
        this.executor = executor;
        this.tasks = tasks;
        this.cpuQuota = cpuQuota;
    }

    @Override
    public TaskHandle addTask(
            TaskId id, DoubleSupplier utilization, int concurrency, Duration adjustEvery, OptionalInt driversMax) {
        Session session = tasks.get()
                .getQueryContext(id.queryId())
                .getTaskContextByTaskId(id)
                .getSession();
        return new Task(
                id,
                executor.addTask(id, utilization, concurrency, adjustEvery, driversMax),
                !QueryOrigin.isSystem(session),
                QueryOrigin.isLookupWithinShare(session),
                System.nanoTime(),
                new AtomicLong());
    }

    @Override
    public void removeTask(TaskHandle handle) {
        executor.removeTask(((Task) handle).handle());
    }

    @Override
    public List<ListenableFuture<Void>> enqueueSplits(
            TaskHandle handle, boolean intermediate, List<? extends SplitRunner> splits) {
        Task task = (Task) handle;
        return executor.enqueueSplits(
                task.handle(),
                intermediate,
                splits.stream().map(split -> new Turns(task, split)).toList());
    }

    /** For how long no turn has been given any bytes of a stored file. */
    java.time.Duration timeWithoutReads() {
        return reads.look().duration();
    }

    @Override
    public Set<TaskId> getStuckSplitTaskIds(Duration threshold, Predicate<RunningSplitInfo> filter) {
        return executor.getStuckSplitTaskIds(threshold, filter);
    }

    @Override
    public void start() {
        executor.start();
    }

    @Override
    public void stop() {
        executor.stop();
    }

    private static ListenableFuture<Void> nap(long nanos) {
        SettableFuture<Void> awake = SettableFuture.create();
        CompletableFuture.delayedExecutor(nanos, NANOSECONDS, Runnable::run).execute(() -> awake.set(null));
        return awake;
    }

    private final class Turns implements SplitRunner {
        private final Task task;
        private final SplitRunner split;
        private final SplitAllocation splitAllocation;
        private long heldNanos;
        private volatile CompletableFuture<ListenableFuture<Void>> overrun;

        Turns(Task task, SplitRunner split) {
            this.task = task;
            this.split = split;
            this.splitAllocation = heap.watch(task.id(), task.limited());
        }

        @Override
        public ListenableFuture<Void> processFor(Duration offered) {
            if (overrun != null) {
                return outcomeOf(overrun);
            }
            if (!task.limited()) {
                return run(systemTurns, cpuQuota::exempt, this::takeTurn);
            }
            boolean brief = task.cpuNanos().get() < BRIEF_TASK_NANOS;
            if (isYielding()) {
                return nap(NAP_NANOS_MAX);
            }
            long age = System.nanoTime() - task.bornNanos();
            long nap = Math.min(
                    NAP_NANOS_MAX, cpuQuota.waitNanos(brief, task.cpuNanos().get(), age));
            if (nap > 0 && !(brief && task.lookup()) && heldNanos < HELD_NANOS_MAX) {
                heldNanos += nap;
                return nap(nap);
            }
            heldNanos = 0;
            // A turn that begins as brief may never end, so each charge is judged by itself.
            CpuAccount account = used -> cpuQuota.charge(used, task.cpuNanos().getAndAdd(used) < BRIEF_TASK_NANOS);
            return run(
                    clientTurns,
                    account::charge,
                    () -> ScopedValue.where(CpuAccount.CURRENT, account).call(this::takeTurn));
        }

        private ListenableFuture<Void> run(
                TurnRunner runner, LongConsumer account, Supplier<ListenableFuture<Void>> turn) {
            AtomicBoolean waitsLong = new AtomicBoolean();
            return outcomeOf(runner.run(
                    account,
                    () -> ScopedValue.where(LongWait.LISTENER, () -> waitsLong.set(true))
                            .call(() -> reads.during(turn)),
                    () -> !waitsLong.get()));
        }

        /** While a turn goes on, its split counts as blocked. */
        private ListenableFuture<Void> outcomeOf(CompletableFuture<ListenableFuture<Void>> turn) {
            if (turn.isDone()) {
                overrun = null;
                return MoreFutures.getDone(turn);
            }
            overrun = turn;
            SettableFuture<Void> ended = SettableFuture.create();
            turn.whenComplete((_, _) -> ended.set(null));
            return ended;
        }

        private ListenableFuture<Void> takeTurn() {
            return heap.turn(splitAllocation, () -> split.processFor(TURN));
        }

        /** A query that was restarted to free memory would otherwise fill the node again at once. */
        private boolean isYielding() {
            return task.id().attemptId() > 0
                    && System.nanoTime() - task.bornNanos() < YIELD_NANOS_MAX
                    && RestartYoungestQuery.mustWait(task.id().queryId(), memory.getInfo());
        }

        @Override
        public int getPipelineId() {
            return split.getPipelineId();
        }

        @Override
        public Span getPipelineSpan() {
            return split.getPipelineSpan();
        }

        @Override
        public boolean isFinished() {
            return overrun == null && split.isFinished();
        }

        @Override
        public String getInfo() {
            return split.getInfo();
        }

        @Override
        public void close() {
            try {
                split.close();
            } finally {
                heap.forget(splitAllocation);
            }
        }
    }
}
