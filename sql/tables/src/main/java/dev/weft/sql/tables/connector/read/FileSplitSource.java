package dev.weft.sql.tables.connector.read;

import dev.weft.sql.spi.query.FileShare;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.connector.handle.FirstRows;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.store.FileRef;
import io.trino.spi.HostAddress;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.DynamicFilterSnapshot;
import io.trino.spi.predicate.TupleDomain;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Hands out a scan's files a batch at a time, skipping those that its predicate or a join's keys rule out. */
final class FileSplitSource implements ConnectorSplitSource {
    /** A scan of fewer bytes than this is quicker to read than to wait for a join's keys. */
    private static final long WORTH_WAITING_BYTES = 256 << 20;

    private static final long WAIT_MILLIS = 1000;

    /**
     * A MERGE that does not know its keys conflicts with every other change, so it waits for them whatever the table's size, and however slow
     * its source. Its join cannot begin before them anyway.
     */
    private static final long TARGET_WAIT_MILLIS = Duration.ofDays(1).toMillis();

    /** Before it places any split, a scan lists this many, to find out whether it is a light one. */
    private static final int SURVEYED_SPLITS_MAX = 8192;

    /** A table of more files than this is shared out by whole files. Those of a smaller one are cut, so that every node has work in every share. */
    private static final int CUT_FILES_MAX = 2048;

    /** About the rows of a row group, which is the least that can be read. */
    private static final int STRIPE_ROWS = 1 << 17;

    private final ScanHandle scan;
    private final Optional<FileShare> share;
    private final TableVersion version;
    private final ManifestTree.Cursor cursor;
    private final Function<FileRef, List<HostAddress>> holders;
    private final SplitPlacer placer;
    private final SplitSizes sizes;
    private final Executor executor;
    private final Consumer<TupleDomain<ColumnHandle>> keysKnown;
    private final Deque<FileSplit> ready = new ArrayDeque<>();
    private boolean surveyed;
    private boolean ended;
    private volatile boolean finished;

    FileSplitSource(
            ScanHandle scan,
            TableVersion version,
            Optional<FileShare> share,
            ManifestTree manifestTree,
            Function<FileRef, List<HostAddress>> holders,
            SplitPlacer placer,
            SplitSizes sizes,
            Consumer<TupleDomain<ColumnHandle>> keysKnown,
            Executor executor) {
        this.keysKnown = keysKnown;
        this.scan = scan;
        this.share = share;
        this.version = version;
        this.cursor = manifestTree.files(version.roots());
        this.holders = holders;
        this.placer = placer;
        this.sizes = sizes;
        this.executor = executor;
    }

    @Override
    public CompletableFuture<List<ConnectorSplit>> getNextBatch(int maxSize, DynamicFilterSnapshot joinKeys) {
        keysKnown.accept(joinKeys.currentPredicate());
        return CompletableFuture.supplyAsync(
                () -> nextBatch(maxSize, scan.files(version, joinKeys.currentPredicate())), executor);
    }

    @Override
    public long getRequestedDynamicFilterWaitTimeoutMillis() {
        if (scan.target()) {
            return TARGET_WAIT_MILLIS;
        }
        return version.bytes() >= WORTH_WAITING_BYTES ? WAIT_MILLIS : 0;
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public void close() {}

    private synchronized List<ConnectorSplit> nextBatch(int maxSize, Predicate<ManifestEntry> filter) {
        boolean exhausted = false;
        while (ready.size() < (surveyed ? maxSize : SURVEYED_SPLITS_MAX) && !exhausted) {
            Optional<ManifestEntry> next = ended ? Optional.empty() : cursor.next(filter);
            next.ifPresent(this::cut);
            exhausted = next.isEmpty();
        }
        if (!surveyed) {
            surveyed = true;
            placer.survey(ready, exhausted && share.isEmpty());
        }
        List<FileSplit> batch = Stream.generate(ready::poll)
                .limit(Math.min(maxSize, ready.size()))
                .toList();
        finished = exhausted && ready.isEmpty();
        return List.copyOf(placer.place(batch));
    }

    private void cut(ManifestEntry entry) {
        long size = entry.ref().size();
        if (scan.end().orElse(null) instanceof FirstRows.End end && end.file().equals(entry.ref())) {
            ended = true;
            cut(entry, 0, end.bytes(), Math.min(end.bytes(), scan.work(entry)));
            return;
        }
        if (share.isEmpty()) {
            cut(entry, 0, size, scan.work(entry));
            return;
        }
        int shares = share.get().shares();
        int stripes = version.files() > CUT_FILES_MAX
                ? 1
                : Math.clamp(Math.max(entry.tree().rows() / STRIPE_ROWS, size / FileSplit.WORK_MAX), 1, shares);
        int first = Math.floorMod(entry.ref().checksum(), shares);
        for (int stripe = 0; stripe < stripes; stripe++) {
            int own = (first + stripe * shares / stripes) % shares;
            if (share.get().from() <= own && own < share.get().to()) {
                cut(entry, size * stripe / stripes, size * (stripe + 1) / stripes, scan.work(entry) / stripes);
            }
        }
    }

    private void cut(ManifestEntry entry, long from, long to, long work) {
        FileRef file = entry.ref();
        long pieces = sizes.piecesOf(work);
        long length = Math.ceilDiv(to - from, pieces);
        List<HostAddress> hosts = holders.apply(file);
        Map<String, Long> rowBytes = FileSplit.rowBytesOf(entry, scan.fields());
        for (long start = from; start < to; start += length) {
            ready.add(new FileSplit(
                    file, entry.deleted(), start, Math.min(length, to - start), work / pieces, rowBytes, hosts));
        }
    }
}
