package dev.weft.sql.io.backup;

import com.google.common.base.Suppliers;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.catalog.Migration;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.web.WebService;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.catalog.EarlierViews;
import dev.weft.store.Store;
import dev.weft.store.backup.Archive;
import dev.weft.store.backup.FolderTarget;
import dev.weft.store.backup.Movers;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Serves {@code weft backup}, {@code weft backups} and {@code weft restore} on a gateway, and moves their files on every node. */
public final class BackupExtension implements Extension, AutoCloseable {
    private static final String S3_TARGETS = "dev.weft.sql.lake.backup.S3Targets";

    private final ClusterNode cluster;
    private final Store store;
    private final Migration migration;
    private final EarlierViews views;
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("backup-", 0).factory());
    private final Movers movers;
    private final List<BackupJobs> services;
    private final BackgroundLoop janitor;

    /** @param lake makes the loader of the libraries for S3, when they are first needed */
    public BackupExtension(
            ClusterNode cluster,
            Store store,
            Access access,
            Migration migration,
            EarlierViews views,
            Supplier<ClassLoader> lake) {
        this.cluster = cluster;
        this.store = store;
        this.migration = migration;
        this.views = views;
        Supplier<Movers.Targets> s3 = Suppliers.memoize(() -> loadS3(lake.get()));
        movers = new Movers(
                cluster,
                store,
                address -> address.isS3() ? s3.get().open(address) : new FolderTarget(Path.of(address.location())),
                Thread::startVirtualThread,
                threads,
                new SecureRandom());
        services = List.of(
                new BackupJobs(BackupJobs.BACKUPS, access, this::run),
                new BackupJobs(BackupJobs.RESTORES, access, this::run));
        janitor = BackgroundLoop.start("backup-janitor", () -> BackupJobs.IDLE_MAX.dividedBy(4), this::tidy);
    }

    @Override
    public List<WebService> webServices() {
        return List.copyOf(services);
    }

    private String run(BackupJob job) throws IOException, InterruptedException {
        try (Archive archive = movers.open(job.order.address())) {
            var backups = new Backups(cluster.clusterId(), cluster.catalog(), store, movers, archive, job);
            return switch (job.order.action()) {
                case BackupOrder.Take take -> backups.take(take);
                case BackupOrder.ListDates _ -> backups.list();
                case BackupOrder.Check(String date) -> backups.check(date);
                case BackupOrder.Expire(int keep) -> backups.expire(keep);
                case BackupOrder.Restore restore ->
                    new Restores(cluster, store, movers, migration, views::bound, archive, job, Heap.BYTES)
                            .restore(restore);
                case BackupOrder.RestoreLost _ -> new LostFilesRestore(store, movers, archive, job).run();
            };
        }
    }

    private void tidy() {
        services.forEach(BackupJobs::tidy);
        if (cluster.catalog().isLeader()) {
            RestoreRules.discardAbandoned(cluster.catalog());
            RestoredFiles.discardAbandoned(cluster.catalog());
        }
    }

    private static Movers.Targets loadS3(ClassLoader lake) {
        try {
            return lake.loadClass(S3_TARGETS)
                    .asSubclass(Movers.Targets.class)
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException e) {
            throw new ClusterException("Backups on S3 need the folder lib/lake of the distribution", e);
        }
    }

    @Override
    public void close() {
        janitor.close();
        services.forEach(BackupJobs::breakOffAll);
        threads.shutdownNow();
    }
}
