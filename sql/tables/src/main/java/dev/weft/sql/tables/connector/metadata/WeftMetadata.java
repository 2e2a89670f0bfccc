package dev.weft.sql.tables.connector.metadata;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.spi.statement.LongWait;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableCommitter;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.TableRules;
import dev.weft.sql.tables.catalog.manifest.DistinctCounts;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.sql.tables.connector.handle.OptimizeHandle;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import dev.weft.sql.tables.connector.merge.RunningChanges;
import dev.weft.sql.tables.connector.merge.SmallInserts;
import dev.weft.sql.tables.connector.merge.TableMerger;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import dev.weft.sql.tables.connector.scope.NameResolver;
import dev.weft.sql.tables.connector.scope.ResolvedTable;
import dev.weft.sql.tables.connector.write.Fragments;
import dev.weft.sql.tables.connector.write.ScannedRows;
import dev.weft.sql.tables.connector.write.Sinks;
import dev.weft.sql.tables.connector.write.WriterRouting;
import dev.weft.sql.tables.parquet.read.DataFileReader;
import io.airlift.slice.Slice;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorInsertTableHandle;
import io.trino.spi.connector.ConnectorMergeTableHandle;
import io.trino.spi.connector.ConnectorOutputMetadata;
import io.trino.spi.connector.ConnectorOutputTableHandle;
import io.trino.spi.connector.ConnectorPartitioningHandle;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableExecuteHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableLayout;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.RetryMode;
import io.trino.spi.connector.RowChangeParadigm;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.connector.WriterScalingOptions;
import io.trino.spi.statistics.ComputedStatistics;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.FutureTask;

/** The statements that write rows. Each begins by opening a lease for its files, and finishes with one commit. */
public final class WeftMetadata extends DefiningMetadata {
    private static final WeftColumn ROW_ID =
            new WeftColumn(DataFileReader.ROW_ID.field(), DataFileReader.ROW_ID.field(), DataFileReader.ROW_ID.type());

    private final TableMerger merger;
    private final Sinks sinks;
    private final RunningChanges runningChanges;

    public WeftMetadata(
            ConnectorScope scope,
            NameResolver nameResolver,
            TableDefinitions definitions,
            ManifestTree manifestTree,
            TableCommitter committer,
            TableMerger merger,
            Sinks sinks,
            RunningChanges runningChanges,
            Access access) {
        super(scope, nameResolver, definitions, manifestTree, committer, access);
        this.merger = merger;
        this.sinks = sinks;
        this.runningChanges = runningChanges;
    }

    @Override
    public Optional<ConnectorTableLayout> getNewTableLayout(ConnectorSession session, ConnectorTableMetadata table) {
        return WriterRouting.layout(TableDefinitions.definition(table), false);
    }

    @Override
    public Optional<ConnectorTableLayout> getInsertLayout(ConnectorSession session, ConnectorTableHandle table) {
        TableDefinition definition = nameResolver.writable(table).version().definition();
        return scope.changeReads().isOfAChange()
                ? Optional.of(WriterRouting.ofCorrections(definition))
                : WriterRouting.layout(definition, true);
    }

    @Override
    public WriterScalingOptions getNewTableWriterScalingOptions(
            ConnectorSession session, SchemaTableName name, Map<String, Object> properties) {
        return WriterRouting.scaling(TableDefinitions.isPartitionedOnly(properties));
    }

    @Override
    public WriterScalingOptions getInsertWriterScalingOptions(ConnectorSession session, ConnectorTableHandle table) {
        return getNewTableWriterScalingOptions(
                session,
                getTableName(session, table),
                getTableMetadata(session, table).getProperties());
    }

    @Override
    public ConnectorOutputTableHandle beginCreateTable(
            ConnectorSession session,
            ConnectorTableMetadata table,
            Optional<ConnectorTableLayout> layout,
            RetryMode retries,
            boolean replace) {
        nameResolver.checkWritable(table.getTable().getSchemaName());
        Relation.Table empty = TableDefinitions.emptyTable(table);
        // Refuse now, and not after all the rows are written, if the commit is bound to fail.
        TableRules.createTable(Transaction.on(scope.snapshot()), table.getTable(), empty, replace);
        return beginWrite(
                table.getTable(), empty, replace ? TableOperation.REPLACE : TableOperation.CREATE, Optional.empty());
    }

    @Override
    public Optional<ConnectorOutputMetadata> finishCreateTable(
            ConnectorSession session,
            ConnectorOutputTableHandle handle,
            Collection<Slice> fragments,
            Collection<ComputedStatistics> statistics) {
        WriteHandle write = (WriteHandle) handle;
        committer.create(
                write.name(),
                write.table(),
                write.operation() == TableOperation.REPLACE,
                write.lease(),
                Fragments.decode(fragments),
                claim(session, write.name())
                        .andThen(change -> nameResolver
                                .scanned(write.name())
                                .ifPresent(
                                        seen -> TableRules.requireUnwritten(change.snapshot(), write.name(), seen))));
        return Optional.empty();
    }

    @Override
    public ConnectorInsertTableHandle beginInsert(
            ConnectorSession session, ConnectorTableHandle table, List<ColumnHandle> columns, RetryMode retries) {
        ResolvedTable.Stored stored = nameResolver.writable(table);
        return beginWrite(stored.name(), stored.table(), TableOperation.INSERT, Optional.empty());
    }

    @Override
    public Optional<ConnectorOutputMetadata> finishInsert(
            ConnectorSession session,
            ConnectorInsertTableHandle handle,
            List<ConnectorTableHandle> sources,
            Collection<Slice> fragments,
            Collection<ComputedStatistics> statistics) {
        WriteHandle write = (WriteHandle) handle;
        committer.change(
                write.name(),
                write.table(),
                TableOperation.INSERT,
                write.lease(),
                new SmallInserts(sinks).joined(write, Fragments.decode(fragments)),
                List.of());
        return Optional.empty();
    }

    @Override
    public RowChangeParadigm getRowChangeParadigm(ConnectorSession session, ConnectorTableHandle table) {
        return RowChangeParadigm.DELETE_ROW_AND_INSERT_ROW;
    }

    @Override
    public ColumnHandle getMergeRowIdColumnHandle(ConnectorSession session, ConnectorTableHandle table) {
        Relation.Table seen = nameResolver.writable(table).table();
        // This is the first that is heard of a change, before it waits in any queue. One in a transaction will be
        // refused.
        if (!scope.spansStatements()) {
            scope.hold(runningChanges.begin(seen));
            scope.changeReads().beginChange();
        }
        return ROW_ID;
    }

    @Override
    public Optional<ConnectorPartitioningHandle> getUpdateLayout(ConnectorSession session, ConnectorTableHandle table) {
        return Optional.of(WriterRouting.BY_FILE);
    }

    @Override
    public ConnectorMergeTableHandle beginMerge(
            ConnectorSession session,
            ConnectorTableHandle table,
            Map<Integer, Collection<ColumnHandle>> updatedColumns,
            RetryMode retries) {
        ResolvedTable.Stored stored = nameResolver.writable(table);
        return beginWrite(
                stored.name(), stored.table(), TableOperation.CHANGE, Optional.of(((ScanHandle) table).asTarget()));
    }

    @Override
    public void finishMerge(
            ConnectorSession session,
            ConnectorMergeTableHandle handle,
            List<ConnectorTableHandle> sources,
            Collection<Slice> fragments,
            Collection<ComputedStatistics> statistics) {
        WriteHandle write = (WriteHandle) handle;
        // A DELETE has not read the files in which it removes every row.
        List<Subtree> unread = write.scan()
                .orElseThrow()
                .unread(write.table().current(), manifestTree)
                .map(ManifestEntry::tree)
                .toList();
        var dropped = new FileChanges(
                List.of(),
                DistinctCounts.NONE,
                manifestTree.files(unread).stream(_ -> true)
                        .map(ManifestEntry::ref)
                        .toList());
        committer.change(
                write.name(),
                write.table(),
                TableOperation.CHANGE,
                write.lease(),
                FileChanges.union(List.of(Fragments.decode(fragments), dropped)),
                ScannedRows.of(sinks.store(), write, scope.changeReads()));
    }

    @Override
    public Optional<ConnectorTableHandle> applyDelete(ConnectorSession session, ConnectorTableHandle table) {
        return ((ScanHandle) table).predicate().isAll() ? Optional.of(table) : Optional.empty();
    }

    @Override
    public OptionalLong executeDelete(ConnectorSession session, ConnectorTableHandle table) {
        ResolvedTable.Stored stored = nameResolver.writable(table);
        return OptionalLong.of(committer.truncate(stored.name(), stored.table()));
    }

    @Override
    public void truncateTable(ConnectorSession session, ConnectorTableHandle table) {
        executeDelete(session, table);
    }

    /** The only table procedure is OPTIMIZE, which rewrites a table's small files as fewer and larger ones, and leaves out deleted rows. */
    @Override
    public Optional<ConnectorTableExecuteHandle> getTableHandleForExecute(
            ConnectorSession session,
            ConnectorAccessControl access,
            ConnectorTableHandle table,
            String procedure,
            Map<String, Object> properties,
            RetryMode retries) {
        nameResolver.writable(table);
        return Optional.of(new OptimizeHandle((ScanHandle) table));
    }

    @Override
    public Map<String, Long> executeTableExecute(ConnectorSession session, ConnectorTableExecuteHandle handle) {
        ResolvedTable.Stored stored = nameResolver.writable(((OptimizeHandle) handle).table());
        // On a thread of their own the commits do not count as the statement's. They change no row, so none can leave
        // its outcome in doubt.
        var work = new FutureTask<>(() -> merger.optimize(stored.name(), stored.table()));
        scope.hold(() -> work.cancel(true));
        Thread.ofPlatform().daemon().name("optimize").start(work);
        LongWait.announce();
        try {
            return Futures.getUnchecked(work);
        } catch (UncheckedExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw e;
        }
    }

    private WriteHandle beginWrite(
            SchemaTableName name, Relation.Table table, TableOperation operation, Optional<ScanHandle> scan) {
        return new WriteHandle(
                name,
                table,
                definitions.handles(table.current().definition()),
                scope.openLease("writing to " + name),
                operation,
                scan);
    }
}
