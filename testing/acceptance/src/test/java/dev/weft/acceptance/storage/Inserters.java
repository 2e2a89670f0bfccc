package dev.weft.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;

/** One client on each gateway, which inserts numbered batches without ever resending one, and notes what is acknowledged. */
final class Inserters implements AutoCloseable {
    private static final long ROWS_PER_BATCH = 3;
    private static final Duration THINKING_TIME = Duration.ofMillis(200);

    private final LocalCluster cluster;
    private final String table;
    private final AtomicLong sent = new AtomicLong();
    private final Set<Long> acknowledged = ConcurrentHashMap.newKeySet();
    private final AtomicLongArray lastAcknowledgedByGateway;
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean closed;

    Inserters(LocalCluster cluster, String table) {
        this.cluster = cluster;
        this.table = table;
        this.lastAcknowledgedByGateway = new AtomicLongArray(cluster.gateways());
        try (Sql sql = cluster.connect()) {
            sql.execute("CREATE TABLE " + table + " (batch BIGINT, part INTEGER)");
        }
        for (int index = 0; index < cluster.gateways(); index++) {
            int gateway = index;
            threads.add(Thread.ofPlatform().daemon().start(() -> insertThrough(gateway)));
        }
    }

    /** Waits until every running gateway has acknowledged an INSERT sent after this call. */
    void awaitProgress() {
        long before = sent.get();
        for (int index = 0; index < cluster.gateways(); index++) {
            int gateway = index;
            if (cluster.node(gateway).isRunning()) {
                Await.until(
                        "gateway " + gateway + " takes an INSERT",
                        () -> lastAcknowledgedByGateway.get(gateway) > before);
            }
        }
    }

    /** An INSERT whose answer was lost may be there or not, but only whole, and only once. */
    void checkTable() {
        Set<Long> owed = Set.copyOf(acknowledged);
        try (Sql sql = cluster.connect()) {
            List<List<Object>> batches =
                    sql.rows("SELECT batch, count(*), count(DISTINCT part) FROM " + table + " GROUP BY batch");
            assertThat(batches)
                    .allSatisfy(batch -> assertThat(batch.subList(1, 3)).containsOnly(ROWS_PER_BATCH));
            assertThat(batches.stream().map(batch -> (Long) batch.getFirst()))
                    .containsAll(owed)
                    .allMatch(batch -> batch <= sent.get());
        }
    }

    private void insertThrough(int gateway) {
        while (!closed) {
            if (cluster.node(gateway).isRunning()) {
                long batch = sent.incrementAndGet();
                try (Sql sql = cluster.connect(gateway)) {
                    sql.execute("INSERT INTO %s VALUES (%2$d, 1), (%2$d, 2), (%2$d, 3)".formatted(table, batch));
                    acknowledged.add(batch);
                    lastAcknowledgedByGateway.set(gateway, batch);
                } catch (Sql.Failure _) {
                    // Not acknowledged, so nothing is owed.
                }
            }
            LockSupport.parkNanos(THINKING_TIME.toNanos());
        }
    }

    @Override
    public void close() {
        closed = true;
        Await.until("the clients stop", () -> threads.stream().noneMatch(Thread::isAlive));
    }
}
