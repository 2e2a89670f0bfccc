package dev.weft.sql.trino.attach;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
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
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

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

    private final Function<CatalogProperties, CatalogConnector> factory;
    private final Supplier<Set<CatalogHandle>> inUse;
    private final LongSupplier nanoClock;
    private final Map<CatalogHandle, CatalogConnector> connectors = new ConcurrentHashMap<>();
    private final Map<CatalogHandle, Long> askedNanos = new HashMap<>();

    /** Those that are being looked up or made, which can take longer than any of the times above. */
    private final Multiset<CatalogHandle> opening = HashMultiset.create();

    @Inject
    AttachedConnectors(
            ClusterNode node,
            CatalogFactory factory,
            Provider<SqlTaskManager> tasks,
            Provider<TransactionManager> transactions) {
        this(factory::createCatalog, () -> inUse(node, tasks, transactions), System::nanoTime);
    }

    AttachedConnectors(
            Function<CatalogProperties, CatalogConnector> factory,
            Supplier<Set<CatalogHandle>> inUse,
            LongSupplier nanoClock) {
        this.factory = factory;
        this.inUse = inUse;
        this.nanoClock = nanoClock;
    }

    Optional<CatalogConnector> find(CatalogHandle handle) {
        return Optional.ofNullable(connectors.get(handle.getRootCatalogHandle()));
    }

    CatalogConnector open(CatalogProperties properties) {
        CatalogHandle handle = CatalogHandle.createRootCatalogHandle(properties.name(), properties.version());
        boolean isNew = beginOpening(handle);
        try {
            if (isNew) {
                removeUnused(new Use(nanoClock.getAsLong(), inUse.get())).forEach(AttachedConnectors::shutDown);
            }
            return connectors.computeIfAbsent(handle, _ -> factory.apply(properties));
        } finally {
            endOpening(handle);
        }
    }

    /** Returns whether it is the first time. */
    private synchronized boolean beginOpening(CatalogHandle handle) {
        opening.add(handle);
        return askedNanos.put(handle, nanoClock.getAsLong()) == null;
    }

    private synchronized void endOpening(CatalogHandle handle) {
        opening.remove(handle);
        askedNanos.put(handle, nanoClock.getAsLong());
    }

    private record Use(long asOfNanos, Set<CatalogHandle> handles) {}

    private static Set<CatalogHandle> inUse(
            ClusterNode node, Provider<SqlTaskManager> tasks, Provider<TransactionManager> transactions) {
        Set<CatalogHandle> handles = new HashSet<>();
        if (node.self().gateway()) {
            transactions.get().getAllTransactionInfos().forEach(open -> handles.addAll(open.getRegisteredCatalogs()));
        }
        tasks.get().getAllTasks().stream()
                .filter(task -> !task.getTaskState().isDone())
                .forEach(task -> task.getCatalogs().ifPresent(handles::addAll));
        return handles;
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
                    && !opening.contains(handle)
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
