package dev.weft.acceptance.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A gateway returns, is sent a part of the log that names a file which is gone, and then loses both others. */
final class InterruptedCatchUpTest extends RecoverableCluster {
    private int round;

    @Test
    void theFileThatTheRecoveredCatalogNamesIsStillThere() throws IOException {
        await("a commit", () -> nameANewFile() != null);
        long revision = catalog().snapshot().revision();
        await("the third gateway", () -> node(2).cluster().catalog().snapshot().revision() >= revision);
        stop(2);
        // A new leader keeps all files that are older than itself, so this may take several rounds.
        await("a file to come and go", this::aFileComesAndGoes);

        String named = "named in round " + round;
        String replaced = "replaced in round " + round;
        // Until the part has arrived, a new leader must be told that its newest entries come too early.
        withholdFromTheThirdGateway(entries -> entries.contains(replaced) && thirdGatewaysLogHolds(named));
        launch(2);
        await("a part of the history to arrive", () -> thirdGatewaysLogHolds(named));
        recoverFromTheThirdGateway();

        await("a read", () -> node(0).cluster().catalog().snapshot().get("file").isPresent());
        FileRef recovered =
                node(0).cluster().catalog().latest().get("file", FileRef.class).orElseThrow();
        await("the holders of the file", () -> !isGone(recovered));
        await("its bytes", () -> Arrays.equals(store().readAll(recovered), BYTES));
    }

    private boolean aFileComesAndGoes() {
        round++;
        collectNewGarbage();
        FileRef passing = nameANewFile();
        put("note", "named in round " + round);
        // One message carries 2 MB.
        for (int filler = 0; filler < 3; filler++) {
            put("filler", "x".repeat(800_000));
        }
        put("note", "replaced in round " + round);
        nameANewFile();
        collectNewGarbage();
        return isGone(passing);
    }

    private FileRef nameANewFile() {
        try (OpenLease open = store().openLease("a version of the file")) {
            FileRef file = write(open.lease());
            commit(open.lease(), "file", file);
            return file;
        }
    }

    private void put(String key, String value) {
        node(0).cluster()
                .catalog()
                .update(snapshot -> Transaction.on(snapshot).put(key, value).build());
    }

    private boolean thirdGatewaysLogHolds(String text) {
        Path log = directory(2).resolve("cluster/raft/00000000-5745-4654-0000-000000000001/current");
        try (Stream<Path> files = Files.list(log)) {
            for (Path file : files.toList()) {
                if (Files.readString(file, ISO_8859_1).contains(text)) {
                    return true;
                }
            }
            return false;
        } catch (IOException | UncheckedIOException _) {
            // A segment has just been renamed.
            return false;
        }
    }
}
