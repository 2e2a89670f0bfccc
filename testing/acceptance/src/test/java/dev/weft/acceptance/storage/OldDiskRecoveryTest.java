package dev.weft.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.OpenLease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** All that is left of the catalog is a copy of one gateway's disk, from before two tables were dropped and collected. */
final class OldDiskRecoveryTest extends RecoverableCluster {
    private static final String KEPT = "table/main/kept";
    private static final String LATEST_VERSION = "version/its-id/2";
    private static final String GIVEN_UP = "table/main/given_up";

    @Override
    Duration retention() {
        return Duration.ofDays(1);
    }

    @Test
    void theFileThatTheRecoveredCatalogNamesIsStillThereOrTheOperatorIsAsked() throws IOException {
        FileRef kept = createTable(KEPT);
        FileRef givenUp = createTable(GIVEN_UP);
        catalog()
                .update(snapshot -> Transaction.on(snapshot)
                        .put("model/m", Map.of("id", "its-id"))
                        .put("version/its-id/1", "", FileRef.names(List.of(kept)))
                        .put(LATEST_VERSION, "", FileRef.names(List.of(givenUp)))
                        .build());
        await(
                "the third gateway",
                () -> node(2).cluster().catalog().snapshot().get(LATEST_VERSION).isPresent());
        stop(2);
        Path oldDisk = backUp(2);
        launch(2);

        await("the files to be dropped and collected", () -> {
            catalog()
                    .update(snapshot -> Transaction.on(snapshot)
                            .delete(KEPT)
                            .delete(GIVEN_UP)
                            .deleteUnder("version/")
                            .build());
            IntStream.range(0, 3).forEach(this::maintain);
            return isGone(kept) && isGone(givenUp);
        });
        for (int worker = 3; worker < 6; worker++) {
            try (Stream<Path> files = Files.walk(directory(worker).resolve("store"))) {
                for (Path copy :
                        files.filter(path -> path.endsWith(givenUp.toString())).toList()) {
                    Files.delete(copy);
                }
            }
        }
        stop(2);
        MoreFiles.deleteRecursively(directory(2), RecursiveDeleteOption.ALLOW_INSECURE);
        Files.move(oldDisk, directory(2));
        loseTheFirstTwoGateways();
        await(
                "the old catalog",
                () -> preview().filter(old -> old.get(GIVEN_UP).isPresent()).isPresent());

        Command unanswered = Distribution.weft("recover", gatewaysOption());
        assertThat(unanswered.out())
                .contains(
                        "would lack files:\n  model m, in 1 of its versions, including the latest\n  table main.given_up\n",
                        "Go on?")
                .doesNotContain("main.kept");
        assertThat(unanswered.err()).startsWith("weft: nothing was recovered").contains("--yes");
        assertThat(unanswered.exitCode()).isOne();
        assertThat(isWaiting(2)).isTrue();

        Await.until(
                "the recovery",
                () -> Distribution.weft("recover", gatewaysOption(), "--yes").exitCode() == 0);
        await("a read", () -> catalog().snapshot().get(KEPT).isPresent());
        assertThat(store().readAll(kept)).isEqualTo(BYTES);
    }

    /** Returns the table's one file, which lies under a manifest. */
    private FileRef createTable(String key) {
        FileRef[] file = new FileRef[1];
        await("a commit", () -> {
            try (OpenLease open = store().openLease(key)) {
                file[0] = write(open.lease());
                FileRef manifest = store().writeManifest(
                                open.lease(), CopyPlacement.table(), new Manifest(List.of(file[0]), new byte[0]))
                        .ref();
                node(0).cluster()
                        .catalog()
                        .update(snapshot -> open.lease()
                                .guardAndEnd(Transaction.on(snapshot))
                                .put(key, Map.of("id", key), FileRef.names(List.of(manifest)))
                                .build());
                return true;
            }
        });
        return file[0];
    }
}
