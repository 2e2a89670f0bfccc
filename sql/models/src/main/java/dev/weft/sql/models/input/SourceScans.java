package dev.weft.sql.models.input;

import static dev.weft.sql.models.input.SourceStatements.quoted;

import dev.weft.sql.spi.query.FileShare;
import dev.weft.sql.spi.query.QueryEstimate;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.input.scan.SourceCut;
import dev.weft.training.input.scan.SourcePart;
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

/** Divides a source into parts, and carries out the query that hands one of them to a scan. */
final class SourceScans {
    private static final Logger LOG = Logger.get(SourceScans.class);

    /** A scan of fewer stored rows is over before a node has warmed up. */
    private static final long LONG_SCAN_ROWS = 10_000_000;

    /** What all parts read again, such as the small side of a join, may add this share to a scan. */
    private static final double READ_AGAIN_MAX = 0.1;

    /** The query that each scan is at, by the scan's id. */
    private final Map<String, ScanStep> running = new ConcurrentHashMap<>();

    private final SourceQueries queries;

    SourceScans(SourceQueries queries) {
        this.queries = queries;
    }

    Optional<ScanStep> runningStep(String id) {
        return Optional.ofNullable(running.get(id));
    }

    SourceCut cut(FrozenQuery source, SourceScan.Task task, int wanted) {
        if (queries.storedRows(source) >= LONG_SCAN_ROWS) {
            awaitStartingNodes();
        }
        List<String> slices = slices(source, task, 1);
        if (slices.size() == 1 && wanted > 1) {
            QueryEstimate whole = queries.estimate(source, slices.getFirst());
            double divided = whole.divisible().values().stream()
                    .mapToDouble(Double::doubleValue)
                    .sum();
            int shares = Math.clamp(
                    (long) (1 + READ_AGAIN_MAX * divided / Math.max(1, whole.scannedBytes() - divided)), 1, wanted);
            List<String> finer = shares == wanted ? slices : slices(source, task, wanted);
            if (finer.size() <= shares) {
                return new SourceCut(slices, List.copyOf(whole.divisible().keySet()), shares);
            }
            slices = finer;
        }
        if (slices.size() > 1) {
            LOG.info("Reading a source in %d slices", slices.size());
        }
        return SourceCut.into(slices);
    }

    Map<String, Long> scan(FrozenQuery source, SourceScan scan, SourcePart part) {
        var step = new ScanStep(scan);
        SourceCut cut = part.cut();
        String slice = cut.slices().get(part.slice());
        String sql = "SELECT * FROM " + step.call(ScanFunction.NAME, slice);
        Optional<FileShare> share = Optional.of(
                        new FileShare(cut.tables(), part.fromShare(), part.toShare(), cut.shares()))
                .filter(some -> some.to() - some.from() < some.shares());
        Map<String, Long> rowsByNode = new HashMap<>();
        running.put(scan.id(), step);
        try {
            queries.rows(source, sql, share)
                    .forEach(row -> rowsByNode.merge((String) row.get(0), (Long) row.get(1), Long::sum));
        } finally {
            running.remove(scan.id());
        }
        return rowsByNode;
    }

    /**
     * The columns that a scan reads, in a form in which a query around them can name each, and changes no tie. A column that a table
     * has gained since the model was created is left out, so it breaks no tie.
     */
    private String sealed(FrozenQuery source, SourceScan.Task task) {
        List<SourceColumn> all = queries.columns(source);
        List<Integer> read = task.columns().stream()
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

    private List<String> slices(FrozenQuery source, SourceScan.Task task, int wanted) {
        if (!queries.isLarge(source)) {
            return List.of(source.query().sql());
        }
        var slicer = new SourceSlicer(
                sealed(source, task),
                sql -> queries.estimate(source, sql),
                queries.engine().heldBytesMax());
        return slicer.queries(wanted);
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
