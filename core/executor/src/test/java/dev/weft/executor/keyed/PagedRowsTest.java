package dev.weft.executor.keyed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.executor.NodeMemory;
import dev.weft.executor.ScratchException;
import dev.weft.executor.memory.MemoryPool;
import dev.weft.executor.memory.RowMemory;
import dev.weft.tensor.Matrix;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Rows that lie in a scratch file, whose disk loses writes. The nameless file is reached through its descriptor. */
@EnabledOnOs(OS.LINUX)
final class PagedRowsTest {
    private static final int KEYS = 400;
    private static final int WIDTH = 700;
    private static final int PAGE = 4096;
    private static final int PAGE_OF_THE_INDEX = 0;
    private static final int PAGE_OF_ROWS = 40;

    @TempDir
    Path scratch;

    private final Matrix row = Matrix.zeros(1, WIDTH);
    private MemoryPool pool;
    private RowStore rows;

    @BeforeEach
    void fill() {
        pool = new MemoryPool(1 << 16, scratch);
        rows = new RowStore(new RowMemory(pool, new NodeMemory(0).open(0), 0), WIDTH);
        for (int key = 1; key <= KEYS; key++) {
            rows.add(key, 0);
        }
        writeAll(1);
        readAll(1);
    }

    @Test
    void aPageOfRowsThatComesBackAsZerosIsNoticed() throws IOException {
        overwrite(PAGE_OF_ROWS, new byte[PAGE]);
        assertThatThrownBy(() -> readAll(1)).isInstanceOf(ScratchException.class);
    }

    @Test
    void aPageOfTheIndexThatComesBackAsZerosIsNoticed() throws IOException {
        overwrite(PAGE_OF_THE_INDEX, new byte[PAGE]);
        assertThatThrownBy(() -> readAll(1)).isInstanceOf(ScratchException.class);
    }

    @Test
    void aPageThatComesBackAsItWasBeforeIsNoticedAndNoWriteHidesThat() throws IOException {
        byte[] before = new byte[PAGE];
        try (RandomAccessFile file = open()) {
            file.seek((long) PAGE_OF_ROWS * PAGE);
            file.readFully(before);
        }
        writeAll(2);
        overwrite(PAGE_OF_ROWS, before);
        assertThatThrownBy(() -> {
                    for (int number = 0; number < KEYS; number++) {
                        rows.setStamp(number, 3);
                    }
                    readAll(2);
                })
                .isInstanceOf(ScratchException.class);
    }

    private void writeAll(float value) {
        for (int column = 0; column < WIDTH; column++) {
            row.set(0, column, value);
        }
        for (int key = 1; key <= KEYS; key++) {
            rows.write(rows.find(key), 0, row, 0);
        }
    }

    private void readAll(float expected) {
        float[] found = new float[WIDTH];
        for (int key = 1; key <= KEYS; key++) {
            assertThat(rows.find(key)).isEqualTo(key - 1);
            rows.read(key - 1, 0, row, 0);
            row.data()
                    .asByteBuffer()
                    .order(ByteOrder.nativeOrder())
                    .asFloatBuffer()
                    .get(found);
            assertThat(found).containsOnly(expected);
        }
    }

    private void overwrite(int page, byte[] bytes) throws IOException {
        try (RandomAccessFile file = open()) {
            file.seek((long) page * PAGE);
            file.write(bytes);
        }
    }

    private RandomAccessFile open() throws IOException {
        for (File descriptor : new File("/proc/self/fd").listFiles()) {
            try {
                if (descriptor.isFile()
                        && Files.readSymbolicLink(descriptor.toPath()).startsWith(scratch)) {
                    return new RandomAccessFile(descriptor, "rw");
                }
            } catch (NoSuchFileException _) {
                // Another thread has closed it.
            }
        }
        throw new IllegalStateException("No scratch file is open");
    }

    @AfterEach
    void free() {
        pool.leave();
    }
}
