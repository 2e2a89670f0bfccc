package dev.weft.store.node;

import dev.weft.cluster.base.ClusterException;
import dev.weft.fuzz.Fuzzer;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.ManifestExcerpt;
import java.nio.BufferUnderflowException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ManifestFuzzTest {
    @Test
    void childrenAndPayload() throws Exception {
        FileRef file = new FileRef(new FileId(1, 2), 3, 400, 5, true);
        byte[] sound = ManifestCache.encode(new Manifest(List.of(file, file.inGroup(9)), new byte[] {1, 2, 3}))
                .array();
        byte[] withExcerpt = ManifestCache.encode(
                        new Manifest(List.of(file), new byte[] {1}, Map.of(0, new ManifestExcerpt(20, 7))))
                .array();
        Fuzzer.of("store manifests", List.of(sound, withExcerpt))
                .refusingWith(
                        List.of(ClusterException.class, BufferUnderflowException.class, IllegalArgumentException.class))
                .run(input -> new ManifestCache(_ -> input).read(file));
    }
}
