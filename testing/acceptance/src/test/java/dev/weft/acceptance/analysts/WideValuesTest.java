package dev.weft.acceptance.analysts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Honest statements over long texts, large bags and wide rows, on the smallest heaps. */
final class WideValuesTest {
    private static final String NUMBERS = " FROM TABLE(sequence(1, %d)) t(id)";

    @RegisterExtension
    static final SmallestNodes NODES = new SmallestNodes(2);

    private final LocalCluster cluster = NODES.cluster();
    private final Sql sql = NODES.sql();

    /** A filter that passes nothing for a while lets the engine's reader grow its batches to thousands of rows. */
    @Test
    void oneRowIsPickedFromWideRowsThatCompressWell() {
        sql.execute("CREATE TABLE counts AS SELECT id, repeat(id % 2, 10000) || repeat(0, 10000) a"
                + NUMBERS.formatted(12_000));

        for (String condition : List.of("id = 9000", "id % 20000 = 9000")) {
            assertThat(sql.column("SELECT cardinality(a) FROM counts WHERE " + condition))
                    .containsExactly(20_000L);
        }
    }

    @Test
    void aLongTextIsJoinedToManyRowsAndStored() {
        sql.execute("CREATE TABLE document AS SELECT 0 k, rpad('', 200000, 'x') body");
        sql.execute("CREATE TABLE readers AS SELECT id, 0 k" + NUMBERS.formatted(6000));

        sql.execute("CREATE TABLE copies AS SELECT id, body FROM readers JOIN document USING (k)");

        assertThat(sql.column("SELECT length(body) FROM copies WHERE id % 6000 = 5000"))
                .containsExactly(200_000L);
    }

    /** The rows share their text until they are sent on, when it comes to a gigabyte. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "cardinality(array_agg(body ORDER BY n))",
                "length(lag(body) OVER (PARTITION BY n % 7 ORDER BY n))"
            })
    void aLongTextThatIsSpreadOverManyRowsFailsOnlyItsStatement(String value) {
        sql.execute("CREATE TABLE IF NOT EXISTS thousand AS SELECT 1000 AS size");
        assertThatThrownBy(() -> sql.rows("""
                        SELECT %s FROM (SELECT size, lpad('', 1000 * size, 'x') body FROM thousand),
                        UNNEST(sequence(1, size)) t(n)""".formatted(value))).hasMessageContaining("memory limit");
    }

    /** The vectors of 512 rows' keys come to 800 MB, though training met only a few of them. */
    @Test
    void largeBagsOfKeysAreScoredInPiecesWithTheSameBits() {
        sql.execute(
                "CREATE TABLE bags AS SELECT id, transform(sequence(1, 200), k -> id % 512 * 200 + k) terms, id % 2 y"
                        + NUMBERS.formatted(1024));
        sql.execute("""
                CREATE MODEL bagged WITH (label = 'y', id = 'id', embed = ARRAY['terms'], embedding_size = 2048, hidden = ARRAY[4],
                    batch_size = 16, optimizer = 'sgd', holdout = 'id > 512') AS SELECT * FROM bags""");

        sql.execute("TRAIN MODEL bagged FOR 1 EPOCH WITH (publish = false)");

        String predict =
                "SELECT probabilities FROM TABLE(predict('bagged', TABLE(SELECT * FROM bags WHERE %s))) WHERE %s";
        List<Object> alone = sql.column(predict.formatted("id = 3", "true"));
        assertThat(sql.column(predict.formatted("id <= 512", "id = 3")))
                .hasSize(1)
                .isEqualTo(alone);
        assertThat(sql.longValue("SELECT count(holdout_loss) FROM system.models WHERE model = 'bagged'"))
                .isPositive();
        sql.execute("DROP MODEL bagged");
    }

    @Test
    void everyFunctionScoresALongBagAndRefusesOneThatWouldFillTheHeap() {
        sql.execute(
                "CREATE MODEL long_bags WITH (label = 'y', embed = ARRAY['tags'], embedding_size = 1, hidden = ARRAY[]) AS SELECT ARRAY[id % 9] tags, id % 2 = 0 y"
                        + NUMBERS.formatted(100));
        sql.execute("TRAIN MODEL long_bags FOR 1 ITERATION");
        String row = "SELECT array_agg(id % 1000 ORDER BY id) tags, true y" + NUMBERS.replace("%d", "?");
        for (String function : List.of(
                "predict",
                "explain_prediction",
                "evaluate",
                "thresholds",
                "feature_importance",
                "drift",
                "embeddings")) {
            String call = "SELECT count(%s) FROM TABLE(%s('long_bags', %s TABLE(%s)))"
                    .formatted(
                            function.equals("embeddings") ? "embedding" : "model_version",
                            function,
                            function.equals("embeddings") ? "'tags'," : "",
                            row);
            assertThat(sql.longValue(call.replace("?", "400000"))).as(function).isPositive();
            assertThatThrownBy(() -> sql.rows(call.replace("?", "1000000")), function)
                    .hasMessageContaining("to be read by a model");
        }
        assertThatThrownBy(() -> sql.execute("ALTER MODEL long_bags REFIT AS " + row.replace("?", "1000000")))
                .hasMessageContaining("to be read by a model");
    }

    @Test
    void aHistogramOfMillionsOfBucketsFailsOnlyItsStatement() {
        String histogram = "SELECT cardinality(numeric_histogram(%d, id))" + NUMBERS;
        assertThat(sql.longValue(histogram.formatted(100_000, 100_000))).isEqualTo(100_000);
        assertThatThrownBy(() -> sql.rows(histogram.formatted(5_000_000, 20_000_000)))
                .hasMessageContaining("memory limit");
    }

    @Test
    void aPredictionThatNeedsMoreThanTheNodeIsRefused() {
        String create = """
                CREATE OR REPLACE MODEL padded AS SELECT 1e0 * id AS x %s USING RECURSIVE
                w[0] AS (zero_blocks(1, 1)), w[i:1...] AS (w[i-1] + mean(features[i])),
                z[i:1...] AS (row_sums(pad_columns(features[i], 0, %d)) + w[i-1]) PREDICT z[i]""";
        String predict = "SELECT prediction FROM TABLE(predict('padded', TABLE(SELECT 1e0 AS x)))";

        sql.execute(create.formatted(NUMBERS.formatted(100), 3_000_000));
        sql.execute("TRAIN MODEL padded FOR 1 ITERATION");
        assertThat(sql.rows(predict)).hasSize(1);

        sql.execute(create.formatted(NUMBERS.formatted(100), 30_000_000));
        sql.execute("TRAIN MODEL padded FOR 1 ITERATION");
        assertThatThrownBy(() -> sql.rows(predict)).hasMessageContaining("memory limit");
    }

    @Test
    void aColumnOfDocumentsIsEmbeddedOrRefusedButNeverTallied() {
        String source = "SELECT rpad(CAST(id %% %d AS varchar), %d, 'x') document, id %% 2 y" + NUMBERS.formatted(500);

        sql.execute("CREATE MODEL documents WITH (label = 'y') AS " + source.formatted(250, 900_000));
        sql.execute("CREATE MODEL few WITH (label = 'y') AS " + source.formatted(3, 60_000));
        sql.execute("CREATE MODEL counted WITH (label = 'y', max_categories = 10) AS " + source.formatted(250, 60_000));

        assertThatThrownBy(() -> sql.execute("CREATE MODEL refused WITH (label = 'y', max_categories = 250) AS "
                        + source.formatted(250, 60_000)))
                .hasMessageContaining("name it in embed");
        assertThatThrownBy(() -> sql.execute(
                        "CREATE MODEL refused WITH (label = 'document') AS " + source.formatted(500, 10_000)))
                .hasMessageContaining("their names are too long");
    }

    /** With a holdout by ids there are two profiles on each node, and three on the gateway. Those of the wide source would not fit in its heap. */
    @Test
    void aSourceThatIsTooWideToFitFailsAloneAndLeavesItsMemoryToTheNext() {
        String vector =
                "flatten(transform(sequence(0, 7), j -> transform(sequence(1, 8192), k -> CAST(sin(id * (8192 * j + k)) AS real))))";
        sql.execute("CREATE TABLE waves AS SELECT id, %s x, id %% 2 y".formatted(vector) + NUMBERS.formatted(16));
        String create =
                "CREATE MODEL waving WITH (label = 'y', id = 'id', holdout = 0.5, hidden = ARRAY[], batch_size = 2) AS SELECT id, %s, y FROM waves";

        assertThatThrownBy(() -> sql.execute(create.formatted("x, x a, x b, x c")))
                .hasMessageContaining("Fitting this source needs 384 MB");

        sql.execute(create.formatted("x"));
        assertThat(sql.longValue("SELECT inputs FROM system.models WHERE model = 'waving'"))
                .isEqualTo(65_536);
        sql.execute("DROP MODEL waving");
    }

    /** The file's header holds the encoding, which takes 17 MB. */
    @Test
    void aModelOfTwoHundredThousandInputsIsImportedFromItsOwnExport(@TempDir Path folder) {
        String vector =
                "flatten(transform(sequence(0, 7), j -> transform(sequence(1, 8192), k -> sin(id * (8192 * j + k) + %d))))";
        String file = folder.resolve("wide.safetensors").toString();
        for (String model : List.of("exported", "imported")) {
            sql.execute(
                    "CREATE MODEL %s WITH (label = 'y', hidden = ARRAY[], batch_size = 2) AS SELECT %s a, %s b, %s c, id %% 2 y"
                                    .formatted(model, vector.formatted(1), vector.formatted(2), vector.formatted(3))
                            + NUMBERS.formatted(4));
        }
        sql.execute("TRAIN MODEL exported FOR 1 ITERATION");
        cluster.weft("export", "exported", file).orThrow();

        cluster.weft("import", "imported", file).orThrow();

        assertThat(sql.rows("SELECT version FROM imported.versions")).hasSize(1);
    }

    /** No client reads until all have been answered, or it is plain that some are kept waiting. */
    @Test
    void manySlowExportsTakeTurns() {
        sql.execute(
                "CREATE MODEL fetched WITH (label = 'y', hidden = ARRAY[1024, 4096], optimizer = 'sgd', batch_size = 8) AS SELECT 1e0 * id x, id % 2 = 0 y"
                        + NUMBERS.formatted(100));
        sql.execute("TRAIN MODEL fetched FOR 1 ITERATION");
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:%d/weft/models/v1/safetensors?model=fetched"
                        .formatted(cluster.nodes().getFirst().port())))
                .header("X-Trino-User", "scorer")
                .build();
        int clients = 40;
        var answered = new CountDownLatch(clients);
        try (var http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build();
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Callable<Long> download = () -> {
                try (InputStream file = http.send(request, HttpResponse.BodyHandlers.ofInputStream())
                        .body()) {
                    answered.countDown();
                    var _ = answered.await(5, TimeUnit.SECONDS);
                    return file.transferTo(OutputStream.nullOutputStream());
                }
            };
            assertThat(Stream.generate(() -> threads.submit(download))
                            .limit(clients)
                            .toList())
                    .allSatisfy(bytes -> assertThat(bytes.get()).isGreaterThan(16 << 20));
        }
        sql.execute("DROP MODEL fetched");
    }

    /** A node looks up over ten million keys for one batch. */
    @Test
    void aLargeBatchOfLargeBagsTrains() {
        sql.execute(
                "CREATE TABLE tagged AS SELECT id, transform(sequence(1, 1000), k -> (id + k) % 3000) tags, id % 2 y"
                        + NUMBERS.formatted(2000));
        sql.execute("""
                CREATE MODEL tags WITH (label = 'y', id = 'id', embed = ARRAY['tags'], embedding_size = 1, hidden = ARRAY[], batch_size = 24000)
                AS SELECT * FROM tagged""");

        sql.execute("TRAIN MODEL tags FOR 1 ITERATION");

        assertThat(sql.longValue("SELECT attempt FROM system.jobs WHERE model = 'tags'"))
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "transform(sequence(1, 1000), k -> 'word' || CAST((id * k + k * k) % 5003 AS varchar))",
                "rpad(CAST(id AS varchar), 40000, 'x')"
            })
    void theImportanceOfLongValuesIsMeasuredOnFewerRows(String body) {
        sql.execute("CREATE OR REPLACE TABLE bodies AS SELECT " + body + " body, id % 2 y" + NUMBERS.formatted(4200));
        sql.execute("CREATE OR REPLACE MODEL reader WITH (label = 'y', hidden = ARRAY[8]) AS SELECT * FROM bodies");
        sql.execute("TRAIN MODEL reader FOR 1 ITERATION");

        assertThat(sql.longValue("SELECT row_count FROM TABLE(feature_importance('reader', TABLE(bodies)))"))
                .isBetween(100L, 2000L);
    }

    /** Each job is booked for the thousand keys that its source had at first, and then meets 220 MB of them on each node. */
    @Test
    void jobsWhoseKeysHaveGrownShareTheNodesMemory() {
        List<String> models = List.of("first", "second", "third", "fourth");
        sql.execute("CREATE TABLE orders AS SELECT id customer, id % 2 y" + NUMBERS.formatted(1000));
        models.forEach(model -> sql.execute("""
                CREATE MODEL %s_job WITH (label = 'y', embed = ARRAY['customer'], embedding_size = 1024, hidden = ARRAY[], batch_size = 512)
                AS SELECT * FROM orders""".formatted(model)));
        sql.execute("INSERT INTO orders SELECT id, id % 2" + NUMBERS.formatted(56_000));

        try {
            models.forEach(model -> sql.execute(
                    "TRAIN MODEL %s_job FOR 1000000 ITERATIONS WITH (nodes = 2, commit_every = 1000000, wait = false)"
                            .formatted(model)));
            Await.until(
                    "all have met every key",
                    () -> sql.longValue("SELECT count(*) FROM system.jobs WHERE ended_at IS NULL AND iteration > 115")
                            == models.size());

            assertThat(cluster.nodes())
                    .allSatisfy(
                            node -> assertThat(node.anonymousBytes()).isLessThan(SmallestNodes.NODE_BYTES * 11 / 10));
        } finally {
            models.forEach(model -> sql.execute("STOP TRAINING %s_job".formatted(model)));
        }
    }
}
