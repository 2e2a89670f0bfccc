package dev.weft.training.scoring;

import dev.weft.tensor.Matrix;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;

/**
 * The matrices of one thread's passes. Memory that is given back serves again, since the system would otherwise map and clear
 * it page by page for every operator.
 */
final class Workspace implements AutoCloseable {
    private record Block(Arena arena, MemorySegment data) {}

    private final long keptBytesMax;
    private final List<Block> idle = new ArrayList<>();
    private final IdentityHashMap<Matrix, Block> taken = new IdentityHashMap<>();
    private long bytes;

    /** @param keptBytesMax beyond this in all, nothing is kept that is not in use */
    Workspace(long keptBytesMax) {
        this.keptBytesMax = keptBytesMax;
    }

    /** A matrix of any values. */
    Matrix take(int rows, int cols) {
        Block block = blockOf((long) rows * cols * Float.BYTES);
        var matrix = new Matrix(block.data(), rows, cols, cols);
        taken.put(matrix, block);
        return matrix;
    }

    /** Does nothing for a matrix that has been given back already. */
    void giveBack(Matrix matrix) {
        Optional.ofNullable(taken.remove(matrix)).ifPresent(idle::add);
    }

    /** Frees idle memory until so many more bytes are within the limit. */
    private void trim(long wanted) {
        while (bytes + wanted > keptBytesMax && !idle.isEmpty()) {
            Block oldest = idle.removeFirst();
            bytes -= oldest.data().byteSize();
            oldest.arena().close();
        }
    }

    private Block blockOf(long size) {
        for (int index = idle.size() - 1; index >= 0; index--) {
            if (idle.get(index).data().byteSize() == size) {
                return idle.remove(index);
            }
        }
        trim(size);
        Arena arena = Arena.ofConfined();
        bytes += size;
        return new Block(arena, arena.allocate(size, Matrix.ALIGNMENT));
    }

    @Override
    public void close() {
        idle.addAll(taken.values());
        idle.forEach(block -> block.arena().close());
    }
}
