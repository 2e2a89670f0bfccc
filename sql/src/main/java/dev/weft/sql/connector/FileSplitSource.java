package dev.weft.sql.connector;

import dev.weft.sql.table.ManifestEntry;
import dev.weft.sql.table.Manifests;
import dev.weft.sql.table.TableVersion;
import dev.weft.store.FileRef;
import io.trino.spi.HostAddress;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.DynamicFilterSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Hands out a scan's files a batch at a time, skipping those that its predicate or a join's keys rule out. */
final class FileSplitSource implements ConnectorSplitSource {
    /** Less than this is quicker to read than to wait for a join's keys. */
    private static final long WORTH_WAITING_BYTES = 256 << 20;

    private static final long WAIT_MILLIS = 1000;
    /** Less than this is quicker to read on one node than to start on several. */
    private static final long SMALL_SCAN_BYTES = 8 << 20;

    private final ScanHandle scan;
    private final TableVersion version;
    private final Manifests.Cursor cursor;
    private final Function<FileRef, List<HostAddress>> holders;
    private final Executor executor;
    private final Deque<FileSplit> ready = new ArrayDeque<>();
    private boolean started;
    private volatile boolean finished;

    FileSplitSource(
            ScanHandle scan,
            TableVersion version,
            Manifests manifests,
            Function<FileRef, List<HostAddress>> holders,
            Executor executor) {
        this.scan = scan;
        this.version = version;
        this.cursor = manifests.files(version);
        this.holders = holders;
        this.executor = executor;
    }

    @Override
    public CompletableFuture<List<ConnectorSplit>> getNextBatch(int maxSize, DynamicFilterSnapshot joinKeys) {
        return CompletableFuture.supplyAsync(
                () -> nextBatch(maxSize, scan.files(version, joinKeys.currentPredicate())), executor);
    }

    @Override
    public long getRequestedDynamicFilterWaitTimeoutMillis() {
        return version.bytes() >= WORTH_WAITING_BYTES ? WAIT_MILLIS : 0;
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    /** Trino insists on being told something after the scan of an OPTIMIZE. */
    @Override
    public Optional<List<Object>> getTableExecuteSplitsInfo() {
        return scan.smallFilesOnly() ? Optional.of(List.of()) : Optional.empty();
    }

    @Override
    public void close() {}

    private synchronized List<ConnectorSplit> nextBatch(int maxSize, Predicate<ManifestEntry> filter) {
        boolean exhausted = false;
        while (ready.size() < maxSize && !exhausted) {
            Optional<ManifestEntry> next = cursor.next(filter);
            next.ifPresent(file -> cut(file.ref()));
            exhausted = next.isEmpty();
        }
        List<FileSplit> batch = Stream.generate(ready::poll)
                .limit(Math.min(maxSize, ready.size()))
                .toList();
        boolean whole = !started && exhausted && ready.isEmpty();
        started = true;
        finished = exhausted && ready.isEmpty();
        return List.copyOf(
                whole && batch.stream().mapToLong(FileSplit::length).sum() <= SMALL_SCAN_BYTES
                        ? onFewNodes(batch)
                        : batch);
    }

    private void cut(FileRef file) {
        long pieces = Math.ceilDiv(file.size(), FileSplit.BYTES_MAX);
        long length = Math.ceilDiv(file.size(), pieces);
        List<HostAddress> hosts = holders.apply(file);
        for (long start = 0; start < file.size(); start += length) {
            ready.add(new FileSplit(file, start, Math.min(length, file.size() - start), hosts));
        }
    }

    /** Gives each split to a holder that already has work, if there is one. A lone split goes to its least busy holder. */
    private static List<FileSplit> onFewNodes(List<FileSplit> splits) {
        if (splits.size() == 1) {
            return splits;
        }
        Set<HostAddress> busy = new HashSet<>();
        List<FileSplit> placed = new ArrayList<>();
        for (FileSplit split : splits) {
            List<HostAddress> choices = new ArrayList<>(split.holders());
            Collections.shuffle(choices);
            List<HostAddress> chosen = Stream.concat(choices.stream().filter(busy::contains), choices.stream())
                    .limit(1)
                    .toList();
            busy.addAll(chosen);
            placed.add(new FileSplit(split.file(), split.start(), split.length(), chosen));
        }
        return placed;
    }
}
