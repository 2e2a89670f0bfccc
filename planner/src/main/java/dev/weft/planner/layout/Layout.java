package dev.weft.planner.layout;

import dev.weft.algebra.Slot;
import dev.weft.tensor.Span;
import dev.weft.tensor.Wire;
import java.util.List;

/**
 * The planner's decisions for one epoch of a job. With the program, it is all that a node needs to derive its schedule.
 *
 * @param machines for each node of the run, its index in the list of machines that was offered
 * @param replicas how many equal sets of nodes each hold the model and take a part of the batch
 * @param homes where the matrices that cause most of the work live, in the last replica; the rest follows from these
 * @param pieceWidth the most columns of a result that one task computes
 * @param frugal whether memory is so short that operands are packed again for each use, not kept, and that training
 *     waits for a version to be saved rather than hold it beside the next
 */
public record Layout(
        Geometry.Strategy strategy,
        List<Integer> machines,
        int replicas,
        List<Home> homes,
        int block,
        int microBatch,
        int pieceWidth,
        boolean frugal,
        Wire.Effort wire) {

    /** Sums over the batch read and write a whole tile each time, so they wait for about this many rows. */
    private static final int GROUP_ROWS = 512;

    public record Home(Slot slot, List<Tile> tiles) {}

    public int nodeCount() {
        return machines.size();
    }

    public int nodesPerReplica() {
        return machines.size() / replicas;
    }

    /** The node that plays the same part in another replica. */
    public int twin(int node, int replica) {
        return replica * nodesPerReplica() + node % nodesPerReplica();
    }

    public Span rowsOf(int replica, int batchRows) {
        return new Span(
                (int) ((long) batchRows * replica / replicas), (int) ((long) batchRows * (replica + 1) / replicas));
    }

    public int groupRows() {
        return Math.max(1, GROUP_ROWS / microBatch) * microBatch;
    }

    public Layout withMicroBatch(int rows) {
        return new Layout(strategy, machines, replicas, homes, block, rows, pieceWidth, frugal, wire);
    }
}
