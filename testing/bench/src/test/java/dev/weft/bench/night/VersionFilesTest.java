package dev.weft.bench.night;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.node.ManifestCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class VersionFilesTest {
    @TempDir
    Path node;

    private int serial;

    @Test
    void explainOnlyWhatSomeVersionConsistsOf() throws IOException {
        FileRef current = file(5000, false);
        FileRef version = manifest(new byte[0], current, manifest(new byte[0], file(100, false)));
        manifest(Json.pack(Map.of("lines", List.of())), version);
        manifest(new byte[0], file(600_000, false));

        var files = new VersionFiles();
        files.lookAt(node);
        files.add(current);

        assertThat(files.kilobytes()).isEqualTo(5 * VersionFiles.BLOCK_BYTES / 1000);
    }

    private FileRef file(int size, boolean manifest) {
        return new FileRef(new FileId(1, ++serial), 1, size, 0, manifest);
    }

    private FileRef manifest(byte[] payload, FileRef... children) throws IOException {
        byte[] bytes =
                ManifestCache.encode(new Manifest(List.of(children), payload)).array();
        FileRef file = file(bytes.length, true);
        Files.write(Files.createDirectories(node.resolve("store")).resolve(file.toString()), bytes);
        return file;
    }
}
