package dev.weft.sql.engine.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import com.google.inject.Inject;
import com.google.inject.Provider;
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
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;

/** Runs clients' tasks in short turns, so that a new one soon gets a thread, and within the node's {@link CpuRation}. */
public final class RationedExecutor implements TaskExecutor {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final Duration TURN = new Duration(50, MILLISECONDS);
    private static final long BRIEF_TASK_NANOS = MILLISECONDS.toNanos(150);
    private static final long NAP_NANOS_MAX = MILLISECONDS.toNanos(500);

    /** Those who wake first take what has accrued, and no split should be unlucky for ever. */
    private static final long HELD_NANOS_MAX = SECONDS.toNanos(5);

    private final TaskExecutor executor;
    private final Provider<SqlTaskManager> tasks;
    private final CpuRation ration;

    private record Task(TaskHandle handle, boolean rationed, AtomicLong cpuNanos) implements TaskHandle {
        @Override
        public boolean isDestroyed() {
            return handle.isDestroyed();
        }
    }

    @Inject
    RationedExecutor(TimeSharingTaskExecutor executor, Provider<SqlTaskManager> tasks, CpuRation ration) {
        this.executor = executor;
        this.tasks = tasks;
        this.ration = ration;
    }

    @Override
    public TaskHandle addTask(
            TaskId id, DoubleSupplier utilization, int concurrency, Duration adjustEvery, OptionalInt driversMax) {
        Session session = tasks.get()
                .getQueryContext(id.queryId())
                .getTaskContextByTaskId(id)
                .getSession();
        return new Task(
                executor.addTask(id, utilization, concurrency, adjustEvery, driversMax),
                !Origin.isSystem(session),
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
                task.rationed()
                        ? splits.stream()
                                .map(split -> new Rationed(task, split))
                                .toList()
                        : splits);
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

    private final class Rationed implements SplitRunner {
        private final Task task;
        private final SplitRunner split;
        private long heldNanos;

        Rationed(Task task, SplitRunner split) {
            this.task = task;
            this.split = split;
        }

        @Override
        public ListenableFuture<Void> processFor(Duration offered) {
            boolean brief = task.cpuNanos().get() < BRIEF_TASK_NANOS;
            long nap = Math.min(NAP_NANOS_MAX, ration.waitNanos(brief));
            if (nap > 0 && heldNanos < HELD_NANOS_MAX) {
                heldNanos += nap;
                SettableFuture<Void> awake = SettableFuture.create();
                CompletableFuture.delayedExecutor(nap, NANOSECONDS, Runnable::run)
                        .execute(() -> awake.set(null));
                return awake;
            }
            heldNanos = 0;
            long before = THREADS.getCurrentThreadCpuTime();
            try {
                return split.processFor(TURN);
            } finally {
                long used = THREADS.getCurrentThreadCpuTime() - before;
                task.cpuNanos().addAndGet(used);
                ration.charge(used, brief);
            }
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
            return split.isFinished();
        }

        @Override
        public String getInfo() {
            return split.getInfo();
        }

        @Override
        public void close() {
            split.close();
        }
    }
}
