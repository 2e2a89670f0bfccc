package dev.weft.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.knownbugs.KnownBug;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All that is left of the catalog is a copy of one gateway's disk, from before a file was dropped and deleted. */
final class OldDiskRecoveryTest extends RecoverableCluster {
    @Test
    @KnownBug(value = "recovery-from-an-old-disk-names-deleted-files", failsWith = "a named file is gone")
    void theFileThatTheRecoveredCatalogNamesIsStillThere() throws IOException {
        await("a commit", () -> {
            try (OpenLease open = store().openLease("the file")) {
                commit(open.lease(), "file", write(open.lease()));
                return true;
            }
        });
        await(
                "the third gateway",
                () -> node(2).cluster().catalog().snapshot().get("file").isPresent());
        FileRef file =
                node(2).cluster().catalog().latest().get("file", FileRef.class).orElseThrow();
        stop(2);
        Path oldDisk = backUp(2);
        launch(2);

        await("the file to be dropped and deleted", () -> {
            catalog().update(snapshot -> Transaction.on(snapshot).delete("file").build());
            IntStream.range(0, 3).forEach(this::maintain);
            return isGone(file);
        });
        stop(2);
        MoreFiles.deleteRecursively(directory(2), RecursiveDeleteOption.ALLOW_INSECURE);
        Files.move(oldDisk, directory(2));
        recoverFromTheThirdGateway();

        await("a read", () -> catalog().snapshot().get("file").isPresent());
        assertThat(isGone(file)).as("a named file is gone").isFalse();
    }
}
