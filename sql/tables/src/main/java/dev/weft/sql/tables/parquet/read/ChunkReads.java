package dev.weft.sql.tables.parquet.read;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.airlift.slice.Slice;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.parquet.ChunkReader;
import io.trino.parquet.DiskRange;
import io.trino.parquet.ParquetDataSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a column's chunk when it is first decoded, so that a filter that matches nothing in a row group costs only its own columns.
 * Neighbouring chunks come along only while nearly all chunks get used, which gives a full scan its long reads.
 */
final class ChunkReads {
    private static final int READ_BYTES_MAX = 8 << 20;
    private static final int FIRST_READ_BYTES = 256 << 10;

    /** The store reads no less than this, so a shorter read or gap saves nothing. */
    private static final int UNIT_BYTES = 64 << 10;

    /** Reads grow only while this many bytes are used for each that is skipped. */
    private static final int USED_PER_SKIPPED = 4;

    private final ParquetDataSource source;
    private final AggregatedMemoryContext memory;
    private final List<Chunk> chunks = new ArrayList<>();
    private long credit = FIRST_READ_BYTES;

    private ChunkReads(ParquetDataSource source, AggregatedMemoryContext memory) {
        this.source = source;
        this.memory = memory;
    }

    static <K> ListMultimap<K, ChunkReader> plan(
            ParquetDataSource source, ListMultimap<K, DiskRange> ranges, AggregatedMemoryContext memory) {
        var reads = new ChunkReads(source, memory);
        ListMultimap<K, ChunkReader> readers = ArrayListMultimap.create();
        ranges.entries().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.comparingLong(DiskRange::offset)))
                .forEach(range -> readers.putAll(range.getKey(), reads.add(range.getValue())));
        return readers;
    }

    private List<Chunk> add(DiskRange range) {
        int first = chunks.size();
        for (long start = range.offset(); start < range.end(); start += READ_BYTES_MAX) {
            chunks.add(new Chunk(chunks.size(), start, Math.min(start + READ_BYTES_MAX, range.end())));
        }
        return chunks.subList(first, chunks.size());
    }

    private void fetchAround(int wanted) throws IOException {
        int first = wanted;
        int last = wanted;
        while (mayJoin(last + 1, last, first)) {
            last++;
        }
        while (mayJoin(first - 1, first, last)) {
            first--;
        }
        long start = chunks.get(first).start;
        LocalMemoryContext held = memory.newLocalMemoryContext(ChunkReads.class.getSimpleName());
        var _ = held.setBytes(span(first, last));
        var buffer = new Buffer(start, source.readFully(start, span(first, last)), held, last - first + 1);
        chunks.subList(first, last + 1).forEach(chunk -> chunk.buffer = buffer);
    }

    /** Whether a chunk may join a read that runs from its neighbour to a far end. */
    private boolean mayJoin(int index, int neighbour, int farEnd) {
        return index >= 0
                && index < chunks.size()
                && chunks.get(index).buffer == null
                && !chunks.get(index).freed
                && span(index, neighbour) - span(index, index) - span(neighbour, neighbour) <= UNIT_BYTES
                && span(index, farEnd) <= Math.max(UNIT_BYTES, credit);
    }

    private int span(int one, int other) {
        return (int) Math.min(
                Integer.MAX_VALUE, chunks.get(Math.max(one, other)).end - chunks.get(Math.min(one, other)).start);
    }

    private static final class Buffer {
        final long start;
        final Slice bytes;
        final LocalMemoryContext held;
        int users;

        Buffer(long start, Slice bytes, LocalMemoryContext held, int users) {
            this.start = start;
            this.bytes = bytes;
            this.held = held;
            this.users = users;
        }
    }

    private final class Chunk implements ChunkReader {
        final int index;
        final long start;
        final long end;

        @Nullable
        Buffer buffer;

        boolean used;
        boolean freed;

        Chunk(int index, long start, long end) {
            this.index = index;
            this.start = start;
            this.end = end;
        }

        @Override
        public long getDiskOffset() {
            return start;
        }

        @Override
        public Slice read() throws IOException {
            if (buffer == null) {
                fetchAround(index);
            }
            used = true;
            Buffer fetched = Objects.requireNonNull(buffer);
            return fetched.bytes.slice((int) (start - fetched.start), (int) (end - start));
        }

        @Override
        public void free() {
            credit = Math.clamp(
                    credit + (end - start) * (used ? 1 : -USED_PER_SKIPPED), -READ_BYTES_MAX, READ_BYTES_MAX);
            if (buffer != null && --buffer.users == 0) {
                buffer.held.close();
            }
            buffer = null;
            freed = true;
        }
    }
}
