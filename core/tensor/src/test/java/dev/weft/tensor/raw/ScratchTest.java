package dev.weft.tensor.raw;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.knownbugs.KnownBug;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

final class ScratchTest {
    /** A collection between two threads may free the memory first, so a few pieces are allowed. */
    @Test
    @KnownBug(value = "scratch-of-ended-threads-piles-up", failsWith = "to be less than")
    void threadsThatFollowEachOtherShareTheirMemoryButNotWithOneThatLives() throws InterruptedException {
        var scratch = new Scratch();
        MemorySegment own = scratch.take(1000);
        List<MemorySegment> taken = new CopyOnWriteArrayList<>();
        for (int i = 0; i < 100; i++) {
            Thread.ofPlatform().start(() -> taken.add(scratch.take(1000))).join();
        }

        assertThat(taken).hasSize(100).doesNotContain(own);
        assertThat(taken.stream().distinct().count()).isLessThan(50);
    }
}
