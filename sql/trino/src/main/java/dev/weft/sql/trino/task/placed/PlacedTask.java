package dev.weft.sql.trino.task.placed;

import com.google.common.collect.Multimap;
import com.google.common.util.concurrent.ListenableFuture;
import dev.weft.cluster.base.Deadline;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.trino.task.host.TaskHost;
import dev.weft.sql.trino.task.host.TaskHost.Ending;
import dev.weft.sql.trino.task.host.TaskHost.Report;
import dev.weft.sql.trino.task.host.TaskHost.Seen;
import dev.weft.sql.trino.task.placed.Outbox.PendingUpdate;
import io.trino.execution.PartitionedSplitsInfo;
import io.trino.execution.RemoteTask;
import io.trino.execution.StateMachine.StateChangeListener;
import io.trino.execution.TaskId;
import io.trino.execution.TaskInfo;
import io.trino.execution.TaskStatus;
import io.trino.execution.buffer.OutputBuffers;
import io.trino.execution.buffer.SpoolingOutputStats;
import io.trino.metadata.Split;
import io.trino.spi.predicate.Domain;
import io.trino.sql.planner.plan.DynamicFilterId;
import io.trino.sql.planner.plan.PlanNodeId;
import io.trino.util.Failures;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * The scheduler's handle on a task that it has placed on a node. One virtual thread delivers what the scheduler says, and
 * another watches the task until its last report.
 */
final class PlacedTask implements RemoteTask {
    private static final Duration FULL_REPORT_EVERY = Duration.ofSeconds(2);
    private static final Duration ENDING_TIME_MAX = Duration.ofMinutes(1);

    private final TaskAssignment assignment;
    private final TaskHost host;
    private final TaskStatusTracker seen;
    private final Outbox outbox;
    private final SplitQueue queue;
    private final LongConsumer onRecoveryNanos;

    private boolean started;
    private boolean delivering;
    private boolean created;
    private boolean watched;
    private boolean ending;

    PlacedTask(
            TaskAssignment assignment,
            TaskHost host,
            TaskStatusTracker seen,
            Outbox outbox,
            SplitQueue queue,
            LongConsumer onRecoveryNanos) {
        this.assignment = assignment;
        this.host = host;
        this.seen = seen;
        this.outbox = outbox;
        this.queue = queue;
        this.onRecoveryNanos = onRecoveryNanos;
    }

    @Override
    public TaskId getTaskId() {
        return assignment.task();
    }

    @Override
    public String getNodeId() {
        return seen.status().nodeId();
    }

    @Override
    public TaskInfo getTaskInfo() {
        return seen.info();
    }

    @Override
    public TaskStatus getTaskStatus() {
        return seen.status();
    }

    @Override
    public void addStateChangeListener(StateChangeListener<TaskStatus> listener) {
        seen.onStatus(listener);
    }

    @Override
    public void addFinalTaskInfoListener(StateChangeListener<TaskInfo> listener) {
        seen.onLastReport(listener);
    }

    @Override
    public void start() {
        tell(() -> started = true);
    }

    @Override
    public void addSplits(Multimap<PlanNodeId, Split> splits) {
        tell(() -> splits.forEach(outbox::add));
    }

    @Override
    public void noMoreSplits(PlanNodeId source) {
        tell(() -> outbox.close(source));
    }

    @Override
    public void setOutputBuffers(OutputBuffers buffers) {
        tell(() -> outbox.set(buffers));
    }

    void addFilters(Map<DynamicFilterId, Domain> filters) {
        tell(() -> outbox.add(filters));
    }

    @Override
    public void cancel() {
        end(Ending.CANCEL);
    }

    @Override
    public void abort() {
        end(Ending.ABORT);
    }

    @Override
    public void failRemotely(Throwable cause) {
        end(new Ending(false, Optional.of(Failures.toFailure(cause))));
    }

    /** Gives the task up at once. Its node is still told, in case it is only paused. */
    @Override
    public void failLocallyImmediately(Throwable cause) {
        abort();
        seen.lose(cause);
        recount();
    }

    @Override
    public PartitionedSplitsInfo getPartitionedSplitsInfo() {
        return queue.all();
    }

    @Override
    public PartitionedSplitsInfo getQueuedPartitionedSplitsInfo() {
        return queue.waiting();
    }

    @Override
    public int getUnacknowledgedPartitionedSplitCount() {
        return queue.undelivered();
    }

    @Override
    public ListenableFuture<Void> whenSplitQueueHasSpace(long weightMax) {
        return queue.whenBelow(weightMax);
    }

    /** Trino uses these two methods only to restart single tasks, which is switched off. */
    @Override
    public void setSpeculative(boolean speculative) {}

    @Override
    public Optional<SpoolingOutputStats.Snapshot> retrieveAndDropSpoolingOutputStats() {
        return Optional.empty();
    }

    private synchronized void tell(Runnable news) {
        if (!ending && !seen.status().state().isTerminatingOrDone()) {
            news.run();
            recount();
            wake();
        }
    }

    /** This overtakes an update that is under way, since the node may be planning the task for ever. */
    private synchronized void end(Ending how) {
        if (!ending && !seen.status().state().isDone()) {
            ending = true;
            Thread.startVirtualThread(() -> {
                orGiveUp(() -> host.end(getTaskId(), how));
                startWatching();
            });
        }
    }

    private synchronized void recount() {
        queue.update(seen.status(), outbox.undelivered());
    }

    private void wake() {
        if (started && !delivering) {
            delivering = true;
            Thread.startVirtualThread(this::deliver);
        }
    }

    private void deliver() {
        for (Optional<Runnable> next = nextDelivery(); next.isPresent(); next = nextDelivery()) {
            orGiveUp(next.get());
            startWatching();
        }
    }

    private synchronized Optional<Runnable> nextDelivery() {
        if (!ending && outbox.hasNews() && !seen.status().state().isTerminatingOrDone()) {
            PendingUpdate pending = outbox.take();
            boolean first = !created;
            created = true;
            return Optional.of(() -> send(pending, first));
        }
        delivering = false;
        return Optional.empty();
    }

    private void send(PendingUpdate pending, boolean first) {
        seen.saw(host.update(getTaskId(), assignment.request(pending, first)));
        synchronized (this) {
            outbox.delivered(pending);
            recount();
        }
    }

    private synchronized void startWatching() {
        if (!watched) {
            watched = true;
            Thread.startVirtualThread(() -> orGiveUp(this::watch));
        }
    }

    private void watch() {
        long statusVersion = TaskStatus.STARTING_VERSION;
        long filtersVersion = 0;
        Deadline nextFull = Deadline.after(FULL_REPORT_EVERY);
        Deadline endBy = Deadline.after(ENDING_TIME_MAX);
        while (!seen.isOver()) {
            Report report = host.watch(
                    getTaskId(), new Seen(statusVersion, filtersVersion, nextFull.passed(), assignment.summary()));
            onRecoveryNanos.accept(report.recoveryNanos());
            statusVersion = report.status().version();
            if (report.filters().isPresent()) {
                filtersVersion = report.filters().get().getVersion();
                assignment.collected(report.filters().get().getDynamicFilterDomains());
            }
            if (report.info().isPresent()) {
                nextFull = Deadline.after(FULL_REPORT_EVERY);
            }
            report.info().ifPresentOrElse(seen::saw, () -> seen.saw(report.status()));
            recount();
            if (!report.status().state().isTerminating()) {
                endBy = Deadline.after(ENDING_TIME_MAX);
            } else if (endBy.passed()) {
                throw WeftError.NODE_FAILED.because(
                        "A task did not stop when told to; the statement can be retried", null);
            }
        }
    }

    private void orGiveUp(Runnable calls) {
        try {
            calls.run();
        } catch (RuntimeException | Error e) {
            failLocallyImmediately(e);
        }
    }
}
