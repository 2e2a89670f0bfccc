package dev.weft.sql.trino.task.placed;

import io.trino.execution.PartitionedSplitsInfo;
import io.trino.execution.ScheduledSplit;
import io.trino.execution.SplitAssignment;
import io.trino.execution.buffer.OutputBuffers;
import io.trino.metadata.Split;
import io.trino.spi.predicate.Domain;
import io.trino.sql.planner.plan.DynamicFilterId;
import io.trino.sql.planner.plan.PlanNodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What a task has yet to be told. One update is sent at a time, so whatever piles up meanwhile goes out together. It is
 * not thread-safe.
 */
final class Outbox {
    static final int UPDATE_SPLITS_MAX = 1000;
    private static final long UPDATE_BYTES_MAX = 4 << 20;

    private final Predicate<PlanNodeId> isScan;
    private final Map<PlanNodeId, Deque<ScheduledSplit>> splits = new LinkedHashMap<>();
    private final Set<PlanNodeId> closed = new HashSet<>();
    private final Map<DynamicFilterId, Domain> filters = new HashMap<>();
    private OutputBuffers buffers;
    private boolean hasNews = true;
    private long nextNumber;
    private int scanSplits;
    private long scanWeight;

    record PendingUpdate(List<SplitAssignment> splits, OutputBuffers buffers, Map<DynamicFilterId, Domain> filters) {}

    /** @param isScan tells the sources that read tables from those that read other tasks */
    Outbox(Predicate<PlanNodeId> isScan, OutputBuffers buffers) {
        this.isScan = isScan;
        this.buffers = buffers;
    }

    void add(PlanNodeId source, Split split) {
        if (closed.contains(source)) {
            throw new IllegalStateException("The source " + source + " has had its last split");
        }
        ScheduledSplit numbered = new ScheduledSplit(nextNumber++, source, split);
        queueOf(source).add(numbered);
        count(numbered, 1);
    }

    void close(PlanNodeId source) {
        if (closed.add(source)) {
            queueOf(source);
        }
    }

    void add(Map<DynamicFilterId, Domain> more) {
        filters.putAll(more);
        hasNews = true;
    }

    void set(OutputBuffers newer) {
        if (newer.getVersion() > buffers.getVersion()) {
            buffers = newer;
            hasNews = true;
        }
    }

    boolean hasNews() {
        return hasNews || !splits.isEmpty();
    }

    PendingUpdate take() {
        List<SplitAssignment> assignments = new ArrayList<>();
        int room = UPDATE_SPLITS_MAX;
        long bytes = 0;
        for (PlanNodeId source : List.copyOf(splits.keySet())) {
            Deque<ScheduledSplit> queue = splits.get(source);
            Set<ScheduledSplit> some = new HashSet<>();
            for (; !queue.isEmpty() && room > 0 && bytes < UPDATE_BYTES_MAX; room--) {
                bytes += queue.getFirst().split().getRetainedSizeInBytes();
                some.add(queue.removeFirst());
            }
            if (queue.isEmpty()) {
                splits.remove(source);
            }
            assignments.add(new SplitAssignment(source, some, queue.isEmpty() && closed.contains(source)));
        }
        PendingUpdate pending = new PendingUpdate(assignments, buffers, Map.copyOf(filters));
        filters.clear();
        hasNews = false;
        return pending;
    }

    void delivered(PendingUpdate pending) {
        pending.splits().forEach(assignment -> assignment.getSplits().forEach(split -> count(split, -1)));
    }

    /** The splits of scans that are here or on their way, and so not yet in the task's own counts. */
    PartitionedSplitsInfo undelivered() {
        return PartitionedSplitsInfo.forSplitCountAndWeightSum(scanSplits, scanWeight);
    }

    private Deque<ScheduledSplit> queueOf(PlanNodeId source) {
        return splits.computeIfAbsent(source, _ -> new ArrayDeque<>());
    }

    private void count(ScheduledSplit split, int sign) {
        if (isScan.test(split.planNodeId())) {
            scanSplits += sign;
            scanWeight += sign * split.split().getSplitWeight().getRawValue();
        }
    }
}
