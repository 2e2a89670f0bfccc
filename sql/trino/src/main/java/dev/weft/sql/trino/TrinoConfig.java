package dev.weft.sql.trino;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.connector.WeftConnector;
import dev.weft.sql.trino.admission.Admission;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * Trino's configuration for one node. Its defaults suit a few large machines that do nothing else; ours are often the
 * opposite. What is off here can be turned on for a node with {@code -Dweft.trino.NAME=VALUE}.
 */
final class TrinoConfig {
    private final Map<String, String> properties = new TreeMap<>();

    private TrinoConfig() {}

    static Map<String, String> of(ClusterNode node, EngineSettings settings, long heapBytes) {
        Member self = node.self();
        TrinoConfig config = new TrinoConfig();
        config.identity(node, settings.scratch());
        config.properties.putAll(settings.listeners().prepare(node, settings.scratch()));
        config.threads(self.cores());
        config.memory(heapBytes, settings.scratch());
        config.failures();
        config.planning(self.computes());
        if (self.gateway()) {
            config.gateway(self.cores(), heapBytes);
        }
        config.properties.putAll(settings.overrides());
        return config.properties;
    }

    private void identity(ClusterNode node, Path scratch) {
        set("coordinator", node.self().gateway());
        set("node.environment", "weft");
        set("node.id", node.self().id());
        set("node.bind-ip", node.bindAddress().getHostAddress());
        set("node.internal-address", node.self().address().host());

        // These would log every HTTP request, and put stack traces into HTTP errors. Both help only in debugging, so
        // turn them on only for that. See journal/sql-engine.md.
        set("http-server.log.enabled", false);
        set("http.include-exception-in-response", false);
        set("internal-communication.shared-secret", node.secret().derive("trino " + node.clusterId()));
        // HTTP/2 would let Trino's requests between nodes share connections. There is no case for it, since tasks and
        // rows travel over our own calls. See journal/tasks-without-http.md.
        set("internal-communication.http2.enabled", false);
        // The folder of plugins must exist, but is never scanned.
        set("plugin.dir", scratch);
        set("catalog.management", "dynamic");
        set("sql.default-catalog", WeftConnector.NAME);
        set("sql.default-schema", Tables.DEFAULT_SCHEMA);
        set("sql.path", WeftConnector.NAME + "." + TableFunction.SCHEMA);
    }

    private void threads(int cores) {
        int concurrency = Math.min(Integer.highestOneBit(Heap.queryCores(cores)), 16);
        // The newer scheduler shares the cores more evenly among queries. It is off because it wakes a hundred times a
        // second even when it has nothing to do, and no case for turning it on is known. See journal/sql-engine.md.
        set("experimental.thread-per-driver-scheduler-enabled", false);
        set("task.max-worker-threads", Heap.queryThreads(cores));
        // A join spills one partition at a time, and with only one it does not spill at all.
        set("task.concurrency", Math.max(2, concurrency));
        set("task.max-writer-count", Math.min(concurrency, 8));
        set("task.task-notification-threads", 2 + cores / 4);
        set("exchange.client-threads", 2 + cores);
        // Threads are few, because each runnable one gets as much of a core as training does.
        set("http-server.threads.max", 12 + 4 * cores);
    }

    private void memory(long heapBytes, Path scratch) {
        long buffer = Math.clamp(heapBytes / 128, 4 << 20, 32 << 20);
        // On a small node, long-lived data must fit in two thirds of the heap, together with all that is not counted.
        // Each running query also holds pages that it has yet to count, and those do not shrink with the heap.
        setBytes("memory.heap-headroom-per-node", heapBytes * 45 / 100 + Math.min(heapBytes / 10, 64 << 20));
        setBytes("query.max-memory-per-node", heapBytes * 40 / 100);
        set("query.max-memory", "1PB");
        setBytes("sink.max-buffer-size", buffer);
        setBytes("sink.max-broadcast-buffer-size", 4 * buffer);
        setBytes("exchange.max-buffer-size", buffer);
        setBytes("exchange.max-response-size", buffer / 2);
        setBytes("driver.max-page-partitioning-buffer-size", buffer);
        setBytes("task.max-local-exchange-buffer-size", 2 * buffer);
        setBytes("max-memory-per-partition-writer", 4 * buffer);
        setBytes("join-max-broadcast-table-size", Math.min(heapBytes / 16, 100 << 20));
        set("spill-enabled", true);
        // Under a million rows, however wide, a join would have one partition, and so could not spill.
        set("optimizer.join-partitioned-build-min-row-count", 0);
        set("spiller-spill-path", scratch.resolve("spill"));
        // BoundedSpills decides how much of the disk may be used.
        set("spiller-max-used-space-threshold", 1.0);
        set("task.info.max-age", "1m");
        // Each new constant in a statement is a new class. Trino's caches of 10,000 would grow all night.
        set("compiler.expression-cache-size", 1000);
    }

    private void failures() {
        set("retry-policy", "QUERY");
        // TASK would repeat only the failed part of a query. It is not allowed because it spools every exchange to a
        // store, which every short query would pay for. It cannot be turned on without such a store. See
        // journal/sql-engine.md.
        set("retry-policy.allowed", "QUERY,NONE");
        set("retry-initial-delay", "200ms");
        set("retry-max-delay", "3s");
        set("query-retry-attempts", 5);
        // How long a task goes on when its gateway is there, but no longer asks after it.
        set("task.client.timeout", "1m");
    }

    private void planning(boolean computes) {
        // This rule would evaluate sum(CASE ...) for groups instead of rows. It gives wrong answers: it tests the
        // condition once for all equal values, and also sums the rows that fail it. Keep it off until Trino mends that.
        // See journal/bugs/row-of-sums-tested-its-conditions-once.md.
        set("optimizer.pre-aggregate-case-aggregations.enabled", false);
        set("node-scheduler.include-coordinator", computes);
        // InternalSessions gives clients a lower limit.
        set("query.max-hash-partition-count", 1000);
        set("query.max-writer-task-count", 1000);
        set("query.max-stage-count", 300);
        set("query.stage-count-warning-threshold", 300);
        // This would even out the writers' rows by sending them over the network. It is off so that each node writes
        // the rows that it has; try it for a source whose rows lie on a few nodes. journal/table-format.md says how
        // writes are spread.
        set("redistribute-writes", false);
    }

    private void gateway(int cores, long heapBytes) {
        set("catalog.store", "memory");
        // Pruning would have a gateway free the connectors of dropped catalogs on all nodes. Leave it off, since each
        // node shuts down its own unused connectors. See journal/attached-catalogs.md.
        set("catalog.prune.enabled", false);
        // Gzip makes results about four times smaller. It is off because a large one takes two to three times as long.
        // Turn it on
        // where clients' links carry less than about 50 Mbit/s. See journal/stopping-early.md.
        set("http-server.compression.enabled", false);
        set("query.max-history", 100);
        set("query.min-expire-age", "10s");
        set("query.max-planning-time", Admission.WAIT_MINUTES_MAX + 10 + "m");
        set("query.client.timeout", "2m");
        // Prepared statements travel in headers, compressed. Trino allows 2 MB, which a few hundred connections make a
        // heap.
        setBytes("http-server.max-request-header-size", Math.clamp(heapBytes / 8192, 64 << 10, 256 << 10));
        // A client may send so much on one connection before any of it has been read.
        set("http-server.http2.session-receive-window-size", "1MB");
        set("http-server.http2.stream-receive-window-size", "1MB");
        set("http-server.http2.max-concurrent-streams", 128);
        set("http-server.threads.max", 200 + 16 * cores);
    }

    private void set(String name, Object value) {
        properties.put(name, value.toString());
    }

    private void setBytes(String name, long bytes) {
        set(name, bytes + "B");
    }
}
