package dev.weft.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PrivateFolderTest {
    private static final String OPEN = "rwxr-xr-x";
    private static final String CLOSED = "rwx------";

    @TempDir
    private Path root;

    @Test
    void anOlderReleasesFolderIsClosed() throws IOException {
        Path node = open(root.resolve("node"));
        Path store = open(node.resolve("store"));

        PrivateFolder.claim(node);

        assertThat(modeOf(node)).isEqualTo(CLOSED);
        assertThat(modeOf(store)).isEqualTo(CLOSED);
    }

    @Test
    void inAFolderThatIsSharedOnlyTheNodesOwnAreClosed() throws IOException {
        Path shared = open(root.resolve("shared"));
        Path photos = open(shared.resolve("photos"));
        Path cluster = open(shared.resolve("cluster"));

        PrivateFolder.claim(shared);

        assertThat(modeOf(shared)).isEqualTo(OPEN);
        assertThat(modeOf(photos)).isEqualTo(OPEN);
        assertThat(modeOf(cluster)).isEqualTo(CLOSED);
    }

    private static Path open(Path folder) throws IOException {
        return Files.setPosixFilePermissions(Files.createDirectory(folder), PosixFilePermissions.fromString(OPEN));
    }

    private static String modeOf(Path folder) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(folder));
    }
}
