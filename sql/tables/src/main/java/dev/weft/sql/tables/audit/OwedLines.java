package dev.weft.sql.tables.audit;

import dev.weft.cluster.base.Json;
import io.airlift.log.Logger;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Keeps a file for each write whose last line is not in the log yet, with a line that stands in for it if the process ends first.
 * The files are not synced, which would slow every write.
 */
final class OwedLines {
    private static final Logger LOG = Logger.get(OwedLines.class);

    /** A disk that hangs must not stop writes. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final int OWED_MAX = 10_000;

    private final Path directory;
    private final ExecutorService disk = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("audit-owed").factory());
    private final Set<String> owed = ConcurrentHashMap.newKeySet();
    private final Set<String> recorded = ConcurrentHashMap.newKeySet();

    OwedLines(Path directory) {
        this.directory = directory;
    }

    /** Records the lines that an earlier process has left. */
    void recover(Consumer<AuditEvent> log) {
        File[] files = directory.toFile().listFiles();
        for (File file : files == null ? new File[0] : files) {
            try {
                AuditFolder.parse(Files.readString(file.toPath())).ifPresent(log);
            } catch (IOException e) {
                LOG.warn("Cannot read a line of the audit log: %s", e.toString());
            }
            recorded.add(file.getName());
        }
    }

    void owe(String queryId, AuditEvent standIn) {
        if (owed.size() < OWED_MAX && owed.add(queryId)) {
            CompletableFuture.runAsync(() -> write(queryId, standIn), disk)
                    .completeOnTimeout(null, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    void noteRecorded(String queryId) {
        if (owed.contains(queryId)) {
            recorded.add(queryId);
        }
    }

    /** The statements whose last lines are waiting to be written. */
    List<String> recorded() {
        return List.copyOf(recorded);
    }

    void forget(String queryId) {
        recorded.remove(queryId);
        disk.execute(() -> {
            var _ = directory.resolve(queryId).toFile().delete();
            owed.remove(queryId);
        });
    }

    private void write(String queryId, AuditEvent standIn) {
        try {
            Files.write(Files.createDirectories(directory).resolve(queryId), Json.toBytes(standIn));
        } catch (IOException e) {
            LOG.warn("Cannot note a write for the audit log: %s", e.toString());
        }
    }
}
