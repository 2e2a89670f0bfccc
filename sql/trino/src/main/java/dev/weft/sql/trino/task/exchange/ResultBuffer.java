package dev.weft.sql.trino.task.exchange;

import static io.trino.spi.StandardErrorCode.REMOTE_TASK_FAILED;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import dev.weft.sql.tables.catalog.WeftError;
import io.airlift.slice.Slice;
import io.trino.execution.TaskId;
import io.trino.operator.DirectExchangeBuffer;
import io.trino.spi.TrinoException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * The gateway's end of a query that may be restarted. It holds the first pages back, so that a restart can replace them
 * unseen. A result too large to hold is streamed instead, and a restart after that is an error: never a repeated row.
 */
final class ResultBuffer implements DirectExchangeBuffer {
    private final Executor executor;
    private final long capacityBytes;
    private final Deque<Slice> pages = new ArrayDeque<>();
    private final Set<TaskId> unfinished = new HashSet<>();
    private SettableFuture<Void> change = SettableFuture.create();
    private int attempt;
    private Throwable attemptFailure;
    private Throwable failure;
    private long bytes;
    private long peakBytes;
    private boolean streaming;
    private boolean noMoreTasks;
    private boolean closed;

    ResultBuffer(Executor executor, long capacityBytes) {
        this.executor = executor;
        this.capacityBytes = capacityBytes;
    }

    @Override
    public synchronized void addTask(TaskId task) {
        if (closed || task.attemptId() < attempt) {
            return;
        }
        if (task.attemptId() > attempt) {
            if (streaming) {
                failure = WeftError.NODE_FAILED.because(
                        "A node failed after part of the result was sent; the statement can be retried", null);
                signal();
            }
            attempt = task.attemptId();
            attemptFailure = null;
            unfinished.clear();
            discardPages();
        }
        unfinished.add(task);
    }

    @Override
    public synchronized void addPages(TaskId task, List<Slice> more) {
        if (failure == null && unfinished.contains(task)) {
            pages.addAll(more);
            bytes += more.stream().mapToLong(Slice::getRetainedSize).sum();
            peakBytes = Math.max(peakBytes, bytes);
            streaming |= bytes >= capacityBytes;
            signal();
        }
    }

    @Override
    public synchronized void taskFinished(TaskId task) {
        unfinished.remove(task);
        signal();
    }

    @Override
    public synchronized void taskFailed(TaskId task, Throwable cause) {
        // The scheduler knows of a task that failed by itself, and will either restart the query or fail it.
        boolean known =
                cause instanceof TrinoException error && error.getErrorCode().equals(REMOTE_TASK_FAILED.toErrorCode());
        if (unfinished.contains(task) && !known) {
            attemptFailure = cause;
            signal();
        }
    }

    @Override
    public synchronized void noMoreTasks() {
        noMoreTasks = true;
        signal();
    }

    @Override
    public synchronized Slice pollPage() {
        if (failure != null) {
            Throwables.throwIfUnchecked(failure);
            throw new RuntimeException(failure);
        }
        Slice page = streaming || isComplete() ? pages.poll() : null;
        if (page != null) {
            bytes -= page.getRetainedSize();
        }
        return page;
    }

    @Override
    public synchronized ListenableFuture<Void> isBlocked() {
        return isReady() ? Futures.immediateVoidFuture() : Futures.nonCancellationPropagating(change);
    }

    @Override
    public synchronized boolean isFinished() {
        return failure == null && isComplete() && pages.isEmpty();
    }

    @Override
    public synchronized boolean isFailed() {
        return failure != null;
    }

    @Override
    public synchronized long getRemainingCapacityInBytes() {
        // Trino limits its requests by the room left, and a request to a dead node keeps its share for a long time. So
        // a buffer that is not streaming claims more room than it has.
        return streaming ? Math.max(0, capacityBytes - bytes) : Math.max(capacityBytes, 4 * (capacityBytes - bytes));
    }

    @Override
    public synchronized long getRetainedSizeInBytes() {
        return bytes;
    }

    @Override
    public synchronized long getMaxRetainedSizeInBytes() {
        return peakBytes;
    }

    @Override
    public synchronized int getBufferedPageCount() {
        return pages.size();
    }

    @Override
    public long getSpilledBytes() {
        return 0;
    }

    @Override
    public int getSpilledPageCount() {
        return 0;
    }

    @Override
    public synchronized void close() {
        closed = true;
        noMoreTasks = true;
        attemptFailure = null;
        unfinished.clear();
        discardPages();
        signal();
    }

    private boolean isComplete() {
        return noMoreTasks && unfinished.isEmpty();
    }

    private boolean isReady() {
        return failure != null || isComplete() || (streaming && !pages.isEmpty());
    }

    private void discardPages() {
        pages.clear();
        bytes = 0;
    }

    private void signal() {
        if (noMoreTasks && failure == null) {
            failure = attemptFailure;
        }
        if (isReady()) {
            SettableFuture<Void> waiting = change;
            change = SettableFuture.create();
            executor.execute(() -> waiting.set(null));
        }
    }
}
