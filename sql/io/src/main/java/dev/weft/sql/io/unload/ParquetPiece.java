package dev.weft.sql.io.unload;

import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.io.load.parquet.Refusal;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.trino.parquet.writer.ParquetWriter;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.type.Type;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A Parquet file of about one row group. */
final class ParquetPiece implements PieceWriter {
    /** Readers like large row groups, but each thread holds one, and for a moment three copies of it. */
    private static final long BYTES = Math.clamp(
            Runtime.getRuntime().maxMemory()
                    / 32
                    / Math.min(16, Runtime.getRuntime().availableProcessors()),
            4 << 20,
            24 << 20);

    private final DynamicSliceOutput file = new DynamicSliceOutput(0);
    private final List<String> names;
    private final List<ParquetValues> columns;
    private final List<Type> written;
    private final ParquetWriter writer;

    ParquetPiece(List<String> names, List<Type> types) {
        this.names = names;
        columns = types.stream().map(ParquetValues::new).toList();
        written = columns.stream().map(ParquetValues::type).toList();
        writer = ParquetOutput.open(file, names, written);
    }

    /** A page may repeat one large value in all its rows, so it is taken about a megabyte at a time. */
    @Override
    public int write(Page page, int from) throws IOException {
        long rowBytes = 1 + page.getSizeInBytes() / page.getPositionCount();
        int rows = Math.clamp(Fragment.BYTES_MAX / rowBytes, 1, page.getPositionCount() - from);
        var blocks = new Block[columns.size()];
        Arrays.setAll(
                blocks,
                column -> columns.get(column).convert(page.getBlock(column).getRegion(from, rows)));
        var converted = new Page(rows, blocks);
        NanosecondRange.check(names, written, converted);
        writer.write(converted);
        return from + rows;
    }

    @Override
    public boolean isFull() {
        return writer.getEstimatedWrittenBytes() >= BYTES;
    }

    @Override
    public long retainedBytes() {
        return file.getRetainedSize() + writer.getRetainedBytes();
    }

    @Override
    public Slice finish() throws IOException {
        writer.close();
        checkIsLoadable(file.slice());
        return file.slice();
    }

    /** Asks the load's own checks, so that the two cannot differ about a limit. */
    private static void checkIsLoadable(Slice piece) throws InterruptedIOException {
        ForeignParquet.Bytes bytes = (at, into) -> into.put(piece.toByteBuffer(Math.toIntExact(at), into.remaining()));
        try {
            for (ForeignParquet.Group group :
                    ForeignParquet.with("", piece.length(), bytes, ForeignParquet::rowGroups)) {
                ForeignParquet.withGroup("", piece.length(), bytes, group, ForeignParquet::inspect);
            }
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException | Refusal e) {
            throw FileTypes.refusal("a load would refuse the file (" + Refusal.explain(e)
                    + "); unload fewer or smaller columns with a --query");
        }
    }

    @Override
    public List<String> zonesLost() {
        return namesOf(ParquetValues::lostZones);
    }

    @Override
    public List<String> durations() {
        return namesOf(ParquetValues::isDuration);
    }

    private List<String> namesOf(Predicate<ParquetValues> wanted) {
        return IntStream.range(0, names.size())
                .filter(column -> wanted.test(columns.get(column)))
                .mapToObj(names::get)
                .toList();
    }
}
