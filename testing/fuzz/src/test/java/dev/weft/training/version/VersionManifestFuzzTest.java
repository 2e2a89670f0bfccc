package dev.weft.training.version;

import dev.weft.cluster.base.Json;
import dev.weft.fuzz.Fuzzer;
import dev.weft.fuzz.OneFileStore;
import dev.weft.language.Slot;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store's checksums stand before this reader, so any exception will do, but no hang and no great allocation. */
final class VersionManifestFuzzTest {
    @Test
    void tilesAndHistory(@TempDir Path directory) throws Exception {
        try (var stored = OneFileStore.of(directory, ByteBuffer.allocate(6 * 10 * Float.BYTES))) {
            Slot slot = new Slot("weights", List.of(1));
            Rect whole = Rect.of(6, 10);
            VersionManifest sound = VersionManifest.of(
                    List.of(new StoredTile(slot, whole, new BlockShape(4, 4), stored.file(), 0)),
                    new LossHistory(
                            List.of(new LossHistory.Segment(stored.file(), 1, 15)),
                            List.of(new IterationLoss(16, 0.5f, 0.1f))));
            Matrix into = Matrix.zeros(6, 10);
            Fuzzer.of("version contents", List.of(Json.toBytes(sound)))
                    .refusingWith(List.of(RuntimeException.class))
                    .run(input -> {
                        VersionManifest versionManifest = Json.read(input, VersionManifest.class);
                        // A reference to another file would only make the store look for it.
                        if (versionManifest.toManifest().children().stream().allMatch(stored.file()::equals)) {
                            versionManifest.read(stored.store(), slot, whole, into);
                            versionManifest.history().segments().forEach(segment -> segment.read(stored.store()));
                        }
                    });
        }
    }
}
