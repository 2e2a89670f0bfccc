package dev.weft.executor.flow;

import com.google.common.base.Suppliers;
import dev.weft.executor.CriticalPath;
import dev.weft.executor.flow.Dataflow.Access;
import dev.weft.executor.flow.Dataflow.Operation;
import dev.weft.executor.memory.MemoryPool;
import dev.weft.executor.memory.PinnedBlocks;
import dev.weft.executor.memory.PooledMatrix;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Rect;
import dev.weft.tensor.product.Packed;
import dev.weft.tensor.product.RoundedRows;
import dev.weft.tensor.sparse.SparseRows;
import dev.weft.tensor.sparse.SparseWindow;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One execution of a dataflow: its counters, and the memory that is live. */
public final class FrameExecution {
    final long number;
    final long firstIteration;
    final Dataflow flow;
    /** What it belongs to, unless that is the iterations. */
    final @Nullable Aside aside;
    /** For each operation, how many others it still waits for. The {@link ReadyQueue}'s lock guards it. */
    final int[] waits;
    /** The {@link ReadyQueue}'s lock guards this. */
    final RowWindow window;

    /** For each operation, what led up to it: until it was ready, and once it has run, until its end. */
    final CriticalPath[] paths;

    final BlockMessage[] messages;
    final SlotTiles.Cell[] cells;

    private final MemoryPool pool;
    private final int[] uses;
    private final MemoryPool.Block[] blocks;

    /** The bytes of each chunk of rounded rows. Such a chunk has floats as well only if some segment of it has no scale. */
    private final MemoryPool.Block[] roundedBlocks;

    private final PooledMatrix[] matrices;
    private final Packed[] packings;
    private final SparseRows[] nonZeros;

    public FrameExecution(long number, long firstIteration, Dataflow flow, MemoryPool pool) {
        this(number, firstIteration, flow, pool, null);
    }

    public FrameExecution(long number, long firstIteration, Dataflow flow, MemoryPool pool, @Nullable Aside aside) {
        this.aside = aside;
        this.number = number;
        this.firstIteration = firstIteration;
        this.flow = flow;
        this.pool = pool;
        this.waits = flow.waits();
        this.window = flow.window();
        this.paths = new CriticalPath[waits.length];
        this.messages = new BlockMessage[waits.length];
        this.cells = new SlotTiles.Cell[waits.length];
        this.uses = flow.uses();
        this.blocks = new MemoryPool.Block[uses.length];
        this.roundedBlocks = new MemoryPool.Block[uses.length];
        this.matrices = new PooledMatrix[uses.length];
        this.packings = new Packed[uses.length];
        this.nonZeros = new SparseRows[uses.length];
    }

    /** The matrix that an access touches. A chunk gets its memory when it is first touched. */
    public synchronized PooledMatrix held(Access access) {
        Rect whole = flow.chunkRect(access.chunk());
        if (blocks[access.chunk()] == null) {
            hold(access, PooledMatrix.allocate(pool, whole));
        }
        PooledMatrix matrix = matrices[access.chunk()];
        return whole.equals(access.rect()) ? matrix : matrix.part(access.rect().within(whole));
    }

    /** The rounded rows that an access touches. Reading them needs no more memory, but writing them may. */
    public RoundedRows rounded(Access access, boolean toWrite, PinnedBlocks pinnedBlocks) {
        int chunk = access.chunk();
        Rect whole = flow.chunkRect(chunk);
        int rows = whole.rows().length();
        int cols = whole.cols().length();
        MemoryPool.Block block;
        boolean hasFloats;
        synchronized (this) {
            if (roundedBlocks[chunk] == null) {
                roundedBlocks[chunk] = pool.allocate(RoundedRows.bytes(rows, cols));
                roundedBlocks[chunk].maySpill(() -> nextUse(chunk));
            }
            block = roundedBlocks[chunk];
            hasFloats = blocks[chunk] != null;
        }
        pinnedBlocks.add(block, toWrite);
        Supplier<Matrix> floats = Suppliers.memoize(() -> {
            PooledMatrix all = held(new Access(chunk, whole, Quantization.NONE));
            return toWrite ? pinnedBlocks.write(all) : pinnedBlocks.read(all);
        });
        if (hasFloats) {
            var _ = floats.get();
        }
        return RoundedRows.in(block.memory(), rows, cols, access.rounding(), floats)
                .window(access.rect().within(whole));
    }

    /** Uses a matrix made by an earlier frame as it is, if it is all that the chunk is to contain. */
    public void adopt(Access access, PooledMatrix earlier, PinnedBlocks pinnedBlocks) {
        if (flow.chunkRect(access.chunk()).equals(access.rect())) {
            hold(access, earlier.share());
        } else {
            pinnedBlocks.read(earlier).copyTo(pinnedBlocks.write(held(access)));
        }
    }

    public Packed packed(Access access, PinnedBlocks pinnedBlocks) {
        MemoryPool.Block block;
        Packed packed;
        synchronized (this) {
            block = blocks[access.chunk()];
            packed = packings[access.chunk()];
        }
        pinnedBlocks.add(block, false);
        // The block may have been to disk, and come back to another place.
        return packed.at(block.memory());
    }

    public synchronized void setPacked(Access access, MemoryPool.Block block, Packed packed) {
        keep(access.chunk(), block);
        packings[access.chunk()] = packed;
    }

    /** Fills the whole chunk of an access with a matrix that is held without its zeros, unless that has been done. */
    public void fillSparse(Access access, Function<Rect, SparseRows> read) {
        if (nonZeros[access.chunk()] == null) {
            nonZeros[access.chunk()] = read.apply(flow.chunkRect(access.chunk()));
        }
    }

    public SparseWindow sparse(Access access) {
        return new SparseWindow(nonZeros[access.chunk()], access.rect().within(flow.chunkRect(access.chunk())));
    }

    /** Frees each chunk after its last use. */
    synchronized void release(Operation operation) {
        for (Access access : operation.accesses()) {
            if (--uses[access.chunk()] == 0) {
                nonZeros[access.chunk()] = null;
                if (blocks[access.chunk()] != null) {
                    blocks[access.chunk()].release();
                }
                if (roundedBlocks[access.chunk()] != null) {
                    roundedBlocks[access.chunk()].release();
                }
            }
        }
    }

    private synchronized void hold(Access access, PooledMatrix pooledMatrix) {
        keep(access.chunk(), pooledMatrix.block());
        matrices[access.chunk()] = pooledMatrix;
    }

    private void keep(int chunk, MemoryPool.Block block) {
        blocks[chunk] = block;
        block.maySpill(() -> nextUse(chunk));
    }

    /**
     * When a chunk will next be needed, by which the pool chooses what to spill. This is only a hint, so it takes no
     * lock. A block that this frame is done with is held for a later one, or for a save.
     */
    private long nextUse(int chunk) {
        int left = uses[chunk];
        return left == 0
                ? Long.MAX_VALUE
                : number << Integer.SIZE | flow.nextUses().nextUse(chunk, left);
    }
}
