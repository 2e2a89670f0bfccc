package dev.weft.sql.trino.heap;

import static io.trino.spi.StandardErrorCode.CLUSTER_OUT_OF_MEMORY;
import static io.trino.spi.StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.cluster.base.Heap;
import io.trino.execution.TaskId;
import io.trino.memory.LocalMemoryManager;
import io.trino.memory.NodeMemoryConfig;
import io.trino.spi.ErrorCode;
import java.lang.foreign.Arena;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job fails if its scan is too large time and again, and waits for ever while that is crowded out. */
final class HeapGuardTest {
    private static final TaskId SCAN = TaskId.valueOf("scan.0.0.0");
    private static final TaskId OTHER = TaskId.valueOf("other.0.0.0");

    private final LocalMemoryManager memory = new LocalMemoryManager(new NodeMemoryConfig());
    private long bytesOfNoQuery = Heap.BYTES / 3;
    private final HeapGuard guard = new HeapGuard(
            null, memory, null, _ -> bytesOfNoQuery + memory.getMemoryPool().getReservedBytes());

    @Test
    void aJobsScanIsTooLargeAlsoBesideTheStatementThatWaitsForTheJob() {
        guard.watch(OTHER, true);
        memory.getMemoryPool().reserve(OTHER, "rows", 1 << 10);
        memory.getMemoryPool().reserve(SCAN, "rows", Heap.BYTES / 3);
        assertThat(refusalOfTheScan()).isEqualTo(EXCEEDED_LOCAL_MEMORY_LIMIT.toErrorCode());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itIsCrowdedOutByAClientOrAnotherJobThatHoldsMemory(boolean ofClient) {
        guard.watch(OTHER, ofClient);
        memory.getMemoryPool().reserve(OTHER, "rows", Heap.BYTES / 5);
        assertThat(refusalOfTheScan()).isEqualTo(CLUSTER_OUT_OF_MEMORY.toErrorCode());
    }

    @Test
    void itIsCrowdedOutByMemoryThatNoQueryHolds() {
        bytesOfNoQuery = Heap.BYTES / 3 * 2;
        assertThat(refusalOfTheScan()).isEqualTo(CLUSTER_OUT_OF_MEMORY.toErrorCode());
    }

    @Test
    void wantOfHeapIsToldFromWantOfOtherMemory() {
        assertThat(catchThrowable(() -> Arrays.fill(new long[Integer.MAX_VALUE], 0)))
                .matches(HeapGuard::isWantOfHeap);
        assertThat(catchThrowable(() -> Arena.ofAuto().allocate(1L << 50)))
                .isInstanceOf(OutOfMemoryError.class)
                .matches(failure -> !HeapGuard.isWantOfHeap(failure));
        assertThat(catchThrowable(() -> Arena.global().allocate(1L << 60)))
                .isInstanceOf(OutOfMemoryError.class)
                .matches(failure -> !HeapGuard.isWantOfHeap(failure));
    }

    private ErrorCode refusalOfTheScan() {
        return guard.watch(SCAN, false).during(guard::refusal).getErrorCode();
    }
}
