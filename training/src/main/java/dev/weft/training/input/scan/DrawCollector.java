package dev.weft.training.input.scan;

import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowCounter;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.drift.DriftMeter;
import dev.weft.training.encoding.exact.ExactSum;
import dev.weft.training.input.order.Window;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/**
 * Takes every row for a first copy. It encodes those that are trained on and whose home is in their window, hands on those that are held out, and
 * reports a {@link DrawResult}. That is the node's part of a {@link Pass} unless rows repeat, and the hashes are kept to find that out.
 */
final class DrawCollector implements KeptCollector {
    /** A draw keeps only its share of the source, so it need combine only the commonest rows, and takes so much less memory. */
    private static final int FEWER_ROWS_HELD = 8;

    private final SourceScan.Draw draw;
    private final DrawRules rules;
    private final Optional<DrawById> pilots;
    private final boolean spreadsPortions;
    private final Optional<HeldOutUse> heldOut;
    private final SpoolPieceWriter drawn;
    private final SpoolPieceWriter hashes;
    private final AtomicLong examples = new AtomicLong();
    private final KeyCounts keys;
    private DrawResult total;

    DrawCollector(SourceScan.Draw draw, Shelves shelves, Optional<HeldOutUse> heldOut) {
        this.draw = draw;
        this.heldOut = heldOut;
        rules = new DrawRules(draw);
        pilots = DrawById.of(draw.encoding());
        spreadsPortions = draw.encoding().meanWeightOfDrawnIds().isPresent();
        total = DrawResult.none(draw, draw.examples().keyCounters());
        keys = total.keys();
        drawn = shelves.open(Shelves.Shelf.ROWS, Math.max(1, draw.examples().slots()));
        hashes = shelves.open(Shelves.Shelf.HASHES, Math.max(1, draw.hashBuckets()));
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        return new Lane(new DrawnPage.Reader(draw, columns));
    }

    /** Does all the work on a row without a lock. */
    private final class Lane implements ScanLane {
        private final DrawnPage.Reader reader;
        private final RowCounter counter;
        private final DriftMeter meter;
        private final Optional<HeldOutUse.Lane> heldOutLane;
        private final DrawResult own = DrawResult.none(draw, List.of());
        private final boolean classified = draw.encoding().target().orElse(null) instanceof PredictionTarget.Classes;
        private final ByteSink payload = new ByteSink();
        private final RecordCombiner laneRows;
        private final RecordCombiner laneHashes;
        private long candidates;
        private float heaviest;
        private boolean overflowed;

        Lane(DrawnPage.Reader reader) {
            this.reader = reader;
            counter = new RowCounter(draw.encoding(), reader.columns);
            meter = new DriftMeter(draw.encoding(), reader.columns, /* readsVectors= */ false);
            heldOutLane = heldOut.map(use -> use.openHeldOut(reader.columns));
            // The hashes are combined as a later scan would combine the rows, and so foretell how many records it would
            // make.
            int capacity = RecordCombiner.capacityFor(draw.encoding());
            laneRows = new RecordCombiner(drawn, Math.ceilDiv(capacity, FEWER_ROWS_HELD));
            laneHashes = new RecordCombiner(hashes, capacity);
        }

        @Override
        public void add(RowPage read) {
            DrawnPage page = reader.read(read);
            UnaryOperator<int[]> counted = all -> all;
            if (pilots.isPresent()) {
                long[] ids = reader.idsOf(page.rows());
                for (int row = 0; row < ids.length; row++) {
                    own.ids().get(reader.isMarked(read, row) ? 1 : 0).add(ids[row]);
                }
                counted = draw.counted().map(range -> range.among(ids)).orElse(counted);
            }
            if (draw.counted().isPresent()) {
                counter.add(page.rows(), counted.apply(reader.examples.rowsWithWeight(page.rows())));
                meter.add(page.rows(), counted.apply(page.usable()));
            }
            boolean[] held = new boolean[page.usable().length];
            long added = 0;
            for (int at = 0; at < held.length; at++) {
                held[at] = rules.holdsOut(page.lots()[at], 0);
                added += count(page, at, held[at]);
                shelveHash(page.lots()[at], page.contents()[at]);
            }
            heldOutLane.ifPresent(lane -> page.handOn(at -> held[at], lane));
            if (rules.spools()) {
                overflowed = overflowed || examples.addAndGet(added) > rules.examples.examplesMax();
                if (!overflowed) {
                    spool(page, held);
                }
            }
        }

        /** Returns how many examples the row makes. */
        private int count(DrawnPage page, int at, boolean held) {
            Lot lot = page.lots()[at];
            int portions = rules.portionsOf(lot);
            long times = pilots.isPresent() ? pilots.get().timesOf(lot, page.places()[at], draw.census()) : 1;
            own.counts().addRows(lot, portions, held ? 0 : times, held ? times : 0);
            if (lot.side() == Lot.Side.HELD_OUT) {
                own.heldOut()[lot.label()] += times;
                return 0;
            }
            own.byCopy()[lot.label()] += lot.side() == Lot.Side.BY_COPY ? times : 0;
            float weight = rules.weightOf(lot);
            candidates += times;
            heaviest = Math.max(heaviest, weight);
            if (weight != 1) {
                own.candidates().weights().addProduct(weight, (double) times);
                own.candidates().weights().add((double) -times);
            }
            if (classified) {
                own.labels().addClass(lot.label(), weight, times);
            } else {
                own.labels().addQuantity(page.labels()[at], weight, times);
            }
            if (held || !rules.spools()) {
                return 0;
            }
            own.counts().place(rules.stratumOf(lot), rules.windowOf(lot), page.places()[at], 0, portions);
            return portions;
        }

        private void shelveHash(Lot lot, long content) {
            boolean copiesMatter = switch (lot.side()) {
                case TRAINED -> rules.spools() && !rules.windowOf(lot).shuffle().singleSegment();
                case HELD_OUT -> draw.heldOut().orElse(null) instanceof SourceScan.Hold;
                case BY_COPY -> true;
            };
            if (copiesMatter && draw.hashBuckets() > 0) {
                payload.clear();
                lot.write(content, payload);
                laneHashes.add(Bucketing.HASHES.of(content, draw.hashBuckets()), content, 1, payload);
            }
        }

        private void spool(DrawnPage page, boolean[] held) {
            int[] ofCandidates = new int[held.length];
            int count = 0;
            for (int at = 0; at < held.length; at++) {
                Lot lot = page.lots()[at];
                if (lot.side() != Lot.Side.HELD_OUT) {
                    ofCandidates[count++] = page.usable()[at];
                }
                if (spreadsPortions && !held[at]) {
                    spoolPortions(page, at);
                    continue;
                }
                int slot = held[at] ? -1 : rules.slotOf(lot, page.places()[at]);
                if (slot >= 0) {
                    payload.clear();
                    reader.examples.write(rules.examples.payload(), page.rows(), page.usable()[at], payload);
                    laneRows.add(slot, page.contents()[at], rules.portionsOf(lot), payload);
                }
            }
            reader.examples.countKeys(page.rows(), ofCandidates, count, keys);
        }

        /** No dealer comes after a draw by ids, so a row's portions go to their segments here. */
        private void spoolPortions(DrawnPage page, int at) {
            Lot lot = page.lots()[at];
            Window window = rules.windowOf(lot);
            int portions = rules.portionsOf(lot);
            int segments = window.shuffle().segments();
            payload.clear();
            for (int portion = 0; portion < Math.min(portions, segments); portion++) {
                int slot = window.slotOfPortion(page.places()[at], portion);
                if (slot < window.size()) {
                    if (payload.size() == 0) {
                        reader.examples.write(rules.examples.payload(), page.rows(), page.usable()[at], payload);
                    }
                    laneRows.add(
                            rules.examples.firstSlotOf(rules.stratumOf(lot)) + slot,
                            RowHashes.ofCopy(page.contents()[at], portion),
                            Math.ceilDiv(portions - portion, segments),
                            payload);
                }
            }
        }

        @Override
        public void finish() {
            laneRows.flush();
            laneHashes.flush();
            ExactSum weights = own.candidates().weights();
            weights.add((double) candidates);
            addUp(new DrawResult(
                    own.counts(),
                    own.byCopy(),
                    own.heldOut(),
                    new DrawResult.Candidates(candidates, weights, heaviest, overflowed),
                    own.labels(),
                    own.keys(),
                    new Findings(counter.counts(), meter.finish()),
                    own.ids()));
        }
    }

    private synchronized void addUp(DrawResult more) {
        total = total.plus(more);
    }

    @Override
    public synchronized byte[] report() {
        return Json.toBytes(total);
    }

    @Override
    public Optional<HeldOutUse> heldOut() {
        return heldOut;
    }

    @Override
    public synchronized long heldOutRows() {
        return Arrays.stream(total.counts().heldOut()).sum();
    }

    @Override
    public void save(DataOutput out) throws IOException {
        KeptCollector.write(report(), out);
        if (heldOut.isPresent()) {
            heldOut.get().save(out);
        }
    }

    @Override
    public void load(DataInput in) throws IOException {
        addUp(Json.read(KeptCollector.read(in), DrawResult.class));
        if (heldOut.isPresent()) {
            heldOut.get().load(in);
        }
    }

    @Override
    public void close() {
        heldOut.ifPresent(HeldOutUse::close);
    }
}
