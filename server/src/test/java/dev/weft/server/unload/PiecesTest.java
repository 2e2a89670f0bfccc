package dev.weft.server.unload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.io.unload.Fragment;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PiecesTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 6, 100})
    void fragmentsMayComeInAnyOrderWhateverTheMemory(long memory) throws IOException {
        try (var pieces = new Pieces(memory)) {
            assertThat(add(pieces, "first", 4, "ef")).isEmpty();
            assertThat(add(pieces, "second", 0, "uvw")).isEmpty();
            assertThat(add(pieces, "first", 0, "ab")).isEmpty();
            assertThat(add(pieces, "second", 3, "xyz")).contains("uvwxyz");
            assertThat(pieces.areAllWhole()).isFalse();
            assertThat(add(pieces, "first", 2, "cd")).contains("abcdef");
            assertThat(pieces.areAllWhole()).isTrue();
        }
    }

    private static Optional<String> add(Pieces pieces, String piece, int offset, String text) throws IOException {
        return pieces.add(new Fragment(piece, 1, 6, List.of(), Map.of(), offset, text.getBytes(UTF_8), List.of()))
                .map(bytes -> new String(bytes, UTF_8));
    }
}
