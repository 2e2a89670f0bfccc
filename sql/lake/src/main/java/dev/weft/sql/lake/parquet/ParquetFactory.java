package dev.weft.sql.lake.parquet;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.spi.Overlay;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.filesystem.cache.NoopSplitAffinityProvider;
import io.trino.filesystem.cache.SplitAffinityProvider;
import io.trino.plugin.hive.HiveConnectorFactory;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorContext;
import io.trino.spi.connector.ConnectorFactory;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorPageSinkProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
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
            "hive.recursive-directories",
            "true",
            "hive.storage-format",
            "PARQUET",
            "hive.parquet.time-zone",
            "UTC",
            "hive.metastore-stats-cache-ttl",
            "0s",
            "hive.per-transaction-file-status-cache.max-retained-size",
            "0B");

    @Override
    public String getName() {
        return "parquet";
    }

    @Override
    public Connector create(String catalog, Map<String, String> properties, ConnectorContext context) {
        Map<String, String> settings = new HashMap<>(SETTINGS);
        // The connector gives all timestamps one precision, and only the finest loses nothing.
        settings.put(
                "hive.timestamp-precision",
                properties.getOrDefault(PRECISION, "nanoseconds").toUpperCase(Locale.ROOT));
        var folder = new LakeFolder(Maps.filterKeys(properties, name -> !name.equals(PRECISION)));
        TrinoFileSystem committed = committedFiles(folder);
        Connector hive = HiveConnectorFactory.createConnector(
                catalog,
                settings,
                context,
                () -> binder -> binder.bind(SplitAffinityProvider.class).to(NoopSplitAffinityProvider.class),
                Optional.of(new ParquetMetastore(folder)),
                false,
                Optional.of(_ -> committed));
        return Overlay.of(Connector.class, hive, new Writing(hive, folder, new ConcurrentHashMap<>()));
    }

    /** What the Hive connector sees: only the files that belong to tables, and no way to change them. */
    private static TrinoFileSystem committedFiles(LakeFolder folder) {
        return Reflection.newProxy(TrinoFileSystem.class, (_, method, arguments) -> {
            if (method.getName().equals("listFiles")) {
                return TableFiles.iterate(folder, (Location) arguments[0]);
            }
            if (!READING.contains(method.getName())) {
                throw FolderWrites.cannotChange();
            }
            return Overlay.call(folder.files(), method, arguments);
        });
    }

    private record Writing(Connector hive, LakeFolder folder, Map<ConnectorTransactionHandle, FolderWrites> open)
            implements Connector {
        @Override
        public ConnectorMetadata getMetadata(ConnectorSession session, ConnectorTransactionHandle transaction) {
            return Overlay.of(
                    ConnectorMetadata.class,
                    hive.getMetadata(session, transaction),
                    open.computeIfAbsent(transaction, _ -> new FolderWrites(folder)));
        }

        @Override
        public ConnectorPageSinkProvider getPageSinkProvider() {
            return new FolderSink.Provider(folder);
        }

        @Override
        public void commit(ConnectorTransactionHandle transaction) {
            open.remove(transaction);
            hive.commit(transaction);
        }

        @Override
        public void rollback(ConnectorTransactionHandle transaction) {
            Optional<FolderWrites> writes = Optional.ofNullable(open.remove(transaction));
            hive.rollback(transaction);
            writes.ifPresent(FolderWrites::abandon);
        }

        @Override
        public void shutdown() {
            hive.shutdown();
            folder.close();
        }
    }
}
