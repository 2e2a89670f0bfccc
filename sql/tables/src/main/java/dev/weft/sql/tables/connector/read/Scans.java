package dev.weft.sql.tables.connector.read;

import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.sql.spi.statement.ResultRows;
import dev.weft.sql.spi.statement.WorkUnit;
import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.catalog.manifest.ValueHash;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import dev.weft.sql.tables.connector.scope.HandleResolver;
import dev.weft.sql.tables.connector.scope.ResolvedTable;
import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.read.DataFileReader;
import dev.weft.sql.tables.parquet.read.KeyIndexes;
import dev.weft.store.Store;
import io.trino.spi.HostAddress;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorSplitManager;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.Constraint;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.connector.EmptyPageSource;
import io.trino.spi.connector.FixedPageSource;
import io.trino.spi.connector.FixedSplitSource;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.predicate.TupleDomain;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Cuts scans into splits on the gateway, and reads the splits wherever they are sent. */
public final class Scans implements ConnectorSplitManager, ConnectorPageSourceProvider {
    private static final int RANGES_PER_COLUMN_MAX = 1000;

    private final HandleResolver handleResolver;
    private final Membership membership;
    private final Function<Member, HostAddress> hosts;
    private final Store store;
    private final DataFileReader.Bytes bytes;
    private final SharedFooters footers;
    private final KeyIndexes indexes;
    private final ManifestTree manifestTree;
    private final Executor executor;

    /** @param hosts how Trino knows each member */
    public Scans(
            HandleResolver handleResolver,
            Membership membership,
            Function<Member, HostAddress> hosts,
            Store store,
            ManifestTree manifestTree,
            Executor executor) {
        this.hosts = hosts;
        this.handleResolver = handleResolver;
        this.membership = membership;
        this.store = store;
        this.bytes = membership.self().computes()
                ? store::read
                : new SmallFiles(store, Runtime.getRuntime().maxMemory() / 32);
        this.footers = new SharedFooters(bytes, Runtime.getRuntime().maxMemory() / 128);
        this.indexes = new KeyIndexes(bytes, ValueHash::of, Runtime.getRuntime().maxMemory() / 32);
        this.manifestTree = manifestTree;
        this.executor = executor;
    }

    @Override
    public ConnectorSplitSource getSplits(
            ConnectorTransactionHandle transaction,
            ConnectorSession session,
            ConnectorTableHandle table,
            Set<ColumnHandle> joinColumns,
            Constraint constraint) {
        ScanHandle scan = (ScanHandle) table;
        return switch (handleResolver.names(transaction, session).beginScan(scan)) {
            case ResolvedTable.Stored stored ->
                new FileSplitSource(
                        scan,
                        stored.version(),
                        handleResolver.scope(transaction, session).shareOf(scan.name()),
                        manifestTree,
                        file -> store.holders(file).stream().map(hosts).toList(),
                        placer(handleResolver.scope(transaction, session)),
                        new SplitSizes(membership.members().stream()
                                .filter(Member::computes)
                                .mapToInt(Member::cores)
                                .sum()),
                        scan.target()
                                ? handleResolver
                                        .scope(transaction, session)
                                        .changeReads()
                                        .beginTargetScan()
                                : _ -> {},
                        executor);
            case ResolvedTable.Provided(var _, ProvidedTable.Distributed provided) ->
                splits(
                        scan.predicate().isNone()
                                ? List.of()
                                : provided.parts().apply(scan.predicateWith(TupleDomain.all())));
            case ResolvedTable.Provided _ -> splits(List.of(WorkUnit.onGateway("")));
        };
    }

    @Override
    public ConnectorSplitSource getSplits(
            ConnectorTransactionHandle transaction, ConnectorSession session, ConnectorTableFunctionHandle handle) {
        return splits(handleResolver.function(handle).partsFor(handleResolver.scope(transaction, session), handle));
    }

    @Override
    public ConnectorPageSource createPageSource(
            ConnectorTransactionHandle transaction,
            ConnectorSession session,
            ConnectorSplit split,
            ConnectorTableHandle table,
            Optional<ConnectorTableCredentials> credentials,
            List<ColumnHandle> handles,
            DynamicFilter joinKeys,
            MemoryContext memory) {
        ScanHandle scan = (ScanHandle) table;
        List<WeftColumn> columns = handles.stream().map(WeftColumn.class::cast).toList();
        TupleDomain<String> predicate =
                scan.predicateWith(joinKeys.getCurrentPredicate().simplify(RANGES_PER_COLUMN_MAX));
        if (predicate.isNone()) {
            return new EmptyPageSource();
        }
        if ((split instanceof LookupSplit lookup ? lookup.range() : split) instanceof FileSplit range) {
            List<FileColumn> inFile = columns.stream().map(WeftColumn::inFile).toList();
            RoaringBitmap deleted = range.deleted().read(store);
            Optional<List<Page>> found = split instanceof LookupSplit
                            && range.length() == range.file().size()
                    ? indexes.lookUp(range.file(), deleted, inFile, predicate)
                    : Optional.empty();
            if (found.isPresent()) {
                return new FixedPageSource(found.get());
            }
            DataFileReader rows = new DataFileReader(
                    range.length() < range.file().size() ? footers : bytes,
                    range.file(),
                    deleted,
                    range.start(),
                    range.length(),
                    inFile,
                    range.rowBytes(inFile),
                    predicate,
                    memory);
            return KeySearch.over(rows, columns.stream().map(WeftColumn::field).toList(), predicate);
        }
        WorkUnit workUnit = WorkUnit.of(split);
        if (workUnit.gateway()
                && handleResolver.names(transaction, session).source(scan)
                        instanceof ResolvedTable.Provided(var _, ProvidedTable.Computed computed)) {
            return new FixedPageSource(List.of(compute(computed, columns, predicate)));
        }
        List<ColumnMetadata> wanted = columns.stream()
                .map(column -> new ColumnMetadata(column.name(), column.type()))
                .toList();
        return handleResolver.provider(scan.provider().orElseThrow()).read(workUnit.payload(), wanted, predicate);
    }

    private SplitPlacer placer(ConnectorScope scope) {
        // The system's scans feed training, which does much with each row, so few bytes do not make them light.
        return new SplitPlacer(smallScanHost(scope), !scope.isInternal());
    }

    /**
     * The node that runs tiny scans by itself: this one, if it is a dedicated gateway. Such a gateway is warm and is
     * not training, and handing it a small file costs a worker far less than a task.
     */
    private Optional<HostAddress> smallScanHost(ConnectorScope scope) {
        Member self = membership.self();
        return !scope.isInternal() && !self.computes() ? Optional.of(hosts.apply(self)) : Optional.empty();
    }

    private static Page compute(ProvidedTable.Computed table, List<WeftColumn> columns, TupleDomain<String> predicate) {
        List<String> names =
                table.columns().stream().map(ColumnMetadata::getName).toList();
        return ResultRows.toPage(
                        table.columns().stream().map(ColumnMetadata::getType).toList(), rows(table, predicate))
                .getColumns(columns.stream()
                        .mapToInt(column -> names.indexOf(column.name()))
                        .toArray());
    }

    /**
     * Computes a provided table's rows, and makes any failure final. The gateway has waited long enough for the other
     * nodes already, and no restart would choose another node.
     */
    private static List<List<Object>> rows(ProvidedTable.Computed table, TupleDomain<String> predicate) {
        try {
            return table.rows().apply(predicate);
        } catch (RuntimeException e) {
            Throwable cause = e instanceof TrinoException ? e.getCause() : e;
            if (cause instanceof CatalogUnavailable) {
                throw WeftError.CATALOG_UNAVAILABLE.withoutRestart(e.getMessage(), cause);
            }
            throw e;
        }
    }

    private ConnectorSplitSource splits(List<WorkUnit> parts) {
        return new FixedSplitSource(parts.stream()
                .map(workUnit -> {
                    Stream<Member> nodes = workUnit.gateway()
                            ? Stream.of(membership.self())
                            : workUnit.nodes().stream().flatMap(id -> membership.member(id).stream());
                    return new PartSplit(workUnit, nodes.map(hosts).toList());
                })
                .toList());
    }
}
