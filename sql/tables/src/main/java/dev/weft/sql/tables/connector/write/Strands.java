package dev.weft.sql.tables.connector.write;

import dev.weft.sql.tables.parquet.write.DataFileWriter;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Untangles the pages that reach one file from several splits at once, so that a row group holds rows that were neighbours in the source.
 * Nothing says which split a page is from, but its ids and times do: it continues a strand if none of them leaps from the strand's
 * last page. A strand is written in one piece, and a row group ends where the values leap. See journal/row-order.md.
 */
final class Strands {
    /** How many strands may wait, where splits are mixed. With one, the pages keep their order. */
    static final int MIXED_MAX = 64;

    /** Rows are worth a row group of their own once they are so many, or so large. */
    private static final int LARGE_ROWS = DataFileWriter.GROUP_ROWS / 4;

    private static final long LARGE_BYTES = 2 << 20;
    private static final long STRAND_BYTES_MAX = 32 << 20;

    /** Values leap if the gap between two pages is this many times their ranges together. */
    private static final int LEAP = 2;

    private static final int SAMPLED_ROWS = 64;

    private final List<Type> types;
    private final int[] channels;
    private final int strandsMax;
    private final Consumer<Page> write;
    private final Runnable endGroup;
    /** The one that grew last comes last. */
    private final List<Strand> waiting = new ArrayList<>();

    private long heapBytes;
    private @Nullable Ranges lastWritten;
    private boolean groupIsDeserved;
    private long rowsWritten;
    private long bytesWritten;

    /** The least and the greatest of a page's ids and times, by a sample. A column that is mostly NULL has NaN, and never leaps. */
    private static final class Ranges {
        final double[] least;
        final double[] most;

        Ranges(int columns) {
            least = new double[columns];
            most = new double[columns];
            Arrays.fill(least, Double.NaN);
            Arrays.fill(most, Double.NaN);
        }

        boolean adjoins(Ranges other) {
            for (int column = 0; column < least.length; column++) {
                double gap = Math.max(other.least[column] - most[column], least[column] - other.most[column]);
                if (gap > LEAP * (most[column] - least[column] + other.most[column] - other.least[column] + 1)) {
                    return false;
                }
            }
            return true;
        }
    }

    private static final class Strand {
        final List<Page> pages = new ArrayList<>();
        final Ranges first;
        final boolean followsFullOne;
        Ranges last;
        long rows;
        long bytes;
        long heapBytes;

        Strand(Ranges first, boolean followsFullOne) {
            this.followsFullOne = followsFullOne;
            this.first = first;
            this.last = first;
        }

        /** The end of a long split gets one however short it is, or the ends of all splits would be read for any range. */
        boolean deservesGroup() {
            return followsFullOne || rows >= LARGE_ROWS || bytes >= LARGE_BYTES;
        }
    }

    /** @param types of the pages' first channels */
    Strands(List<Type> types, int strandsMax, Consumer<Page> write, Runnable endGroup) {
        this.types = types;
        this.channels = IntStream.range(0, types.size())
                .filter(channel -> mayOrder(types.get(channel)))
                .toArray();
        this.strandsMax = strandsMax;
        this.write = write;
        this.endGroup = endGroup;
    }

    private static boolean mayOrder(Type type) {
        return type instanceof BigintType
                || type instanceof IntegerType
                || type instanceof DateType
                || type instanceof TimestampType
                || type instanceof TimestampWithTimeZoneType;
    }

    void add(Page page) {
        // A file's first rows do not wait, so a small file is just as its rows came.
        if (channels.length == 0 || (rowsWritten < WriterRouting.FEW_ROWS && bytesWritten < LARGE_BYTES)) {
            emit(page);
            return;
        }
        Ranges ranges = rangesOf(page);
        Strand strand = strandFor(ranges, page.getPositionCount());
        strand.pages.add(page);
        strand.last = ranges;
        strand.rows += page.getPositionCount();
        strand.bytes += page.getSizeInBytes();
        strand.heapBytes += page.getRetainedSizeInBytes();
        heapBytes += page.getRetainedSizeInBytes();
        waiting.add(strand);
        if (waiting.size() > strandsMax) {
            release(waiting.removeFirst());
        }
    }

    /** Takes out the strand that a page continues, or begins one. */
    private Strand strandFor(Ranges ranges, int rows) {
        for (int index = waiting.size() - 1; index >= 0; index--) {
            if (waiting.get(index).last.adjoins(ranges)) {
                Strand strand = waiting.remove(index);
                if (strand.rows + rows <= DataFileWriter.GROUP_ROWS && strand.bytes < STRAND_BYTES_MAX) {
                    return strand;
                }
                release(strand);
                return new Strand(ranges, true);
            }
        }
        return new Strand(ranges, false);
    }

    long heapBytes() {
        return heapBytes;
    }

    /** The size of the rows that wait, as a share of those that are written. */
    double growth() {
        return (double) waiting.stream().mapToLong(strand -> strand.bytes).sum() / Math.max(1, bytesWritten);
    }

    /** Writes the strand that takes the most memory, if any waits. */
    boolean releaseLargest() {
        if (waiting.isEmpty()) {
            return false;
        }
        Strand largest = Collections.max(waiting, Comparator.comparingLong(strand -> strand.heapBytes));
        waiting.remove(largest);
        release(largest);
        return true;
    }

    void releaseAll() {
        // The small ones come together, and share a row group.
        waiting.sort(Comparator.comparing(Strand::deservesGroup));
        waiting.forEach(this::release);
        waiting.clear();
    }

    private void release(Strand strand) {
        boolean leaps = lastWritten == null || !lastWritten.adjoins(strand.first);
        if (leaps && (strand.deservesGroup() || groupIsDeserved)) {
            endGroup.run();
            groupIsDeserved = false;
        }
        groupIsDeserved |= strand.deservesGroup();
        strand.pages.forEach(this::emit);
        lastWritten = strand.last;
        heapBytes -= strand.heapBytes;
    }

    private void emit(Page page) {
        write.accept(page);
        rowsWritten += page.getPositionCount();
        bytesWritten += page.getSizeInBytes();
    }

    private Ranges rangesOf(Page page) {
        var ranges = new Ranges(channels.length);
        int samples = Math.min(SAMPLED_ROWS, page.getPositionCount());
        for (int column = 0; column < channels.length; column++) {
            Block block = page.getBlock(channels[column]);
            double least = Double.POSITIVE_INFINITY;
            double most = Double.NEGATIVE_INFINITY;
            int known = 0;
            for (int sample = 0; sample < samples; sample++) {
                int row = (int) ((long) sample * (page.getPositionCount() - 1) / Math.max(1, samples - 1));
                if (!block.isNull(row)) {
                    long value = valueOf(types.get(channels[column]), block, row);
                    least = Math.min(least, (double) value);
                    most = Math.max(most, (double) value);
                    known++;
                }
            }
            if (2 * known > samples) {
                ranges.least[column] = least;
                ranges.most[column] = most;
            }
        }
        return ranges;
    }

    private static long valueOf(Type type, Block block, int row) {
        if (type.getJavaType() == long.class) {
            return type.getLong(block, row);
        }
        Object time = type.getObject(block, row);
        return time instanceof LongTimestamp local
                ? local.getEpochMicros()
                : ((LongTimestampWithTimeZone) time).getEpochMillis();
    }
}
