package dev.weft.acceptance.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.util.Locale;
import org.junit.jupiter.api.Test;

final class ConsoleTest {
    private final LocalCluster cluster = LocalCluster.shared();

    @Test
    void followsAJobAndRunsSql() throws IOException {
        try (Sql sql = cluster.connectToNewSchema("console");
                var page = new Browser(cluster.server(1) + "/#watched")) {
            sql.execute("CREATE TABLE examples AS SELECT * FROM TABLE(generate_examples(rows => 5000, inputs => 64))");
            sql.execute("""
                    CREATE MODEL watched WITH (label = 'label', hidden = ARRAY[256, 256, 256], geometry = 'layout = pipeline')
                    AS SELECT signal, label FROM examples""");
            page.await("#nodes", "4 of 4 up.*leader");

            page.runSql("TRAIN MODEL watched FOR INTERVAL '1' HOUR WITH (nodes = 4, wait = false);");
            try {
                page.await("#jobs tr:nth-child(2)", "watched running .* 0:5\\d:\\d\\d 4");
                page.await("#loss", "at iteration");
                String earlier = page.text("#loss small");
                Await.until("the curve grows", () -> !page.text("#loss small").equals(earlier));
                page.await("#plan", "250 frames.*4 of 4 nodes");
                page.await("#map", "tiles on \\d nodes.*weights\\[2] 256×256.*B/s over \\d+ links");
                page.await("#time", "on 4 nodes.*mean.*matrix products \\d+%");
                page.await("#nights", "1 job");
                page.screenshot("training");
            } finally {
                sql.execute("STOP TRAINING watched");
            }
            page.await("#jobs tr:nth-child(2)", "watched stopped");
            page.await("#versions", (String) sql.value("SELECT max_by(fingerprint, version) FROM watched.versions"));
            page.await(
                    "#map small",
                    String.format(
                            Locale.ROOT, "version %,d:", sql.longValue("SELECT max(version) FROM watched.versions")));
            assertThat(page.count("#map .node")).isEqualTo(4);
            Await.until(
                    "each tile is drawn on two nodes",
                    () -> page.count("#map .node .tile") == 2 * page.count("#map .model .tile"));
            // In a pipeline, activations or their errors leave every node.
            assertThat(
                            sql.column(
                                    "SELECT sum(bytes_per_iteration) FROM system.traffic WHERE model = 'watched' GROUP BY sender"))
                    .hasSize(4)
                    .allMatch(bytes -> (double) bytes > 10_000);

            page.runSql("SELECT '<b>bold</b>', 9007199254740993, to_matrix(ARRAY[ARRAY[1.5, 2]]), NULL");
            page.await("#sql .rows", "<b>bold</b> 9007199254740993 1 x 2 \\[1.500, 2.000] NULL");
            page.runSql("SELECT * FROM tpch.sf1000.lineitem");
            page.await("#sql .outcome", "The first 500 rows");
            page.runSql("SELECT TIMESTAMP '2026-12-31 23:59:59.999999'");
            page.await("#sql .rows", "2026-12-31 23:59:59.999999");
            page.runSql("SELECT nonsense");
            page.await("#sql .outcome", "line 1:8: Column 'nonsense' cannot be resolved");
            assertThat(page.errors()).isEmpty();
        }
    }

    @Test
    void showsABadNightAndWhatStaysPublished() throws IOException {
        try (Sql sql = cluster.connectToNewSchema("console_nights");
                var page = new Browser(cluster.server(2) + "/#night_owl")) {
            sql.execute("""
    CREATE TABLE trips AS SELECT id, sin(id) AS x, id % 50 AS depot_id, IF(id % 5 = 0, 'fog') AS weather, sin(id) + sin(7919e0 * id) > 0 AS late
    FROM UNNEST(sequence(1, 5000)) t(id)""");
            sql.execute("""
    CREATE MODEL night_owl WITH (label = 'late', id = 'id', hidden = ARRAY[16], learning_rate = 0.005, holdout = 0.2, validate_every = 25, publish_margin = 0.1)
    AS TABLE trips""");
            page.await("#published", "No version is published");
            for (int night = 1; night <= 4; night++) {
                if (night == 4) {
                    sql.execute("UPDATE trips SET late = NOT late");
                }
                sql.execute("TRAIN MODEL night_owl FOR 200 ITERATIONS");
            }

            page.await(
                    "#published",
                    "Version 600 is published.* The latest is 800.* On the held-out rows kept with the published version");
            page.await("#loss", "at iteration 800; held-out 0\\.\\d+");
            page.await("#nights", "4 jobs");
            page.await("#results", "800 .*not published.*600 .*\\d published");
            page.await(
                    "#inputs",
                    "5 columns, 2 with a warning.*depot_id.*looks like a key.*weather 80%.*Most rows are NULL");
            page.screenshot("bad-night");

            sql.execute("ALTER MODEL night_owl RESTORE VERSION 'published'");
            page.await("#versions", "801 .*publishedrestores 600");
            page.await("#published", "Version 801 is published");
            assertThat(page.text("#published")).doesNotContain("not published");
            assertThat(page.errors()).isEmpty();
            sql.execute("DROP MODEL night_owl");
        }
    }

    @Test
    void showsJobsWithoutAMajorityAndDimsTheRest() {
        try (LocalCluster own = LocalCluster.of(3).gateways(3).start()) {
            try (Sql sql = own.connect(0)) {
                sql.execute(
                        "CREATE TABLE examples AS SELECT signal, label FROM TABLE(generate_examples(rows => 500, inputs => 8))");
                sql.execute("CREATE MODEL lonely WITH (label = 'label', hidden = ARRAY[8]) AS TABLE examples");
                sql.execute("TRAIN MODEL lonely FOR 2 ITERATIONS");
            }
            own.node(1).kill();
            own.node(2).kill();

            try (var page = new Browser(own.server(0) + "/")) {
                page.await("#jobs", "lonely finished");
                Await.until("the model is dimmed", () -> page.count("#model.stale") == 1);

                own.startAll();
                page.await("#nodes", "3 of 3 up");
                page.await("#map", "version 2");
                Await.until("no panel is dimmed", () -> page.count(".stale") == 0);
            }
        }
    }

    /** No test can start 400 nodes, so a script makes up the system tables' rows and has the page draw them. */
    @Test
    void staysReadableAt400Nodes() throws IOException {
        try (var page = new Browser(cluster.server(0) + "/")) {
            page.await("#nodes", "4 of 4 up");
            page.evaluate(Resources.toString(Resources.getResource("console-400-nodes.js"), UTF_8));
            page.await("#nodes", "397 of 400 up");
            assertThat(page.text("#nodes tr:nth-child(2)")).contains("down");
            assertThat(page.text("#jobs")).contains("stalled", "Both holders of a file are down");
            assertThat(page.text("#map .caption")).contains("the 500 busiest are drawn");
            assertThat(page.evaluate("""
                            const picture = document.querySelector('#map svg').getBoundingClientRect();
                            return [...document.querySelectorAll('#map .card')].map(card => card.getBoundingClientRect())
                              .filter(card => card.width >= 12 && card.right <= picture.right && card.bottom <= picture.bottom)
                              .length""")).isEqualTo(400L);
            page.screenshot("400-nodes");

            page.pointAt("#map .node:nth-of-type(150)");
            page.await("#map .caption", "worker-148:8080 holds .* of weights\\[\\d+].* It sends");
            assertThat(page.count("#map .model .held")).isEqualTo(2);
            page.screenshot("400-nodes-one-in-focus");
            assertThat(page.errors()).isEmpty();
        }
    }
}
