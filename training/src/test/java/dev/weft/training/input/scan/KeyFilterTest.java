package dev.weft.training.input.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class KeyFilterTest {
    @ParameterizedTest
    @CsvSource({"1000, 100, 1", "1000003, 1, 1", "1000003, 7, 7", "1000003, 100, 8"})
    void aFilterIsTheSameOnceItsPartsAreRead(int keys, int nodes, int expectedParts) {
        var filter = new KeyFilter(keys, Double.POSITIVE_INFINITY);
        ByteBuffer bytes = ByteBuffer.allocate(keys * Long.BYTES);
        bytes.asLongBuffer().put(LongStream.range(0, keys).toArray());
        filter.addAll(bytes);

        List<ByteBuffer> parts = filter.toParts(nodes);
        List<FileRef> files = IntStream.range(0, parts.size())
                .mapToObj(part ->
                        new FileRef(new FileId(1, part), 0, parts.get(part).remaining(), 0, false))
                .toList();
        var read = new KeyFilter(files, (file, into) -> into.put(parts.get(files.indexOf(file))));

        assertThat(parts).hasSize(expectedParts);
        assertThat(LongStream.range(0, 2L * keys).filter(key -> read.mayContain(key) != filter.mayContain(key)))
                .isEmpty();
    }
}
