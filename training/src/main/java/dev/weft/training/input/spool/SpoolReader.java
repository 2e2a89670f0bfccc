package dev.weft.training.input.spool;

import com.google.common.base.Suppliers;
import dev.weft.language.Operator.BatchPart;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.sparse.SparseRows;
import dev.weft.training.encoding.InputConsumer;
import dev.weft.training.input.BatchReader;
import dev.weft.training.input.Spool;
import dev.weft.training.input.order.Mix;
import dev.weft.training.input.scan.ByteCursor;
import dev.weft.training.input.scan.ExampleFormat;
import dev.weft.training.input.scan.SpoolRecords;
import dev.weft.training.input.spool.SpoolIndex.Stretch;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Reads batches from spools. It holds the segments around the iteration that is being read: one behind at most, and one
 * ahead.
 */
final class SpoolReader implements BatchReader {
    private static final int SPOOLS_KEPT = 8;

    /** A pipeline may still read an iteration after a later one has begun. */
    private static final int ITERATIONS_KEPT_BEHIND = 1;

    private static final int SEGMENTS_KEPT_AHEAD = 3;
    private static final int LOOKS_IN_A_SEGMENT = 8;

    private record Known(Spool spool, Supplier<SpoolIndex> index) {}

    interface RowVisitor {
        void visit(int row, SpoolRecords records, int record);
    }

    private interface SegmentVisitor {
        void visit(int row, Segment segment, int record);
    }

    private final Store store;
    private final LoadedSegments loaded;
    private final Deque<Known> newestFirst = new ConcurrentLinkedDeque<>();
    private final SegmentCache segments = new SegmentCache();
    private final AtomicLong lookedAheadAt = new AtomicLong();

    SpoolReader(Store store, LoadedSegments loaded) {
        this.store = store;
        this.loaded = loaded;
    }

    @Override
    public synchronized void add(Spool spool) {
        if (newestFirst.stream().anyMatch(known -> known.spool().equals(spool))) {
            return;
        }
        newestFirst.addFirst(new Known(spool, Suppliers.memoize(() -> SpoolIndex.read(store, spool.index()))));
        if (newestFirst.size() > SPOOLS_KEPT) {
            newestFirst.removeLast();
        }
        // The next read looks ahead again, into this spool if it should.
        lookedAheadAt.set(0);
    }

    @Override
    public void prefetch(long iteration) {
        Thread.startVirtualThread(() -> fetch(iteration));
    }

    @Override
    public void read(long iteration, BatchPart part, Rect rect, Matrix into) {
        if (into.rows() != rect.rows().length() || into.cols() != rect.cols().length()) {
            throw new IllegalArgumentException("%s does not fit %d x %d".formatted(rect, into.rows(), into.cols()));
        }
        Known known = require(iteration);
        SpoolIndex index = known.index().get();
        BatchShape.RowFiller filler =
                index.shape().filler(part, rect.cols(), index.shuffleOf(0).seed(), into);
        long start = index.shape().start(iteration);
        int first = rect.rows().from();
        visit(
                known,
                iteration,
                rect.rows(),
                (row, records, record) -> filler.fill(row - first, records.open(record), start + row));
        noteRead(known, iteration);
    }

    @Override
    public SparseRows readNonZeros(long iteration, Rect rect) {
        Known known = require(iteration);
        SpoolIndex index = known.index().get();
        ExampleFormat format = index.shape().examples();
        float[] scratch = new float[format.width()];
        Span cols = rect.cols();
        SparseRows.Builder entries = new SparseRows.Builder(rect.rows().length());
        InputConsumer inRect = (position, value) -> {
            if (cols.from() <= position && position < cols.to()) {
                entries.add(position - cols.from(), value);
            }
        };
        visit(known, iteration, rect.rows(), (row, records, record) -> {
            ByteCursor example = records.open(record);
            format.readLabel(example);
            format.readNonZeros(example, index.draw(index.shape().start(iteration) + row), scratch, inRect);
            entries.endRow();
        });
        noteRead(known, iteration);
        return entries.build();
    }

    @Override
    public SparseRows readKeys(long iteration, int input, Span rows) {
        Known known = require(iteration);
        SpoolIndex index = known.index().get();
        ExampleFormat format = index.shape().examples();
        long examples = index.shape().blend().allExamples();
        SparseRows.Builder keys = new SparseRows.Builder(rows.length());
        visitSegments(known, iteration, rows, (row, segment, record) -> {
            ByteCursor example = segment.records().open(record);
            format.readLabel(example);
            long position = index.shape().start(iteration) + row;
            long draw = index.draw(position);
            long pass = position / examples;
            boolean showsAll = position < index.hidesFrom() || format.rareRows(input) == 0;
            format.readKeys(example, draw, input, (key, weight) -> {
                if (showsAll || !segment.rareKeys(index.shape(), input).hides(key, draw, pass)) {
                    keys.add(key, weight);
                }
            });
            keys.endRow();
        });
        noteRead(known, iteration);
        return keys.build();
    }

    /** Looks ahead a few times in each segment, or in each iteration if those are longer. */
    private void noteRead(Known known, long iteration) {
        SpoolIndex index = known.index().get();
        long gap =
                index.examplesOfASegment() / LOOKS_IN_A_SEGMENT / index.shape().batchSize();
        long last = lookedAheadAt.get();
        if ((last == 0 || Math.abs(iteration - last) > gap) && lookedAheadAt.compareAndSet(last, iteration)) {
            Thread.startVirtualThread(() -> advanceTo(index, iteration));
        }
    }

    void visit(long iteration, Span rows, RowVisitor visitor) {
        visit(require(iteration), iteration, rows, visitor);
    }

    private void visit(Known known, long iteration, Span rows, RowVisitor visitor) {
        visitSegments(known, iteration, rows, (row, segment, record) -> visitor.visit(row, segment.records(), record));
    }

    private void visitSegments(Known known, long iteration, Span rows, SegmentVisitor visitor) {
        SpoolIndex index = known.index().get();
        Objects.checkFromToIndex(rows.from(), rows.to(), index.shape().batchSize());
        var walk = new Walk(known, index.shape().start(iteration), rows, visitor);
        while (walk.position < walk.end) {
            walk.goOn(0);
        }
    }

    /** Visits some rows of a batch in their order, which takes one segment of each stratum at a time. */
    private final class Walk {
        private final Known known;
        private final SpoolIndex index;
        private final long batchStart;
        private final long end;
        private final SegmentVisitor visitor;

        /** These are by stratum, and count in its own order. */
        private final long[] next;

        private final long[] ends;
        private final long[] starts;
        private final Segment[] held;
        private final int[][] orders;
        private long position;

        Walk(Known known, long batchStart, Span rows, SegmentVisitor visitor) {
            this.known = known;
            this.batchStart = batchStart;
            this.visitor = visitor;
            index = known.index().get();
            position = batchStart + rows.from();
            end = batchStart + rows.to();
            next = index.mix().drawnBefore(position);
            ends = index.mix().drawnBefore(end);
            starts = new long[next.length];
            held = new Segment[next.length];
            orders = new int[next.length][];
        }

        /** Holds the segments of the strata from this one on, and goes on until one of them ends. */
        void goOn(int stratum) {
            if (stratum == next.length) {
                visitHeld();
            } else if (next[stratum] == ends[stratum]) {
                goOn(stratum + 1);
            } else {
                Stretch stretch = index.stretchAt(stratum, next[stratum]);
                segments.use(key(known, stretch), loader(index, stretch), segment -> {
                    held[stratum] = segment;
                    orders[stratum] = segment.order(stretch);
                    starts[stratum] = stretch.start();
                    if (next[stratum] >= stretch.end()) {
                        throw new IllegalStateException("A spool lacks a row that it should have");
                    }
                    goOn(stratum + 1);
                });
            }
        }

        private void visitHeld() {
            Mix mix = index.mix();
            for (; position < end; position++) {
                int stratum = mix.stratumAt(position);
                int place = (int) (next[stratum] - starts[stratum]);
                if (place == orders[stratum].length) {
                    return;
                }
                visitor.visit((int) (position - batchStart), held[stratum], orders[stratum][place]);
                next[stratum]++;
            }
        }
    }

    private void advanceTo(SpoolIndex index, long iteration) {
        int batchSize = index.shape().batchSize();
        long segmentRows = index.examplesOfASegment();
        long[] drawn = index.mix().drawnBefore(index.shape().start(iteration));
        long behind = (long) ITERATIONS_KEPT_BEHIND * batchSize;
        long ahead = SEGMENTS_KEPT_AHEAD * (segmentRows + batchSize);
        segments.evict(key -> key.stratum() >= drawn.length
                || key.end() <= drawn[key.stratum()] - behind
                || key.start() > drawn[key.stratum()] + ahead
                || isSuperseded(key, iteration));
        fetch(iteration + 1);
        fetch(iteration + 1 + segmentRows / 2 / batchSize);
    }

    /**
     * Whether another spool has taken this one's place. That is the only way in which a source of a single segment
     * leaves the cache, since reading never moves past it.
     */
    private boolean isSuperseded(SegmentCache.Key key, long iteration) {
        return key.end() == Long.MAX_VALUE
                && find(iteration)
                        .filter(known -> !known.spool().index().equals(key.spool()))
                        .isPresent();
    }

    private void fetch(long iteration) {
        try {
            find(iteration).ifPresent(known -> {
                SpoolIndex index = known.index().get();
                long[] starts = index.mix().drawnBefore(index.shape().start(iteration));
                long[] ends = index.mix().drawnBefore(index.shape().start(iteration + 1));
                for (int stratum = 0; stratum < starts.length; stratum++) {
                    for (long next = starts[stratum]; next < ends[stratum]; ) {
                        Stretch stretch = index.stretchAt(stratum, next);
                        SegmentCache.Key key = key(known, stretch);
                        segments.prefetch(key, loader(index, stretch));
                        next = key.end();
                    }
                }
            });
        } catch (StoreException e) {
            // The read that needs this batch will try again, and has someone to tell.
        }
    }

    private static SegmentCache.Key key(Known known, Stretch stretch) {
        return known.index().get().shuffleOf(stretch.stratum()).singleSegment()
                ? new SegmentCache.Key(known.spool().index(), stretch.stratum(), stretch.slot(), 0, Long.MAX_VALUE)
                : new SegmentCache.Key(
                        known.spool().index(), stretch.stratum(), stretch.slot(), stretch.start(), stretch.end());
    }

    private Supplier<Segment> loader(SpoolIndex index, Stretch stretch) {
        return () -> loaded.open(index, stretch);
    }

    private Optional<Known> find(long iteration) {
        return newestFirst.stream()
                .filter(known -> known.spool().covers(iteration))
                .findFirst();
    }

    private Known require(long iteration) {
        return find(iteration).orElseThrow(() -> new IllegalStateException("No spool covers iteration " + iteration));
    }

    @Override
    public void close() {
        segments.close();
    }
}
