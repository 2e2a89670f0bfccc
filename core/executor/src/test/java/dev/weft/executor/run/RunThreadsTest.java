package dev.weft.executor.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.executor.memory.MemoryPool;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RunThreadsTest {
    @TempDir
    Path scratch;

    @Test
    void aRunKeepsNothingOfADutyThatIsDone() throws InterruptedException {
        var threads = new RunThreads(new MemoryPool(1 << 20, scratch), (_, _) -> {});
        WeakReference<?> used = startDuty(threads);

        Instant end = Instant.now().plus(Duration.ofSeconds(30));
        while (!used.refersTo(null) && Instant.now().isBefore(end)) {
            System.gc();
            Thread.sleep(10);
        }

        assertThat(used.refersTo(null)).isTrue();
        assertThat(threads.stop()).isTrue();
    }

    private static WeakReference<?> startDuty(RunThreads threads) {
        var rows = new int[1];
        assertThat(threads.start("brief", -1, () -> rows[0]++)).isTrue();
        return new WeakReference<>(rows);
    }
}
