package dev.weft.sql.tables.parquet.read;

import static dev.weft.store.Store.READ_UNIT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import io.airlift.slice.Slices;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class FileWindowTest {
    private static final int SIZE = 9 * READ_UNIT_BYTES + 123;
    private static final int STEP = 50_000;

    private final Random random = new Random(1);
    private final List<FileRef> files = List.of(file(0), file(1));
    private final byte[][] contents = new byte[2][SIZE];
    private boolean failing;
    private final FileWindow window = new FileWindow((file, position, into) -> {
        if (failing) {
            into.put(new byte[into.remaining()]);
            throw new IllegalStateException("damaged");
        }
        into.put(contents[files.indexOf(file)], (int) position, into.remaining());
    });

    FileWindowTest() {
        random.nextBytes(contents[0]);
        random.nextBytes(contents[1]);
    }

    @Test
    void anyRangeAfterAnyOtherHasTheFilesBytes() {
        for (int read = 0; read < 3000; read++) {
            int position = random.nextInt(SIZE);
            int length = Math.min(SIZE - position, random.nextInt(1 << random.nextInt(20)));
            check(random.nextInt(10) / 9, position, length, random.nextInt(3) * STEP);
        }
    }

    @Test
    void neighbouringRangesReadNoUnitTwiceInEitherDirection() {
        for (int position = 0; position < SIZE; position += STEP) {
            check(0, position, Math.min(STEP, SIZE - position), 0);
        }
        assertThat(window.bytesRead()).isEqualTo(SIZE);
        for (int end = SIZE; end > 0; end -= STEP) {
            check(1, Math.max(0, end - STEP), Math.min(STEP, end), 0);
        }
        assertThat(window.bytesRead()).isEqualTo(2L * SIZE);
    }

    @Test
    void aReadThatFailsLeavesNothingBehind() {
        check(0, 0, STEP, 0);
        failing = true;
        assertThatThrownBy(() -> window.view(files.getFirst(), READ_UNIT_BYTES, STEP, 0))
                .hasMessage("damaged");
        failing = false;
        check(0, 0, STEP, 0);
    }

    private void check(int file, int position, int length, int ahead) {
        assertThat(window.view(files.get(file), position, length, ahead))
                .isEqualTo(Slices.wrappedBuffer(contents[file], position, length));
    }

    private static FileRef file(int number) {
        return new FileRef(new FileId(1, number), 0, SIZE, 0, false);
    }
}
