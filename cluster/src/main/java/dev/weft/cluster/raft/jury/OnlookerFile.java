package dev.weft.cluster.raft.jury;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Strings;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.raft.jury.Onlooker.Shown;
import dev.weft.cluster.raft.jury.Timeline.Sighting;
import dev.weft.cluster.raft.log.EntryId;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Keeps what an {@link Onlooker} has seen on its disk, for when the whole cluster is restarted. */
final class OnlookerFile implements AutoCloseable {
    private static final Logger log = Logger.get(OnlookerFile.class);
    private static final int FORMAT = 1;

    /** The text is padded, so that it can be overwritten with one sync. */
    private static final int BYTES = 512;

    /** The checksum keeps a flipped bit, or a file from the node's time in another cluster, from stopping this one. */
    private record Stored(int format, String mark, long revision, Optional<EntryId> entry, int checksum) {
        static Stored of(String clusterId, String mark, long revision, Optional<EntryId> entry) {
            int ofEntry = entry.map(id -> Json.write(id).hashCode()).orElse(0);
            return new Stored(FORMAT, mark, revision, entry, Objects.hash(clusterId, mark, revision) + ofEntry);
        }
    }

    private final Path file;
    private final Supplier<String> clusterId;
    private final ThreadPoolExecutor writer = new ThreadPoolExecutor(
            0,
            1,
            10,
            SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("catalog-juror").factory());
    private volatile Shown seen;
    private volatile Shown saved;
    private volatile Optional<Deadline> writeDue = Optional.empty();
    private boolean hasDurableName;
    private boolean closed;

    OnlookerFile(Path file, Supplier<String> clusterId) {
        this.file = file;
        this.clusterId = clusterId;
        this.saved = load();
        this.seen = saved;
    }

    Shown seen() {
        return seen;
    }

    void see(Shown shown) {
        seen = shown;
    }

    long savedRevision() {
        return saved.sighting().revision();
    }

    /** Waits only so long for what was seen to be saved, and tells whether the disk works. */
    boolean tryToSaveWithin(Duration wait) throws InterruptedException, ExecutionException {
        if (seen.equals(saved)) {
            return true;
        }
        var saving = new FutureTask<>(this::save);
        writer.execute(saving);
        try {
            return saving.get(wait.toNanos(), NANOSECONDS);
        } catch (TimeoutException _) {
            return writeDue.filter(Deadline::passed).isEmpty();
        } finally {
            writer.remove(saving);
        }
    }

    private Shown load() {
        try {
            Stored stored = Json.read(Files.readAllBytes(file), Stored.class);
            return stored != null
                            && stored.equals(Stored.of(clusterId.get(), stored.mark, stored.revision, stored.entry))
                    ? new Shown(new Sighting(stored.mark, stored.revision), stored.entry.orElse(EntryId.NONE))
                    : Shown.NOTHING;
        } catch (IOException | IllegalArgumentException _) {
            // A worker that cannot remember has seen nothing.
            return Shown.NOTHING;
        }
    }

    synchronized boolean save() {
        Shown now = seen;
        if (!closed && !now.equals(saved)) {
            writeDue = Optional.of(Deadline.after(CatalogRetries.SLOW_DISK_PATIENCE));
            try {
                write(Stored.of(
                        clusterId.get(), now.sighting().mark(), now.sighting().revision(), Optional.of(now.entry())));
                saved = now;
            } catch (IOException e) {
                log.debug("Cannot write %s: %s", file, e.getMessage());
            } finally {
                writeDue = Optional.empty();
            }
        }
        return now.equals(saved);
    }

    private void write(Stored stored) throws IOException {
        byte[] bytes = Strings.padEnd(Json.write(stored), BYTES, ' ').getBytes(UTF_8);
        if (hasDurableName && Files.exists(file)) {
            DurableFiles.overwrite(file, bytes, true);
        } else {
            DurableFiles.replace(file, bytes);
            hasDurableName = true;
        }
    }

    @Override
    public synchronized void close() {
        save();
        closed = true;
    }
}
