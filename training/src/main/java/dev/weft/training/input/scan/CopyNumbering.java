package dev.weft.training.input.scan;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.ClusterNode;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Encoding.Copies;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.fit.Repetition;
import dev.weft.training.source.FrozenQuery;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides whether one job's scans number the copies of its rows, for a model that leaves this to its jobs. The answer follows from
 * the frozen rows alone, in whatever order they are read. So it is not stored: any gateway finds the same at any time.
 */
public final class CopyNumbering {
    private static final int SOURCES_KEPT = 64;

    private record Rows(FrozenQuery source, List<String> columns, Optional<PredictionTarget> target) {}

    private final ClusterNode node;
    private final SourceEngine sourceEngine;
    private final Cache<Rows, Copies> decided =
            CacheBuilder.newBuilder().maximumSize(SOURCES_KEPT).build();

    public CopyNumbering(ClusterNode node, SourceEngine sourceEngine) {
        this.node = node;
        this.sourceEngine = sourceEngine;
    }

    /** The encoding with the rule that these rows need. It runs on a gateway, and may scan them. */
    public Encoding settle(Encoding encoding, FrozenQuery source) {
        if (encoding.copies() != Copies.NUMBERED_IF_COMMON) {
            return encoding;
        }
        var rows = new Rows(source, encoding.columns(), encoding.target());
        Copies rule = decided.getIfPresent(rows);
        if (rule == null) {
            rule = repeatsRows(encoding, source) ? Copies.NUMBERED : Copies.TOGETHER;
            decided.put(rows, rule);
        }
        return encoding.holdingOut(encoding.holdout(), rule);
    }

    private boolean repeatsRows(Encoding encoding, FrozenQuery source) {
        var bothSides = new SourceScan.Count(encoding.holdingOut(Optional.empty()), new long[0]);
        var repetition = new Repetition();
        var rows = new LongAdder();
        try (ScanResult scan = ScanResult.of(node, sourceEngine, source, bothSides)) {
            scan.forEachReport(CountResult.class, (_, counted) -> {
                repetition.add(counted.repetition());
                rows.add(counted.rows());
            });
        }
        return repetition.skewsSamples(rows.sum());
    }
}
