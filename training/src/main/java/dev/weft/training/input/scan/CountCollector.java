package dev.weft.training.input.scan;

import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.SourceColumn;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Counts the copies of each row that may be repeated, and reports them as an array that ends with the number of all rows. */
final class CountCollector implements ScanCollector {
    private final SourceScan.Count count;
    private final AtomicLongArray copies;

    CountCollector(SourceScan.Count count) {
        this.count = count;
        copies = new AtomicLongArray(count.suspects().length + 1);
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        ExampleReader exampleReader = new ExampleReader(count.encoding(), columns);
        return rows -> {
            long[] contents = exampleReader.contents(rows);
            int usable = 0;
            for (int row = 0; row < rows.size(); row++) {
                if (exampleReader.isUsable(rows, row)) {
                    usable++;
                    int suspect = Arrays.binarySearch(count.suspects(), contents[row]);
                    if (suspect >= 0) {
                        copies.incrementAndGet(suspect);
                    }
                }
            }
            copies.addAndGet(count.suspects().length, usable);
        };
    }

    @Override
    public byte[] report() {
        return Json.toBytes(
                IntStream.range(0, copies.length()).mapToLong(copies::get).toArray());
    }
}
