package dev.weft.sql.trino.task.host;

import io.airlift.slice.Slice;
import io.trino.execution.DynamicFiltersCollector.VersionedDynamicFilterDomains;
import io.trino.execution.ExecutionFailureInfo;
import io.trino.execution.TaskId;
import io.trino.execution.TaskInfo;
import io.trino.execution.TaskStatus;
import io.trino.server.TaskUpdateRequest;
import java.util.List;
import java.util.Optional;

/** A node that runs tasks. Every call blocks, is meant for a virtual thread, and does no harm when it arrives twice. */
public interface TaskHost {
    /** Creates the task, or gives it more to do. */
    TaskStatus update(TaskId task, TaskUpdateRequest update);

    /** Answers when the task has changed, or after about a second. A task that nobody watches is soon dropped. */
    Report watch(TaskId task, Seen seen);

    void end(TaskId task, Ending ending);

    /** Answers when there are pages, or after about a second. Those before the token are forgotten. */
    Output read(TaskId task, Cursor cursor);

    /** Says that one reader wants no more. A task finishes only when all its readers have said so. */
    void release(TaskId task, int buffer);

    /**
     * What the gateway already knows of a task, and what it wants to hear.
     *
     * @param full whether the report must have the task's statistics, as the last one always does
     * @param summary whether those may leave out each operator's own
     */
    record Seen(long statusVersion, long filtersVersion, boolean full, boolean summary) {}

    /**
     * @param filters the join keys that the task has collected since those that the gateway has seen
     * @param recoveryNanos how long the node needs to repay what clients' queries have taken from training beyond their quota
     */
    record Report(
            TaskStatus status,
            Optional<TaskInfo> info,
            Optional<VersionedDynamicFilterDomains> filters,
            long recoveryNanos) {}

    /** @param clean whether readers may take what the task has produced for all that there is */
    record Ending(boolean clean, Optional<ExecutionFailureInfo> failure) {
        public static final Ending CANCEL = new Ending(true, Optional.empty());
        public static final Ending ABORT = new Ending(false, Optional.empty());
    }

    /**
     * What a reader asks for.
     *
     * @param bytesMax limits the size of the pages, except that there is always one
     * @param allowedBytes if the pages have more than this, they are withheld
     */
    record Cursor(int buffer, long token, long bytesMax, long allowedBytes) {}

    /** @param instance differs if the task has been lost and made anew, as by a restart of its node */
    record Progress(long instance, long token, long nextToken, boolean complete, boolean failed, boolean withheld) {}

    record Output(Progress progress, List<Slice> pages) {
        public long bytes() {
            return pages.stream().mapToLong(Slice::length).sum();
        }
    }
}
