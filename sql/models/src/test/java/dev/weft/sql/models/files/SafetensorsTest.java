package dev.weft.sql.models.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SafetensorsTest {
    /** The encoding of 196,608 inputs takes about this much. */
    @Test
    void theHeaderOfAWideModelIsReadBack() throws IOException {
        int length = 17_700_000;
        byte[] file = new Safetensors(List.of(), Map.of(ModelExport.ENCODING_KEY, "1".repeat(length))).toBytes();
        Safetensors head = Safetensors.read(new ByteArrayInputStream(file), _ -> {});
        assertThat(head.metadata().get(ModelExport.ENCODING_KEY).length()).isEqualTo(length);
    }
}
