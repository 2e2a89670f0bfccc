package dev.weft.training.input.scan;

import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.RowCounter;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.drift.DriftMeter;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/** Reports {@link Findings}. */
final class CensusCollector implements ScanCollector {
    private final Encoding encoding;
    private final AtomicReference<Findings> total = new AtomicReference<>(Findings.NONE);

    CensusCollector(SourceScan.Census census) {
        encoding = census.encoding();
    }

    @Override
    public ScanLane open(List<SourceColumn> columns) {
        var reader = new ExampleReader(encoding, columns);
        var counter = new RowCounter(encoding, columns);
        var meter = new DriftMeter(encoding, columns, /* readsVectors= */ false);
        return new ScanLane() {
            @Override
            public void add(RowPage page) {
                counter.add(page, reader.rowsWithWeight(page));
                meter.add(
                        page,
                        IntStream.range(0, page.size())
                                .filter(row -> Double.isFinite(reader.label(page, row)))
                                .toArray());
            }

            @Override
            public void finish() {
                total.accumulateAndGet(new Findings(counter.counts(), meter.finish()), Findings::plus);
            }
        };
    }

    @Override
    public byte[] report() {
        return Json.toBytes(total.get());
    }
}
