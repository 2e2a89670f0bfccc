package dev.weft.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FolderSyncTest implements FolderSync.Syncer {
    private final List<Path> synced = new ArrayList<>();
    private boolean canSyncAll = true;
    private boolean failing;
    private int syncsOfAll;
    private Path node;

    @BeforeEach
    void makeTheFolder(@TempDir Path temporary) throws IOException {
        node = Files.createDirectory(temporary.toRealPath().resolve("node"));
    }

    @Test
    void everyFileAndEveryNameIsSyncedButNotOthersFolders() throws IOException {
        Path identity = file("cluster/identity.json");
        Path log = file("cluster/raft/current/log_0");
        Path secret = file("secret");
        Path photo = file("photos/one.jpg");
        Path elsewhere = Files.createDirectory(node.resolveSibling("elsewhere"));
        Files.createSymbolicLink(node.resolve("store"), elsewhere);
        Path copy = file("store/f-1");

        FolderSync.run(node, this);

        assertThat(synced)
                .contains(identity, log, secret, copy, node.resolve("store"), node.resolve("cluster"))
                .contains(node.resolve("cluster/raft"), node.resolve("cluster/raft/current"), node, node.getParent())
                .doesNotContain(photo);
        assertThat(syncsOfAll).isZero();
    }

    @Test
    void manyFilesAreSyncedAtOneStrokeWhereTheSystemCan() throws IOException {
        List<Path> copies = new ArrayList<>();
        for (int number = 0; number < 1000; number++) {
            copies.add(file("store/f-" + number));
        }

        FolderSync.run(node, this);
        assertThat(syncsOfAll).isOne();
        assertThat(synced).hasSizeLessThan(600);

        canSyncAll = false;
        FolderSync.run(node, this);
        assertThat(synced).containsAll(copies);
    }

    @Test
    void aFailedSyncStopsTheStart() throws IOException {
        file("cluster/identity.json");
        failing = true;

        assertThatThrownBy(() -> FolderSync.run(node, this))
                .hasMessage("cannot sync the files in %s: Input/output error", node);
    }

    @Override
    public void syncOne(Path path) throws IOException {
        if (failing) {
            throw new IOException("Input/output error");
        }
        synced.add(path);
    }

    @Override
    public boolean syncAllBeside(Path directory) {
        syncsOfAll++;
        return canSyncAll;
    }

    private Path file(String name) throws IOException {
        Path file = node.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.createFile(file);
    }
}
