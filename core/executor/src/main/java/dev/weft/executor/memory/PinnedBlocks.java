package dev.weft.executor.memory;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import java.util.ArrayList;
import java.util.List;

/** The blocks that one thread is working on, which stay in memory and in place until it closes this. */
public final class PinnedBlocks implements AutoCloseable {
    private final List<MemoryPool.Block> blocks = new ArrayList<>();
    private final List<PooledMatrix> temporaries = new ArrayList<>();

    /** Pins one block for reading, as soon as there is room for it. */
    public static PinnedBlocks of(MemoryPool.Block block, MemoryPool pool) {
        return pool.patiently(() -> {
            PinnedBlocks pinnedBlocks = new PinnedBlocks();
            try {
                pinnedBlocks.add(block, false);
                return pinnedBlocks;
            } catch (RuntimeException e) {
                pinnedBlocks.close();
                throw e;
            }
        });
    }

    public Matrix read(PooledMatrix pooledMatrix) {
        add(pooledMatrix.block(), false);
        return pooledMatrix.matrix();
    }

    public Matrix write(PooledMatrix pooledMatrix) {
        add(pooledMatrix.block(), true);
        return pooledMatrix.matrix();
    }

    /** Makes a matrix that lasts until this is closed. */
    public Matrix temporary(MemoryPool pool, Rect shape) {
        temporaries.add(PooledMatrix.allocate(pool, shape));
        return temporaries.getLast().matrix();
    }

    public void add(MemoryPool.Block block, boolean toWrite) {
        blocks.add(block);
        block.pin(toWrite);
    }

    @Override
    public void close() {
        blocks.forEach(MemoryPool.Block::unpin);
        blocks.clear();
        temporaries.forEach(PooledMatrix::release);
        temporaries.clear();
    }
}
