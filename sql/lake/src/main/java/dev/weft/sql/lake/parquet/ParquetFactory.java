package dev.weft.sql.lake.parquet;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import dev.weft.sql.lake.folder.Footers;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.lake.folder.SafeOperations;
import dev.weft.sql.spi.Overlay;
import dev.weft.sql.tables.attached.TablePointers;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.filesystem.TrinoFileSystemFactory;
import io.trino.filesystem.cache.NoopSplitAffinityProvider;
import io.trino.filesystem.cache.SplitAffinityProvider;
import io.trino.plugin.hive.HiveConnectorFactory;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorContext;
import io.trino.spi.connector.ConnectorFactory;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorPageSinkProvider;
import io.trino.spi.connector.ConnectorPageSourceProviderFactory;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplitManager;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.TableProcedureMetadata;
import io.trino.spi.procedure.Procedure;
import io.trino.spi.security.ConnectorIdentity;
import io.trino.spi.transaction.IsolationLevel;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Trino's Hive connector reads the folders. They are written by {@link FolderWrites}, since Hive's own writes need a metastore to commit to. */
public final class ParquetFactory implements ConnectorFactory {
    private static final String PRECISION = "timestamp_precision";
    private static final Set<String> READING = Set.of("newInputFile", "directoryExists", "toString");
    private static final Map<String, String> SETTINGS = Map.of(
            "bootstrap.quiet",
            "true",
            "hive.single-statement-writes",
            "true",
            "hive.recursive-directories",
            "true",
            "hive.storage-format",
            "PARQUET",
            "hive.parquet.time-zone",
            "UTC",
            // These two caches, of statistics and of listings, would save looking at a folder again. They must stay
            // off,
            // because other programs change a folder unannounced. See journal/attached-catalogs.md.
            "hive.metastore-stats-cache-ttl",
            "0s",
            "hive.per-transaction-file-status-cache.max-retained-size",
            "0B");

    private final TablePointers pointers;

    public ParquetFactory(TablePointers pointers) {
        this.pointers = pointers;
    }

    @Override
    public String getName() {
        return "parquet";
    }

    @Override
    public Connector create(String catalog, Map<String, String> properties, ConnectorContext context) {
        Map<String, String> settings = new HashMap<>(SETTINGS);
        settings.putAll(Footers.ANY_LENGTH);
        // The connector gives all timestamps one precision, and only the finest loses nothing.
        settings.put(
                "hive.timestamp-precision",
                properties.getOrDefault(PRECISION, "nanoseconds").toUpperCase(Locale.ROOT));
        var folder = new LakeFolder(Maps.filterKeys(properties, name -> !name.equals(PRECISION)));
        var listings = new Listings(new Manifests(folder, pointers));
        Connector hive = HiveConnectorFactory.createConnector(
                catalog,
                settings,
                context,
                () -> binder -> binder.bind(SplitAffinityProvider.class).to(NoopSplitAffinityProvider.class),
                Optional.of(new ParquetMetastore(folder, listings)),
                false,
                Optional.of(new ListedFiles(folder, listings)));
        return Overlay.of(Connector.class, hive, new OverFolder(hive, folder, listings, new ConcurrentHashMap<>()));
    }

    /** What the Hive connector sees: only the files that its statement was planned with, and no way to change them. */
    private record ListedFiles(LakeFolder folder, Listings listings) implements TrinoFileSystemFactory {
        @Override
        public TrinoFileSystem create(ConnectorIdentity identity) {
            return Reflection.newProxy(TrinoFileSystem.class, (_, method, arguments) -> {
                if (!READING.contains(method.getName())) {
                    throw FolderWrites.cannotChange();
                }
                return Overlay.call(folder.files(), method, arguments);
            });
        }

        @Override
        public TrinoFileSystem create(ConnectorSession session) {
            TrinoFileSystem reading = create(session.getIdentity());
            return Reflection.newProxy(
                    TrinoFileSystem.class,
                    (_, method, arguments) -> method.getName().equals("listFiles")
                            ? LakeFolder.iterate(listings.files(session.getQueryId(), (Location) arguments[0]))
                            : Overlay.call(reading, method, arguments));
        }
    }

    private record OpenTransaction(FolderWrites writes, Listings.OfTransaction listings) {}

    private record OverFolder(
            Connector hive, LakeFolder folder, Listings listings, Map<ConnectorTransactionHandle, OpenTransaction> open)
            implements Connector {
        @Override
        public ConnectorTransactionHandle beginTransaction(IsolationLevel level, boolean readOnly, boolean autoCommit) {
            ConnectorTransactionHandle transaction = hive.beginTransaction(level, readOnly, autoCommit);
            open.put(transaction, new OpenTransaction(new FolderWrites(listings.manifests()), listings.begin()));
            return transaction;
        }

        @Override
        public ConnectorMetadata getMetadata(ConnectorSession session, ConnectorTransactionHandle transaction) {
            ConnectorMetadata reads = hive.getMetadata(session, transaction);
            OpenTransaction state = stateOf(transaction);
            ConnectorMetadata all = Overlay.of(ConnectorMetadata.class, reads, state.writes());
            return SafeOperations.only(
                    FolderWrites.CHANGES,
                    Reflection.newProxy(
                            ConnectorMetadata.class,
                            (_, method, arguments) ->
                                    state.listings().call(() -> Overlay.call(all, method, arguments))));
        }

        @Override
        public ConnectorSplitManager getSplitManager() {
            return Reflection.newProxy(ConnectorSplitManager.class, (_, method, arguments) -> {
                if (!method.getName().equals("getSplits")) {
                    return Overlay.call(hive.getSplitManager(), method, arguments);
                }
                Listings.OfTransaction planned =
                        stateOf((ConnectorTransactionHandle) arguments[0]).listings();
                planned.serve(((ConnectorSession) arguments[1]).getQueryId());
                return UnreplacedReads.tagged(planned, (ConnectorSplitSource)
                        planned.call(() -> Overlay.call(hive.getSplitManager(), method, arguments)));
            });
        }

        @Override
        public ConnectorPageSourceProviderFactory getPageSourceProviderFactory() {
            return () -> UnreplacedReads.of(folder, new CheckedReads(folder, hive.getPageSourceProvider()));
        }

        @Override
        public ConnectorPageSinkProvider getPageSinkProvider() {
            return new FolderSink.Provider(folder);
        }

        @Override
        public Set<Procedure> getProcedures() {
            return Set.of();
        }

        @Override
        public Set<TableProcedureMetadata> getTableProcedures() {
            return Set.of();
        }

        @Override
        public void commit(ConnectorTransactionHandle transaction) {
            end(transaction);
            hive.commit(transaction);
        }

        @Override
        public void rollback(ConnectorTransactionHandle transaction) {
            Optional<OpenTransaction> ended = end(transaction);
            hive.rollback(transaction);
            ended.ifPresent(state -> state.writes().abandon());
        }

        private OpenTransaction stateOf(ConnectorTransactionHandle transaction) {
            return Objects.requireNonNull(open.get(transaction), "The statement has ended");
        }

        private Optional<OpenTransaction> end(ConnectorTransactionHandle transaction) {
            Optional<OpenTransaction> ended = Optional.ofNullable(open.remove(transaction));
            ended.ifPresent(state -> state.listings().end());
            return ended;
        }

        @Override
        public void shutdown() {
            hive.shutdown();
            folder.close();
        }
    }
}
