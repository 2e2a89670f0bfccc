package dev.weft.executor;

import dev.weft.language.Program;
import dev.weft.planner.layout.Layout;
import java.util.List;

/**
 * One node's part in one attempt of a job.
 *
 * @param id the same on all nodes, and never used again: nodes of different runs do not hear each other
 * @param peers in the order of {@link Layout#machines}, this node included. Those after the layout's last place are
 *     {@linkplain Retiling.Joining joining}, with the iteration after {@code fromVersion}
 * @param fromVersion the committed version to continue, or -1 to make version 0 first
 * @param memoryBytes the most that the run may take, which is all that was free when it began
 * @param account what it holds of the memory that it shares with the node's other runs
 * @param skipsZeros whether products may leave out the terms that are zero, which changes no bit
 */
public record RunSpec(
        String id,
        Program program,
        Layout layout,
        int self,
        List<Peer> peers,
        long fromVersion,
        int threads,
        long memoryBytes,
        NodeMemory.Account account,
        boolean skipsZeros) {

    /**
     * The last iteration that is sure to run with the first shares, so that a node can plan that far while it waits for
     * its first batch.
     */
    public static long lastFixedIteration(long fromVersion) {
        return Math.max(1, fromVersion + 1);
    }

    public long lastFixedIteration() {
        return self < layout.nodeCount() ? lastFixedIteration(fromVersion) : fromVersion;
    }

    /** Where a node's executor listens. */
    public record Peer(String nodeId, String host, int port) {}
}
