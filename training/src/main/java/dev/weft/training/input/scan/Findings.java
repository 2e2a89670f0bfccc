package dev.weft.training.input.scan;

import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.encoding.drift.DriftMeter;
import dev.weft.training.encoding.drift.DriftSums;
import dev.weft.training.source.FrozenQuery;
import java.util.ArrayList;
import java.util.List;

/** How well some rows fit an encoding. Those of any parts of a source add up to the same whole. */
public record Findings(RowCounts counts, DriftSums drift) {
    public static final Findings NONE = new Findings(RowCounts.NONE, DriftSums.NONE);

    /** Scans a source for them. */
    public static Findings of(ScanRunner scans, FrozenQuery source, Encoding encoding) {
        List<Findings> ofNodes = new ArrayList<>();
        try (ScanResult scan = scans.run(source, new SourceScan.Census(encoding))) {
            scan.forEachReport(Findings.class, (_, found) -> ofNodes.add(found));
        }
        return ofNodes.stream().reduce(NONE, Findings::plus);
    }

    public Findings plus(Findings other) {
        return new Findings(counts.plus(other.counts), drift.plus(other.drift));
    }

    public RowCounts ofWholeSource(Encoding encoding) {
        return counts.withDrifted(DriftMeter.driftedColumns(encoding, drift));
    }
}
