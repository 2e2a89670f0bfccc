package dev.weft.sql.models.input;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.models.input.RepeatedHashes.Buckets;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.SuspectFailure;
import dev.weft.training.input.scan.CopyNumbering;
import dev.weft.training.input.scan.SourceEngine;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import io.airlift.log.Logger;
import io.trino.spi.ErrorCode;
import io.trino.spi.ErrorType;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a model's query for training, always at its frozen tables and its recorded time. */
final class SourceDatabase implements SourceEngine {
    private static final int VOCABULARY_CHARACTERS_MAX = 8_000_000;
    private static final Logger LOG = Logger.get(SourceDatabase.class);

    /**
     * The session properties of a scan. Trino must not restart it: a scan leaves things behind on the nodes, so
     * training repeats a failed one itself.
     */
    private static final Map<String, String> PROPERTIES =
            Map.of("retry_policy", "NONE", InternalQuery.REPEATABLE, "true");

    /** The catalogs whose tables are generated, and so are the same every time. */
    private static final List<String> GENERATED_CATALOGS = List.of("tpch", "tpcds");

    /**
     * Recognises the classes of the errors that the cluster caused. Another node's exception arrives as a stand-in, whose text begins
     * with the name of its class.
     */
    private static final Pattern FAULTS_OF_THE_CLUSTER =
            Pattern.compile("^dev\\.weft\\.|^java\\.(io|nio|net|util\\.concurrent)\\.|Interrupted|OutOfMemory");

    /** The errors of a query that is too large in itself, unlike one that other queries have crowded out. */
    private static final Set<ErrorCode> OVER_A_LIMIT = Stream.of(
                    StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT,
                    StandardErrorCode.EXCEEDED_GLOBAL_MEMORY_LIMIT,
                    StandardErrorCode.EXCEEDED_FUNCTION_MEMORY_LIMIT,
                    StandardErrorCode.EXCEEDED_SPILL_LIMIT,
                    StandardErrorCode.EXCEEDED_CPU_LIMIT,
                    StandardErrorCode.EXCEEDED_TIME_LIMIT,
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    StandardErrorCode.OPTIMIZER_TIMEOUT,
                    StandardErrorCode.PAGE_TOO_LARGE,
                    StandardErrorCode.QUERY_HAS_TOO_MANY_STAGES)
            .map(StandardErrorCode::toErrorCode)
            .collect(Collectors.toUnmodifiableSet());

    /** A scan of fewer stored rows is over before a node has warmed up. */
    private static final long LONG_SCAN_ROWS = 10_000_000;

    /** A source that would fit in memory even if its rows were this wide is small: it is not worth planning twice, or joining on hundreds of nodes. */
    private static final int WIDE_ROW_BYTES = 1000;

    private static final int SOURCES_KEPT = 64;

    private record NumberedSource(FrozenQuery source, CopyNumbering numbering) {}

    /** Spares a job's later scans the counting. They would find the same, so nothing is stored. */
    private final Cache<NumberedSource, RepeatedHashes> counted =
            CacheBuilder.newBuilder().maximumSize(SOURCES_KEPT).build();

    /** The query that each scan is at, by the scan's id. */
    private final Map<String, ScanStep> running = new ConcurrentHashMap<>();

    private volatile InternalQueries queries;

    void connect(InternalQueries queries) {
        this.queries = queries;
    }

    Optional<ScanStep> runningStep(String id) {
        return Optional.ofNullable(running.get(id));
    }

    @Override
    public FrozenQuery freeze(SourceQuery query, Snapshot snapshot) {
        Instant now = Instant.now();
        InternalQueries.Description description = queries()
                .describe(SourceStatements.of(query, now).with(PROPERTIES).at(snapshot));
        FrozenTables frozen = description.frozen();
        for (InternalQueries.FunctionUse function : description.functions()) {
            if (!function.deterministic()) {
                throw new FeedException(
                        "A model's query cannot call %s(): training must be able to read the same rows again"
                                .formatted(function.name()));
            }
        }
        for (String table : description.tables()) {
            String catalog = table.substring(0, table.indexOf('.'));
            boolean stored =
                    catalog.equals("weft") && frozen.versions().containsKey(table.substring(catalog.length() + 1));
            if (!stored && !GENERATED_CATALOGS.contains(catalog)) {
                throw new FeedException(
                        ("A model's query cannot read %1$s, which has no snapshots; copy it into a table first, with CREATE TABLE %2$s AS SELECT * FROM %1$s")
                                .formatted(table, table.substring(table.lastIndexOf('.') + 1)));
            }
        }
        List<String> tables = frozen.versions().entrySet().stream()
                .map(table -> table.getKey() + "@" + table.getValue())
                .toList();
        return new FrozenQuery(query, Json.write(frozen), frozen.roots(), tables, now.toEpochMilli());
    }

    @Override
    public List<SourceColumn> columns(FrozenQuery source) {
        return translated(() ->
                        queries().describe(statement(source, source.query().sql())))
                .columns()
                .stream()
                .map(column -> InputColumns.describe(column.getName(), column.getType()))
                .toList();
    }

    @Override
    public long storedRows(FrozenQuery source) {
        return Json.read(source.snapshot(), FrozenTables.class).rows();
    }

    @Override
    public Map<String, Long> scan(FrozenQuery source, SourceScan scan) {
        if (storedRows(source) >= LONG_SCAN_ROWS) {
            awaitStartingNodes();
        }
        Map<String, Long> rowsByNode = new HashMap<>();
        RepeatedHashes repeated = repeatedHashes(source, scan);
        var singleRows = new ScanStep(scan, repeated.all(), false);
        for (String slice : slices(source, scan)) {
            handOver(source, singleRows, slice, rowsByNode);
            for (Buckets part : repeated.parts(queries().heldBytesMax())) {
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
            return rows(source, sql);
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
                    key.numbering().expectedRows(storedRows(source)) / slices.size(),
                    queries().heldBytesMax());
        }
        counted.put(key, repeated);
        return repeated;
    }

    private boolean isLarge(FrozenQuery source) {
        return (double) storedRows(source) * WIDE_ROW_BYTES > queries().heldBytesMax();
    }

    /**
     * The columns that a scan reads, in a form in which a query around them can name each, and changes no tie. A column that a table
     * has gained since the model was created is left out, so it breaks no tie, and all copies of a row are in one slice.
     */
    private String sealed(FrozenQuery source, SourceScan scan) {
        List<SourceColumn> all = columns(source);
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
        if (!isLarge(source)) {
            return List.of(source.query().sql());
        }
        var slicer = new SourceSlicer(
                sealed(source, scan),
                sql -> queries().estimate(statement(source, sql)),
                queries().heldBytesMax());
        List<String> slices = translated(slicer::queries);
        if (slices.size() > 1) {
            LOG.info("Reading a source in %d slices, so that its joins fit in memory", slices.size());
        }
        return slices;
    }

    @Override
    public Map<String, Long> commonValues(FrozenQuery source, ColumnRoles roles, SourceColumn column, int limit) {
        String rows = SealedSourceFunction.around(
                source.query().sql(),
                roles.columns().stream().map(SourceColumn::name).toList());
        String value = "source." + quoted(column.name());
        String terms = column.kind() != SourceColumn.Kind.BAG
                ? "ARRAY[" + value + "]"
                : column.type().startsWith("map") ? "map_keys(" + value + ")" : value;
        // The encoder sees a CHAR without its padding.
        String text = column.type().matches("(\\w+\\()?char\\(.*")
                ? "rtrim(CAST(bag.term AS varchar))"
                : "CAST(bag.term AS varchar)";
        String labelled = roles.label() < 0 ? "true" : isKnown(roles.columns().get(roles.label()));
        // Values beyond the limit on characters come back as NULL, so that they never reach this node's heap.
        Map<String, Long> counts =
                counts(source, """
                SELECT IF(sum(length(term)) OVER (ORDER BY uses DESC, term) <= %d, term), uses FROM (
                SELECT %s AS term, count(*) AS uses FROM (
                %s
                ) AS source CROSS JOIN UNNEST(%s) AS bag(term)
                WHERE bag.term IS NOT NULL AND %s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT %d)
                """.formatted(VOCABULARY_CHARACTERS_MAX, text, rows, terms, labelled, limit));
        if (counts.containsKey(null)) {
            throw new EncodingException(
                    "The common values of column '%s' have over %d characters in all; name it in embed, or leave it out"
                            .formatted(column.name(), VOCABULARY_CHARACTERS_MAX));
        }
        return counts;
    }

    private static String isKnown(SourceColumn label) {
        return (label.type().matches("real|double") ? "is_finite(source.%s)" : "source.%s IS NOT NULL")
                .formatted(quoted(label.name()));
    }

    private void awaitStartingNodes() {
        try {
            queries().awaitStartingNodes();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The scan was given up");
        }
    }

    private Map<String, Long> counts(FrozenQuery source, String sql) {
        return rows(source, sql).stream()
                .collect(Collectors.toMap(row -> (String) row.get(0), row -> (Long) row.get(1), Long::sum));
    }

    private List<List<Object>> rows(FrozenQuery source, String sql) {
        Map<String, String> properties = new HashMap<>(PROPERTIES);
        if (!isLarge(source)) {
            properties.put(InternalQuery.JOINING_NODES, String.valueOf(InternalQuery.JOINING_NODES_USUAL));
        }
        return translated(() -> queries().rows(statement(source, sql).with(properties)));
    }

    InternalQueries queries() {
        if (queries == null) {
            throw new ClusterException("This node does not serve SQL yet");
        }
        return queries;
    }

    private static InternalQuery statement(FrozenQuery source, String sql) {
        return SourceStatements.of(source, sql).with(PROPERTIES);
    }

    /** Runs the work, and sorts its failures into those that another attempt may cure and those that it cannot. */
    private static <T> T translated(Supplier<T> work) {
        try {
            return work.get();
        } catch (TrinoException e) {
            if (e.getErrorCode().equals(StandardErrorCode.GENERIC_USER_ERROR.toErrorCode())) {
                throw new FeedException(e.getRawMessage(), e);
            }
            boolean cancelled = e.getErrorCode().equals(StandardErrorCode.USER_CANCELED.toErrorCode());
            if (e.getErrorCode().getType() == ErrorType.USER_ERROR && !cancelled) {
                throw new FeedException("The model's query failed: " + e.getRawMessage(), e);
            }
            String message = "Cannot read the model's source: " + e.getRawMessage();
            boolean overALimit = OVER_A_LIMIT.contains(e.getErrorCode());
            throw overALimit || isUnexplained(e)
                    ? new SuspectFailure(message, overALimit, e)
                    : new ClusterException(message, e);
        }
    }

    private static boolean isUnexplained(TrinoException failure) {
        return Stream.of(
                                StandardErrorCode.GENERIC_INTERNAL_ERROR,
                                StandardErrorCode.COMPILER_ERROR,
                                StandardErrorCode.FUNCTION_IMPLEMENTATION_ERROR)
                        .anyMatch(code -> code.toErrorCode().equals(failure.getErrorCode()))
                && Throwables.getCausalChain(failure).stream()
                        .map(cause -> cause.toString().split(":", 2)[0])
                        .noneMatch(FAULTS_OF_THE_CLUSTER.asPredicate());
    }

    static String quoted(List<String> names) {
        return names.stream().map(SourceDatabase::quoted).collect(Collectors.joining(", "));
    }

    static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
