package dev.weft.sql.tables.connector.metadata;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.SmallintType.SMALLINT;
import static io.trino.spi.type.TinyintType.TINYINT;

import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.catalog.manifest.Statistics;
import dev.weft.sql.tables.catalog.manifest.ValueHash;
import dev.weft.sql.tables.connector.handle.ChangeReads;
import dev.weft.sql.tables.connector.handle.FirstRows;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.handle.WholeFiles;
import dev.weft.sql.tables.connector.read.FirstRowSearch;
import dev.weft.sql.tables.connector.read.SmallScan;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import dev.weft.sql.tables.connector.scope.NameResolver;
import dev.weft.sql.tables.connector.scope.ResolvedTable;
import io.airlift.slice.Slice;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.Assignment;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.ConnectorTableVersion;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.connector.Constraint;
import io.trino.spi.connector.ConstraintApplicationResult;
import io.trino.spi.connector.PointerType;
import io.trino.spi.connector.ProjectionApplicationResult;
import io.trino.spi.connector.RelationColumnsMetadata;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.expression.ConnectorExpression;
import io.trino.spi.expression.Variable;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.statistics.ColumnStatistics;
import io.trino.spi.statistics.Estimate;
import io.trino.spi.statistics.TableStatistics;
import io.trino.spi.type.VarcharType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** What Trino asks of the catalog to plan a query. {@link DefiningMetadata} and {@link WeftMetadata} add what changes it. */
abstract class ReadMetadata implements ConnectorMetadata {
    /** More keys become one range, which for scattered keys is the whole table. They are in the plan anyway, so keeping them costs little. */
    private static final int RANGES_PER_COLUMN_MAX = 100_000;

    final ConnectorScope scope;
    final NameResolver nameResolver;
    final TableDefinitions definitions;
    final ManifestTree manifestTree;

    ReadMetadata(
            ConnectorScope scope, NameResolver nameResolver, TableDefinitions definitions, ManifestTree manifestTree) {
        this.scope = scope;
        this.nameResolver = nameResolver;
        this.definitions = definitions;
        this.manifestTree = manifestTree;
    }

    @Override
    public List<String> listSchemaNames(ConnectorSession session) {
        return nameResolver.schemas();
    }

    @Override
    public List<SchemaTableName> listTables(ConnectorSession session, Optional<String> schema) {
        return schemas(schema)
                .flatMap(each -> nameResolver.tablesAndViews(each).stream())
                .toList();
    }

    @Override
    public List<SchemaTableName> listViews(ConnectorSession session, Optional<String> schema) {
        return schemas(schema)
                .flatMap(each -> Tables.relations(scope.snapshot(), each).entrySet().stream())
                .filter(relation -> relation.getValue() instanceof Relation.View)
                .map(Map.Entry::getKey)
                .toList();
    }

    @Override
    public Optional<ConnectorViewDefinition> getView(ConnectorSession session, SchemaTableName name) {
        return nameResolver.view(name).map(Relation.View::decoded);
    }

    @Override
    public Map<SchemaTableName, ConnectorViewDefinition> getViews(ConnectorSession session, Optional<String> schema) {
        Map<SchemaTableName, ConnectorViewDefinition> views = new LinkedHashMap<>();
        for (SchemaTableName name : listViews(session, schema)) {
            getView(session, name).ifPresent(view -> views.put(name, Relation.View.asWritten(view)));
        }
        return views;
    }

    @Override
    public Iterator<RelationColumnsMetadata> streamRelationColumns(
            ConnectorSession session, Optional<String> schema, UnaryOperator<Set<SchemaTableName>> filter) {
        return filter.apply(new LinkedHashSet<>(listTables(session, schema))).stream()
                .flatMap(name -> getView(session, name)
                        .map(view -> RelationColumnsMetadata.forView(name, view.getColumns()))
                        .or(() -> nameResolver
                                .find(name, OptionalLong.empty())
                                .map(source -> RelationColumnsMetadata.forTable(name, columns(source))))
                        .stream())
                .toList()
                .iterator();
    }

    @Override
    public ConnectorTableHandle getTableHandle(
            ConnectorSession session,
            SchemaTableName name,
            Optional<ConnectorTableVersion> start,
            Optional<ConnectorTableVersion> end) {
        OptionalLong version =
                end.map(asOf -> versionNumber(session, name, asOf)).orElse(OptionalLong.empty());
        Optional<ResolvedTable> found = nameResolver.find(name, version);
        if (found.isPresent() && end.isPresent() && version.isEmpty()) {
            throw new TrinoException(NOT_SUPPORTED, "Name a version by its number, as in FOR VERSION AS OF 3");
        }
        return found.map(source -> new ScanHandle(
                        name,
                        version,
                        source instanceof ResolvedTable.Provided provided
                                ? Optional.of(provided.provider())
                                : Optional.empty(),
                        TupleDomain.all(),
                        Optional.empty(),
                        Optional.empty(),
                        Optional.empty(),
                        false))
                .orElse(null);
    }

    @Override
    public SchemaTableName getTableName(ConnectorSession session, ConnectorTableHandle table) {
        return ((ScanHandle) table).name();
    }

    @Override
    public ConnectorTableMetadata getTableMetadata(ConnectorSession session, ConnectorTableHandle table) {
        return switch (nameResolver.source(table)) {
            case ResolvedTable.Stored stored -> definitions.describe(stored);
            case ResolvedTable.Provided provided ->
                new ConnectorTableMetadata(
                        getTableName(session, table), provided.table().columns());
        };
    }

    @Override
    public Map<String, ColumnHandle> getColumnHandles(ConnectorSession session, ConnectorTableHandle table) {
        List<WeftColumn> columns = switch (nameResolver.source(table)) {
            case ResolvedTable.Stored stored ->
                definitions.handles(stored.version().definition());
            case ResolvedTable.Provided provided ->
                provided.table().columns().stream()
                        .map(column -> new WeftColumn(column.getName(), column.getName(), column.getType()))
                        .toList();
        };
        Map<String, ColumnHandle> handles = new LinkedHashMap<>();
        columns.forEach(column -> handles.put(column.name(), column));
        return handles;
    }

    @Override
    public ColumnMetadata getColumnMetadata(ConnectorSession session, ConnectorTableHandle table, ColumnHandle handle) {
        WeftColumn column = (WeftColumn) handle;
        return columns(nameResolver.source(table)).stream()
                .filter(each -> each.getName().equals(column.name()))
                .findFirst()
                .orElseGet(() -> ColumnMetadata.builder()
                        .setName(column.name())
                        .setType(column.type())
                        .setHidden(true)
                        .build());
    }

    @Override
    public Optional<ConstraintApplicationResult<ConnectorTableHandle>> applyFilter(
            ConnectorSession session, ConnectorTableHandle table, Constraint constraint) {
        ScanHandle scan = (ScanHandle) table;
        TupleDomain<WeftColumn> predicate = scan.predicate()
                .intersect(constraint
                        .getSummary()
                        .transformKeys(WeftColumn.class::cast)
                        .filter((column, _) -> ValueHash.supports(column.type()))
                        .simplify(RANGES_PER_COLUMN_MAX));
        if (predicate.equals(scan.predicate())) {
            return Optional.empty();
        }
        return Optional.of(new ConstraintApplicationResult<>(
                scan.where(predicate), constraint.getSummary(), constraint.getExpression(), false));
    }

    /** Notes which columns are read, so that splits can be sized by them. No projection is pushed down. */
    @Override
    public Optional<ProjectionApplicationResult<ConnectorTableHandle>> applyProjection(
            ConnectorSession session,
            ConnectorTableHandle table,
            List<ConnectorExpression> projections,
            Map<String, ColumnHandle> assignments) {
        ScanHandle scan = (ScanHandle) table;
        Set<String> fields = new HashSet<>();
        List<Assignment> kept = new ArrayList<>();
        assignments.forEach((variable, handle) -> {
            WeftColumn column = (WeftColumn) handle;
            fields.add(column.field());
            kept.add(new Assignment(variable, column, column.type()));
        });
        if (scan.provider().isPresent()
                || scan.fields().equals(Optional.of(fields))
                || !projections.stream().allMatch(Variable.class::isInstance)) {
            return Optional.empty();
        }
        return Optional.of(new ProjectionApplicationResult<>(scan.reading(fields), projections, kept, false));
    }

    @Override
    public TableStatistics getTableStatistics(ConnectorSession session, ConnectorTableHandle table) {
        return scope.remember(table, () -> switch (nameResolver.source(table)) {
            case ResolvedTable.Stored stored -> statistics(stored.version(), (ScanHandle) table);
            case ResolvedTable.Provided(var _, ProvidedTable.Distributed provided) ->
                TableStatistics.builder()
                        .setRowCount(Estimate.of(provided.estimatedRows()))
                        .build();
            case ResolvedTable.Provided _ -> TableStatistics.empty();
        });
    }

    /** Answers a {@link WholeFiles.Question} or {@link FirstRows}, notes what is {@link ChangeReads.Planned}, or describes a scan as a {@link SmallScan} if it is one. */
    @Override
    public Optional<Object> getInfo(ConnectorSession session, ConnectorTableHandle table) {
        if (table instanceof ChangeReads.Planned plan) {
            scope.changeReads().note(plan);
            return Optional.empty();
        }
        if (table instanceof WholeFiles.Question(ScanHandle scan)) {
            Stream<ManifestEntry> unread =
                    scan.unread(((ResolvedTable.Stored) nameResolver.source(scan)).version(), manifestTree);
            return scan.wholeFiles().flatMap(whole -> whole.total(unread.iterator()));
        }
        if (table instanceof FirstRows wanted) {
            // The system's own queries may read a table by shares, and a small scan is as quick as the search.
            return scope.isInternal() || !isLarge(session, wanted.scan())
                    ? Optional.empty()
                    : new FirstRowSearch(
                                    scope.store(),
                                    ((ResolvedTable.Stored) nameResolver.source(wanted.scan())).version(),
                                    wanted)
                            .answer(manifestTree)
                            .map(Object.class::cast);
        }
        Optional<SmallScan> small = switch (nameResolver.source(table)) {
            // The estimate reads only a few manifests, where the search for small files might read them all.
            case ResolvedTable.Stored _ when isLarge(session, table) -> Optional.empty();
            case ResolvedTable.Stored stored ->
                SmallScan.of(manifestTree.files(stored.version().roots()).stream(
                        ((ScanHandle) table).files(stored.version(), TupleDomain.all())));
            case ResolvedTable.Provided(var _, ProvidedTable.Distributed provided) ->
                SmallScan.of(provided.estimatedRows(), provided.bytes());
            case ResolvedTable.Provided _ -> SmallScan.NOTHING;
        };
        return small.map(Object.class::cast);
    }

    private boolean isLarge(ConnectorSession session, ConnectorTableHandle scan) {
        return getTableStatistics(session, scan).getRowCount().getValue() > SmallScan.ROWS_MAX;
    }

    private TableStatistics statistics(TableVersion version, ScanHandle scan) {
        Statistics known = new Statistics(
                manifestTree,
                version.roots(),
                scan.predicate().isAll() && scan.wholeFiles().isEmpty()
                        ? Optional.empty()
                        : Optional.of(scan.files(version, TupleDomain.all())));
        TableStatistics.Builder statistics = TableStatistics.builder().setRowCount(Estimate.of(known.rows()));
        definitions.handles(version.definition()).forEach(column -> {
            ColumnStatistics figures = known.column(column.field(), column.type());
            statistics.setColumnStatistics(column, figures);
            // Stubs take their vectors' statistics, so that reading them instead does not change the plan.
            column.stubs().ifPresent(stubs -> statistics.setColumnStatistics(stubs, figures));
        });
        return statistics.build();
    }

    private List<ColumnMetadata> columns(ResolvedTable source) {
        return switch (source) {
            case ResolvedTable.Stored stored ->
                definitions.columns(stored.version().definition());
            case ResolvedTable.Provided provided -> provided.table().columns();
        };
    }

    private Stream<String> schemas(Optional<String> schema) {
        return schema.map(Stream::of).orElseGet(() -> nameResolver.schemas().stream());
    }

    /** Empty unless the version is named by a number, by a time in the life of a stored table, or by the tag of a model that exists. */
    private OptionalLong versionNumber(ConnectorSession session, SchemaTableName name, ConnectorTableVersion version) {
        if (version.getPointerType() == PointerType.TEMPORAL) {
            return nameResolver.versionAt(name, AsOfTime.epochMillis(session, version));
        }
        if (version.getVersionType() instanceof VarcharType) {
            return nameResolver.versionTagged(name.getSchemaName(), ((Slice) version.getVersion()).toStringUtf8());
        }
        return List.of(BIGINT, INTEGER, SMALLINT, TINYINT).contains(version.getVersionType())
                ? OptionalLong.of((long) version.getVersion())
                : OptionalLong.empty();
    }
}
