package dev.weft.trainer.feed.scan;

import dev.weft.cluster.base.Json;
import dev.weft.trainer.feed.encoding.Column;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Reports an array with the number of copies of each suspect. */
final class CountCollector implements Collector {
    private final Scan.Count count;
    private final AtomicLongArray copies;

    CountCollector(Scan.Count count) {
        this.count = count;
        copies = new AtomicLongArray(count.suspects().length);
    }

    @Override
    public Lane open(List<Column> columns) {
        Examples examples = new Examples(count.encoding(), columns);
        return rows -> {
            long[] contents = examples.contents(rows);
            for (int row = 0; row < rows.size(); row++) {
                if (examples.isUsable(rows, row)) {
                    int suspect = Arrays.binarySearch(count.suspects(), contents[row]);
                    if (suspect >= 0) {
                        copies.incrementAndGet(suspect);
                    }
                }
            }
        };
    }

    @Override
    public byte[] report() {
        return Json.toBytes(
                IntStream.range(0, copies.length()).mapToLong(copies::get).toArray());
    }
}
