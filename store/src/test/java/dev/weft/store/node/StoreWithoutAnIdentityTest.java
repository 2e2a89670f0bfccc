package dev.weft.store.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoreWithoutAnIdentityTest {
    /** The node would write a new identity and end. Its next start, with the disk mounted, would delete the copies. */
    @Test
    void aStoreOnADiskThatIsNotMountedYetIsNotTakenForEmpty(@TempDir Path node) throws IOException {
        StoreNode.checkHasNoCopies(node);

        Files.createSymbolicLink(node.resolve("store"), node.resolve("not-mounted/store"));
        assertThatThrownBy(() -> StoreNode.checkHasNoCopies(node)).hasMessageContaining("cannot be listed");
    }
}
