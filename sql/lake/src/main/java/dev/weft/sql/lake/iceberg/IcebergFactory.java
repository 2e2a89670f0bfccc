package dev.weft.sql.lake.iceberg;

import static com.google.inject.multibindings.MapBinder.newMapBinder;
import static com.google.inject.multibindings.OptionalBinder.newOptionalBinder;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.reflect.Reflection;
import com.google.inject.Module;
import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.io.load.parquet.ForeignParquet.Terms;
import dev.weft.sql.io.load.parquet.ReadFields;
import dev.weft.sql.lake.folder.CheckedValues;
import dev.weft.sql.lake.folder.FolderMetastore;
import dev.weft.sql.lake.folder.Footers;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.lake.folder.ReaderTerms;
import dev.weft.sql.lake.folder.RowGroups;
import dev.weft.sql.lake.folder.StorageSettings;
import dev.weft.sql.spi.Overlay;
import dev.weft.sql.tables.attached.TablePointers;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.filesystem.TrinoFileSystemFactory;
import io.trino.metastore.HiveMetastoreFactory;
import io.trino.metastore.RawHiveMetastoreFactory;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.plugin.iceberg.IcebergConnectorFactory;
import io.trino.plugin.iceberg.IcebergFileFormat;
import io.trino.plugin.iceberg.IcebergFileSystemFactory;
import io.trino.plugin.iceberg.IcebergSplit;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.plugin.iceberg.catalog.IcebergHiveMetastoreModule;
import io.trino.plugin.iceberg.catalog.IcebergTableOperationsProvider;
import io.trino.plugin.iceberg.catalog.TrinoCatalogFactory;
import io.trino.plugin.iceberg.catalog.hms.TrinoHiveCatalogFactory;
import io.trino.spi.PageIndexerFactory;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorContext;
import io.trino.spi.connector.ConnectorFactory;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.ConnectorPageSourceProviderFactory;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.TableProcedureMetadata;
import io.trino.spi.procedure.Procedure;
import io.trino.spi.transaction.IsolationLevel;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Trino's Iceberg connector, over a folder or over a catalog service. */
public final class IcebergFactory implements ConnectorFactory {
    private static final String TYPE = "iceberg.catalog.type";
    private static final Set<String> SERVICES = Set.of("rest", "hive_metastore", "glue");

    private final TablePointers pointers;

    public IcebergFactory(TablePointers pointers) {
        this.pointers = pointers;
    }

    @Override
    public String getName() {
        return "iceberg";
    }

    @Override
    public Connector create(String catalog, Map<String, String> properties, ConnectorContext engine) {
        ConnectorContext context = Overlay.of(ConnectorContext.class, engine, new PartitionsByBits(engine));
        // The cache would save reading a table's metadata again. It must stay off, because it goes by names, and
        // another
        // program's table that is dropped and made again in a folder repeats them. See journal/attached-catalogs.md.
        Map<String, String> settings =
                new HashMap<>(Map.of("iceberg.metadata-cache.enabled", "false", "bootstrap.quiet", "true"));
        // This encoding would make texts a little smaller. It is off because pyiceberg cannot read the files that say
        // which rows
        // are deleted if they have it. Turn it on once it can. See journal/iceberg-pointers.md.
        settings.put("parquet.writer.delta-length-byte-array-encoding-enabled", "false");
        if (properties.containsKey(TYPE)) {
            if (!SERVICES.contains(properties.get(TYPE).toLowerCase(Locale.ROOT))) {
                throw new TrinoException(
                        StandardErrorCode.INVALID_CATALOG_PROPERTY, TYPE + " must be rest, hive_metastore or glue");
            }
            StorageSettings.checkOnly(
                    properties, TYPE, "s3.", "iceberg.rest-catalog.", "hive.metastore.", StorageSettings.READ_ONLY);
            settings.putAll(StorageSettings.s3(properties));
            settings.putAll(properties);
            settings.remove(StorageSettings.READ_ONLY);
            // More threads would delete files side by side. They must stay off, because a
            // deletion must be made by the thread that knows whose files it may take. See
            // journal/bugs/catalog-service-deletes-foreign-files.md for whose those are.
            settings.put("iceberg.file-delete-threads", "0");
            var service = new ServedTables();
            Connector connector =
                    IcebergConnectorFactory.createConnector(catalog, settings, context, service, Optional.empty());
            return Overlay.of(Connector.class, connector, new OverService(connector, service));
        }
        var folder =
                new LakeFolder(Maps.filterKeys(properties, name -> !name.startsWith(IcebergMetastore.NAMED_VERSION)));
        var tables = new IcebergMetastore(folder, pointers, properties);
        // Unique locations would keep a new table out of an old one's folder. They must stay off, because other engines
        // find a table by its folder's name. See journal/iceberg-pointers.md.
        settings.put("iceberg.unique-table-location", "false");
        Connector connector = IcebergConnectorFactory.createConnector(
                catalog, settings, context, storage(folder, tables), Optional.of(new IcebergHiveMetastoreModule()));
        return Overlay.of(
                Connector.class, connector, new OverFolder(connector, folder, tables, new ConcurrentHashMap<>()));
    }

    private static Module storage(LakeFolder folder, IcebergMetastore tables) {
        TrinoFileSystem files = singleFiles(folder);
        return binder -> {
            binder.bind(IcebergMetastore.class).toInstance(tables);
            binder.bind(HiveMetastoreFactory.class)
                    .annotatedWith(RawHiveMetastoreFactory.class)
                    .toInstance(HiveMetastoreFactory.ofInstance(tables, false));
            binder.bind(TrinoCatalogFactory.class)
                    .to(TrinoHiveCatalogFactory.class)
                    .asEagerSingleton();
            binder.bind(IcebergTableOperationsProvider.class)
                    .to(FolderTableOperations.Provider.class)
                    .asEagerSingleton();
            newOptionalBinder(binder, IcebergFileSystemFactory.class)
                    .setBinding()
                    .toInstance((_, _) -> files);
            for (String scheme : List.of("file", "local", "s3", "s3a", "s3n")) {
                newMapBinder(binder, String.class, TrinoFileSystemFactory.class)
                        .addBinding(scheme)
                        .toInstance(_ -> files);
            }
        };
    }

    /** The connector may not touch whole folders. It would also refuse to make a table among what earlier ones have left. */
    private static TrinoFileSystem singleFiles(LakeFolder folder) {
        return Reflection.newProxy(TrinoFileSystem.class, (_, method, arguments) -> switch (method.getName()) {
            case "listFiles" ->
                FolderChanges.VACANT.isBound()
                        ? LakeFolder.iterate(List.of())
                        : Overlay.call(folder.files(), method, arguments);
            case "newInputFile", "newOutputFile", "deleteFile", "deleteFiles", "toString", "hashCode", "equals" ->
                Overlay.call(folder.files(), method, arguments);
            default -> throw FolderMetastore.unsupported();
        });
    }

    /** The rows of a file take their partition's value when they are read, so 0.0 and -0.0 must not share a file. */
    private record PartitionsByBits(ConnectorContext base) implements ConnectorContext {
        private static final Map<Type, Type> BITS =
                Map.of(DoubleType.DOUBLE, BigintType.BIGINT, RealType.REAL, IntegerType.INTEGER);

        @Override
        public PageIndexerFactory getPageIndexerFactory() {
            return types -> base.getPageIndexerFactory()
                    .createPageIndexer(types.stream()
                            .map(type -> BITS.getOrDefault(type, type))
                            .toList());
        }
    }

    private record OverService(Connector base, ServedTables service) implements Connector {
        @Override
        public ConnectorTransactionHandle beginTransaction(IsolationLevel level, boolean readOnly, boolean autoCommit) {
            return base.beginTransaction(level, readOnly, autoCommit);
        }

        @Override
        public ConnectorMetadata getMetadata(ConnectorSession session, ConnectorTransactionHandle transaction) {
            return PinnedSnapshots.over(
                    KeptForOthers.explained(service.guard(base.getMetadata(session, transaction))),
                    service::snapshotFiles);
        }

        @Override
        public ConnectorPageSourceProviderFactory getPageSourceProviderFactory() {
            return () ->
                    new ValueChecking(base.getPageSourceProviderFactory().createPageSourceProvider(), service::files);
        }

        @Override
        public void shutdown() {
            base.shutdown();
        }
    }

    private record OverFolder(
            Connector base,
            LakeFolder folder,
            IcebergMetastore tables,
            Map<ConnectorTransactionHandle, FolderChanges> open)
            implements Connector {
        @Override
        public ConnectorTransactionHandle beginTransaction(IsolationLevel level, boolean readOnly, boolean autoCommit) {
            ConnectorTransactionHandle transaction = base.beginTransaction(level, readOnly, autoCommit);
            open.put(transaction, new FolderChanges(folder, tables));
            return transaction;
        }

        @Override
        public ConnectorMetadata getMetadata(ConnectorSession session, ConnectorTransactionHandle transaction) {
            return PinnedSnapshots.over(
                    Objects.requireNonNull(open.get(transaction), "The statement has ended")
                            .guard(base.getMetadata(session, transaction)),
                    (_, name) -> new SnapshotFiles(tables.currentVersion(name), folder.files()));
        }

        @Override
        public void commit(ConnectorTransactionHandle transaction) {
            open.remove(transaction);
            base.commit(transaction);
        }

        @Override
        public void rollback(ConnectorTransactionHandle transaction) {
            Optional<FolderChanges> changes = Optional.ofNullable(open.remove(transaction));
            base.rollback(transaction);
            changes.ifPresent(FolderChanges::abandon);
        }

        @Override
        public ConnectorPageSourceProviderFactory getPageSourceProviderFactory() {
            return () -> new ValueChecking(
                    base.getPageSourceProviderFactory().createPageSourceProvider(), (_, _) -> folder.files());
        }

        @Override
        public Set<Procedure> getProcedures() {
            return Sets.filter(
                    base.getProcedures(), procedure -> FolderChanges.PROCEDURES.contains(procedure.getName()));
        }

        @Override
        public Set<TableProcedureMetadata> getTableProcedures() {
            return Sets.filter(
                    base.getTableProcedures(),
                    procedure -> FolderChanges.PROCEDURES.contains(
                            procedure.getName().toLowerCase(Locale.ROOT)));
        }

        @Override
        public void shutdown() {
            base.shutdown();
            folder.close();
        }
    }

    /** Checks what one scan of a table reads. */
    private record ValueChecking(
            ConnectorPageSourceProvider base,
            BiFunction<ConnectorSession, Optional<ConnectorTableCredentials>, TrinoFileSystem> files,
            DeleteFileCheck deletions)
            implements ConnectorPageSourceProvider {
        ValueChecking(
                ConnectorPageSourceProvider base,
                BiFunction<ConnectorSession, Optional<ConnectorTableCredentials>, TrinoFileSystem> files) {
            this(base, files, new DeleteFileCheck());
        }

        @Override
        public ConnectorPageSource createPageSource(
                ConnectorTransactionHandle transaction,
                ConnectorSession session,
                ConnectorSplit split,
                ConnectorTableHandle table,
                Optional<ConnectorTableCredentials> credentials,
                List<ColumnHandle> columns,
                DynamicFilter filter,
                MemoryContext memory) {
            if (!(split instanceof IcebergSplit file)) {
                return base.createPageSource(transaction, session, split, table, credentials, columns, filter, memory);
            }
            TrinoFileSystem storage = files.apply(session, credentials);
            Terms ofDeletions = file.deletes().stream()
                    .map(deletion -> deletions.check(storage, deletion))
                    .reduce(Terms.ANY, Terms::and);
            ForeignParquet.Skipping reader = start -> RowGroups.isSkipped(base.createPageSource(
                    transaction,
                    ReaderTerms.of(ReaderTerms.ONE_ROW.and(ofDeletions), session),
                    rowGroupAt(start, file),
                    table,
                    credentials,
                    columns,
                    filter,
                    memory));
            var filtered = ReadFields.byNumber(ReaderTerms.filtered(
                            IcebergColumnHandle.class, ((IcebergTableHandle) table).getUnenforcedPredicate(), filter)
                    .map(ValueChecking::pathOf)
                    .toList());
            ConnectorSession limited = ReaderTerms.of(
                    checkFile(storage, file, columns, filtered, reader).and(ofDeletions), session);
            ConnectorPageSource source =
                    base.createPageSource(transaction, limited, split, table, credentials, columns, filter, memory);
            return CheckedValues.of(
                    file.path(),
                    columns.stream()
                            .map(IcebergColumnHandle.class::cast)
                            .map(column -> new ColumnMetadata(column.getName(), column.getType()))
                            .toList(),
                    source);
        }

        @Override
        public long getMemoryUsage() {
            return base.getMemoryUsage();
        }

        private static Terms checkFile(
                TrinoFileSystem files,
                IcebergSplit part,
                List<ColumnHandle> columns,
                ReadFields<?> filtered,
                ForeignParquet.Skipping reader) {
            Stream<List<Integer>> selected =
                    columns.stream().map(IcebergColumnHandle.class::cast).map(ValueChecking::pathOf);
            // The connector also reads the columns by whose values rows were deleted.
            Stream<List<Integer>> compared = part.deletes().stream()
                    .flatMap(deletion -> deletion.equalityFieldIds().stream())
                    .map(List::of);
            List<List<Integer>> read = Stream.concat(selected, compared).toList();
            if (read.isEmpty()
                    || part.fileFormat() != IcebergFileFormat.PARQUET
                    || part.parquetFileDecryptionData().isPresent()) {
                return Terms.ANY;
            }
            var fields = ReadFields.byNumber(read);
            return Footers.with(
                    files,
                    Location.of(part.path()),
                    part.fileSize(),
                    file -> file.check(fields, filtered, part.start(), part.start() + part.length(), reader));
        }

        private static List<Integer> pathOf(IcebergColumnHandle column) {
            return Stream.concat(Stream.of(column.getBaseColumnIdentity().getId()), column.getPath().stream())
                    .toList();
        }

        private static IcebergSplit rowGroupAt(long start, IcebergSplit part) {
            return new IcebergSplit(
                    part.path(),
                    start,
                    1,
                    part.fileSize(),
                    part.fileRecordCount(),
                    part.fileFormat(),
                    part.specId(),
                    part.partitionValues(),
                    part.deletes(),
                    part.splitWeight(),
                    part.fileStatisticsDomain(),
                    part.affinityKey(),
                    part.dataSequenceNumber(),
                    part.fileFirstRowId(),
                    part.parquetFileDecryptionData());
        }
    }
}
