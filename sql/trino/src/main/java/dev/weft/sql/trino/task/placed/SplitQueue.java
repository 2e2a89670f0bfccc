package dev.weft.sql.trino.task.placed;

import static io.trino.execution.PartitionedSplitsInfo.forSplitCountAndWeightSum;
import static io.trino.execution.PartitionedSplitsInfo.forZeroSplits;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.trino.execution.FutureStateChange;
import io.trino.execution.NodeTaskMap.PartitionedSplitCountTracker;
import io.trino.execution.PartitionedSplitsInfo;
import io.trino.execution.TaskStatus;
import java.util.concurrent.Executor;

/** How much scanning a task has before it. By this the scheduler chooses among nodes, and knows when to hand out more. */
final class SplitQueue {
    private final PartitionedSplitCountTracker node;
    private final int undeliveredMax;
    private final Executor listeners;
    private final FutureStateChange<Void> room = new FutureStateChange<>();

    private int undelivered;
    private PartitionedSplitsInfo waiting = forZeroSplits();
    private PartitionedSplitsInfo all = forZeroSplits();
    private long weightMax = Long.MAX_VALUE;

    SplitQueue(PartitionedSplitCountTracker node, int undeliveredMax, Executor listeners) {
        this.node = node;
        this.undeliveredMax = undeliveredMax;
        this.listeners = listeners;
    }

    synchronized void update(TaskStatus task, PartitionedSplitsInfo onTheirWay) {
        boolean ending = task.state().isTerminatingOrDone();
        undelivered = ending ? 0 : onTheirWay.getCount();
        waiting = ending
                ? forZeroSplits()
                : plus(onTheirWay, task.queuedPartitionedDrivers(), task.queuedPartitionedSplitsWeight());
        all = task.state().isDone()
                ? forZeroSplits()
                : plus(waiting, task.runningPartitionedDrivers(), task.runningPartitionedSplitsWeight());
        node.setPartitionedSplits(all);
        if (hasRoom()) {
            room.complete(null, listeners);
        }
    }

    synchronized int undelivered() {
        return undelivered;
    }

    synchronized PartitionedSplitsInfo waiting() {
        return waiting;
    }

    synchronized PartitionedSplitsInfo all() {
        return all;
    }

    synchronized ListenableFuture<Void> whenBelow(long weight) {
        weightMax = weight;
        return hasRoom() ? Futures.immediateVoidFuture() : room.createNewListener();
    }

    private boolean hasRoom() {
        return undelivered < undeliveredMax && waiting.getWeightSum() < weightMax;
    }

    private static PartitionedSplitsInfo plus(PartitionedSplitsInfo splits, int count, long weight) {
        return forSplitCountAndWeightSum(splits.getCount() + count, splits.getWeightSum() + weight);
    }
}
