package dev.weft.sql.models.input;

import static dev.weft.sql.models.input.SourceStatements.quoted;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.sql.models.input.RepeatedHashes.Buckets;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.input.scan.CopyNumbering;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.source.FrozenQuery;
import io.airlift.log.Logger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Carries out a scan as one query or several: one for each slice of the source, and more if copies must be numbered. */
final class SourceScans {
    private static final Logger LOG = Logger.get(SourceScans.class);

    /** A scan of fewer stored rows is over before a node has warmed up. */
    private static final long LONG_SCAN_ROWS = 10_000_000;

    private static final int SOURCES_KEPT = 64;

    private record NumberedSource(FrozenQuery source, CopyNumbering numbering) {}

    /** Spares a job's later scans the counting. They would find the same, so nothing is stored. */
    private final Cache<NumberedSource, RepeatedHashes> counted =
            CacheBuilder.newBuilder().maximumSize(SOURCES_KEPT).build();

    /** The query that each scan is at, by the scan's id. */
    private final Map<String, ScanStep> running = new ConcurrentHashMap<>();

    private final SourceQueries queries;

    SourceScans(SourceQueries queries) {
        this.queries = queries;
    }

    Optional<ScanStep> runningStep(String id) {
        return Optional.ofNullable(running.get(id));
    }

    Map<String, Long> scan(FrozenQuery source, SourceScan scan) {
        if (queries.storedRows(source) >= LONG_SCAN_ROWS) {
            awaitStartingNodes();
        }
        Map<String, Long> rowsByNode = new HashMap<>();
        RepeatedHashes repeated = repeatedHashes(source, scan);
        var singleRows = new ScanStep(scan, repeated.all(), false);
        for (String slice : slices(source, scan)) {
            handOver(source, singleRows, slice, rowsByNode);
            for (Buckets part : repeated.parts(queries.engine().heldBytesMax())) {
                var step = new ScanStep(scan, part, true);
                handOver(source, step, RepeatsFunction.numbered(step, slice), rowsByNode);
            }
        }
        return rowsByNode;
    }

    private void handOver(FrozenQuery source, ScanStep step, String rows, Map<String, Long> rowsByNode) {
        run(source, step, "SELECT * FROM " + step.call(ScanFunction.NAME, rows))
                .forEach(row -> rowsByNode.merge((String) row.get(0), (Long) row.get(1), Long::sum));
    }

    private List<List<Object>> run(FrozenQuery source, ScanStep step, String sql) {
        running.put(step.scan().id(), step);
        try {
            return queries.rows(source, sql);
        } finally {
            running.remove(step.scan().id());
        }
    }

    /** Finds the rows that need numbers. Every other row is its own first copy, and is handed over where it is read. */
    private RepeatedHashes repeatedHashes(FrozenQuery source, SourceScan scan) {
        var repeated = new RepeatedHashes();
        if (scan.task().numbering().isEmpty()) {
            return repeated;
        }
        var key = new NumberedSource(source, scan.task().numbering().get());
        RepeatedHashes known = counted.getIfPresent(key);
        if (known != null) {
            return known;
        }
        var step = new ScanStep(scan, Buckets.NONE, false);
        List<String> slices = slices(source, scan);
        for (String slice : slices) {
            repeated.search(
                    step.call(HashesFunction.NAME, slice),
                    sql -> run(source, step, sql),
                    key.numbering().expectedRows(queries.storedRows(source)) / slices.size(),
                    queries.engine().heldBytesMax());
        }
        counted.put(key, repeated);
        return repeated;
    }

    /**
     * The columns that a scan reads, in a form in which a query around them can name each, and changes no tie. A column that a table
     * has gained since the model was created is left out, so it breaks no tie, and all copies of a row are in one slice.
     */
    private String sealed(FrozenQuery source, SourceScan scan) {
        List<SourceColumn> all = queries.columns(source);
        List<Integer> read = scan.task().columns().stream()
                .map(name -> SourceColumn.positionOf(name, all))
                .sorted()
                .toList();
        String rows = read.size() == all.size()
                ? source.query().sql()
                : "SELECT %s FROM (\n%s\n) AS source(%s)"
                        .formatted(
                                byPosition(read.stream()),
                                source.query().sql(),
                                byPosition(IntStream.range(0, all.size()).boxed()));
        return SealedSourceFunction.around(
                rows, read.stream().map(position -> all.get(position).name()).toList());
    }

    private static String byPosition(Stream<Integer> positions) {
        return quoted(positions.map(position -> "c" + position).toList());
    }

    private List<String> slices(FrozenQuery source, SourceScan scan) {
        if (!queries.isLarge(source)) {
            return List.of(source.query().sql());
        }
        var slicer = new SourceSlicer(
                sealed(source, scan),
                sql -> queries.estimate(source, sql),
                queries.engine().heldBytesMax());
        List<String> slices = slicer.queries();
        if (slices.size() > 1) {
            LOG.info("Reading a source in %d slices, so that its joins fit in memory", slices.size());
        }
        return slices;
    }

    private void awaitStartingNodes() {
        try {
            queries.engine().awaitStartingNodes();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The scan was given up");
        }
    }
}
