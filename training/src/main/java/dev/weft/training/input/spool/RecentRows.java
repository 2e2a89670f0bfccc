package dev.weft.training.input.spool;

import com.google.common.primitives.Longs;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.training.encoding.InputConsumer;
import dev.weft.training.input.Feed;
import dev.weft.training.input.Spool;
import dev.weft.training.input.scan.ByteCursor;
import dev.weft.training.input.scan.ExampleFormat;
import dev.weft.training.input.scan.SpoolRecords;
import dev.weft.training.input.spool.SpoolIndex.Stretch;
import dev.weft.training.source.FeedSpec;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A sample of a job's source that costs no scan: rows of the segments from which its last batches came, with the classes in their natural shares. No row is in it twice, no value is masked, and it does
 * not depend on how the job's rows were divided into spools.
 */
public final class RecentRows implements AutoCloseable {
    private static final int ROWS_MAX = 1 << 18;

    /** Only rows so wide that a segment holds fewer than these are gathered from several. */
    private static final int ROWS_WANTED = 1 << 15;

    private static final long BYTES_WANTED = 256L << 20;

    /** The rows of one segment. Its first row has the number {@code first} in the whole sample. */
    public static final class Part {
        public final int first;
        public final int size;
        private final SpoolIndex index;

        private final SpoolRecords records;
        private final int[] order;
        private final float[] scratch;

        private Part(int first, int sizeMax, SpoolIndex index, Segment segment) {
            this.first = first;
            this.index = index;

            records = segment.records();
            order = segment.rows(index.shape());
            size = Math.min(sizeMax, order.length);
            scratch = new float[format().width()];
        }

        /** The position of a class, or a quantity as the network learns it. */
        public float label(int row) {
            return format().readLabel(records.open(order[row]));
        }

        public float weight(int row) {
            return format().readWeight(records.open(order[row]), index.shape().classWeights());
        }

        public void nonZeros(int row, InputConsumer inputs) {
            format().readNonZeros(featuresOf(row), ExampleFormat.UNMASKED, scratch, inputs);
        }

        public void keys(int row, int input, ExampleFormat.KeyConsumer keys) {
            format().readAllKeys(featuresOf(row), input, keys);
        }

        private ByteCursor featuresOf(int row) {
            ByteCursor example = records.open(order[row]);
            format().readLabel(example);
            return example;
        }

        private ExampleFormat format() {
            return index.shape().examples();
        }
    }

    private final Store store;
    private final LoadedSegments loaded;
    private final Feed feed;
    private final long from;
    private final long last;

    RecentRows(Store store, LoadedSegments loaded, Feed feed, FeedSpec spec, long after, long last) {
        this.store = store;
        this.loaded = loaded;
        this.feed = feed;
        this.from = Math.max(Math.max(0, after), last - iterationsOf(spec)) + 1;
        this.last = last;
    }

    /** How many of the last iterations give their segments, and so must keep their spools. */
    static long iterationsOf(FeedSpec spec) {
        long rows = BYTES_WANTED / Math.max(1, spec.encoding().typicalExampleBytes());
        return Math.ceilDiv(Math.clamp(rows, 1, ROWS_WANTED), spec.batchSize());
    }

    /** Shows the first so many rows, or all. Each call shows the same ones. */
    public void visit(int rows, Consumer<Part> visitor) {
        if (from > last) {
            return;
        }
        Spool spool = feed.spool(from, last);
        long[] sizes = readOrDiscard(spool, () -> SpoolIndex.read(store, spool.index()))
                .shape()
                .blend()
                .rows();
        int largest = Longs.indexOf(sizes, Longs.max(sizes));
        double share = (double) sizes[largest] / Arrays.stream(sizes).sum();
        int ofLargest = visit(largest, 0, (int) (share * Math.min(rows, ROWS_MAX)), visitor);
        int seen = ofLargest;
        for (int stratum = 0; stratum < sizes.length; stratum++) {
            if (stratum != largest) {
                seen += visit(
                        stratum, seen, (int) Math.round((double) ofLargest * sizes[stratum] / sizes[largest]), visitor);
            }
        }
    }

    /** Returns how many rows of the stratum it has shown. */
    private int visit(int stratum, int first, int wanted, Consumer<Part> visitor) {
        Set<Integer> segments = new HashSet<>();
        int seen = 0;
        for (long iteration = from; iteration <= last && seen < wanted; ) {
            Spool spool = feed.spool(iteration, last);
            SpoolIndex index = readOrDiscard(spool, () -> SpoolIndex.read(store, spool.index()));
            long position = index.mix().drawnBefore(index.shape().start(iteration))[stratum];
            iteration = Math.min(last, spool.lastIteration()) + 1;
            long end = index.mix().drawnBefore(index.shape().start(iteration))[stratum];
            while (position < end && seen < wanted) {
                Stretch stretch = index.stretchAt(stratum, position);
                if (segments.add(stretch.segment())) {
                    try (Segment segment = readOrDiscard(spool, () -> loaded.open(index, stretch))) {
                        var part = new Part(first + seen, wanted - seen, index, segment);
                        visitor.accept(part);
                        seen += part.size;
                    }
                }
                position = stretch.end();
            }
        }
        return seen;
    }

    /** The next try then draws the rows again. */
    private <T> T readOrDiscard(Spool spool, Supplier<T> reading) {
        try {
            return reading.get();
        } catch (UnreadableFileException e) {
            feed.discard(spool);
            throw e;
        }
    }

    @Override
    public void close() {
        feed.close();
    }
}
