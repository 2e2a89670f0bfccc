package dev.weft.cluster;

import static dev.weft.cluster.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Clients on every gateway raise a counter while gateways are cut off, restarted and made to forget. No read may be
 * behind an acknowledged value, and no value may be won twice. For a longer run set chaos.faults and chaos.seed.
 */
@Execution(ExecutionMode.CONCURRENT)
final class GatewayChaosTest {
    /** Fills the log, so that its start is dropped and gateways must catch up from images. */
    private static final String PADDING = "x".repeat(30_000);

    private final AtomicInteger acknowledged = new AtomicInteger();
    private final Map<Integer, String> winners = new ConcurrentHashMap<>();
    private final Random random = new Random(Long.getLong("chaos.seed", 1));
    private volatile boolean done;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void theCounterNeverGoesBackOrForks(int gateways, @TempDir Path root) throws Exception {
        int[] all = IntStream.range(0, gateways).toArray();
        try (TestCluster cluster = new TestCluster(root, gateways, 0);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            cluster.stop(all);
            for (int node : all) {
                cluster.backUp(node);
            }
            cluster.start(all);
            List<Future<?>> clients = new ArrayList<>();
            IntStream.of(all).forEach(node -> clients.add(threads.submit(() -> runClient(cluster, node))));
            try {
                for (int fault = 0; fault < Integer.getInteger("chaos.faults", 6); fault++) {
                    strike(cluster, all);
                }
            } finally {
                done = true;
                for (Future<?> client : clients) {
                    client.get();
                }
            }
        }
    }

    private void strike(TestCluster cluster, int[] all) throws IOException {
        int victim = random.nextBoolean() ? cluster.awaitLeaderAmong(all) : random.nextInt(all.length);
        int other = (victim + 1 + random.nextInt(all.length - 1)) % all.length;
        switch (random.nextInt(4)) {
            case 0 -> cluster.isolate(victim);
            case 1 -> cluster.block((from, _) -> from == victim);
            case 2 -> cluster.isolate(other);
            default -> {}
        }
        awaitProgress();
        int[] stopped = random.nextInt(4) == 0 ? all : new int[] {victim};
        cluster.stop(stopped);
        switch (random.nextInt(3)) {
            case 0 -> cluster.wipe(victim);
            case 1 -> cluster.restore(victim);
            default -> {}
        }
        cluster.launch(stopped);
        cluster.heal();
        IntStream.of(all).forEach(cluster::node);
        awaitProgress();
    }

    private void awaitProgress() {
        int target = acknowledged.get() + 20;
        await("the counter to rise", () -> acknowledged.get() >= target);
    }

    private void runClient(TestCluster cluster, int node) {
        while (!done) {
            Optional<ClusterNode> running = cluster.nodeIfStarted(node);
            try {
                running.ifPresent(gateway -> raise(gateway.catalog()));
            } catch (CatalogUnavailable _) {
                // Faults may cost time, so the client just tries again.
            }
            LockSupport.parkNanos(1_000_000);
        }
    }

    private void raise(Catalog catalog) {
        int floor = acknowledged.get();
        Snapshot snapshot = catalog.snapshot();
        int value = snapshot.get("counter", Integer.class).orElse(0);
        assertThat(value).as("a read after an acknowledgement").isGreaterThanOrEqualTo(floor);
        acknowledged.accumulateAndGet(value, Math::max);
        Transaction raise = Transaction.on(snapshot)
                .requireUnchanged("counter")
                .put("counter", value + 1)
                .put("padding", PADDING)
                .build();
        if (catalog.commit(raise).committed()) {
            assertThat(winners.put(value + 1, raise.requestId()))
                    .as("an earlier winner of %d", value + 1)
                    .isNull();
            acknowledged.accumulateAndGet(value + 1, Math::max);
        }
    }
}
