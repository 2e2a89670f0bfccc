package dev.weft.sql.models.files;

import dev.weft.cluster.base.Heap;
import dev.weft.executor.NodeMemory;
import dev.weft.tensor.Matrix;
import dev.weft.training.model.Loans;
import dev.weft.training.model.ModelException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The memory of a gateway's imports. A file's header decides how much that is, so it is claimed before it is allocated. */
final class ImportMemory {
    private static final long HEAP_BYTES_MAX = Heap.BYTES * 3 / 8;
    private static final long HEAP_BYTES_EACH_MAX = Heap.BYTES / 4;

    /** So little is not worth a loan, for which an import might have to wait. */
    private static final long TRIFLING_BYTES = 1 << 20;

    private final NodeMemory outsideHeap;
    private final Map<String, Long> heapBytesByUser = new HashMap<>();

    ImportMemory(NodeMemory outsideHeap) {
        this.outsideHeap = outsideHeap;
    }

    /** What one import holds until it is closed. */
    final class Claim implements AutoCloseable {
        private final String user;
        private final List<NodeMemory.Loan> loans = new ArrayList<>();
        private long heapBytes;
        private long lentBytes;

        private Claim(String user) {
            this.user = user;
        }

        void addOnHeap(long bytes) {
            if (heapBytes + bytes > HEAP_BYTES_EACH_MAX) {
                throw ModelException.invalid(
                        "Importing this file would exceed the gateway's memory limit of %d MB",
                        HEAP_BYTES_EACH_MAX >> 20);
            }
            take(user, bytes);
            heapBytes += bytes;
        }

        /** Room for vectors. A small dedicated gateway has little or no memory for training, so there the heap serves. */
        Matrix allocate(Arena arena, int rows, int columns) {
            long bytes = (long) rows * columns * Float.BYTES;
            if (lentBytes + bytes > outsideHeap.budgetBytes()) {
                addOnHeap(bytes);
                return new Matrix(MemorySegment.ofArray(new byte[Math.toIntExact(bytes)]), rows, columns, columns);
            }
            if (bytes > TRIFLING_BYTES) {
                loans.add(Loans.take(outsideHeap, bytes, "Importing this file"));
                lentBytes += bytes;
            }
            return Matrix.allocate(arena, rows, columns);
        }

        @Override
        public void close() {
            loans.forEach(NodeMemory.Loan::close);
            giveBack(user, heapBytes);
        }
    }

    Claim open(String user) {
        return new Claim(user);
    }

    private synchronized void take(String user, long bytes) {
        long held = heapBytesByUser.values().stream().mapToLong(Long::longValue).sum();
        if (heapBytesByUser.getOrDefault(user, 0L) + bytes > HEAP_BYTES_EACH_MAX || held + bytes > HEAP_BYTES_MAX) {
            throw new ModelException(
                    ModelException.Reason.BUSY,
                    "Other large imports are running on this gateway; nothing was changed, so try again later");
        }
        heapBytesByUser.merge(user, bytes, Long::sum);
    }

    private synchronized void giveBack(String user, long bytes) {
        heapBytesByUser.computeIfPresent(user, (_, held) -> held == bytes ? null : held - bytes);
    }
}
