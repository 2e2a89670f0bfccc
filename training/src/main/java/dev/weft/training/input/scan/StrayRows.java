package dev.weft.training.input.scan;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import dev.weft.cluster.base.ClusterException;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * The hashes of one bucket's <em>strays</em>: repeated rows of which a draw has not kept all that it needs, since it took each copy for the first.
 * A row can be one as an example, and as a held-out row. It is a Bloom filter. A row that it takes for a stray by mistake costs some room until it is dealt, and changes nothing.
 */
public final class StrayRows {
    /** How each bucket's filter is made. */
    public record Sizing(long rows, double errorRate) {
        private static final double LOG_OF_TWO_SQUARED = Math.log(2) * Math.log(2);

        /** Mistakes should add no more than this to the rows of the window. */
        private static final double SURPLUS = 0.25;

        private static final double ERROR_RATE_MAX = 0.99;

        /** Allows for a share of the rows being strays, in filters that together take no more than so many bytes. */
        public static Sizing of(long sourceRows, double share, int buckets, long bytesMax) {
            double rows = Math.max(1, sourceRows * share);
            double leastRate = Math.exp(-LOG_OF_TWO_SQUARED * bytesMax * Byte.SIZE / rows);
            return new Sizing(
                    (long) Math.ceil(rows / buckets), Math.min(ERROR_RATE_MAX, Math.max(SURPLUS * share, leastRate)));
        }
    }

    /** Where a bucket's filter lies in the store. */
    public record Stored(int bucket, FileRef file, long position, int length) {}

    private final BloomFilter<Long> filter;

    StrayRows(Sizing sizing) {
        this(BloomFilter.create(Funnels.longFunnel(), sizing.rows, sizing.errorRate));
    }

    private StrayRows(BloomFilter<Long> filter) {
        this.filter = filter;
    }

    static StrayRows read(Store store, Stored stored) {
        byte[] bytes = new byte[stored.length];
        try {
            store.read(stored.file, stored.position, ByteBuffer.wrap(bytes));
            return new StrayRows(BloomFilter.readFrom(new ByteArrayInputStream(bytes), Funnels.longFunnel()));
        } catch (StoreException | IOException e) {
            // Without its cause, which would pass for the loss of a table's file. The next try makes a new filter.
            throw new ClusterException("A node could not learn which rows of the model's source repeat");
        }
    }

    void addExample(long content) {
        filter.put(content);
    }

    void addHeldOut(long content) {
        filter.put(~content);
    }

    boolean mayHaveExample(long content) {
        return filter.mightContain(content);
    }

    boolean mayHaveHeldOut(long content) {
        return filter.mightContain(~content);
    }

    double errorRate() {
        return filter.expectedFpp();
    }

    ByteSink toBytes() {
        var out = new ByteArrayOutputStream();
        try {
            filter.writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        var bytes = new ByteSink();
        bytes.put(out.toByteArray());
        return bytes;
    }
}
