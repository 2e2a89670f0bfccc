package dev.weft.sql.tables.catalog.manifest;

import dev.weft.fuzz.Fuzzer;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.Test;

final class TableManifestFuzzTest {
    /** The damage is done under the compression, which would otherwise catch nearly all of it. */
    @Test
    void entries() throws Exception {
        var column = new ColumnSummary(10, 1, 80, new byte[] {1, 2}, null);
        var entry = ManifestEntry.ofFile(
                new FileRef(new FileId(1, 2), 3, 400, 5, false), 10, 0, Map.of("c1", column, "c2", column));
        Manifest sound =
                new ManifestNode(List.of(entry, entry), new DistinctCounts(Map.of("c1", new byte[20]))).encode();
        byte[] inner = new InflaterInputStream(new ByteArrayInputStream(sound.payload(), 1, sound.payload().length))
                .readAllBytes();
        Fuzzer.of("table manifests", List.of(inner))
                .refusingWith(List.of(UncheckedIOException.class, IllegalArgumentException.class))
                .run(input -> {
                    var payload = new ByteArrayOutputStream();
                    payload.write(sound.payload()[0]);
                    try (var out = new DeflaterOutputStream(payload)) {
                        out.write(input);
                    }
                    ManifestNode.decode(new Manifest(sound.children(), payload.toByteArray()))
                            .heapBytes();
                });
    }
}
