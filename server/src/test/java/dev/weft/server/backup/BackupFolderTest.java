package dev.weft.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.sql.io.backup.BackupListing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupFolderTest {
    @TempDir
    private Path root;

    @Test
    void whatAFailedBackupFetchedMakesRoomForTheNext() throws IOException {
        var folder = new BackupFolder(root);
        Path first = failAfterFetching(folder, "first");
        Path kept;
        try (var _ = folder.claim()) {
            assertThat(first).doesNotExist();
            kept = fetch("kept");
            folder.commit(new BackupListing("old", 1, Instant.EPOCH, List.of(), Map.of()), Map.of("kept", 0));
        }
        Path second = failAfterFetching(folder, "second");
        folder.claim().close();

        assertThat(second).doesNotExist();
        assertThat(kept).exists();
    }

    @Test
    void nothingIsDeletedBesideAnIndexThatCannotBeRead() throws IOException {
        var folder = new BackupFolder(root);
        Path file = failAfterFetching(folder, "file");
        Files.writeString(root.resolve("backup.json.gz"), "damaged");

        assertThatThrownBy(folder::claim).hasMessageContaining("is damaged");
        assertThat(file).exists();
    }

    private Path failAfterFetching(BackupFolder folder, String name) throws IOException {
        try (var _ = folder.claim()) {
            return fetch(name);
        }
    }

    private Path fetch(String name) throws IOException {
        return Files.writeString(root.resolve("files").resolve(name), name);
    }
}
