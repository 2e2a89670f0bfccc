package dev.weft.training.input.scan;

import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.SourceColumn;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Reports the number of rows that can be trained on. */
final class CountCollector implements ScanCollector {
    private final SourceScan.Count count;
    private final LongAdder usable = new LongAdder();

    CountCollector(SourceScan.Count count) {
        this.count = count;
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        ExampleReader reader = new ExampleReader(count.encoding(), columns);
        return rows -> usable.add(IntStream.range(0, rows.size())
                .filter(row -> reader.isUsable(rows, row))
                .count());
    }

    @Override
    public byte[] report() {
        return Json.toBytes(usable.sum());
    }
}
