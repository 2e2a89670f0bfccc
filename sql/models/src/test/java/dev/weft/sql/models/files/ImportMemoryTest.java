package dev.weft.sql.models.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.Heap;
import dev.weft.executor.NodeMemory;
import dev.weft.tensor.Matrix;
import java.lang.foreign.Arena;
import org.junit.jupiter.api.Test;

final class ImportMemoryTest {
    @Test
    void aGatewayWithNoMemoryForTrainingHoldsVectorsInItsShareOfTheHeap() {
        try (var claim = new ImportMemory(new NodeMemory(0)).open("ann");
                Arena arena = Arena.ofConfined()) {
            Matrix vectors = claim.allocate(arena, 10_000, 64);
            vectors.set(9_999, 63, 1.5f);
            assertThat(vectors.get(9_999, 63)).isEqualTo(1.5f);

            int rowsOfAQuarterOfTheHeap = (int) (Heap.BYTES / 4 / Float.BYTES / 1024);
            assertThatThrownBy(() -> claim.allocate(arena, rowsOfAQuarterOfTheHeap, 1024))
                    .hasMessageContaining("memory limit");
        }
    }
}
