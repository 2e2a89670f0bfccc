package dev.weft.sql.lake.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files of a catalog on a shared file system. */
final class LakeFolderTest {
    @TempDir
    private Path dir;

    private LakeFolder lake;

    @BeforeEach
    void attach() throws IOException {
        lake = new LakeFolder(
                Map.of("location", Files.createDirectory(dir.resolve("lake")).toString()));
    }

    @Test
    void aWrittenFileIsSyncedWithTheNamesOfAllItsFolders() throws IOException {
        List<String> synced = syncedDuring(() -> {
            try (OutputStream out =
                    lake.files().newOutputFile(at("t/data/rows")).create()) {
                out.write(1);
            }
            return null;
        });
        assertThat(synced)
                .as("the location, its two new folders, and the file")
                .hasSize(4)
                .anyMatch(path -> path.endsWith("rows"));
    }

    @Test
    void aDeletionIsSynced() throws IOException {
        lake.publish(at("t/manifest"), new byte[1]);
        assertThat(syncedDuring(() -> {
                    lake.files().deleteFile(at("t/manifest"));
                    return null;
                }))
                .hasSize(1);
    }

    @Test
    void aLinkIsNeitherReadNorWrittenNorDeletedThrough() throws IOException {
        Path secret = Files.writeString(dir.resolve("secret"), "canary");
        Files.createSymbolicLink(dir.resolve("lake/door"), dir);
        Files.createSymbolicLink(dir.resolve("lake/hint"), secret);

        assertThatThrownBy(() -> lake.readIfPresent(at("hint")).orElseThrow()).hasMessageContaining("symbolic link");
        assertThatThrownBy(() -> lake.readIfPresent(at("door/secret")).orElseThrow())
                .hasMessageContaining("symbolic link");
        assertThatThrownBy(() -> lake.files().deleteFile(at("door/secret"))).hasMessageContaining("symbolic link");
        assertThatThrownBy(() -> lake.publish(at("door/new"), new byte[1])).hasMessageContaining("symbolic link");
        lake.files().newOutputFile(at("hint")).createOrOverwrite(new byte[1]);
        assertThat(secret).hasContent("canary");
    }

    @Test
    void aLocationThatIsSwappedForALinkIsRefused() throws IOException {
        Files.writeString(dir.resolve("secret"), "canary");
        Files.delete(dir.resolve("lake"));
        Files.createSymbolicLink(dir.resolve("lake"), dir);
        assertThatThrownBy(() -> lake.readIfPresent(at("secret")).orElseThrow())
                .hasMessageContaining("attach it again");
    }

    @Test
    void aLinkThatIsSwappedInDuringAWriteGetsNoFolder() throws IOException {
        Path outside = Files.createDirectory(dir.resolve("outside"));
        try (var table = new SharedFileSystem(dir.resolve("lake")).open(dir.resolve("lake/t"), true)) {
            Files.move(table.path(), dir.resolve("lake/moved"));
            Files.createSymbolicLink(table.path(), outside);
            catchIOException(() -> table.ensureFolder(Path.of("data")));
        }
        assertThat(outside).as("a folder outside the catalog").isEmptyDirectory();
    }

    @Test
    void aLinkThatIsSwappedInDuringACommitGetsNoFile() throws IOException {
        Path outside = Files.createDirectory(dir.resolve("outside"));
        Files.writeString(outside.resolve("draft"), "canary");
        try (var metadata = new SharedFileSystem(dir.resolve("lake")).open(dir.resolve("lake/t/metadata"), true)) {
            Files.move(metadata.path(), dir.resolve("lake/moved"));
            Files.createSymbolicLink(metadata.path(), outside);
            catchIOException(() -> metadata.link(Path.of("version"), Path.of("draft")));
        }
        assertThat(outside.resolve("version")).doesNotExist();
    }

    @Test
    void aNameIsPublishedOnlyOnce() throws IOException {
        assertThat(lake.publish(at("t/metadata/v1"), new byte[] {1})).isTrue();
        assertThat(lake.publish(at("t/metadata/v1"), new byte[] {2})).isFalse();
        assertThat(lake.readIfPresent(at("t/metadata/v1")).orElseThrow()).containsExactly(1);
        assertThatThrownBy(() -> lake.publish(at("t/metadata/" + "long".repeat(100)), new byte[1]))
                .isInstanceOf(FileSystemException.class);
    }

    @Test
    void aStreamGivesTheFilesBytesHoweverItIsRead() throws IOException {
        var random = new Random(1);
        var bytes = new byte[300_000];
        random.nextBytes(bytes);
        lake.publish(at("file"), bytes);
        assertThat(lake.readIfPresent(at("file")).orElseThrow()).isEqualTo(bytes);
        try (TrinoInputStream input = lake.files().newInputFile(at("file")).newStream()) {
            input.seek(7);
            assertThat(input.read()).isEqualTo(bytes[7] & 0xff);
            assertThat(input.readNBytes(2)).containsExactly(bytes[8], bytes[9]);
            assertThat(input.read()).isEqualTo(bytes[10] & 0xff);
            assertThat(input.skip(bytes.length)).isEqualTo(bytes.length - 11);
            assertThat(input.read()).isEqualTo(-1);
        }
    }

    private Location at(String path) {
        return lake.root().appendPath(path);
    }

    private List<String> syncedDuring(LakeFolder.Work<Void> work) throws IOException {
        Path events = dir.resolve("events.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();
            work.run();
            recording.stop();
            recording.dump(events);
        }
        return RecordingFile.readAllEvents(events).stream()
                .filter(event -> event.getThread().getJavaThreadId()
                        == Thread.currentThread().threadId())
                .map(event -> String.valueOf(event.getString("path")))
                .toList();
    }
}
