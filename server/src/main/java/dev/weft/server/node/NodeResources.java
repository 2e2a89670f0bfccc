package dev.weft.server.node;

import dev.weft.cluster.base.SettingsException;
import dev.weft.server.cli.ByteSize;

/**
 * What a node may use of its machine. SQL lives on the heap, which the launcher has sized, and training off it.
 *
 * @param memoryBytes for the whole process
 */
record NodeResources(int threads, long memoryBytes, long heapBytes) {
    /** The memory that is set aside for classes, compiled code, thread stacks and socket buffers. */
    private static final long JVM_BYTES = 400L << 20;

    /** The most that oneDNN allocates, if it meets products of every shape. One model takes about a third of that. */
    private static final long LIBRARY_BYTES_MAX = 32L << 20;

    private static final long MEMORY_BYTES_MIN = 1L << 30;

    NodeResources {
        if (threads < 1) {
            throw new SettingsException("--threads must be at least 1");
        }
        if (memoryBytes < MEMORY_BYTES_MIN) {
            throw new SettingsException("a node needs at least 1G of memory, and this one has "
                    + new ByteSize(memoryBytes) + " (--memory)");
        }
    }

    /** The memory for the weights that {@code predict} caches. It makes room for oneDNN, since a smaller cache refuses no model. */
    long scoringBytes() {
        return memoryBytes / 32 - libraryBytes();
    }

    private long libraryBytes() {
        return Math.min(LIBRARY_BYTES_MAX, memoryBytes / 96);
    }

    /** The most that model blocks, activations and batches may take. */
    long trainingBytes() {
        return Math.max(0, memoryBytes - heapBytes - JVM_BYTES - libraryBytes() - scoringBytes());
    }
}
