package dev.weft.training.input.scan;

import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import java.util.List;

/** Shelves the hash of each row whose copies must be numbered, which reads no stored vector, and reports the bytes in each bucket. */
final class RepeatsCollector implements KeptCollector {
    private static final ByteSink NO_PAYLOAD = new ByteSink();
    private static final int COMBINED_RECORDS = 1 << 14;

    private final SourceScan.Repeats task;
    private final SpoolPieceWriter hashes;

    RepeatsCollector(SourceScan.Repeats task, Shelves shelves) {
        this.task = task;
        hashes = shelves.open(Shelves.Shelf.HASHES, task.buckets());
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        var combiner =
                new RecordCombiner(hashes, hash -> RepeatedHashes.wordOf(hash) % task.buckets(), COMBINED_RECORDS);
        return new ScanLane() {
            @Override
            public void add(RowPage page) {
                long[] contents = RowHashes.ofEach(page);
                for (int row = 0; row < page.size(); row++) {
                    if (task.of().matters(page, row)) {
                        combiner.add(contents[row], 1, NO_PAYLOAD);
                    }
                }
            }

            @Override
            public void finish() {
                combiner.flush();
            }
        };
    }

    @Override
    public byte[] report() {
        return Json.toBytes(hashes.bytesBySlot());
    }
}
