package dev.weft.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Three nodes with 100 MB each for training must reach the very models that nodes with plenty do. */
final class SmallNodesTest {
    private static final String EXAMPLES =
            "AS SELECT sin(n) AS x, cos(3 * n) AS y, sin(n) * cos(3 * n) AS price FROM TABLE(sequence(1, 20000)) AS numbers(n)";

    /** 63 MB of weights, and twice that in moments, which are read once an iteration. */
    private static final String DEEP = """
            CREATE MODEL %%s WITH (label = 'price', task = 'regression', hidden = ARRAY[%s], optimizer = 'adam',
                learning_rate = 0.0001, batch_size = 64, seed = 7) %s""".formatted(String.join(", ", Collections.nCopies(12, "1200")), EXAMPLES);

    /** The errors wait for a mean over the batch, and so do 126 MB of activations. */
    private static final String CENTRED =
            "CREATE MODEL %s WITH (label = 'price', task = 'regression', batch_size = 8192, seed = 7) " + EXAMPLES
                    + """

            USING RECURSIVE
                w[0][l:1...13] AS (SELECT r, c, m FROM TABLE(random_blocks(
                    if(l = 1, feature_width, 160), if(l = 13, 1, 160), stream => l, scale => 0.12))),
                a[i:1...][0] AS (SELECT r, c, m FROM features[i]),
                a[i:1...][l:1...12] AS (SELECT r, c, gelu(m) AS m FROM z[i][l]),
                z[i:1...][l:1...13] AS (
                    SELECT a.r, w.c, sum(matmul(a.m, w.m)) AS m
                    FROM a[i][l-1] a JOIN w[i-1][l] w ON a.c = w.r GROUP BY a.r, w.c),
                miss[i:1...] AS (SELECT r, c, z.m - y.m AS m FROM z[i][13] z JOIN labels[i] y USING (r, c)),
                mean[i:1...] AS (SELECT sum(total(m)) / batch_size AS m FROM miss[i]),
                e[i:1...][13] AS (SELECT d.r, d.c, (d.m - u.m) / batch_size AS m FROM miss[i] d CROSS JOIN mean[i] u),
                cost[i:1...] AS (SELECT sum(total(m * m)) * batch_size FROM e[i][13]),
                back[i:1...][l:1...12] AS (
                    SELECT e.r, w.r AS c, sum(matmul(e.m, transpose(w.m))) AS m
                    FROM e[i][l+1] e JOIN w[i-1][l+1] w ON e.c = w.c GROUP BY e.r, w.r),
                e[i:1...][l:1...12] AS (
                    SELECT r, c, b.m * gelu_slope(z.m) AS m FROM back[i][l] b JOIN z[i][l] z USING (r, c)),
                g[i:1...][l:1...13] AS (
                    SELECT a.c AS r, e.c, sum(matmul(transpose(a.m), e.m)) AS m
                    FROM a[i][l-1] a JOIN e[i][l] e ON a.r = e.r GROUP BY a.c, e.c),
                w[i:1...][l:1...13] AS (
                    SELECT r, c, w.m - 0.01 * g.m AS m FROM w[i-1][l] w JOIN g[i][l] g USING (r, c))
            LOSS cost[i]""";

    private static LocalCluster cluster;
    private static Sql small;
    private static Sql plenty;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(3).gateways(1).memory("1G").threads(1).start();
        small = cluster.connect();
        plenty = LocalCluster.shared().connectToNewSchema("small_nodes");
    }

    @AfterAll
    static void stop() {
        plenty.close();
        small.close();
        cluster.close();
    }

    @Test
    void activationsThatDoNotFitAreComputedAgain() throws IOException {
        String train = "TRAIN MODEL centred TO VERSION 6 WITH (nodes = 1)";
        Stream.of(small, plenty).forEach(sql -> sql.execute(CENTRED.formatted("centred")));
        assertThat((String) small.value("EXPLAIN " + train))
                .contains("recomputed in each iteration", "nothing is spilled");

        JsonNode roomy = analyze(plenty, train);
        JsonNode tight = analyze(small, train);
        assertThat(roomy.get("measured_recomputed_flops_per_iteration").asDouble())
                .isZero();
        assertThat(tight.get("measured_recomputed_flops_per_iteration").asDouble())
                .isPositive();
        assertThat(tight.get("recomputed_flops_per_iteration").asDouble()).isPositive();
        assertThat(tight.get("measured_spilled_bytes_per_iteration").asLong()).isZero();
        assertThat(fingerprint(small, "centred", 6)).isEqualTo(fingerprint(plenty, "centred", 6));
    }

    @Test
    void stateThatDoesNotFitIsSpilledAndABadDiskCostsOnlyTime() throws IOException {
        Stream.of(small, plenty).forEach(sql -> sql.execute(DEEP.formatted("deep")));
        assertThat(analyze(plenty, "TRAIN MODEL deep TO VERSION 60")
                        .get("measured_spilled_bytes_per_iteration")
                        .asLong())
                .isZero();
        assertThat((String) small.value("EXPLAIN ANALYZE TRAIN MODEL deep TO VERSION 10 WITH (nodes = 2)"))
                .contains(
                        "spilled to local disk in each iteration", "weights_moment", "The critical path", "on the wire")
                .containsPattern("Spilled in an iteration: [0-9.]+ MB \\([0-9.]+ MB expected\\)");

        // One node's disk gives back other bytes than it was given, and then takes no more.
        Await.until(
                "that run has let go of its files",
                () -> cluster.nodes().stream()
                        .allMatch(node -> scratchFile(node).isEmpty()));
        small.execute("TRAIN MODEL deep TO VERSION 60 WITH (nodes = 2, wait = false)");
        LocalNode damaged = awaitSpillingWorker();
        Path file = scratchFile(damaged).orElseThrow();
        long attempt = Models.number(Models.latestJob(small, "deep"), "attempt");
        try (FileChannel scratch = FileChannel.open(file, StandardOpenOption.WRITE)) {
            Files.delete(damaged.dir().resolve("spill"));
            Files.createFile(damaged.dir().resolve("spill"));
            Await.until("the damage is noticed", () -> {
                wipe(scratch);
                return damaged.log().contains("a block came back damaged");
            });
        }

        Await.until("the job goes on", () -> Models.number(Models.latestJob(small, "deep"), "attempt") > attempt);
        LocalNode killed = cluster.node(3 - damaged.index());
        Await.until("the other worker spills", () -> scratchFile(killed).isPresent());
        killed.kill();
        assertThat(killed.dir().resolve("spill")).isEmptyDirectory();
        killed.start();

        Models.awaitJob(small, "deep", "finished", job -> job.get("state").equals("finished"));
        assertThat(fingerprint(small, "deep", 60)).isEqualTo(fingerprint(plenty, "deep", 60));
    }

    /** The state would take nearly all of each node's memory, and PREDICT needs 40 MB for eight rows. */
    @Test
    void aJobLeavesRoomForTheChecksOfItsHeldOutRows() {
        small.execute("""
                CREATE MODEL checked WITH (label = 'price', task = 'regression', batch_size = 8, holdout = 0.1, holdout_rows = 8, validate_every = 1)
                %s USING RECURSIVE
                    s[0][k:1...36] AS (random_blocks(1000, 1000, stream => k)), s[i:1...][k:1...36] AS (0.9 * s[i-1][k]),
                    cost[i:1...] AS (mean(features[i]) + mean(s[i-1][1])),
                    guess[i:1...] AS (row_sums(pad_columns(features[i], 0, 1300000)))
                LOSS cost[i] PREDICT guess[i]""".formatted(EXAMPLES));

        small.execute("TRAIN MODEL checked TO VERSION 1 WITH (nodes = 3)");

        assertThat(small.longValue("SELECT count(holdout_loss) FROM checked.history"))
                .isEqualTo(1);
        small.execute("DROP MODEL checked");
    }

    private static JsonNode analyze(Sql sql, String train) throws IOException {
        return new ObjectMapper().readTree((String) sql.value("EXPLAIN ANALYZE (FORMAT JSON) " + train));
    }

    private static Object fingerprint(Sql sql, String model, int version) {
        return sql.value("SELECT fingerprint FROM %s.versions WHERE version = %d".formatted(model, version));
    }

    private static LocalNode awaitSpillingWorker() {
        return Await.value(
                "a worker spills",
                () -> cluster.nodes().stream()
                        .skip(cluster.gateways())
                        .filter(node -> scratchFile(node).isPresent())
                        .findFirst()
                        .orElseThrow());
    }

    /** Finds a node's spill file. It has no name, so it can be found only among the process's open files. */
    private static Optional<Path> scratchFile(LocalNode node) {
        try (Stream<Path> open = Files.list(Path.of("/proc/" + node.pid() + "/fd"))) {
            return open.filter(SmallNodesTest::isScratch).findFirst();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void wipe(FileChannel file) {
        try {
            file.write(ByteBuffer.allocate(Math.toIntExact(file.size())), 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isScratch(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().contains("/spill/spill-");
        } catch (IOException _) {
            return false;
        }
    }
}
