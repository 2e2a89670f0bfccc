package dev.weft.training.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Heap;
import org.junit.jupiter.api.Test;

final class EncodingMemoryTest {
    @Test
    void longRowsTakeTurnsAndShortOnesNeverWait() throws InterruptedException {
        Thread second = new Thread(() -> EncodingMemory.reserve(Heap.BYTES / 6).close());
        try (var _ = EncodingMemory.reserve(Heap.BYTES / 6)) {
            second.start();
            while (second.isAlive() && second.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
            }
            EncodingMemory.reserve(1000).close();
            assertThat(second.isAlive()).isTrue();
        }
        second.join();
    }
}
