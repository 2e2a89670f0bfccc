package dev.weft.sql.backup;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Loop;
import dev.weft.sql.access.Access;
import dev.weft.sql.extension.Extension;
import dev.weft.sql.extension.web.WebService;
import dev.weft.store.Store;
import java.util.List;

/** Serves {@code weft backup} and {@code weft restore}. */
public final class BackupExtension implements Extension, AutoCloseable {
    private final List<Transfers<?>> services;
    private final Loop janitor;

    public BackupExtension(ClusterNode cluster, Store store, Access access) {
        services = List.of(
                new Backups(cluster.clusterId(), store, access), new Restores(cluster.catalog(), store, access));
        janitor = Loop.start(
                "backup-janitor",
                () -> Transfers.IDLE_MAX.dividedBy(4),
                () -> services.forEach(Transfers::dropAbandoned));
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
