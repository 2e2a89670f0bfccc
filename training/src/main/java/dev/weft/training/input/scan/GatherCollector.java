package dev.weft.training.input.scan;

import com.google.common.base.Suppliers;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Json;
import dev.weft.store.Store;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Shelves all copies of every row that may have one in its window, and of the repeated rows that may be held out. It hands on the other held-out rows.
 * An example is followed by its {@link Lot}, perhaps a digest of its values, and the length of both in a byte. A held-out row follows its lot.
 */
final class GatherCollector implements KeptCollector {
    private final SourceScan.Gather gather;
    private final DrawRules rules;
    private final Optional<HeldOutUse> heldOut;
    private final SpoolPieceWriter examples;
    private final SpoolPieceWriter heldOutCopies;

    /** By bucket of hashes, with null for one that has none. */
    private final Supplier<StrayRows[]> strays;

    GatherCollector(SourceScan.Gather gather, Shelves shelves, Store store, Optional<HeldOutUse> heldOut) {
        this.gather = gather;
        this.heldOut = heldOut;
        rules = new DrawRules(gather.draw());
        examples = shelves.open(Shelves.Shelf.ROWS, gather.buckets());
        heldOutCopies = shelves.open(Shelves.Shelf.HELD_OUT, gather.buckets());
        strays = Suppliers.memoize(() -> {
            var filters = new StrayRows[gather.draw().hashBuckets()];
            FanOut.run(gather.strays(), stored -> filters[stored.bucket()] = StrayRows.read(store, stored));
            return filters;
        });
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        return new Lane(new DrawnPage.Reader(gather.draw(), columns), strays.get());
    }

    private final class Lane implements ScanLane {
        private final DrawnPage.Reader reader;
        private final StrayRows[] filters;
        private final Optional<HeldOutUse.Lane> heldOutLane;
        private final ByteSink payload = new ByteSink();
        private final int capacity = RecordCombiner.capacityFor(gather.draw().encoding());
        private final RecordCombiner laneExamples = new RecordCombiner(examples, capacity);
        private final RecordCombiner laneCopies = new RecordCombiner(heldOutCopies, capacity);

        Lane(DrawnPage.Reader reader, StrayRows[] filters) {
            this.reader = reader;
            this.filters = filters;
            heldOutLane = heldOut.map(use -> use.openHeldOut(reader.columns));
        }

        @Override
        public void add(RowPage read) {
            DrawnPage page = reader.read(read);
            boolean[] heldAlone = new boolean[page.usable().length];
            for (int at = 0; at < heldAlone.length; at++) {
                Lot lot = page.lots()[at];
                long content = page.contents()[at];
                int bucket = Bucketing.HASHES.of(content, filters.length);
                StrayRows filter = filters[bucket];
                if (gather.covers(bucket) && lot.side() != Lot.Side.HELD_OUT) {
                    boolean stray = filter != null && filter.mayHaveExample(content);
                    if (stray || (!rules.holdsOut(lot, 0) && rules.slotOf(lot, content) >= 0)) {
                        shelveExample(page, at, stray);
                    }
                }
                if (heldOutLane.isPresent() && lot.side() != Lot.Side.TRAINED) {
                    if (filter != null && filter.mayHaveHeldOut(content)) {
                        payload.clear();
                        lot.write(content, payload);
                        payload.put(valuesOf(page, at));
                        shelve(laneCopies, content);
                    } else {
                        heldAlone[at] = rules.holdsOut(lot, 0);
                    }
                }
            }
            heldOutLane.ifPresent(lane -> page.handOn(at -> heldAlone[at], lane));
        }

        /** Copies get their sides among the rows with equal values, and rows that differ can share both a hash and an example. */
        private void shelveExample(DrawnPage page, int at, boolean stray) {
            Lot lot = page.lots()[at];
            payload.clear();
            reader.examples.write(rules.examples.payload(), page.rows(), page.usable()[at], payload);
            int length = payload.size();
            lot.write(page.contents()[at], payload);
            if (stray && lot.side() == Lot.Side.BY_COPY) {
                payload.putLong(RowHashes.digest(ByteBuffer.wrap(valuesOf(page, at))));
            }
            payload.putVarint(payload.size() - length);
            shelve(laneExamples, page.contents()[at]);
        }

        private byte[] valuesOf(DrawnPage page, int at) {
            return StoredRows.write(reader.columns, page.rows(), page.usable()[at]);
        }

        private void shelve(RecordCombiner records, long content) {
            records.add(Bucketing.GATHERED_ROWS.of(content, gather.buckets()), content, 1, payload);
        }

        @Override
        public void finish() {
            laneExamples.flush();
            laneCopies.flush();
        }
    }

    /** The length of the example with which a shelved payload begins. */
    static long lengthOfExample(MemorySegment payload) {
        return payload.byteSize() - 1 - payload.get(ValueLayout.JAVA_BYTE, payload.byteSize() - 1);
    }

    /** Reports nothing. The gateway asks for the sizes of the shelves. */
    @Override
    public byte[] report() {
        return Json.toBytes(true);
    }

    @Override
    public Optional<HeldOutUse> heldOut() {
        return heldOut;
    }

    @Override
    public void save(DataOutput out) throws IOException {
        if (heldOut.isPresent()) {
            heldOut.get().save(out);
        }
    }

    @Override
    public void load(DataInput in) throws IOException {
        if (heldOut.isPresent()) {
            heldOut.get().load(in);
        }
    }

    @Override
    public void close() {
        heldOut.ifPresent(HeldOutUse::close);
    }
}
