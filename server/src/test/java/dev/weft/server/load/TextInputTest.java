package dev.weft.server.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TextInputTest {
    private static final byte[] SKIPPED_FRAME = {0x50, 0x2a, 0x4d, 0x18, 2, 0, 0, 0, 7, 7};

    @TempDir
    private Path dir;

    @Test
    void aFileOfZstandardEndsOnlyBetweenItsFrames() throws IOException {
        var file = new ByteArrayOutputStream();
        var text = new StringBuilder();
        Map<Integer, String> textsUpTo = new HashMap<>();
        for (String hour : List.of("id,n\n1,2\n", "3,4\n".repeat(70_000), "5,6\n")) {
            file.write(SKIPPED_FRAME);
            textsUpTo.put(file.size(), text.toString());
            file.write(Zstd.compress(hour.getBytes(UTF_8)));
            textsUpTo.put(file.size(), text.append(hour).toString());
        }

        // A shorter file lacks the signature.
        for (int length = 4; length <= file.size(); length++) {
            byte[] cut = Arrays.copyOf(file.toByteArray(), length);
            if (textsUpTo.containsKey(length)) {
                assertThat(read(cut)).isEqualTo(textsUpTo.get(length));
            } else {
                assertThatThrownBy(() -> read(cut), "%d bytes are read", length).hasMessageContaining("cut short");
            }
        }
    }

    private String read(byte[] bytes) throws IOException {
        Path path = Files.write(dir.resolve("rows.csv.zst"), bytes);
        try (InputStream text = TextInput.open(new InputFile("rows", path, new LinkedHashMap<>()), null)
                .text()) {
            return new String(text.readAllBytes(), UTF_8);
        }
    }
}
