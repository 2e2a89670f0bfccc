package dev.weft.server.node;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.NodeSettings;
import dev.weft.cluster.catalog.AgeKeeper;
import dev.weft.cluster.membership.Departure;
import dev.weft.cluster.membership.SqlReadiness;
import dev.weft.cluster.rpc.Address;
import dev.weft.executor.NodeMemory;
import dev.weft.server.cli.ByteSize;
import dev.weft.server.console.Console;
import dev.weft.server.monitor.Monitor;
import dev.weft.server.monitor.NodeMetrics;
import dev.weft.sql.io.backup.BackupExtension;
import dev.weft.sql.io.generate.Generators;
import dev.weft.sql.io.geo.GeoFunctions;
import dev.weft.sql.io.load.LoadExtension;
import dev.weft.sql.io.lost.LostFilesExtension;
import dev.weft.sql.io.unload.UnloadExtension;
import dev.weft.sql.models.files.ModelFiles;
import dev.weft.sql.models.input.FeedExtension;
import dev.weft.sql.models.matrix.MatrixExtension;
import dev.weft.sql.models.scoring.ScoreExtension;
import dev.weft.sql.models.statement.ModelExtension;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.AccessExtension;
import dev.weft.sql.tables.audit.AuditLog;
import dev.weft.sql.tables.catalog.CatalogQuota;
import dev.weft.sql.tables.catalog.EarlierViews;
import dev.weft.sql.tables.history.DroppedTables;
import dev.weft.sql.tables.history.HistoryKeeper;
import dev.weft.sql.tables.nodes.NodesExtension;
import dev.weft.sql.trino.EngineSettings;
import dev.weft.sql.trino.SqlEngine;
import dev.weft.sql.trino.attach.LakeClassLoader;
import dev.weft.sql.trino.guard.ListenerSettings;
import dev.weft.store.Store;
import dev.weft.store.node.StoreFolder;
import dev.weft.store.node.StoreNode;
import dev.weft.tensor.product.SegmentSums;
import dev.weft.training.job.CronRunner;
import dev.weft.training.job.ThirdCopyService;
import dev.weft.training.job.TrainingService;
import dev.weft.training.reshaping.ReshapingService;
import dev.weft.training.scoring.Scorers;
import io.airlift.log.Logger;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Everything that runs in one process, started from the bottom up and closed from the top down. */
final class Node implements AutoCloseable {
    private static final Logger LOG = Logger.get(Node.class);

    private final Deque<AutoCloseable> services = new ArrayDeque<>();
    private final ClusterNode cluster;

    private Node(NodeSettings settings, NodeResources resources, SecurityOptions securityOptions, Duration retention) {
        if (settings.describeANewNode()) {
            StoreNode.checkHasNoCopies(settings.directory());
        }
        FolderSync.run(settings.directory());
        StoreFolder files = own(StoreFolder.open(settings.directory(), retention));
        cluster = own(ClusterNode.start(settings, UnaryOperator.identity(), files::serve));
        SqlReadiness.expect(cluster.membership());
        MountGuard.of(settings.directory()).note();
        if (cluster.self().gateway()) {
            Upgrade.complete(cluster.catalog());
        }
        Store store = own(StoreNode.start(cluster, files));

        ListenerSettings listenerSettings = securityOptions.at(cluster.bindAddress());
        var audit = own(new AuditLog(cluster, settings.directory()));
        var access = new Access(cluster.catalog(), listenerSettings.passwords(), audit);
        List<Extension> extensions = new ArrayList<>();
        extensions.add(new AccessExtension(cluster.catalog(), access));
        extensions.add(new NodesExtension(
                cluster.catalog(),
                cluster.membership(),
                store,
                access,
                id -> SqlEngine.isServing(cluster.membership(), id)));
        if (cluster.self().computes()) {
            var kernel = CompletableFuture.supplyAsync(
                    () -> Optional.of(SegmentSums.source()), Thread.ofPlatform().daemon()::start);
            cluster.membership().publish(NodesExtension.KERNEL_REPORT, () -> kernel.getNow(Optional.empty()));
        }
        extensions.add(new DroppedTables(cluster.catalog(), store, access, retention));
        extensions.add(audit);
        extensions.add(new Generators());
        extensions.add(new GeoFunctions());
        extensions.add(own(new LoadExtension(store, access)));
        extensions.add(new UnloadExtension());
        var memory = new NodeMemory(resources.trainingBytes());
        var scorers = own(new Scorers(cluster, store, resources.threads(), resources.scoringBytes(), memory));
        var feed = new FeedExtension(cluster, store, access, scorers, settings.directory());
        extensions.add(feed);
        extensions.add(new ScoreExtension(scorers, store));
        var training = own(new TrainingService(
                cluster,
                store,
                feed.feeds(),
                feed.validator(),
                resources.threads(),
                memory,
                settings.directory().resolve("spill")));
        extensions.add(new ModelExtension(
                cluster, store, feed.feeds(), feed.validator(), feed.predictionCheck(), training, access));
        extensions.add(new ModelFiles(cluster, store, feed.feeds(), scorers, access, memory));
        extensions.add(new MatrixExtension());
        extensions.add(new Console());
        var views = own(new EarlierViews(cluster.catalog()));
        extensions.add(
                own(new BackupExtension(cluster, store, access, Upgrade.MIGRATION, views, LakeClassLoader::new)));
        extensions.add(new LostFilesExtension(cluster.catalog(), store, access));
        var monitor = new Monitor(cluster);
        extensions.add(monitor);
        // It comes last, since a view may use any of the others.
        extensions.add(views);
        SqlEngine engine = own(SqlEngine.start(
                cluster,
                store,
                access,
                EngineSettings.of(settings.directory(), listenerSettings, training::isComputing, retention),
                extensions));
        own(Departure.publish(cluster.membership(), () -> unfinishedWork(training, feed, engine)));
        own(new ThirdCopyService(cluster, store));
        own(new ReshapingService(cluster, store));
        scorers.limitBy(engine.cpuQuota());
        FullHeapExit.firstTry(engine::stopClients);
        own(SteadyHeap.start());
        own(DirectGarbage.start());
        if (cluster.self().gateway()) {
            own(AgeKeeper.start(cluster.catalog(), cluster.clock(), retention));
            own(HistoryKeeper.start(cluster, store, retention));
            own(new CronRunner(cluster, training, CatalogQuota::checked));
        }
        monitor.serving(
                new NodeMetrics(cluster, settings.directory(), resources.trainingBytes(), store, training, engine));
        services.push(monitor::stopping);
        training.warmUp();
    }

    /** Starts a node, and returns when it serves. If it cannot start, the process is expected to end. */
    static Node start(
            NodeSettings settings, NodeResources resources, SecurityOptions securityOptions, Duration retention) {
        LOG.info(
                "Starting with %d threads, %s of heap and %s for training",
                resources.threads(), new ByteSize(resources.heapBytes()), new ByteSize(resources.trainingBytes()));
        var node = new Node(settings, resources, securityOptions, retention);
        LOG.info(
                "Serving at %s after %d ms",
                node.address(), ManagementFactory.getRuntimeMXBean().getUptime());
        return node;
    }

    private static Optional<String> unfinishedWork(TrainingService training, FeedExtension feed, SqlEngine engine) {
        if (training.isComputing()) {
            return Optional.of("a job to leave it");
        }
        if (feed.holdsScannedRows()) {
            return Optional.of("the rows that it has sampled to be stored");
        }
        return engine.unfinishedWork();
    }

    Address address() {
        return cluster.self().address();
    }

    private <T extends AutoCloseable> T own(T service) {
        services.push(service);
        return service;
    }

    @Override
    public void close() {
        LOG.info("Stopping");
        for (AutoCloseable service : services) {
            try {
                service.close();
            } catch (Exception e) {
                LOG.warn(e, "%s did not stop cleanly", service.getClass().getSimpleName());
            }
        }
    }
}
