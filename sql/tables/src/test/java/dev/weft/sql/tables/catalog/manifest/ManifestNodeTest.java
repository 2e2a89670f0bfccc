package dev.weft.sql.tables.catalog.manifest;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.store.Manifest;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ManifestNodeTest {
    @Test
    void anotherFormatIsRefused() {
        assertThatThrownBy(() -> ManifestNode.decode(new Manifest(List.of(), new byte[] {9})))
                .hasMessage("This table was written by a newer version of Weft");
    }
}
