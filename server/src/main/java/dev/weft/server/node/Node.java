package dev.weft.server.node;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.Settings;
import dev.weft.cluster.rpc.Address;
import dev.weft.server.cli.Size;
import dev.weft.server.console.Console;
import dev.weft.server.monitor.Monitor;
import dev.weft.server.monitor.Readings;
import dev.weft.sql.access.Access;
import dev.weft.sql.access.AccessExtension;
import dev.weft.sql.backup.BackupExtension;
import dev.weft.sql.engine.Engine;
import dev.weft.sql.engine.EngineSettings;
import dev.weft.sql.engine.guard.Exposure;
import dev.weft.sql.exchange.ModelFiles;
import dev.weft.sql.extension.Extension;
import dev.weft.sql.feed.FeedExtension;
import dev.weft.sql.generate.Generators;
import dev.weft.sql.load.Loading;
import dev.weft.sql.matrix.MatrixExtension;
import dev.weft.sql.model.ModelExtension;
import dev.weft.sql.operate.Operations;
import dev.weft.sql.score.ScoreExtension;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.trainer.job.Safekeeper;
import dev.weft.trainer.job.Scheduler;
import dev.weft.trainer.job.Training;
import dev.weft.trainer.score.Scorers;
import io.airlift.log.Logger;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Everything that runs in one process, started from the bottom up and closed from the top down. */
final class Node implements AutoCloseable {
    private static final Logger LOG = Logger.get(Node.class);

    private final Deque<AutoCloseable> services = new ArrayDeque<>();
    private final ClusterNode cluster;

    private Node(Settings settings, Resources resources, Protection protection) {
        cluster = own(ClusterNode.start(settings));
        Store store = own(StoreNode.start(cluster, settings.directory()));

        Exposure exposure = protection.at(cluster.bindAddress());
        var access = new Access(cluster.catalog(), exposure.passwords());
        List<Extension> extensions = new ArrayList<>();
        extensions.add(new AccessExtension(cluster.catalog(), access));
        extensions.add(new Operations(cluster.membership(), store, access));
        extensions.add(new Generators());
        extensions.add(own(new Loading(store, access)));
        var scorers = own(new Scorers(cluster, store, resources.threads(), resources.scoringBytes()));
        var feed = new FeedExtension(cluster, store, scorers, settings.directory());
        extensions.add(feed);
        extensions.add(new ScoreExtension(scorers));
        var training = own(new Training(
                cluster,
                store,
                feed.feeds(),
                feed.validator(),
                resources.threads(),
                resources.trainingBytes(),
                settings.directory().resolve("spill")));
        extensions.add(new ModelExtension(cluster, store, feed.feeds(), training, access));
        extensions.add(new ModelFiles(cluster, store, feed.feeds(), access));
        extensions.add(new MatrixExtension());
        extensions.add(new Console());
        extensions.add(own(new BackupExtension(cluster, store, access)));
        var monitor = new Monitor(cluster);
        extensions.add(monitor);
        Engine engine = own(Engine.start(
                cluster,
                store,
                access,
                EngineSettings.of(settings.directory(), exposure, training::isComputing),
                extensions));
        own(new Safekeeper(cluster, store));
        scorers.rationBy(engine.ration());
        if (cluster.self().gateway()) {
            own(new Scheduler(cluster.catalog(), training));
        }
        monitor.serving(
                new Readings(cluster, settings.directory(), resources.trainingBytes(), store, training, engine));
        services.push(monitor::stopping);
    }

    /** Returns when the node serves. If it cannot, the process is expected to end. */
    static Node start(Settings settings, Resources resources, Protection protection) {
        LOG.info(
                "Starting with %d threads, %s of heap and %s for training",
                resources.threads(), new Size(resources.heapBytes()), new Size(resources.trainingBytes()));
        var node = new Node(settings, resources, protection);
        LOG.info(
                "Serving at %s after %d ms",
                node.address(), ManagementFactory.getRuntimeMXBean().getUptime());
        return node;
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
