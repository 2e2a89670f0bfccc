package dev.weft.training.input.scan;

import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.RowCounter;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.drift.DriftMeter;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/** Reports {@link Findings}. */
final class CensusCollector implements KeptCollector {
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

    @Override
    public void save(DataOutput out) throws IOException {
        KeptCollector.write(report(), out);
    }

    @Override
    public void load(DataInput in) throws IOException {
        total.accumulateAndGet(Json.read(KeptCollector.read(in), Findings.class), Findings::plus);
    }
}
