package dev.weft.store.disk;

import static dev.weft.store.disk.WriteBehind.STEP_BYTES_MIN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class WriteBehindTest {
    private final AtomicLong dirty = new AtomicLong();
    private final List<Long> syncs = new CopyOnWriteArrayList<>();

    private interface Device {
        void take(long bytes) throws IOException;
    }

    @Test
    void aSlowDiskIsNeverGivenALargeFileAtOnce() throws IOException {
        try (Disk.Output file = onto(_ -> Uninterruptibles.sleepUninterruptibly(200, MILLISECONDS))) {
            write(file, 8 * STEP_BYTES_MIN);
            file.sync();
        }
        assertThat(syncs).allMatch(bytes -> bytes <= 3 * STEP_BYTES_MIN);
        assertThat(dirty).hasValue(0);
    }

    @Test
    void aSmallFileIsSyncedOnce() throws IOException {
        try (Disk.Output file = onto(_ -> {})) {
            write(file, 1 << 20);
            file.sync();
        }
        assertThat(syncs).containsExactly(1L << 20);
    }

    @Test
    void aFailedStepFailsTheFileThoughTheLastSyncWouldSucceed() throws IOException {
        try (Disk.Output file = onto(_ -> {
            if (syncs.size() == 1) {
                throw new IOException("No space left on device");
            }
        })) {
            write(file, STEP_BYTES_MIN);
            assertThatIOException().isThrownBy(file::sync).withMessage("No space left on device");
            assertThatIOException().isThrownBy(file::sync);
        }
    }

    @Test
    void aStepThatHangsHoldsUpOnlyTheLastSync() throws IOException {
        var healed = new CompletableFuture<Boolean>();
        try (Disk.Output file = onto(_ -> healed.join())) {
            write(file, 100 * STEP_BYTES_MIN);
            healed.complete(true);
            file.sync();
        }
        assertThat(syncs).hasSize(2);
        assertThat(dirty).hasValue(0);
    }

    private static void write(Disk.Output file, long bytes) throws IOException {
        var piece = ByteBuffer.allocate(1 << 20);
        for (long written = 0; written < bytes; written += piece.capacity()) {
            file.write(piece.clear());
        }
    }

    private Disk.Output onto(Device device) {
        var file = new Disk.Output() {
            @Override
            public void write(ByteBuffer bytes) {
                dirty.addAndGet(bytes.remaining());
            }

            @Override
            public void sync() throws IOException {
                long bytes = dirty.getAndSet(0);
                syncs.add(bytes);
                device.take(bytes);
            }

            @Override
            public void close() {}
        };
        return new WriteBehind(file, new WriteBehind.Pace());
    }
}
