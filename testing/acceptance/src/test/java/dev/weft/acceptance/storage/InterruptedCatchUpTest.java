package dev.weft.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.knownbugs.KnownBug;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A gateway returns, is sent part of the log that it has missed, and then loses both others. An earlier copy of another
 * gateway's log stands for that part.
 */
final class InterruptedCatchUpTest extends RecoverableCluster {
    @Test
    @KnownBug(value = "recovery-from-a-half-caught-up-gateway-lacks-files", failsWith = "the holders of the file")
    void theFileThatTheSurvivorNamesIsStillThere(@TempDir Path copies) throws IOException {
        stop(2);
        Map<FileRef, Path> logThatNames = new HashMap<>();
        Optional<FileRef> collected;
        Deadline deadline = Deadline.after(Duration.ofSeconds(90));
        FileRef file;
        do {
            try (OpenLease open = store().openLease("while the gateway is down")) {
                file = write(open.lease());
                commit(open.lease(), "passing", file);
            }
            Path copy = copies.resolve("log-" + logThatNames.size());
            copy(log(0), copy);
            logThatNames.put(file, copy);
            catalog()
                    .update(snapshot ->
                            Transaction.on(snapshot).delete("passing").build());
            Deadline round = Deadline.after(Duration.ofSeconds(2));
            await("some rounds of collection", () -> {
                IntStream.range(0, 2).forEach(this::maintain);
                return round.passed();
            });
            collected = logThatNames.keySet().stream().filter(this::isGone).findAny();
        } while (collected.isEmpty() && !deadline.passed());

        FileRef named = collected.orElse(file);
        MoreFiles.deleteRecursively(log(2), RecursiveDeleteOption.ALLOW_INSECURE);
        copy(logThatNames.get(named), log(2));
        recoverFromTheThirdGateway();

        await("a read", () -> catalog().snapshot().get("passing", FileRef.class).equals(Optional.of(named)));
        assertThat(store().locate(List.of(named)).getOrDefault(named, List.of()))
                .as("the holders of the file")
                .isNotEmpty();
    }

    private boolean isGone(FileRef file) {
        return store().locate(List.of(file)).getOrDefault(file, List.of()).isEmpty();
    }

    private Path log(int gateway) {
        return directory(gateway).resolve("cluster/raft/00000000-5745-4654-0000-000000000001/current");
    }

    private static void copy(Path from, Path to) throws IOException {
        Files.createDirectories(to);
        try (Stream<Path> files = Files.list(from)) {
            for (Path file : files.toList()) {
                if (!file.toString().endsWith(".tmp")) {
                    Files.copy(file, to.resolve(file.getFileName()));
                }
            }
        }
    }
}
