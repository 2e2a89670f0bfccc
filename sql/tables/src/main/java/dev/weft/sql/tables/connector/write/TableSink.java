package dev.weft.sql.tables.connector.write;

import static io.trino.spi.StandardErrorCode.CONSTRAINT_VIOLATION;

import dev.weft.sql.spi.table.RowSizes;
import dev.weft.sql.tables.catalog.TableColumn;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.manifest.Blob;
import dev.weft.sql.tables.catalog.manifest.DistinctCounts;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.catalog.manifest.RowMoves;
import dev.weft.sql.tables.catalog.manifest.TreeWriter;
import dev.weft.sql.tables.catalog.manifest.ValueHash;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import io.airlift.slice.Slice;
import io.airlift.stats.cardinality.HyperLogLog;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.connector.ConnectorPageSink;
import io.trino.spi.type.Type;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Writes rows into files of one partition and bucket each, in bounded memory. A few rows are not dealt into buckets, but
 * share one file for each partition, and a few scattered corrections one for all. Nothing is visible until the gateway
 * commits, and the files of a writer that fails are collected when the statement's lease ends.
 */
final class TableSink implements ConnectorPageSink {
    private static final long LOCAL_BYTES = 2L << 30;
    private static final long SMALL_FILE_BYTES = 1 << 20;
    /** A table's small files gather on one copy group until the table has grown by this much. */
    private static final long SMALL_TABLE_BYTES = 64 << 20;

    /** How many bytes a step of a merge sends to the gateway to say where its rows went. More go into a file. */
    private static final long SENT_MOVES_BYTES_MAX = 16 << 10;

    /** Corrections to more partitions than this share a file, if they are few. */
    private static final int CORRECTED_PARTITIONS_MAX = 8;

    private final WriteHandle write;
    private final Store store;
    private final Executor executor;
    private final WriterMemory memory;
    private final WriterRouting routing;
    private final int[] routingChannels;
    private final List<Type> routingTypes;
    private final Map<String, HyperLogLog> distinct = new HashMap<>();
    private final Map<Slot, PendingFile> pending = new HashMap<>();
    private final WrittenFiles finished;
    private final List<RowMoves> moves = new ArrayList<>();
    /** The first new rows, which wait until it is known whether they are few. */
    private final List<Page> held = new ArrayList<>();

    private FileOrigin newRows;
    private long heldMovesBytes;
    private volatile long heldBytes;
    private volatile long heapBytes;
    private volatile long finishedBytes;
    private volatile boolean aborted;

    /**
     * Identifies one open file. Partition values that differ may share a hash, and so a file, which costs a little
     * pruning and nothing else.
     */
    private record Slot(FileOrigin origin, int bucket) {}

    TableSink(WriteHandle write, Store store, ManifestTree manifests, Executor executor, WriterMemory memory) {
        this.write = write;
        this.newRows = new FileOrigin(
                kindIfFew(write),
                write.table().current().number(),
                write.lease().number(),
                0,
                1);
        this.store = store;
        this.executor = executor;
        this.memory = memory;
        this.finished = new WrittenFiles(
                new TreeWriter(manifests, write.lease(), write.table().id()),
                ManifestEntry.order(write.definition().partitionedBy()));
        this.routing = WriterRouting.of(write.definition(), false);
        this.routingChannels = write.definition().layoutFields().stream()
                .mapToInt(write.definition()::indexOf)
                .toArray();
        this.routingTypes = Arrays.stream(routingChannels)
                .mapToObj(channel -> write.columns().get(channel).type())
                .toList();
        write.columns().forEach(column -> distinct.put(column.field(), DistinctCounts.newSketch()));
    }

    private static FileOrigin.Kind kindIfFew(WriteHandle write) {
        return switch (write.operation()) {
            case CHANGE -> FileOrigin.Kind.CORRECTIONS;
            case INSERT -> write.definition().bucketCount() > 1 ? FileOrigin.Kind.LOOSE : FileOrigin.Kind.DEALT;
            default -> FileOrigin.Kind.DEALT;
        };
    }

    @Override
    public synchronized CompletableFuture<?> appendPage(Page page) {
        judge(page);
        held.add(page);
        if (newRows.kind() != FileOrigin.Kind.DEALT) {
            page.compact();
            heldBytes += Math.max(page.getSizeInBytes(), page.getRetainedSizeInBytes());
            if (heldBytes <= WriterRouting.FEW_BYTES) {
                return NOT_BLOCKED;
            }
            newRows = newRows.as(FileOrigin.Kind.DEALT);
        }
        writeHeld();
        return NOT_BLOCKED;
    }

    private void writeHeld() {
        held.forEach(page -> copy(page, newRows));
        held.clear();
        heldBytes = 0;
    }

    private void judge(Page page) {
        RowSizes.requireStorable(page);
        // The engine checks this too, in the plan, where a faulty rule can remove the check.
        List<TableColumn> columns = write.definition().columns();
        for (int channel = 0; channel < columns.size(); channel++) {
            Block values = page.getBlock(channel);
            if (!TextLengths.fit(write.columns().get(channel).type(), values)) {
                throw new TrinoException(
                        CONSTRAINT_VIOLATION,
                        "A text is too long for the type of column '%s'; cast it to VARCHAR first"
                                .formatted(columns.get(channel).name()));
            }
            if (!columns.get(channel).nullable()
                    && values.mayHaveNull()
                    && IntStream.range(0, page.getPositionCount()).anyMatch(values::isNull)) {
                throw new TrinoException(
                        CONSTRAINT_VIOLATION,
                        "NULL value not allowed for NOT NULL column: "
                                + columns.get(channel).name());
            }
        }
    }

    /** Writes rows that the table already holds, without judging them again. In a merge, the page ends in each row's {@link RowMoves#source}. */
    synchronized void copy(Page page, FileOrigin origin) {
        checkNotAborted();
        split(page, origin).forEach((slot, positions) -> {
            PendingFile file = pending.get(slot);
            long before = file.heapBytes();
            file.add(page, positions.elements(), positions.size());
            count(file.heapBytes() - before);
            if (file.isFull()) {
                finishFile(slot, true);
            }
        });
        while (heapBytes > memory.bytesEach()) {
            Slot largest = Collections.max(
                    pending.keySet(),
                    Comparator.comparingLong(slot -> pending.get(slot).heapBytes()));
            if (!shrink(pending.get(largest))) {
                finishFile(largest, pending.size() == 1);
            }
        }
        for (PendingFile file : pending.values()) {
            boolean shrinks = true;
            while (shrinks && memory.isCrowdedBy(heapBytes)) {
                shrinks = shrink(file);
            }
        }
    }

    private boolean shrink(PendingFile file) {
        long before = file.heapBytes();
        boolean shrunk = file.shrink();
        count(file.heapBytes() - before);
        return shrunk;
    }

    private synchronized void count(long moreBytes) {
        memory.change(heapBytes, heapBytes + moreBytes);
        heapBytes += moreBytes;
    }

    @Override
    public CompletableFuture<Collection<Slice>> finish() {
        return CompletableFuture.supplyAsync(() -> Fragments.encode(finishFiles(List.of())), executor);
    }

    private long partitionsHeld() {
        return held.stream()
                .map(page -> page.getColumns(routingChannels))
                .flatMapToLong(
                        keys -> IntStream.range(0, keys.getPositionCount()).mapToLong(row -> partitionOf(keys, row)))
                .distinct()
                .count();
    }

    private long partitionOf(Page keys, int row) {
        return ValueHash.ofRow(routingTypes.subList(0, routing.partitionColumns()), keys, row);
    }

    synchronized FileChanges finishFiles(List<FileRef> removed) {
        if (newRows.kind() == FileOrigin.Kind.CORRECTIONS && partitionsHeld() > CORRECTED_PARTITIONS_MAX) {
            newRows = newRows.as(FileOrigin.Kind.SCATTERED);
        }
        writeHeld();
        List.copyOf(pending.keySet()).forEach(slot -> finishFile(slot, false));
        List<ManifestEntry> added = finished.finish();
        packMoves();
        return new FileChanges(
                added,
                added.isEmpty() ? DistinctCounts.NONE : DistinctCounts.of(distinct),
                removed,
                List.of(),
                List.copyOf(moves));
    }

    private void packMoves() {
        List<Blob> runs = Blob.packed(
                moves.stream().map(RowMoves::runs).toList(),
                SENT_MOVES_BYTES_MAX,
                () -> store.create(write.lease(), CopyPlacement.table()));
        for (int index = 0; index < runs.size(); index++) {
            moves.set(index, new RowMoves(moves.get(index).output(), runs.get(index)));
        }
        heldMovesBytes = 0;
    }

    @Override
    public void abort() {
        aborted = true;
        executor.execute(this::closeFiles);
    }

    @Override
    public long getMemoryUsage() {
        return heapBytes + heldBytes;
    }

    @Override
    public long getCompletedBytes() {
        return finishedBytes;
    }

    /** Opens the files that a page's rows go to, and returns the rows of each. */
    private Map<Slot, IntArrayList> split(Page page, FileOrigin origin) {
        if (routingChannels.length == 0 && page.getPositionCount() > 0) {
            return Map.of(
                    open(origin, 0),
                    IntArrayList.wrap(
                            IntStream.range(0, page.getPositionCount()).toArray()));
        }
        record Share(long partition, int bucket) {}
        Map<Share, IntArrayList> shares = new HashMap<>();
        Map<Slot, IntArrayList> slots = new HashMap<>();
        Page keys = page.getColumns(routingChannels);
        Function<Share, IntArrayList> rowsOfItsFile = share -> slots.computeIfAbsent(
                open(origin.inPartition(share.partition()), share.bucket()), _ -> new IntArrayList());
        for (int position = 0; position < page.getPositionCount(); position++) {
            var share = new Share(
                    origin.kind() == FileOrigin.Kind.SCATTERED ? 0 : partitionOf(keys, position),
                    routing.bucket(routingTypes, keys, position));
            shares.computeIfAbsent(share, rowsOfItsFile).add(position);
        }
        return slots;
    }

    private Slot open(FileOrigin origin, int bucket) {
        Slot slot = new Slot(origin, origin.kind() == FileOrigin.Kind.DEALT ? bucket : 0);
        pending.computeIfAbsent(
                        slot,
                        _ -> new PendingFile(
                                write.fileColumns(),
                                !write.definition().bucketedBy().isEmpty(),
                                write.operation() == TableOperation.OPTIMIZE,
                                write.ordered() || write.definition().sortedBy().isPresent(),
                                origin,
                                distinct,
                                bytes -> store.create(write.lease(), placement(slot, bytes))))
                .cover(bucket);
        return slot;
    }

    /**
     * Chooses where a file goes. A bucket stays on one copy group and a small table on few, so that a lookup finds its
     * files on one node.
     */
    private CopyPlacement placement(Slot slot, long bytes) {
        long table = write.table().id().hashCode();
        if (!write.definition().bucketedBy().isEmpty() && slot.origin().kind() == FileOrigin.Kind.DEALT) {
            return CopyPlacement.table().inTurn(write.table().id().hashCode(), slot.bucket());
        }
        if (bytes <= SMALL_FILE_BYTES) {
            long grownBy = write.table().current().bytes() + finishedBytes;
            return CopyPlacement.table().byKey(table + grownBy / SMALL_TABLE_BYTES);
        }
        // A local copy saves a transfer. But this may be the only writer, and must not fill its own group.
        // A merge runs where the small files gathered, and must not keep the table there.
        return finishedBytes < LOCAL_BYTES && write.operation() != TableOperation.OPTIMIZE
                ? CopyPlacement.table()
                : CopyPlacement.table().byKey(ThreadLocalRandom.current().nextLong());
    }

    private void finishFile(Slot slot, boolean full) {
        checkNotAborted();
        try (PendingFile file = pending.remove(slot)) {
            ManifestEntry entry = file.finish(full);
            count(-file.heapBytes());
            finished.add(entry);
            file.movesTo(entry.ref()).ifPresent(ofFile -> {
                moves.add(ofFile);
                heldMovesBytes += ofFile.runs().length();
            });
            finishedBytes += entry.tree().bytes();
        }
        // A merge that sorts notes some bytes for every row, which can be far more than its files have.
        if (heldMovesBytes > memory.bytesEach() / 8) {
            packMoves();
        }
    }

    private synchronized void closeFiles() {
        pending.values().forEach(PendingFile::close);
        pending.clear();
        count(-heapBytes);
        held.clear();
    }

    private void checkNotAborted() {
        if (aborted) {
            throw new CancellationException("The write was aborted");
        }
    }
}
