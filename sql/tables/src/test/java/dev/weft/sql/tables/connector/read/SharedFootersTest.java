package dev.weft.sql.tables.connector.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SharedFootersTest {
    private final SharedFooters footers = new SharedFooters((_, _, _) -> {}, 1 << 20);
    private final AtomicInteger reads = new AtomicInteger();

    @Test
    void theSplitsOfAFileReadItsFooterOnceAndShareNoFailure() {
        assertThatThrownBy(() -> footers.footer(file(0), () -> {
                    throw new IllegalStateException("cancelled");
                }))
                .hasMessage("cancelled");

        IntStream.range(0, 100)
                .parallel()
                .forEach(split -> assertThat(footers.footer(file(split % 3), () -> read(split % 3))
                                .toStringUtf8())
                        .isEqualTo("footer " + split % 3));
        assertThat(reads).hasValue(3);
    }

    private Slice read(int file) {
        reads.incrementAndGet();
        return Slices.utf8Slice("footer " + file);
    }

    private static FileRef file(int number) {
        return new FileRef(new FileId(1, number), 0, 100, 0, false);
    }
}
