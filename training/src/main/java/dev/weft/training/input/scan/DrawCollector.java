package dev.weft.training.input.scan;

import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.ConstantLoss;
import dev.weft.training.encoding.RowCounter;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.drift.DriftMeter;
import dev.weft.training.encoding.exact.ExactSum;
import dev.weft.training.input.order.Portions;
import dev.weft.training.input.order.SegmentRange;
import dev.weft.training.input.order.Shuffle;
import dev.weft.training.input.scan.Shelves.Shelf;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.DoubleAccumulator;

/**
 * Hashes every row, encodes those whose home is in the window, and reports a {@link DrawResult}. That is the node's part of the
 * spool unless rows repeat, and the hashes are kept to find that out.
 */
final class DrawCollector implements KeptCollector {
    private static final ByteSink NO_PAYLOAD = new ByteSink();

    /** A draw keeps only its share of the source, so it need combine only the commonest rows, and takes so much less memory. */
    private static final int FEWER_ROWS_HELD = 8;

    private final SourceScan.Draw draw;
    private final Shuffle shuffle;
    private final SegmentRange window;
    private final SpoolPieceWriter drawn;
    private final SpoolPieceWriter hashes;
    private final AtomicLong rows = new AtomicLong();
    private final AtomicLong examples = new AtomicLong();
    private final DoubleAccumulator heaviest = new DoubleAccumulator(Math::max, 0);
    private final AtomicLong rowsBefore = new AtomicLong();
    private final AtomicReference<Findings> findings = new AtomicReference<>(Findings.NONE);
    private final KeyCounts keys;
    private final ConstantLoss.Labels labels;
    private final ExactSum weights = new ExactSum();

    DrawCollector(SourceScan.Draw draw, Shelves shelves) {
        this.draw = draw;
        keys = KeyCounts.empty(draw.keyCounters());
        labels = ConstantLoss.Labels.noneOf(draw.encoding());
        shuffle = draw.window().shuffle();
        window = draw.window().segments();
        drawn = shelves.open(Shelf.ROWS, window.size());
        hashes = shelves.open(Shelf.HASHES, Math.max(1, draw.hashBuckets()));
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        return new Lane(
                new ExampleReader(draw.encoding(), columns),
                new RowCounter(draw.encoding(), columns),
                new DriftMeter(draw.encoding(), columns, /* readsVectors= */ false));
    }

    /** Does all the work on a row without a lock. */
    private final class Lane implements ScanLane {
        private final ExampleReader reader;
        private final RowCounter counter;
        private final DriftMeter meter;
        private final ByteSink payload = new ByteSink();
        private final ExactSum laneWeights = new ExactSum();
        private final ConstantLoss.Labels laneLabels = ConstantLoss.Labels.noneOf(draw.encoding());
        private final RecordCombiner laneRows;
        private final RecordCombiner laneHashes;

        Lane(ExampleReader reader, RowCounter counter, DriftMeter meter) {
            this.reader = reader;
            this.counter = counter;
            this.meter = meter;
            // The hashes are combined as a later scan would combine the rows, and so foretell how many records it would
            // make.
            int capacity = RecordCombiner.capacityFor(draw.encoding());
            laneRows = new RecordCombiner(
                    drawn,
                    content -> window.slotOf(shuffle, shuffle.homeOf(content)),
                    Math.ceilDiv(capacity, FEWER_ROWS_HELD));
            laneHashes =
                    new RecordCombiner(hashes, content -> Bucketing.HASHES.of(content, draw.hashBuckets()), capacity);
        }

        @Override
        public void add(RowPage page) {
            if (draw.counting()) {
                counter.add(page, reader.rowsWithWeight(page));
            }
            int[] usable = new int[page.size()];
            int count = 0;
            for (int row = 0; row < page.size(); row++) {
                if (reader.isUsable(page, row)) {
                    usable[count++] = row;
                }
            }
            if (draw.counting()) {
                meter.add(page, Arrays.copyOf(usable, count));
            }
            reader.sumUp(page, usable, count, laneWeights, laneLabels);
            rows.addAndGet(count);
            int[] portions = portionsOf(page, usable, count);
            if (examples.get() > draw.rowsMax()
                    || examples.addAndGet(Arrays.stream(portions).asLongStream().sum()) > draw.rowsMax()) {
                return;
            }
            reader.countKeys(page, usable, count, keys);
            long[] contents = RowHashes.ofEach(page);
            long before = 0;
            for (int index = 0; index < count; index++) {
                int row = usable[index];
                int home = shuffle.homeOf(contents[row]);
                before += window.startsAfter(shuffle, home) ? portions[index] : 0;
                if (window.contains(shuffle, home)) {
                    payload.clear();
                    reader.write(draw.payload(), page, row, payload);
                    laneRows.add(contents[row], portions[index], payload);
                }
                if (draw.hashBuckets() > 0) {
                    laneHashes.add(contents[row], portions[index], NO_PAYLOAD);
                }
            }
            rowsBefore.addAndGet(before);
        }

        private int[] portionsOf(RowPage page, int[] usable, int count) {
            int[] portions = new int[count];
            boolean whole = draw.portions().equals(Portions.WHOLE_ROWS);
            float most = 0;
            for (int index = 0; index < count; index++) {
                float weight = whole ? 1 : reader.weight(page, usable[index]);
                portions[index] = draw.portions().of(weight);
                most = Math.max(most, weight);
            }
            heaviest.accumulate(most);
            return portions;
        }

        @Override
        public void finish() {
            laneRows.flush();
            laneHashes.flush();
            synchronized (weights) {
                weights.add(laneWeights);
                labels.add(laneLabels);
            }
            findings.accumulateAndGet(new Findings(counter.counts(), meter.finish()), Findings::plus);
        }
    }

    @Override
    public byte[] report() {
        return Json.toBytes(new DrawResult(
                rows.get(),
                examples.get(),
                Math.min(Float.MAX_VALUE, heaviest.floatValue()),
                rowsBefore.get(),
                Arrays.stream(drawn.rowsBySlot()).sum(),
                drawn.bytesBySlot(),
                hashes.bytesBySlot(),
                findings.get(),
                weights,
                labels,
                keys));
    }

    @Override
    public void save(DataOutput out) throws IOException {
        KeptCollector.write(report(), out);
    }

    @Override
    public void load(DataInput in) throws IOException {
        DrawResult saved = Json.read(KeptCollector.read(in), DrawResult.class);
        rows.addAndGet(saved.rows());
        examples.addAndGet(saved.examples());
        heaviest.accumulate(saved.heaviest());
        rowsBefore.addAndGet(saved.rowsBefore());
        findings.accumulateAndGet(saved.findings(), Findings::plus);
        keys.add(saved.keys());
        synchronized (weights) {
            weights.add(saved.weights());
            labels.add(saved.labels());
        }
    }
}
