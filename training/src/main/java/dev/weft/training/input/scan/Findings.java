package dev.weft.training.input.scan;

import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.encoding.drift.DriftMeter;
import dev.weft.training.encoding.drift.DriftSums;
import dev.weft.training.input.order.IdRange;

/** How well some rows fit an encoding. Those of any parts of a source add up to the same whole. */
public record Findings(RowCounts counts, DriftSums drift) {
    public static final Findings NONE = new Findings(RowCounts.NONE, DriftSums.NONE);

    public Findings plus(Findings other) {
        return new Findings(counts.plus(other.counts), drift.plus(other.drift));
    }

    public RowCounts ofWholeSource(Encoding encoding, IdRange counted) {
        return counts.times(counted.oneIn()).withDrifted(DriftMeter.driftedColumns(encoding, drift));
    }
}
