package dev.weft.sql.io.backup;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.catalog.Migration;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.web.WebService;
import dev.weft.sql.tables.access.Access;
import dev.weft.store.Store;
import java.util.List;

/** Serves {@code weft backup} and {@code weft restore}. */
public final class BackupExtension implements Extension, AutoCloseable {
    private final List<OpenTransfers<?>> services;
    private final BackgroundLoop janitor;

    public BackupExtension(ClusterNode cluster, Store store, Access access, Migration migration) {
        services = List.of(
                new Backups(cluster.clusterId(), store, access), new Restores(cluster, store, access, migration));
        janitor = BackgroundLoop.start(
                "backup-janitor",
                () -> OpenTransfers.IDLE_MAX.dividedBy(4),
                () -> services.forEach(OpenTransfers::dropAbandoned));
    }

    @Override
    public List<WebService> webServices() {
        return List.copyOf(services);
    }

    @Override
    public void close() {
        janitor.close();
    }
}
