package dev.weft.planner.layout;

import dev.weft.language.Slot;
import dev.weft.tensor.Span;
import dev.weft.tensor.wire.MatrixCodec;
import java.util.List;

/**
 * The planner's decisions for a job. Together with the program, a layout is all that a node needs to derive its own schedule.
 *
 * @param machines for each node of the run, its index in the list of machines that was offered
 * @param replicas how many equal sets of nodes each hold the whole model and take a part of the batch
 * @param homes the tiles of the matrices that cause most of the work, in the last replica; all other values are placed beside these
 * @param block the rows and columns of a stored block
 * @param grain the multiples on which tiles and groups of rows end
 * @param microBatch how many rows of the batch travel through the pipeline together
 * @param groupRowsMax about how many rows a gradient takes at once; each time it reads and writes a whole tile, so more is cheaper
 * @param pieceWidth the most columns of a result that one task computes, and that one message carries along a chain
 * @param slack the program's {@linkplain ArithmeticProfile#slack slack}, which is how many more iterations are under way than usual
 */
public record Layout(
        Geometry.Strategy strategy,
        List<Integer> machines,
        int replicas,
        List<Home> homes,
        int block,
        Grain grain,
        int microBatch,
        int groupRowsMax,
        int pieceWidth,
        MemoryPolicy thrift,
        MatrixCodec.Effort wire,
        int slack) {

    /**
     * When memory is short, only a window of the batch's rows is under way. It advances by a whole group at a time, so it must hold several
     * groups, or the pipeline would drain at each advance.
     */
    private static final int GROUPS_IN_A_WINDOW = 4;

    /** @param linedUp whether the tiles began as one of some {@link LinedUpGrids} */
    public record Home(Slot slot, List<Tile> tiles, boolean linedUp) {
        public Home(Slot slot, List<Tile> tiles) {
            this(slot, tiles, false);
        }
    }

    public int nodeCount() {
        return machines.size();
    }

    public int nodesPerReplica() {
        return machines.size() / replicas;
    }

    /** Returns the node that holds the same tiles in another replica. */
    public int peerInReplica(int node, int replica) {
        return replica * nodesPerReplica() + node % nodesPerReplica();
    }

    public Span rowsOf(int replica, int batchRows) {
        return new Span(
                (int) ((long) batchRows * replica / replicas), (int) ((long) batchRows * (replica + 1) / replicas));
    }

    public int groupRows() {
        int rows = thrift.window() == 0 ? groupRowsMax : Math.min(groupRowsMax, thrift.window() / GROUPS_IN_A_WINDOW);
        int least = Grain.commonMultiple(microBatch, grain.batch());
        return Math.max(1, rows / least) * least;
    }

    /** How many groups of rows a node may have under way. */
    public int groupsInFlight() {
        return thrift.window() == 0 ? Integer.MAX_VALUE : Math.max(1, thrift.window() / groupRows());
    }

    /** Whether the tiles are those of {@link LinedUpGrids}, or have come from them by shifting. */
    public boolean linedUp() {
        return homes.stream().anyMatch(Home::linedUp);
    }

    public boolean hasTiles(int node) {
        int atHome = peerInReplica(node, replicas - 1);
        return homes.stream().flatMap(home -> home.tiles.stream()).anyMatch(tile -> tile.node() == atHome);
    }

    public Layout withHomes(List<Home> others) {
        return new Layout(
                strategy,
                machines,
                replicas,
                others,
                block,
                grain,
                microBatch,
                groupRowsMax,
                pieceWidth,
                thrift,
                wire,
                slack);
    }

    public Layout withMachines(List<Integer> others) {
        return new Layout(
                strategy,
                others,
                replicas,
                homes,
                block,
                grain,
                microBatch,
                groupRowsMax,
                pieceWidth,
                thrift,
                wire,
                slack);
    }

    public Layout withMicroBatch(int rows) {
        return new Layout(
                strategy, machines, replicas, homes, block, grain, rows, groupRowsMax, pieceWidth, thrift, wire, slack);
    }

    public Layout withPieceWidth(int cols) {
        return new Layout(
                strategy, machines, replicas, homes, block, grain, microBatch, groupRowsMax, cols, thrift, wire, slack);
    }

    public Layout withGroupRowsMax(int rows) {
        return new Layout(
                strategy, machines, replicas, homes, block, grain, microBatch, rows, pieceWidth, thrift, wire, slack);
    }

    public Layout with(MemoryPolicy other) {
        return new Layout(
                strategy,
                machines,
                replicas,
                homes,
                block,
                grain,
                microBatch,
                groupRowsMax,
                pieceWidth,
                other,
                wire,
                slack);
    }
}
