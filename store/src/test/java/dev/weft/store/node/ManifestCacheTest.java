package dev.weft.store.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.store.FileRef;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

final class ManifestCacheTest {
    @Test
    void anotherFormatIsRefused() {
        var manifestCache =
                new ManifestCache(_ -> ByteBuffer.allocate(8).putInt(9).array());
        assertThatThrownBy(() -> manifestCache.read(FileRef.parse("m-1-1-1-8-0")))
                .hasMessage("Manifest m-1-1-1-8-0 has format 9, and this release reads format 1");
    }
}
