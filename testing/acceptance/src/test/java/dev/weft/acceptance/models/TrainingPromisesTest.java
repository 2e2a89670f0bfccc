package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.awaitJob;
import static dev.weft.acceptance.models.Models.digest;
import static dev.weft.acceptance.models.Models.number;
import static dev.weft.acceptance.models.Models.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The weights depend on the definition and the data alone: not on the cluster, nor on what befalls it. */
final class TrainingPromisesTest {
    private static final int NODES = 8;
    private static final long NODE_MEGABYTES = 1792;
    private static final int ITERATIONS = 40;

    private static LocalCluster cluster;
    private static Sql sql;
    private static Bits reference;

    private record Bits(Object fingerprint, Object weights, Object losses) {
        static Bits of(Sql sql, String model) {
            return new Bits(
                    sql.value("SELECT max_by(fingerprint, version) FROM %s.versions".formatted(model)),
                    digest(sql, model),
                    sql.value("SELECT to_hex(checksum((iteration, loss))) FROM %s.history".formatted(model)));
        }
    }

    @BeforeAll
    static void trainOnOneNode() {
        cluster = LocalCluster.of(NODES).memory(NODE_MEGABYTES + "M").threads(1).start();
        sql = cluster.connect(0);
        makeSource(sql);
        create(sql, "reference", "geometry = 'nodes = 1'");
        sql.run("TRAIN MODEL reference TO VERSION " + ITERATIONS);
        reference = Bits.of(sql, "reference");
    }

    @AfterAll
    static void stop() {
        sql.close();
        cluster.close();
    }

    private static void makeSource(Sql sql) {
        sql.execute("""
                CREATE TABLE readings AS
                SELECT i % 997 AS sensor, 1e0 / i AS level, (i * i) % 101 AS load FROM UNNEST(sequence(1, 9000)) t(i)""");
    }

    /** Standardised inputs, an average of doubles, dropout, Adam, and widths that no block size divides. */
    private static void create(Sql sql, String model, String options) {
        sql.execute("""
                CREATE OR REPLACE MODEL %s WITH (
                    label = 'kind', hidden = ARRAY[211, 157, 97], dropout = 0.1, batch_size = 96, seed = 5, %s)
                AS SELECT avg(level) AS level, max(load) AS load, CAST(sensor %% 7 AS VARCHAR) AS site, sensor %% 3 AS kind
                FROM readings GROUP BY sensor""".formatted(model, options));
    }

    @ParameterizedTest
    @CsvSource({"2, pipeline, 1", "3, grid, 7", "3, data, 40", "8, pipeline, 3", "8, grid, 16"})
    void anyLayoutAndCommitIntervalInTwoRuns(int nodes, String layout, int commitEvery) {
        create(sql, "spread", "geometry = 'block = 32, micro_batch = 32, layout = %s'".formatted(layout));
        String options = " WITH (nodes = %d, commit_every = %d)".formatted(nodes, commitEvery);
        sql.run("TRAIN MODEL spread FOR 13 ITERATIONS" + options);
        String analysis = (String)
                sql.value("EXPLAIN ANALYZE (FORMAT JSON) TRAIN MODEL spread TO VERSION " + ITERATIONS + options);

        assertThat(Bits.of(sql, "spread")).isEqualTo(reference);
        assertThat(sql.longValue("""
                SELECT count_if(CAST(json_extract(node, '$.profile.flops') AS DOUBLE) > 0)
                FROM UNNEST(CAST(json_extract('%s', '$.profiles') AS ARRAY(JSON))) t(node)""".formatted(analysis.replace("'", "''"))))
                .as("nodes that multiplied")
                .isEqualTo(nodes);
    }

    @Test
    void anotherClusterWithFourThreadsAndNarrowerVectors() {
        try (LocalCluster other = LocalCluster.of(2)
                        .gateways(1)
                        .threads(4)
                        .javaOptions("-XX:+IgnoreUnrecognizedVMOptions -XX:UseAVX=2")
                        .start();
                Sql client = other.connect(0)) {
            makeSource(client);
            create(client, "elsewhere", "geometry = 'nodes = 2'");
            client.run("TRAIN MODEL elsewhere TO VERSION " + ITERATIONS);
            assertThat(Bits.of(client, "elsewhere")).isEqualTo(reference);
        }
    }

    private int leader() {
        return indexOf(sql.value("SELECT address FROM system.nodes WHERE leader"));
    }

    @Test
    void aSearchAndAWideningUnderKills() {
        String search =
                "TRAIN MODEL %s FOR 200 ITERATIONS SEARCH (batch_size = ARRAY[50, 96], hidden = ARRAY[ARRAY[40], ARRAY[60]]) WITH (wait = %s)";
        String trials =
                "SELECT trial, state, holdout_loss, fingerprint FROM system.trials WHERE model = '%s' ORDER BY trial";
        int leader = leader();
        try (Sql client = cluster.connect((leader + 1) % cluster.gateways())) {
            create(client, "shaken", "holdout = 0.2");
            client.run(search.formatted("shaken", false));
            Await.until(
                    "a trial to run",
                    () -> client.longValue("SELECT count(*) FROM system.trials WHERE state <> 'waiting'") > 0);
            cluster.node(leader).kill();
            awaitJob(client, "shaken", "over", job -> job.get("ended_at") != null);
            heal();
            client.execute("ALTER MODEL shaken SET (hidden = ARRAY[300])");
            cluster.node(5).kill();
            client.run("TRAIN MODEL shaken FOR 10 ITERATIONS");

            create(client, "calm", "holdout = 0.2");
            client.run(search.formatted("calm", true));
            client.execute("ALTER MODEL calm SET (hidden = ARRAY[300])");
            client.run("TRAIN MODEL calm FOR 10 ITERATIONS");
            assertThat(client.rows(trials.formatted("shaken"))).isEqualTo(client.rows(trials.formatted("calm")));
            assertThat(Bits.of(client, "shaken")).isEqualTo(Bits.of(client, "calm"));
        } finally {
            heal();
        }
    }

    @Test
    void aSearchThatIsStoppedBesideADeadNodeKeepsItsBestTrial() {
        try {
            create(sql, "halted", "holdout = 0.2, geometry = 'block = 32', validate_every = 10, patience = 100000");
            sql.run("TRAIN MODEL halted FOR INTERVAL '1' HOUR SEARCH WITH (trials = 1, nodes = 8, wait = false)");
            String best = "SELECT fingerprint FROM system.trials WHERE model = 'halted'";
            Await.until("the trial to be scored", () -> sql.value(best) != null);
            cluster.node(5).kill();
            sql.run("STOP TRAINING halted");
            assertThat(sql.column("SELECT fingerprint FROM halted.versions")).containsExactly(sql.value(best));
        } finally {
            heal();
        }
    }

    @Test
    void aWorkerKilledAnotherPausedAndTheLeaderKilled() {
        int leader = leader();
        try (Sql client = cluster.connect((leader + 1) % cluster.gateways())) {
            create(client, "battered", "geometry = 'block = 32', keep_versions = 1000");
            client.run(
                    "TRAIN MODEL battered FOR 1000000000 ITERATIONS WITH (nodes = 8, commit_every = 10, wait = false)");
            awaitCommitBy(client, NODES);
            cluster.node(7).kill();
            awaitCommitBy(client, NODES - 1);
            cluster.node(4).pause();
            awaitCommitBy(client, NODES - 2);
            cluster.node(4).resume();
            long attempt = number(Models.latestJob(client, "battered"), "attempt");
            cluster.node(leader).kill();
            awaitJob(client, "battered", "taken over", job -> number(job, "attempt") > attempt);
            cluster.startAll();
            awaitCommitBy(client, NODES);
            long version = number(row(client, "STOP TRAINING battered"), "version");

            create(client, "unharmed", "geometry = 'nodes = 1'");
            client.run("TRAIN MODEL unharmed TO VERSION " + version);
            assertThat(Bits.of(client, "battered")).isEqualTo(Bits.of(client, "unharmed"));
            assertThat(client.rows("""
                    SELECT count_if(version %% 10 <> 0 AND version <> %d), min(min_copies), max(gap)
                    FROM (SELECT *, version - lag(version) OVER (ORDER BY version) AS gap FROM battered.versions)""".formatted(version))).containsExactly(List.of(0L, 2L, 10L));
        } finally {
            heal();
        }
    }

    private static void awaitCommitBy(Sql client, int nodes) {
        long seen = number(
                awaitJob(client, "battered", "on " + nodes + " nodes", job -> number(job, "nodes") == nodes),
                "iteration");
        awaitJob(client, "battered", "committing", job -> number(job, "committed_version") > seen);
    }

    /** Each attempt divides the keys among other nodes, and takes over runs that the nodes of earlier attempts wrote. */
    @Test
    void vectorsOutliveKillsAPauseAndTheLossOfTwoCopies() throws IOException {
        String create = """
            CREATE OR REPLACE MODEL %s WITH (
                label = 'kind', embed = ARRAY['customer', 'goods'], embedding_size = 5, hidden = ARRAY[37], batch_size = 200, seed = 5)
            AS SELECT CAST(pow(1e6, i * 7919 %% 10007 / 10007e0) AS BIGINT) AS customer, ARRAY[i %% 3, i %% 4001] AS goods, i %% 3 AS kind
               FROM TABLE(sequence(1, 200000)) t(i)""";
        String vectors = "SELECT checksum((layer, key_id, to_array(block))) FROM %s.embeddings";
        try {
            sql.execute(create.formatted("battered"));
            sql.run("TRAIN MODEL battered FOR 1000000000 ITERATIONS WITH (nodes = 8, commit_every = 5, wait = false)");
            awaitCommitBy(sql, NODES);
            cluster.node(7).kill();
            awaitCommitBy(sql, NODES - 1);
            cluster.node(4).pause();
            awaitCommitBy(sql, NODES - 2);
            cluster.node(5).kill();
            heal();
            awaitCommitBy(sql, NODES);
            long version = number(row(sql, "STOP TRAINING battered"), "version");

            String oldest = (String) sql.value("""
                SELECT max_by(file, bytes) FROM system.placement
                WHERE model = 'battered' AND family = 'embeddings' AND version = %d AND cardinality(nodes) = 3""".formatted(version));
            for (Path copy : Copies.of(cluster, oldest).stream().skip(1).toList()) {
                Files.delete(copy);
            }
            sql.run("TRAIN MODEL battered FOR 1 ITERATION WITH (nodes = 3)");
            assertThat(sql.longValue(
                            "SELECT min(cardinality(machines)) FROM system.placement WHERE model = 'battered' AND version > "
                                    + version))
                    .isEqualTo(2);

            sql.execute(create.formatted("unharmed"));
            sql.run("TRAIN MODEL unharmed TO VERSION %d WITH (nodes = 1)".formatted(version + 1));
            assertThat(Bits.of(sql, "battered")).isEqualTo(Bits.of(sql, "unharmed"));
            assertThat(sql.value(vectors.formatted("battered")))
                    .isNotNull()
                    .isEqualTo(sql.value(vectors.formatted("unharmed")));

            // A node that has no copy of a run asks one that has. Every stored vector must come back, and as it is.
            assertThat(sql.longValue("""
        SELECT count(*) FROM TABLE(embeddings('battered', 'customer', TABLE(
            SELECT key_id AS customer, to_array(block)[1] AS stored FROM unharmed.embeddings WHERE layer = 1)))
        WHERE embedding = stored"""))
                    .isPositive()
                    .isEqualTo(sql.longValue("SELECT count(*) FROM battered.embeddings WHERE layer = 1"));
        } finally {
            heal();
        }
    }

    @Test
    void aMinorityCommitsNothingAndSaysWhy() {
        create(sql, "outvoted", "geometry = 'nodes = 2'");
        sql.run("TRAIN MODEL outvoted TO VERSION 5");
        cluster.nodes().subList(6, NODES).forEach(LocalNode::pause);
        try {
            awaitWitnesses(3);
            // Two gateways and two witnesses of three are a quorum, but only half of the cluster.
            int follower = indexOf(sql.value("SELECT max(address) FROM system.nodes WHERE gateway AND NOT leader"));
            cluster.node(follower).pause();
            cluster.node(5).pause();
            sql.run("TRAIN MODEL outvoted TO VERSION %d WITH (wait = false)".formatted(ITERATIONS));
            assertThat(awaitStall("outvoted", "not a majority")).containsEntry("committed_version", 5L);
            cluster.node(3 - follower).pause();
            assertThat(awaitStall("outvoted", "gateways")).containsEntry("committed_version", 5L);
        } finally {
            heal();
        }
        sql.run("TRAIN MODEL outvoted TO VERSION " + ITERATIONS);
        assertThat(Bits.of(sql, "outvoted")).isEqualTo(reference);
    }

    @Test
    void aVersionOutOfReachIsWaitedFor() {
        create(sql, "stranded", "geometry = 'block = 32, layout = grid, nodes = 8'");
        sql.run("TRAIN MODEL stranded TO VERSION 5");
        List<Object> holders = sql.column("""
                WITH held AS (
                    SELECT file, array_agg(DISTINCT address) AS addresses, count(DISTINCT IF(gateway, address)) AS gateways
                    FROM system.placement JOIN system.nodes ON contains(nodes, node_id)
                    WHERE model = 'stranded' AND version = 5 GROUP BY file)
                SELECT address FROM UNNEST((SELECT min(addresses) FROM held WHERE gateways = 0)) t(address)""");
        assertThat(holders).hasSize(2);
        holders.forEach(address -> cluster.node(indexOf(address)).pause());
        try {
            sql.run("TRAIN MODEL stranded TO VERSION %d WITH (wait = false)".formatted(ITERATIONS));
            assertThat(awaitStall("stranded", "Version 5 cannot be read")).containsEntry("committed_version", 5L);
        } finally {
            heal();
        }
        sql.run("TRAIN MODEL stranded TO VERSION " + ITERATIONS);
        assertThat(Bits.of(sql, "stranded")).isEqualTo(reference);
    }

    @Test
    void lostVersionsAreComputedAgainByTheRecipesThatMadeThem() throws IOException {
        create(sql, "restored", "geometry = 'block = 32, nodes = 3'");
        sql.run("TRAIN MODEL restored TO VERSION 20");
        sql.run("TRAIN MODEL restored TO VERSION %d WITH (commit_every = 1000)".formatted(ITERATIONS));
        sql.execute("ALTER MODEL restored SET (learning_rate = 0.5)");
        for (Object version : sql.column("SELECT version FROM restored.versions")) {
            for (Path copy : copiesOfOneFile("restored", version)) {
                Files.delete(copy);
            }
        }
        assertThatThrownBy(() -> digest(sql, "restored")).hasMessageContainingAll("of version 40", "is lost");

        assertThat(row(sql, "TRAIN MODEL restored TO VERSION " + ITERATIONS)).containsEntry("version", 40L);
        assertThat(Bits.of(sql, "restored")).isEqualTo(reference);
    }

    @Test
    void aVersionThatIsLostForGoodIsAnErrorThatNamesIt() throws IOException {
        create(sql, "ruined", "keep_versions = 1, keep_jobs = 0");
        sql.run("TRAIN MODEL ruined TO VERSION 2");
        sql.run("TRAIN MODEL ruined TO VERSION 4");
        for (Path copy : copiesOfOneFile("ruined", 4)) {
            byte[] bytes = Files.readAllBytes(copy);
            bytes[bytes.length / 2] ^= 1;
            Files.write(copy, bytes);
        }
        assertThatThrownBy(() -> sql.run("TRAIN MODEL ruined FOR 1 ITERATION"))
                .hasMessageContainingAll("Version 4 has lost every copy of", "stays at version 4");
        assertThat(sql.column("SELECT version FROM ruined.versions")).containsExactly(4L);
        sql.execute("DROP MODEL ruined");
    }

    @Test
    void aModelHalfAsLargeAgainAsANodesMemory() {
        sql.execute("""
                CREATE MODEL large WITH (
                    label = 'kind', hidden = ARRAY[26600, 26600], optimizer = 'sgd', batch_size = 16, keep_versions = 1)
                AS SELECT level, load, sensor % 3 AS kind FROM readings""");
        sql.run("TRAIN MODEL large TO VERSION 2 WITH (commit_every = 2)");

        assertThat(sql.longValue("SELECT 4 * sum(matrix_rows(block) * matrix_cols(block)) FROM large.weights"))
                .isGreaterThan((NODE_MEGABYTES << 20) * 3 / 2);
        assertThat(sql.doubleValue("SELECT sum(norm(block)) FROM large.biases WHERE layer = 1"))
                .isPositive();
        assertThat(cluster.nodes())
                .allSatisfy(node -> assertThat(node.peakResidentBytes()).isBetween(1L, NODE_MEGABYTES << 20));
        sql.execute("DROP MODEL large");
    }

    private static Map<String, Object> awaitStall(String model, String reason) {
        return awaitJob(
                sql,
                model,
                "stalled because of " + reason,
                job -> job.get("state").equals("stalled") && ((String) job.get("stalled_because")).contains(reason));
    }

    private static List<Path> copiesOfOneFile(String model, Object version) {
        String file = (String) sql.value(
                "SELECT min(file) FROM system.placement WHERE model = '%s' AND version = %s AND family = 'weights'"
                        .formatted(model, version));
        List<Path> copies = Copies.of(cluster, file);
        assertThat(copies).hasSize(2);
        return copies;
    }

    private int indexOf(Object address) {
        return Integer.parseInt(address.toString().replaceFirst(".*:", "")) - cluster.port();
    }

    private static void heal() {
        cluster.nodes().stream().filter(LocalNode::isPaused).forEach(LocalNode::resume);
        cluster.startAll();
        cluster.awaitHealthy();
        awaitWitnesses(5);
    }

    private static void awaitWitnesses(int count) {
        Await.until("the witnesses", () -> sql.longValue("SELECT count_if(witness) FROM system.nodes") == count);
    }
}
