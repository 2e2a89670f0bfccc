package dev.weft.sql.models.input;

import static io.trino.spi.function.table.TableFunctionProcessorState.Finished.FINISHED;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.produced;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.usedInput;
import static io.trino.spi.type.BigintType.BIGINT;

import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.statement.ResultRows;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.input.scan.IdSpread;
import dev.weft.training.input.scan.KeyFilter;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.StageLane;
import dev.weft.training.input.scan.WantedRows;
import io.airlift.slice.Slice;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.ValueBlock;
import io.trino.spi.function.table.TableFunctionDataProcessor;
import io.trino.spi.function.table.TableFunctionProcessorState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Picks the rows of a stage out of one thread's pages, and hands them over in pages by bucket. It returns its node's id and how many chunks it has made. */
final class StageWriter implements TableFunctionDataProcessor {
    /** The pages of all buckets together. */
    private static final int BUFFERED_BYTES = 4 << 20;

    private static final int PAGE_BYTES_MAX = 256 << 10;

    /** Keeps the buckets unrelated to the engine's own partitions, which come from the same hashes. */
    private static final long SALT = 0x6275_636B_6574L;

    private final StageFunction.Write handle;
    private final StageLane lane;
    private final Function<Page, Slice> encoder;
    private final String nodeId;
    private final Optional<WantedRows.Chooser> chooser;
    private final IdSpread spread = IdSpread.empty();
    private final PageBuilder[] buckets;
    private final ByteBuffer[] keys;
    private final int partitionChannel;
    private final int linkChannel;
    private long chunks;
    private boolean reported;

    StageWriter(
            StageFunction.Write handle,
            SourceScan.Task task,
            StageLane lane,
            Function<Page, Slice> encoder,
            String nodeId) {
        this.handle = handle;
        this.lane = lane;
        this.encoder = encoder;
        this.nodeId = nodeId;
        chooser = handle.choosing().map(known -> task.wantedRows().orElseThrow().chooser(known.columns(), false));
        buckets = new PageBuilder[handle.buckets()];
        Arrays.setAll(
                buckets,
                _ -> PageBuilder.withMaxPageSize(
                        Math.min(PAGE_BYTES_MAX, BUFFERED_BYTES / buckets.length), handle.types()));
        keys = new ByteBuffer[handle.links()];
        Arrays.setAll(keys, _ -> ByteBuffer.allocate(PAGE_BYTES_MAX));
        partitionChannel = handle.types().size()
                + handle.choosing().map(known -> known.names().size()).orElse(0);
        linkChannel = partitionChannel + (buckets.length > 1 ? 1 : 0);
    }

    @Override
    public TableFunctionProcessorState process(@Nullable List<Optional<Page>> input) {
        return UserErrors.reported(
                () -> input == null ? finish() : add(input.getFirst().orElseThrow()));
    }

    private TableFunctionProcessorState add(Page page) {
        int[] rows = chooser.isPresent()
                ? chosen(page, chooser.get(), handle.choosing().orElseThrow())
                : lane.keys()
                        .map(filter -> withPartners(page.getBlock(linkChannel), filter))
                        .orElseGet(() ->
                                IntStream.range(0, page.getPositionCount()).toArray());
        if (rows.length > 0) {
            copy(page, rows);
            for (int link = 0; link < keys.length; link++) {
                note(link, page.getBlock(page.getChannelCount() - keys.length + link), rows);
            }
        }
        return usedInput();
    }

    private int[] chosen(Page page, WantedRows.Chooser wanted, InputColumns known) {
        RowPage rows = known.rows(page.getColumns(
                IntStream.range(handle.types().size(), partitionChannel).toArray()));
        long[] ids = wanted.idsOf(rows);
        for (int row = 0; row < ids.length; row++) {
            if (handle.countsIds() && !rows.column(0).isNull(row)) {
                spread.add(ids[row]);
            }
        }
        return wanted.rowsOf(rows, ids);
    }

    private int[] withPartners(Block hashes, KeyFilter filter) {
        if (handle.countsIds()) {
            for (int row = 0; row < hashes.getPositionCount(); row++) {
                if (!hashes.isNull(row)) {
                    spread.add(BIGINT.getLong(hashes, row));
                }
            }
        }
        // Every row of the largest table comes by here, so the type's own slower accessor is not used.
        var values = (LongArrayBlock) hashes.getUnderlyingValueBlock();
        int[] rows = new int[hashes.getPositionCount()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            int at = hashes.getUnderlyingValuePosition(row);
            rows[count] = row;
            count += !values.isNull(at) && filter.mayContain(values.getLong(at)) ? 1 : 0;
        }
        return Arrays.copyOf(rows, count);
    }

    private void copy(Page page, int[] rows) {
        int[] into = new int[rows.length];
        if (buckets.length > 1) {
            Block hashes = page.getBlock(partitionChannel);
            Arrays.setAll(
                    into,
                    at -> hashes.isNull(rows[at])
                            ? 0
                            : (int) Math.unsignedMultiplyHigh(
                                    RowHashes.combine(SALT, BIGINT.getLong(hashes, rows[at])), buckets.length));
        }
        for (int channel = 0; channel < handle.types().size(); channel++) {
            Block block = page.getBlock(channel);
            ValueBlock values = block.getUnderlyingValueBlock();
            for (int at = 0; at < rows.length; at++) {
                buckets[into[at]].getBlockBuilder(channel).append(values, block.getUnderlyingValuePosition(rows[at]));
            }
        }
        for (int bucket : into) {
            buckets[bucket].declarePosition();
        }
        for (int bucket : into) {
            if (buckets[bucket].isFull()) {
                flush(bucket);
            }
        }
    }

    private void flush(int bucket) {
        if (!buckets[bucket].isEmpty()) {
            handOver(bucket, encoder.apply(buckets[bucket].build()).getBytes());
            buckets[bucket].reset();
        }
    }

    private void note(int link, Block hashes, int[] rows) {
        for (int row : rows) {
            if (!hashes.isNull(row)
                    && !keys[link].putLong(BIGINT.getLong(hashes, row)).hasRemaining()) {
                flushKeys(link);
            }
        }
    }

    private void flushKeys(int link) {
        if (keys[link].position() > 0) {
            handOver(handle.firstNote() + link, Arrays.copyOf(keys[link].array(), keys[link].position()));
            keys[link].clear();
        }
    }

    private void handOver(int slot, byte[] chunk) {
        lane.add(slot, chunk);
        chunks++;
    }

    private TableFunctionProcessorState finish() {
        if (reported) {
            return FINISHED;
        }
        reported = true;
        IntStream.range(0, buckets.length).forEach(this::flush);
        IntStream.range(0, keys.length).forEach(this::flushKeys);
        if (handle.countsIds()) {
            handOver(handle.firstNote() + keys.length, spread.toBytes());
        }
        return produced(ResultRows.toPage(ScanFunction.RESULT_TYPES, List.of(List.of(nodeId, chunks))));
    }
}
