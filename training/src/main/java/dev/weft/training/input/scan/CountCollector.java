package dev.weft.training.input.scan;

import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.order.RepeatedRows;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts all rows, and the copies of each row that may be repeated, and reports a {@link CountResult}. */
final class CountCollector implements ScanCollector {
    /** How many more different rows than hashes are counted. Only rows that were made to share hashes come near it. */
    private static final int SURPLUS_MAX = 1 << 18;

    private record Suspect(long content, long digest) {}

    private final SourceScan.Count count;
    private final LongAdder usable = new LongAdder();
    private final Map<Suspect, Long> copies = new ConcurrentHashMap<>();

    CountCollector(SourceScan.Count count) {
        this.count = count;
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        ExampleReader reader = new ExampleReader(count.encoding(), columns);
        return rows -> count(rows, reader);
    }

    private void count(RowPage rows, ExampleReader reader) {
        long[] contents = RowHashes.ofEach(rows);
        for (int row = 0; row < rows.size(); row++) {
            if (reader.isUsable(rows, row)) {
                usable.increment();
                if (Arrays.binarySearch(count.suspects(), contents[row]) >= 0) {
                    copies.merge(new Suspect(contents[row], reader.digest(rows, row)), 1L, Long::sum);
                }
            }
        }
        if (copies.size() > count.suspects().length + SURPLUS_MAX) {
            throw new FeedException(
                    "Too many different rows of the model's source share a hash to be told apart; give the model an id");
        }
    }

    @Override
    public byte[] report() {
        return Json.toBytes(new CountResult(
                usable.sum(),
                copies.entrySet().stream()
                        .map(row -> new RepeatedRows.Tally(row.getKey().content, row.getKey().digest, row.getValue()))
                        .toList()));
    }
}
