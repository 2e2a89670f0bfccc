package dev.weft.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * Every acknowledged INSERT is there exactly once, whatever befalls the nodes while clients go on inserting. A node takes
 * long to start, so by default only some are victims; with {@code -Ddurability.everyNode} each is in turn. That gains
 * coverage, at a price in time that was not recorded, so use it after a change to how writes are stored. No journal
 * entry covers it; the nearest is journal/testing.md.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class DurabilityTest {
    private static final boolean EVERY_NODE = Boolean.getBoolean("durability.everyNode");
    private static final int WORKER = 3;

    private static LocalCluster cluster;
    private static Disks disks;
    private static Inserters inserters;

    @BeforeAll
    static void start() {
        // The retention of users, so that the pages and files of history must outlast these faults too.
        cluster = LocalCluster.of(4).options("--retention", "1d").start();
        disks = new Disks(cluster);
        try (Sql sql = cluster.connect()) {
            // Buckets reach every node, so that whichever disk is lost has something to lose.
            sql.execute("CREATE TABLE spread WITH (bucketed_by = ARRAY['n'], bucket_count = 32)"
                    + " AS SELECT n FROM UNNEST(sequence(1, 1000)) t(n)");
        }
        inserters = new Inserters(cluster, "batches");
        inserters.awaitProgress();
    }

    @AfterAll
    static void stop() {
        try (LocalCluster _ = cluster) {
            inserters.close();
        }
    }

    @AfterEach
    void check() {
        inserters.awaitProgress();
        inserters.checkTable();
        try (Sql sql = cluster.connect()) {
            assertThat(sql.longValue("SELECT sum(n) FROM spread")).isEqualTo(500_500);
        }
    }

    @Test
    @Order(1)
    void aNodeIsKilled() {
        for (LocalNode victim : EVERY_NODE ? cluster.nodes() : List.of(cluster.node(WORKER), leader())) {
            victim.kill();
            check();
            cluster.startAll();
        }
    }

    @Test
    @Order(2)
    void aDiskIsLost() {
        for (LocalNode victim : EVERY_NODE ? cluster.nodes() : List.of(leader())) {
            List<String> spread = disks.filesOf("spread");
            assertThat(spread).anyMatch(file -> Files.exists(Disks.copy(victim, file)));
            victim.wipe();
            check();
            cluster.startAll();
            disks.awaitCopies(spread, Disks.COPIES);
            awaitNoMissingCopies();
        }
    }

    @Test
    @Order(3)
    void allNodesAreKilledAtOnce() {
        cluster.killAll();
        cluster.startAll();
    }

    @Test
    @Order(4)
    void aNewNodeTakesOverFromOneThatDrains() {
        List<String> spread = disks.filesOf("spread");
        LocalNode leaver = cluster.node(WORKER);
        assertThat(spread).anyMatch(file -> Files.exists(Disks.copy(leaver, file)));
        cluster.addNodes(1);

        cluster.weft("drain", "127.0.0.1:" + leaver.port()).orThrow();
        leaver.wipe();
        assertThat(spread)
                .allMatch(file -> disks.holders(file).size() >= Disks.COPIES)
                .anyMatch(file -> Files.exists(Disks.copy(cluster.node(WORKER + 1), file)));
    }

    private static void awaitNoMissingCopies() {
        try (Sql sql = cluster.connect()) {
            Await.until(
                    "no copy is missing",
                    () -> sql.longValue("SELECT sum(missing_copies) FROM weft.system.nodes") == 0);
        }
    }

    private static LocalNode leader() {
        try (Sql sql = cluster.connect()) {
            String address = Await.value(
                    "a gateway leads", () -> (String) sql.value("SELECT address FROM weft.system.nodes WHERE leader"));
            return cluster.nodes().stream()
                    .filter(node -> address.endsWith(":" + node.port()))
                    .findAny()
                    .orElseThrow();
        }
    }
}
