package dev.weft.tensor.raw;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class ScratchTest {
    /** Malloc maps a piece of this size by itself, and unmaps it when it is freed. */
    private static final long LARGE_BYTES = 65 << 20;

    private final Scratch scratch = new Scratch();

    /** Keeps the pieces from the collector, as if it did not come. */
    private final List<MemorySegment> taken = new CopyOnWriteArrayList<>();

    @Test
    void theMemoryOfEndedThreadsIsFreedButNotThatOfOneThatLives() throws IOException, InterruptedException {
        MemorySegment own = scratch.take(1000).fill((byte) 7);
        for (int i = 0; i < 8; i++) {
            Thread.ofPlatform().start(this::takeAndOutgrow).join();
        }

        Instant deadline = Instant.now().plusSeconds(20);
        while (bytesStillMapped() >= 3 * LARGE_BYTES && Instant.now().isBefore(deadline)) {
            Thread.sleep(10);
        }
        assertThat(taken).hasSize(16);
        assertThat(bytesStillMapped()).isLessThan(3 * LARGE_BYTES);
        assertThat(scratch.take(1000)).isSameAs(own);
        assertThat(own.toArray(ValueLayout.JAVA_BYTE)).containsOnly(7);
    }

    private void takeAndOutgrow() {
        taken.add(scratch.take(LARGE_BYTES));
        taken.add(scratch.take(LARGE_BYTES + 1));
    }

    /** Counts by the megabyte. It may not get to zero, since the JVM may map something else where a piece has been. */
    private long bytesStillMapped() throws IOException {
        List<long[]> mappings = Files.readAllLines(Path.of("/proc/self/maps")).stream()
                .map(line -> line.split("[- ]", 3))
                .map(ends -> new long[] {Long.parseUnsignedLong(ends[0], 16), Long.parseUnsignedLong(ends[1], 16)})
                .toList();
        return taken.stream()
                        .flatMapToLong(piece ->
                                LongStream.range(piece.address() >> 20, (piece.address() + piece.byteSize()) >> 20))
                        .distinct()
                        .map(megabyte -> megabyte << 20)
                        .filter(address -> mappings.stream().anyMatch(ends -> ends[0] <= address && address < ends[1]))
                        .count()
                << 20;
    }
}
