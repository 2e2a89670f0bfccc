package dev.weft.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Some writes wait to commit, and the other statements queue behind them for slots and for the engine's threads. */
final class NoMajorityTest {
    private static final Duration PROMISED = Duration.ofSeconds(40);
    private static final int WRITERS = 24;
    private static final List<String> LISTINGS = List.of(
            "SHOW CATALOGS",
            "SHOW SCHEMAS",
            "SHOW TABLES",
            "SELECT * FROM system.jdbc.tables",
            "SELECT * FROM information_schema.columns WHERE table_name = 't'");

    private final AtomicInteger successes = new AtomicInteger();

    @Test
    void manyWritesAndListingsAllFailWithinFortySeconds() {
        try (var cluster =
                        LocalCluster.of(3).gateways(3).threads(2).memory("1G").start();
                Sql sql = cluster.connect(0)) {
            sql.execute("CREATE TABLE t AS SELECT 1 AS n");
            List<CompletableFuture<Long>> failures = new ArrayList<>();
            for (int writer = 0; writer < WRITERS; writer++) {
                failures.add(repeatUntilItFails(cluster, "writer" + writer, "INSERT INTO t VALUES 1"));
            }
            Await.until("the writers are at work", () -> successes.get() > WRITERS);
            assertThat(failures).noneMatch(CompletableFuture::isDone);

            cluster.node(1).kill();
            cluster.node(2).kill();
            long lostNanos = System.nanoTime();
            for (int reader = 0; reader < 40; reader++) {
                failures.add(repeatUntilItFails(cluster, "reader", LISTINGS.get(reader % LISTINGS.size())));
            }

            assertThat(failures.stream().map(failure -> Duration.ofNanos(failure.join() - lostNanos)))
                    .allMatch(time -> time.compareTo(PROMISED) <= 0);
        }
    }

    /** The result is the moment of the failure. */
    private CompletableFuture<Long> repeatUntilItFails(LocalCluster cluster, String user, String statement) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (Sql sql = Sql.connect(cluster.jdbcUrl(0), user)) {
                        while (catchThrowable(() -> sql.run(statement)) == null) {
                            successes.incrementAndGet();
                        }
                        return System.nanoTime();
                    }
                },
                Thread.ofPlatform()::start);
    }
}
