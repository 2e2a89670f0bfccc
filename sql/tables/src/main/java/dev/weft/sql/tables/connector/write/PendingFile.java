package dev.weft.sql.tables.connector.write;

import static io.trino.spi.type.BigintType.BIGINT;

import dev.weft.sql.tables.catalog.manifest.ColumnSummarizer;
import dev.weft.sql.tables.catalog.manifest.ColumnSummary;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.RowMoves;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.write.DataFileWriter;
import dev.weft.store.FileRef;
import io.airlift.stats.cardinality.HyperLogLog;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.Block;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows of one partition that are on their way into a file. A Parquet writer takes much memory, so there
 * is none until the rows are worth one.
 */
final class PendingFile implements AutoCloseable {
    private static final int BATCH_BYTES = 256 << 10;

    /** A larger page goes in batches. It may repeat one large value for all its rows, which a join holds only once. */
    private static final int WHOLE_PAGE_BYTES_MAX = 16 << 20;

    private final boolean forLookups;
    private final List<FileColumn> columns;
    private final FileOrigin origin;
    private final DataFileWriter.Destination destination;
    private final List<ColumnSummarizer> summaries;
    private final PageBuilder batch;
    private final Optional<RowMoves.Recorder> moves;
    private final Strands strands;
    private DataFileWriter writer;
    private int firstBucket = Integer.MAX_VALUE;
    private int lastBucket;
    private long rows;
    private long heapBytes;

    /** @param traced whether its pages end in one more channel, which has each row's {@link RowMoves#source} */
    PendingFile(
            List<FileColumn> columns,
            boolean forLookups,
            boolean traced,
            boolean sorted,
            FileOrigin origin,
            Map<String, HyperLogLog> distinct,
            DataFileWriter.Destination destination) {
        this.forLookups = forLookups;
        this.columns = columns;
        this.origin = origin;
        this.destination = destination;
        this.summaries = columns.stream()
                .map(column -> new ColumnSummarizer(column.type(), distinct.get(column.field())))
                .toList();
        this.strands = new Strands(
                columns.stream().map(column -> column.type()).toList(),
                traced || sorted ? 1 : Strands.MIXED_MAX,
                this::write,
                () -> writer.endGroup());
        this.moves = traced ? Optional.of(new RowMoves.Recorder()) : Optional.empty();
        this.batch = new PageBuilder(
                8,
                Stream.concat(
                                columns.stream().map(FileColumn::type),
                                moves.stream().map(_ -> BIGINT))
                        .toList());
    }

    /** Notes that one of its rows belongs to this bucket. */
    void cover(int bucket) {
        firstBucket = Math.min(firstBucket, bucket);
        lastBucket = Math.max(lastBucket, bucket);
    }

    void add(Page page, int[] positions, int count) {
        // One wide row is a batch already, and a copy of it would only take memory.
        if (count == page.getPositionCount()
                && (page.getSizeInBytes() <= WHOLE_PAGE_BYTES_MAX ? writer != null : count == 1)) {
            flush();
            strands.add(page);
        } else {
            for (int index = 0; index < count; index++) {
                append(page, positions[index]);
            }
        }
        if (writer != null && writer.fillsUpBy(strands.growth())) {
            strands.releaseAll();
        }
        countHeap();
    }

    /** Encodes some of the rows that wait for their neighbours, and says whether there were any. */
    boolean shrink() {
        boolean any = strands.releaseLargest();
        countHeap();
        return any;
    }

    private void countHeap() {
        heapBytes = batch.getRetainedSizeInBytes()
                + strands.heapBytes()
                + (writer == null ? 0 : writer.heapBytes())
                + moves.map(RowMoves.Recorder::heapBytes).orElse(0L);
    }

    private void append(Page page, int position) {
        batch.declarePosition();
        for (int channel = 0; channel < columns.size() + (moves.isPresent() ? 1 : 0); channel++) {
            Block block = page.getBlock(channel);
            batch.getBlockBuilder(channel)
                    .append(block.getUnderlyingValueBlock(), block.getUnderlyingValuePosition(position));
        }
        if (batch.getSizeInBytes() >= BATCH_BYTES) {
            flush();
        }
    }

    long heapBytes() {
        return heapBytes;
    }

    boolean isFull() {
        return writer != null && writer.isFull();
    }

    /** @param full whether a file of these rows can be no larger, so that merging it would gain nothing */
    ManifestEntry finish(boolean full) {
        flush();
        strands.releaseAll();
        Map<String, ColumnSummary> byField = new HashMap<>();
        for (int channel = 0; channel < columns.size(); channel++) {
            byField.put(columns.get(channel).field(), summaries.get(channel).summary());
        }
        FileRef file = writer.finish();
        boolean finished = full || file.size() >= ManifestEntry.FINISHED_BYTES;
        return new ManifestEntry(
                new Subtree(file, 1, rows, file.size()),
                firstBucket,
                lastBucket,
                byField,
                finished && firstBucket == lastBucket ? 0 : 1,
                origin);
    }

    Optional<RowMoves> movesTo(FileRef finished) {
        return moves.map(recorder -> recorder.finish(finished));
    }

    @Override
    public void close() {
        if (writer != null) {
            writer.close();
        }
    }

    private void flush() {
        if (!batch.isEmpty()) {
            strands.add(batch.build());
            batch.reset();
        }
    }

    private void write(Page page) {
        if (writer == null) {
            writer = new DataFileWriter(columns, forLookups, destination);
        }
        writer.write(page.getColumns(IntStream.range(0, columns.size()).toArray()));
        moves.ifPresent(recorder -> {
            Block sources = page.getBlock(columns.size());
            for (int row = 0; row < sources.getPositionCount(); row++) {
                recorder.add(BIGINT.getLong(sources, row));
            }
        });
        for (int channel = 0; channel < columns.size(); channel++) {
            summaries.get(channel).add(page.getBlock(channel));
        }
        rows += page.getPositionCount();
    }
}
