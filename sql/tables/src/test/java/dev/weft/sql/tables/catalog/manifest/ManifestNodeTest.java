package dev.weft.sql.tables.catalog.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class ManifestNodeTest {
    @Test
    void columnsComeBackAsTheyWereAndTakeLessHeap() {
        var random = new Random(1);
        List<ManifestEntry> entries = new ArrayList<>();
        for (int file = 0; file < 20; file++) {
            Map<String, ColumnSummary> columns = new HashMap<>();
            random.ints(100, 0, 100)
                    .forEach(field -> columns.put(
                            "c" + field, new ColumnSummary(random.nextLong(), field, 7, key(random), key(random))));
            entries.add(ManifestEntry.ofFile(new FileRef(new FileId(1, file), 0, 9, 0, false), 5, file, columns));
        }
        var written = new ManifestNode(entries, new DistinctCounts(Map.of()));

        ManifestNode read =
                ManifestNode.decode(ManifestNode.decode(written.encode()).encode());

        for (int file = 0; file < entries.size(); file++) {
            assertThat(new TreeMap<>(read.entries().get(file).columns()))
                    .usingRecursiveComparison()
                    .isEqualTo(new TreeMap<>(entries.get(file).columns()));
        }
        assertThat(read.heapBytes()).isLessThan(written.heapBytes() / 2);
    }

    private static byte[] key(Random random) {
        byte[] key = new byte[random.nextInt(17)];
        random.nextBytes(key);
        return random.nextInt(5) == 0 ? null : key;
    }

    @Test
    void anotherFormatIsRefused() {
        assertThatThrownBy(() -> ManifestNode.decode(new Manifest(List.of(), new byte[] {9})))
                .hasMessage("This table was written by a newer version of Weft");
    }
}
