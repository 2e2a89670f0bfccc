package dev.weft.sql.tables.catalog.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weft.cluster.base.Json;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class DeletionLayerTest {
    private static final FileRef DATA = new FileRef(new FileId(1, 1), 0, 100, 0, false);
    private static final FileRef PACK = new FileRef(new FileId(1, 2), 0, 100, 0, false);

    /** Collection keeps only children, and a restore renames only those, by their position or as whole strings of JSON. */
    @Test
    void itNamesItsFilesInTheWaysThatTheStoreAndARestoreUnderstand() {
        var rows = new DeletedRows(3, List.of(new Blob(Optional.empty(), Optional.of(PACK), 10, 20)));
        var layer = new DeletionLayer(Map.of(DATA, new DeletionLayer.Line(rows, 9, 1)));
        Manifest stored = layer.encode();
        assertThat(stored.children()).containsExactly(DATA, PACK);
        assertThat(Json.unpack(stored.payload(), JsonNode.class).toString())
                .contains(":\"" + PACK + "\",")
                .doesNotContain(DATA.toString());
        assertThat(DeletionLayer.decode(stored).lines()).isEqualTo(Map.of(DATA, new DeletionLayer.Line(rows, 9, 1)));
    }
}
