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
        manifest(Json.pack(Map.of("definitions", List.of(), "lines", List.of())), version);
        manifest(new byte[0], file(600_000, false));

        var files = new VersionFiles();
        files.lookAt(node);
        files.add(current);

        assertThat(files.kilobytes()).isEqualTo(5 * VersionFiles.BLOCK_BYTES / 1000);
    }

    @Test
    void neitherTheRecordOfAMergeNorALayerOfDeletedRowsIsTakenForAPage() throws IOException {
        manifest(Json.pack(List.of(Map.of("inputs", List.of()))), file(5000, false));
        manifest(Json.pack(Map.of("lines", List.of())), file(5000, false));

        var files = new VersionFiles();
        files.lookAt(node);

        assertThat(files.kilobytes()).isZero();
    }

    @Test
    void aFileThatWasCollectedExplainsNothing() throws IOException {
        FileRef file = file(5000, false);
        var files = new VersionFiles();
        files.lookAt(node);
        files.add(file);
        assertThat(files.kilobytes()).isPositive();

        Files.delete(node.resolve("store/" + file));
        files.forgetDisks();
        files.lookAt(node);

        assertThat(files.kilobytes()).isZero();
    }

    private FileRef file(int size, boolean manifest) throws IOException {
        var file = new FileRef(new FileId(1, ++serial), 1, size, 0, manifest);
        Files.createFile(Files.createDirectories(node.resolve("store")).resolve(file.toString()));
        return file;
    }

    private FileRef manifest(byte[] payload, FileRef... children) throws IOException {
        byte[] bytes =
                ManifestCache.encode(new Manifest(List.of(children), payload)).array();
        FileRef file = file(bytes.length, true);
        Files.write(node.resolve("store/" + file), bytes);
        return file;
    }
}
