package dev.weft.training.input.scan;

import com.google.common.base.Suppliers;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Json;
import dev.weft.store.Store;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.input.scan.Shelves.Shelf;
import java.util.List;
import java.util.function.Supplier;

/** Encodes all copies of every row that may have one in the window, and reports the bytes in each of their buckets. */
final class GatherCollector implements KeptCollector {
    private final SourceScan.Gather gather;
    private final SpoolPieceWriter gathered;

    /** By bucket of hashes, with null for one that has none. */
    private final Supplier<StrayRows[]> strays;

    GatherCollector(SourceScan.Gather gather, Shelves shelves, Store store) {
        this.gather = gather;
        gathered = shelves.open(Shelf.ROWS, gather.buckets());
        strays = Suppliers.memoize(() -> {
            var filters = new StrayRows[gather.draw().hashBuckets()];
            FanOut.run(gather.strays(), stored -> filters[stored.bucket()] = StrayRows.read(store, stored));
            return filters;
        });
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        return new Lane(new ExampleReader(gather.draw().encoding(), columns), strays.get());
    }

    private final class Lane implements ScanLane {
        private final SourceScan.Draw draw = gather.draw();
        private final ExampleReader reader;
        private final StrayRows[] filters;
        private final ByteSink payload = new ByteSink();
        private final RecordCombiner rows = new RecordCombiner(
                gathered,
                content -> Bucketing.GATHERED_ROWS.of(content, gather.buckets()),
                RecordCombiner.capacityFor(draw.encoding()));

        Lane(ExampleReader reader, StrayRows[] filters) {
            this.reader = reader;
            this.filters = filters;
        }

        @Override
        public void add(RowPage page) {
            long[] contents = RowHashes.ofEach(page);
            for (int row = 0; row < page.size(); row++) {
                if (isWanted(contents[row]) && reader.isUsable(page, row)) {
                    payload.clear();
                    reader.write(draw.payload(), page, row, payload);
                    rows.add(contents[row], draw.portions().of(reader.weight(page, row)), payload);
                }
            }
        }

        private boolean isWanted(long content) {
            int bucket = Bucketing.HASHES.of(content, draw.hashBuckets());
            return gather.covers(bucket)
                    && (draw.window().isHomeOf(content)
                            || (filters[bucket] != null && filters[bucket].mayContain(content)));
        }

        @Override
        public void finish() {
            rows.flush();
        }
    }

    @Override
    public byte[] report() {
        return Json.toBytes(gathered.bytesBySlot());
    }
}
