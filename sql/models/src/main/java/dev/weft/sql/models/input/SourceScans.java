package dev.weft.sql.models.input;

import static dev.weft.sql.models.input.SourceStatements.quoted;
import static java.util.Objects.requireNonNull;

import dev.weft.sql.spi.query.FileShare;
import dev.weft.sql.spi.query.Staging;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.SourceWay;
import dev.weft.training.input.SuspectFailure;
import dev.weft.training.input.scan.SourceCut;
import dev.weft.training.input.scan.SourcePart;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.SourceStages;
import dev.weft.training.source.FrozenQuery;
import io.airlift.log.Logger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides a source into parts, and carries out the query that hands one of them to a scan. */
final class SourceScans {
    private static final Logger LOG = Logger.get(SourceScans.class);

    /** A scan of fewer stored rows is over before a node has warmed up. */
    private static final long LONG_SCAN_ROWS = 10_000_000;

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
        SourceCutter.Planned planned = plan(source, task, wanted);
        SourceCut cut = planned.cut();
        if (cut.slices().size() > 1 || cut.stages().isPresent()) {
            LOG.info(
                    "Reading a source in %d steps: %s",
                    cut.slices().size()
                            + cut.stages().map(all -> all.stages().size()).orElse(0),
                    planned.way().words());
        }
        return cut;
    }

    SourceCutter.Planned plan(FrozenQuery source, SourceScan.Task task, int wanted) {
        String plain = source.query().sql();
        boolean large = queries.isLarge(source);
        if (!large && wanted == 1 && task.wantedRows().isEmpty() && StagePlanner.FIXED_BUCKETS <= 0) {
            return new SourceCutter.Planned(SourceCut.into(List.of(plain)), SourceWay.WHOLE);
        }
        return new SourceCutter(
                        plain,
                        large ? Optional.of(sealed(source, task)) : Optional.empty(),
                        sql -> queries.estimate(source, sql),
                        () -> outline(source, task),
                        queries.engine().heldBytesMax(),
                        queries::freeDiskBytes,
                        wanted)
                .cut(task.wantedRows());
    }

    Staging.Outline outline(FrozenQuery source, SourceScan.Task task) {
        var step = new ScanStep(new SourceScan(UUID.randomUUID().toString(), "", task), List.of());
        var found = new AtomicReference<Staging.Outline>();
        Staging looking = new PlanCut(task, outline -> {
            found.set(outline);
            return new Staging.Read(Map.of());
        });
        whileRunning(step, () -> queries.plan(source, query(step, source.query().sql()), looking));
        return requireNonNull(found.get());
    }

    /** Attached tables are counted, so that they lead to the same decisions as their stored copies. */
    long rowsBeforeJoins(FrozenQuery source, SourceScan.Task task) {
        Staging.Outline outline = outline(source, task);
        Map<Integer, Double> counted = new HashMap<>();
        return StagePlanner.rowsBeforeJoins(outline, task.wantedRows().orElseThrow(), number -> {
            Staging.Branch branch = outline.branches().get(number);
            return branch.divisible() || source.attached().isEmpty()
                    ? branch.tableRows()
                    : counted.computeIfAbsent(number, _ -> count(source, task, number, branch));
        });
    }

    private double count(FrozenQuery source, SourceScan.Task task, int number, Staging.Branch branch) {
        try {
            return run(
                            source,
                            new ScanStep(new SourceScan(UUID.randomUUID().toString(), "", task), List.of()),
                            source.query().sql(),
                            new FileShare(List.of(), 0, 1, 1),
                            Optional.of(new PlanCut(task, _ -> new Staging.Count(number))))
                    .getOrDefault("", 0L);
        } catch (FeedException | SuspectFailure e) {
            // A damaged file fails only the sources that read it, and its table can have no stored copy.
            LOG.warn("The rows of %s are estimated, since they cannot be counted: %s", branch.tables(), e.getMessage());
            return branch.tableRows();
        }
    }

    Map<String, Long> stage(
            FrozenQuery source, SourceScan scan, SourceStages plan, SourceStages.Stage stage, int from, int to) {
        return run(
                source,
                new ScanStep(scan, List.of()),
                source.query().sql(),
                new FileShare(stage.tables(), from, to, stage.shares()),
                Optional.of(PlanCut.writing(scan, plan, stage)));
    }

    Map<String, Long> scan(FrozenQuery source, SourceScan scan, SourcePart part) {
        SourceCut cut = part.cut();
        return run(
                source,
                new ScanStep(scan, cut.stages().map(SourceStages::files).orElse(List.of())),
                cut.slices().get(part.slice()),
                new FileShare(cut.tables(), part.fromShare(), part.toShare(), cut.shares()),
                cut.stages().map(plan -> PlanCut.reading(scan, plan, part.slice())));
    }

    private Map<String, Long> run(
            FrozenQuery source, ScanStep step, String rows, FileShare share, Optional<Staging> staging) {
        Map<String, Long> rowsByNode = new HashMap<>();
        Optional<FileShare> part = Optional.of(share).filter(some -> some.to() - some.from() < some.shares());
        whileRunning(
                step,
                () -> queries.rows(source, query(step, rows), part, staging)
                        .forEach(row -> rowsByNode.merge((String) row.get(0), (Long) row.get(1), Long::sum)));
        return rowsByNode;
    }

    private static String query(ScanStep step, String rows) {
        return "SELECT * FROM " + step.call(ScanFunction.NAME, rows);
    }

    private void whileRunning(ScanStep step, Runnable query) {
        running.put(step.scan().id(), step);
        try {
            query.run();
        } finally {
            running.remove(step.scan().id());
        }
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

    private void awaitStartingNodes() {
        try {
            queries.engine().awaitStartingNodes();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The scan was given up");
        }
    }
}
