package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Statements that meet at one table, through different gateways. */
final class ConcurrentWritesTest {
    private static final int CLIENTS = 6;
    private static final int ROUNDS = 8;

    private final LocalCluster cluster = LocalCluster.shared();

    @Test
    void allAppendsSucceedAndAreSeenAtOnceEverywhere() throws Exception {
        try (Sql sql = cluster.connectToNewSchema("appends")) {
            sql.execute("CREATE TABLE log (client INTEGER, round INTEGER)");
            onEachClient(client -> {
                try (Sql writer = connect(client);
                        Sql reader = connect(client + 1)) {
                    for (int round = 1; round <= ROUNDS; round++) {
                        writer.execute("INSERT INTO appends.log VALUES (%d, %d)".formatted(client, round));
                        // Both scans see one snapshot, however many commits come between them.
                        assertThat(reader.rows(
                                        "SELECT count_if(client = %d), count(*) - (SELECT count(round) FROM appends.log) FROM appends.log"
                                                .formatted(client)))
                                .containsExactly(List.of((long) round, 0L));
                    }
                }
            });
            assertThat(sql.longValue("SELECT count(*) FROM log")).isEqualTo(CLIENTS * ROUNDS);
        }
    }

    @Test
    void appendsThatReadTheirOwnTableDoNotConflictEither() throws Exception {
        try (Sql sql = cluster.connectToNewSchema("lookers")) {
            sql.execute("CREATE TABLE log AS SELECT 0 AS n");
            onEachClient(client -> {
                try (Sql writer = connect(client)) {
                    for (int round = 0; round < 2; round++) {
                        writer.execute("INSERT INTO lookers.log SELECT max(n) + 1 FROM lookers.log WHERE n >= 0");
                    }
                }
            });
            assertThat(sql.longValue("SELECT count(*) FROM log")).isEqualTo(1 + 2 * CLIENTS);
        }
    }

    @Test
    void noUpdateIsLostAndARefusedOneChangesNothing() throws Exception {
        try (Sql sql = cluster.connectToNewSchema("updates")) {
            sql.execute("CREATE TABLE counter AS SELECT 0 AS n");
            AtomicLong acknowledged = new AtomicLong();
            onEachClient(client -> {
                try (Sql writer = connect(client)) {
                    for (int round = 0; round < ROUNDS; round++) {
                        try {
                            acknowledged.addAndGet(writer.execute("UPDATE updates.counter SET n = n + 1"));
                        } catch (Sql.Failure conflict) {
                            assertThat(conflict).hasMessageContaining("nothing was changed, try again");
                        }
                    }
                }
            });
            assertThat(sql.longValue("SELECT n FROM counter"))
                    .isEqualTo(acknowledged.get())
                    .isGreaterThanOrEqualTo(ROUNDS);
        }
    }

    @Test
    void mergesInsertEachKeyOnce() throws Exception {
        try (Sql sql = cluster.connectToNewSchema("merges")) {
            sql.execute("CREATE TABLE keys (k INTEGER)");
            onEachClient(client -> {
                try (Sql writer = connect(client)) {
                    for (int key = 0; key < ROUNDS / 2; key++) {
                        executeUnlessInConflict(writer, """
                                MERGE INTO merges.keys USING (VALUES %d) AS fresh (k) ON keys.k = fresh.k
                                WHEN NOT MATCHED THEN INSERT VALUES (fresh.k)""".formatted(key));
                    }
                }
            });
            assertThat(sql.longValue("SELECT count(*) FROM keys"))
                    .isPositive()
                    .isEqualTo(sql.longValue("SELECT count(DISTINCT k) FROM keys"));
        }
    }

    @Test
    void changesToDifferentRowsOfOneFileAllSucceed() throws Exception {
        try (Sql sql = cluster.connectToNewSchema("apart")) {
            sql.execute("CREATE TABLE t AS SELECT k, 0 AS n FROM UNNEST(sequence(0, %d)) t(k)".formatted(CLIENTS - 1));
            onEachClient(client -> {
                try (Sql writer = connect(client)) {
                    writer.execute("UPDATE apart.t SET n = n + 1 WHERE k %% %d = %d".formatted(CLIENTS, client));
                    writer.execute("""
                            MERGE INTO apart.t USING (VALUES %d, %d, %d) AS s (k) ON t.k = s.k
                            WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.k, 2)""".formatted(client, client + CLIENTS, client + 2 * CLIENTS));
                    writer.execute("DELETE FROM apart.t WHERE abs(k) = " + (client + CLIENTS));
                }
            });
            assertThat(sql.rows("SELECT count(*), count(DISTINCT k), min(n), max(n) FROM t"))
                    .containsExactly(List.of(2L * CLIENTS, 2L * CLIENTS, 2, 2));
        }
    }

    @Test
    void aConditionWithTryConflictsOnlyWithRowsThatItMatches() {
        updateRow5BesideChangesOfRow9("tried", "try(CAST(code AS bigint)) = 5");
    }

    @Test
    @KnownBug(value = "not-in-conflicts-with-any-change", failsWith = "changed or added matching rows")
    void soDoesOneWithNotIn() {
        updateRow5BesideChangesOfRow9("excluded", "id NOT IN (SELECT n FROM UNNEST(sequence(1, 9)) s(n) WHERE n <> 5)");
    }

    /** Repeats the update until it has surely overlapped a whole change of the other row. */
    private void updateRow5BesideChangesOfRow9(String schema, String condition) {
        try (Sql slow = cluster.connectToNewSchema(schema);
                Sql quick = connect(0)) {
            slow.execute(
                    "CREATE TABLE t AS SELECT id, CAST(id AS varchar) code, BIGINT '0' v FROM UNNEST(sequence(1, 9)) s(id)");
            for (long rivals = 0, work = 20_000_000; rivals < 5; work *= 2) {
                String update = "UPDATE t SET v = (SELECT max(n %% 7) FROM TABLE(sequence(1, %d)) s(n)) WHERE %s"
                        .formatted(work, condition);
                var updated = CompletableFuture.supplyAsync(() -> slow.execute(update), Thread::startVirtualThread);
                for (rivals = 0; !updated.isDone(); rivals++) {
                    quick.execute("UPDATE %s.t SET v = v + 1 WHERE id = 9".formatted(schema));
                }
                assertThat(updated.join()).isOne();
            }
        }
    }

    @Test
    void aChangeThatCountsItsOwnTableSeesEveryEarlierOne() throws Exception {
        try (Sql sql = cluster.connectToNewSchema("rota")) {
            sql.execute("CREATE TABLE t AS SELECT k, true AS on_call FROM UNNEST(sequence(0, %d)) t(k)"
                    .formatted(CLIENTS - 1));
            onEachClient(client -> {
                try (Sql writer = connect(client)) {
                    executeUnlessInConflict(
                            writer,
                            "UPDATE rota.t SET on_call = false WHERE k = %d AND (SELECT count(*) FROM rota.t WHERE on_call) = %d"
                                    .formatted(client, CLIENTS));
                }
            });
            assertThat(sql.longValue("SELECT count_if(NOT on_call) FROM t")).isOne();
        }
    }

    @Test
    void replacingATableWithItsOwnRowsLosesNoInsert() throws Exception {
        try (Sql sql = cluster.connectToNewSchema("rewrites")) {
            sql.execute("CREATE TABLE log AS SELECT 0 AS n");
            AtomicLong acknowledged = new AtomicLong(1);
            onEachClient(client -> {
                try (Sql writer = connect(client)) {
                    for (int round = 0; round < ROUNDS / 2; round++) {
                        if (client % 2 == 0) {
                            executeUnlessInConflict(
                                    writer, "CREATE OR REPLACE TABLE rewrites.log AS SELECT * FROM rewrites.log");
                        } else {
                            acknowledged.addAndGet(
                                    executeUnlessInConflict(writer, "INSERT INTO rewrites.log VALUES 1"));
                        }
                    }
                }
            });
            sql.execute("CREATE OR REPLACE TABLE log AS SELECT * FROM log");
            assertThat(sql.longValue("SELECT count(*) FROM log")).isEqualTo(acknowledged.get());
        }
    }

    /** Returns how many rows it wrote. */
    private static long executeUnlessInConflict(Sql sql, String statement) {
        try {
            return sql.execute(statement);
        } catch (Sql.Failure conflict) {
            assertThat(conflict).hasMessageContaining("meanwhile; nothing was changed");
            return 0;
        }
    }

    private Sql connect(int client) {
        return cluster.connect(client % cluster.gateways());
    }

    private static void onEachClient(IntConsumer work) throws Exception {
        try (ExecutorService clients = Executors.newFixedThreadPool(CLIENTS)) {
            for (Future<?> client : IntStream.range(0, CLIENTS)
                    .mapToObj(index -> clients.submit(() -> work.accept(index)))
                    .toList()) {
                client.get();
            }
        }
    }
}
