package dev.weft.sql.trino.attach;

import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.cluster.ClusterNode;
import io.airlift.log.Logger;
import io.trino.connector.CatalogConnector;
import io.trino.connector.CatalogFactory;
import io.trino.connector.CatalogHandle;
import io.trino.execution.SqlTaskManager;
import io.trino.spi.catalog.CatalogProperties;
import io.trino.transaction.TransactionManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One node's connectors for attached catalogs. Each version of a catalog has its own, which is made when it is first needed, and holds
 * threads and memory. Whenever one is made, those that nothing uses any more are shut down.
 */
public final class AttachedConnectors {
    private static final Logger LOG = Logger.get(AttachedConnectors.class);

    /** A connector is asked for a moment before its transaction shows that it uses it. */
    private static final Duration KEPT_WHEN_SUPERSEDED = Duration.ofSeconds(5);

    /** A node cannot tell a catalog that was dropped from one that is rarely read. */
    private static final Duration KEPT_WHEN_IDLE = Duration.ofMinutes(10);

    private final ClusterNode node;
    private final CatalogFactory factory;
    private final Provider<SqlTaskManager> tasks;
    private final Provider<TransactionManager> transactions;
    private final Map<CatalogHandle, CatalogConnector> connectors = new ConcurrentHashMap<>();
    private final Map<CatalogHandle, Long> askedNanos = new HashMap<>();

    @Inject
    AttachedConnectors(
            ClusterNode node,
            CatalogFactory factory,
            Provider<SqlTaskManager> tasks,
            Provider<TransactionManager> transactions) {
        this.node = node;
        this.factory = factory;
        this.tasks = tasks;
        this.transactions = transactions;
    }

    Optional<CatalogConnector> find(CatalogHandle handle) {
        return Optional.ofNullable(connectors.get(handle.getRootCatalogHandle()));
    }

    CatalogConnector open(CatalogProperties properties) {
        CatalogHandle handle = CatalogHandle.createRootCatalogHandle(properties.name(), properties.version());
        if (noteAsked(handle)) {
            removeUnused(inUse()).forEach(AttachedConnectors::shutDown);
        }
        try {
            return connectors.computeIfAbsent(handle, _ -> factory.createCatalog(properties));
        } finally {
            // Making it may have taken long.
            noteAsked(handle);
        }
    }

    /** Returns whether it is the first time. */
    private synchronized boolean noteAsked(CatalogHandle handle) {
        return askedNanos.put(handle, System.nanoTime()) == null;
    }

    private record Use(Set<CatalogHandle> handles, long asOfNanos) {}

    private Use inUse() {
        Use use = new Use(new HashSet<>(), System.nanoTime());
        if (node.self().gateway()) {
            transactions
                    .get()
                    .getAllTransactionInfos()
                    .forEach(open -> use.handles().addAll(open.getRegisteredCatalogs()));
        }
        tasks.get().getAllTasks().stream()
                .filter(task -> !task.getTaskState().isDone())
                .forEach(task -> task.getCatalogs().ifPresent(use.handles()::addAll));
        return use;
    }

    private synchronized List<CatalogConnector> removeUnused(Use use) {
        Map<String, Long> latestByName = new HashMap<>();
        askedNanos.forEach(
                (handle, asked) -> latestByName.merge(handle.getCatalogName().toString(), asked, Math::max));
        List<CatalogConnector> removed = new ArrayList<>();
        Map.copyOf(askedNanos).forEach((handle, asked) -> {
            boolean superseded =
                    asked < latestByName.get(handle.getCatalogName().toString());
            if (!use.handles().contains(handle)
                    && use.asOfNanos() - asked > (superseded ? KEPT_WHEN_SUPERSEDED : KEPT_WHEN_IDLE).toNanos()) {
                askedNanos.remove(handle);
                Optional.ofNullable(connectors.remove(handle)).ifPresent(removed::add);
            }
        });
        return removed;
    }

    private static void shutDown(CatalogConnector connector) {
        try {
            connector.shutdown();
        } catch (RuntimeException e) {
            LOG.warn(e, "Cannot shut down the connector of %s", connector.getCatalogHandle());
        }
    }
}
