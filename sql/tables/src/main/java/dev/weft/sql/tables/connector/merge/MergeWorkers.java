package dev.weft.sql.tables.connector.merge;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.FileChanges.FileRows;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import dev.weft.sql.tables.connector.write.Sinks;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import io.airlift.log.Logger;
import io.trino.spi.connector.SchemaTableName;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** Has each step of a merge carried out by a node that holds its files. Only names and summaries pass the gateway. */
final class MergeWorkers implements AutoCloseable {
    private static final Logger LOG = Logger.get(MergeWorkers.class);
    private static final Endpoint<Order, FileChanges> REWRITE =
            new Endpoint<>("table.merge", Order.class, FileChanges.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final int CORES_PER_THREAD = 4;

    record Order(
            String schema,
            String name,
            Relation.Table table,
            Lease lease,
            List<FileRows> files,
            long rowBytes,
            FileOrigin origin) {}

    private final ClusterNode node;
    private final Store store;
    private final ExecutorService threads;

    MergeWorkers(ClusterNode node, Sinks sinks, Function<TableDefinition, List<WeftColumn>> columns) {
        this.node = node;
        this.store = sinks.store();
        this.threads = Executors.newFixedThreadPool(
                Math.clamp(
                        node.self().cores() / CORES_PER_THREAD,
                        1,
                        Heap.queryCores(node.self().cores())),
                Thread.ofPlatform().daemon().name("merge-", 0).factory());
        node.rpc().handle(REWRITE, order -> {
            var write = new WriteHandle(
                    new SchemaTableName(order.schema(), order.name()),
                    order.table(),
                    columns.apply(order.table().current().definition()),
                    order.lease(),
                    TableOperation.OPTIMIZE,
                    Optional.empty());
            try {
                return threads.submit(() -> sinks.rewrite(write, order.files(), order.rowBytes(), order.origin()))
                        .get();
            } catch (ExecutionException e) {
                throw RemoteFailure.of(Objects.requireNonNullElse(e.getCause(), e));
            }
        });
    }

    /** The nodes that can take a step now. */
    List<Member> available() {
        List<Member> up =
                node.membership().alive().stream().filter(Member::takesWork).toList();
        return node.membership().preferFitFor(Duty.QUERIES, up);
    }

    /** Returns once the step's files are stored, or its node has failed. */
    FileChanges run(SchemaTableName name, Relation.Table table, Lease lease, MergeStep step) {
        var order = new Order(
                name.getSchemaName(), name.getTableName(), table, lease, step.files(), step.rowBytes(), step.origin());
        return step.checked(send(order, workerFor(order.files().getLast().file())));
    }

    private FileChanges send(Order order, Member worker) {
        var answer = new CompletableFuture<FileChanges>();
        try {
            FanOut.run(
                    List.of(worker),
                    _ -> answer.complete(node.rpc().call(worker, REWRITE, order, TIMEOUT)),
                    () -> requireAlive(worker));
        } catch (ClusterException e) {
            if (!(e instanceof RemoteFailure)) {
                LOG.info(
                        "A step of merging %s.%s got no answer from %s",
                        order.schema(), order.name(), worker.address());
            }
            throw e;
        }
        return answer.join();
    }

    private void requireAlive(Member worker) {
        if (!node.membership().isAlive(worker.id())) {
            throw new ClusterException("The node at %s failed while it merged files".formatted(worker.address()));
        }
    }

    private Member workerFor(FileRef file) {
        List<Member> all = available();
        List<Member> holders =
                store.holders(file).stream().filter(all::contains).toList();
        List<Member> candidates = holders.isEmpty() ? all : holders;
        if (candidates.isEmpty()) {
            throw new ClusterException("No worker is up to merge files");
        }
        return candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
