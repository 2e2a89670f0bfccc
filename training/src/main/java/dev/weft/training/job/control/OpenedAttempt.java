package dev.weft.training.job.control;

import java.util.List;
import java.util.OptionalLong;

/**
 * An attempt that the catalog has recorded, and that is laid out.
 *
 * @param from the committed version that it starts from, or -1
 * @param restoring the committed version that it computes again, because its files are lost
 * @param workers those that take part, in the layout's order
 * @param bytesPerNode about how much state each of them holds
 * @param iterationMillis a rough guess at the time of an iteration
 * @param slack how many more iterations than usual the program lets the nodes work on at once
 * @param earliestStop the first version at which early stopping may end the job, or {@link JobGoal#NONE}
 */
public record OpenedAttempt(
        long attempt,
        long from,
        OptionalLong restoring,
        List<NodeProcessId> workers,
        long bytesPerNode,
        long iterationMillis,
        int slack,
        boolean computesLoss,
        long earliestStop) {
    public OpenedAttempt {
        workers = List.copyOf(workers);
    }
}
