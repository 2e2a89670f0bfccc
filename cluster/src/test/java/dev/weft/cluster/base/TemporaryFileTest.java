package dev.weft.cluster.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The file is alone on a disk that has 20 MB for scratch files. */
final class TemporaryFileTest {
    private static final long FLOOR_BYTES = DiskReserve.BYTES + DiskReserve.HEADROOM_BYTES;
    private static final int MEGABYTE = 1 << 20;

    private TemporaryFile file;

    @BeforeEach
    void open(@TempDir Path directory) {
        file = new TemporaryFile(directory.resolve("scratch/file"), new DiskReserve(this::freeBytes));
    }

    @AfterEach
    void close() {
        file.close();
    }

    @Test
    void stopsGrowingAboveTheReserveAndCanStillBeRewritten() throws IOException {
        assertThatThrownBy(() -> {
                    for (int piece = 0; piece < 30; piece++) {
                        file.write(file.size(), ByteBuffer.allocate(MEGABYTE));
                    }
                })
                .isInstanceOf(DiskFullException.class);
        assertThat(file.size()).isGreaterThan(10 * MEGABYTE);
        assertThat(freeBytes()).isGreaterThan(FLOOR_BYTES);

        file.write(5, ByteBuffer.wrap(new byte[] {7, 8}));
        ByteBuffer back = ByteBuffer.allocate(3);
        file.read(4, back);
        assertThat(back.array()).containsExactly(0, 7, 8);
    }

    @Test
    void takesTheRoomOfMappedMemoryBeforeItIsUsed() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment memory = file.extendAndMap(MEGABYTE + 1, arena);
            assertThat(file.size()).isEqualTo(memory.byteSize()).isEqualTo(MEGABYTE + 1);

            assertThatThrownBy(() -> file.extendAndMap(30 * MEGABYTE, arena)).isInstanceOf(DiskFullException.class);
            assertThat(freeBytes()).isGreaterThan(FLOOR_BYTES);
        }
    }

    @Test
    void filesThatYieldCountAsFreeAndGoOnlyAsTheirRoomIsNeeded(@TempDir Path directory) throws IOException {
        long[] kept = {1000 * MEGABYTE};
        var room = new DiskRoom(() -> FLOOR_BYTES + 1000 * MEGABYTE - kept[0] - file.size());
        room.add(new DiskRoom.Yielding() {
            @Override
            public long bytes() {
                return kept[0];
            }

            @Override
            public long giveUp(long bytes) {
                kept[0] -= bytes;
                return bytes;
            }
        });
        file = new TemporaryFile(directory.resolve("spill"), new DiskReserve(room));
        while (file.size() < 40 * MEGABYTE) {
            file.write(file.size(), ByteBuffer.allocate(MEGABYTE));
        }
        assertThat(kept[0]).isBetween(945L * MEGABYTE, 960L * MEGABYTE);
    }

    private long freeBytes() {
        return FLOOR_BYTES + 20 * MEGABYTE - file.size();
    }
}
