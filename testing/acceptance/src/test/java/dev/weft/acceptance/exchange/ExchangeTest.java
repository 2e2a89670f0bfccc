package dev.weft.acceptance.exchange;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import ai.onnxruntime.OrtException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Floats;
import dev.weft.harness.Command;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ExchangeTest {
    private static final String FEATURES = "weight, colour, fragile, day, moment, signal, tags, prices";
    private static final String MIXED = """
            CREATE OR REPLACE MODEL %s WITH (label = 'kind', hidden = ARRAY[150, 33], activation = 'gelu', dropout = 0.1,
                average_iterations = 10, learning_rate = 0.01, geometry = 'block = 32')
            AS SELECT %s, kind FROM things WHERE %s""";

    @TempDir
    private static Path folder;

    private static LocalCluster cluster;
    private static Sql sql;

    /** Every kind of column, with NULLs, and after id 900 with values that training never sees. */
    @BeforeAll
    static void trainOnEveryKindOfColumn() {
        cluster = LocalCluster.shared();
        sql = cluster.connectToNewSchema("exchange");
        sql.execute("""
                CREATE TABLE things AS
                SELECT id, if(id % 7 > 0, 1e6 + sin(id) * 40) AS weight,
                    if(id % 11 > 0, 'größe ' || CAST(id % if(id > 900, 6, 4) AS varchar)) AS colour, id % 2 = 0 AS fragile,
                    if(id % 13 > 0, date_add('day', id * 37 - 20000, DATE '2000-01-01')) AS day,
                    date_add('second', id * 9973, TIMESTAMP '2026-01-01 00:00:00') AS moment,
                    CAST(ARRAY[cos(id), if(id % 5 > 0, id % 17), 3] AS array(real)) AS signal,
                    ARRAY['a', 't' || CAST(id % if(id > 900, 9, 3) AS varchar), 't0'] AS tags,
                    MAP(ARRAY['x', 'y' || CAST(id % 2 AS varchar)], ARRAY[0.5e0, id % 3]) AS prices,
                    'kind ' || CAST(id % 4 % 3 AS varchar) AS kind, 3 * sin(id) + id % 4 AS amount
                FROM UNNEST(sequence(1, 1000)) t(id)""");
        sql.execute(MIXED.formatted("exported", FEATURES, "id <= 900"));
        sql.execute("TRAIN MODEL exported FOR 20 ITERATIONS WITH (nodes = 3, commit_every = 10)");
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    @Test
    void onnxRuntimeClassifiesAsPredictDoes() throws OrtException {
        Path file = export("exported", "classifier.onnx", "--model-version=10");
        assertSameClasses(OnnxFile.run(file, rawColumns()), predict("exported", ", version => 10"));
        sql.execute("ALTER MODEL exported SET TAG halfway TO VERSION 10");
        assertThat(export("exported", "tagged.onnx", "--tag=halfway")).hasSameBinaryContentAs(file);
    }

    /** The runtime is given only the names that are listed here, so the raw weight and colour would not do. */
    @Test
    void onnxTakesNoDerivedColumnUnderTheNameOfARawOne() throws OrtException {
        sql.execute("""
                CREATE OR REPLACE MODEL derived WITH (label = 'amount', task = 'regression')
                TRANSFORM (ln(weight) AS weight, b AS a, a AS b, 2 * a AS twice, id, upper(colour) AS colour, amount)
                AS SELECT id, 1e0 * id AS weight, sin(id) AS a, cos(id) AS b, 0 AS "derived.b", colour, amount FROM things""");
        sql.execute("TRAIN MODEL derived FOR 20 ITERATIONS");

        Map<String, Object> outputs = OnnxFile.run(
                export("derived", "derived.onnx"),
                Map.of(
                        "derived.weight",
                        new double[] {Math.log(20)},
                        "derived.a",
                        new double[] {0.5},
                        "derived.derived.b",
                        new double[] {0.25},
                        "twice",
                        new double[] {0.5},
                        "id",
                        new double[] {7},
                        "derived.colour",
                        new String[] {"X"}));

        assertThat((double) ((float[]) outputs.get("prediction"))[0])
                .isCloseTo(
                        sql.doubleValue(
                                "SELECT predict('derived', ROW(20 AS weight, 0.25 AS a, 0.5 AS b, 7 AS id, 'x' AS colour)).prediction"),
                        within(1e-4));
        sql.execute("DROP MODEL derived");
    }

    /** Without it, an export that broke off would look whole to a browser, or to most HTTP libraries. */
    @Test
    void aClientThatAcceptsCompressionIsToldTheLength() throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(cluster.server(0).resolve("/weft/models/v1/safetensors?model=exported"))
                .header("X-Trino-User", "test")
                .header("Accept-Encoding", "gzip, br, zstd");
        try (var http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            var response = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
            assertThat(response.headers().firstValueAsLong("Content-Length")).hasValue(response.body().length);
            assertThat(export("exported", "plain.safetensors")).hasBinaryContent(response.body());
        }
    }

    @Test
    void aClientsMistakeIsNotAnsweredAsAFaultOfTheGateway() throws IOException, InterruptedException {
        assertThat(statusOfExport("model=no_such_model")).isEqualTo(404);
        assertThat(statusOfExport("model=exported&version=999999")).isEqualTo(404);
        assertThat(statusOfExport("model=exported&version=last")).isEqualTo(400);
    }

    private static int statusOfExport(String query) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(cluster.server(0).resolve("/weft/models/v1/safetensors?" + query))
                .header("X-Trino-User", "test");
        try (var http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        }
    }

    /** The parts are a category, a key and a number, with NULLs and with values that training has not met. */
    @Test
    void crossesAreComputedInOnnx() throws OrtException {
        String key = "if(id % 5 > 0, id % if(id > 900, 5, 3) - 1)";
        String size = "if(id = 999, 9223372036854775807, id % 9 - 4) + if(id % 100 > 0 OR id <= 900, 0)";
        sql.execute("""
                CREATE MODEL crossing WITH (label = 'kind', embed = ARRAY['shelf'], hidden = ARRAY[9], learning_rate = 0.05,
                    crosses = ARRAY[ARRAY['colour', 'SIZE', 'shelf'], ARRAY['shelf', 'fragile']])
                TRANSFORM (colour, fragile, %s AS shelf, %s AS size, kind) AS SELECT id, colour, fragile, kind FROM things WHERE id <= 900""".formatted(key, size));
        sql.execute("TRAIN MODEL crossing FOR 6 ITERATIONS");
        Map<String, Object> inputs = rawColumns();
        inputs.put("shelf", longs(column("coalesce(%s, -9223372036854775808)".formatted(key))));
        inputs.put("size", doubles(column("CAST(%s AS double)".formatted(size))));
        assertSameClasses(OnnxFile.run(export("crossing", "crossing.onnx"), inputs), predict("crossing", ""));
    }

    /** After id 900 there are keys that training has not met. */
    @Test
    void vectorsGoToOnnxAndComeBackFromSafetensors() throws OrtException {
        String create = """
            CREATE OR REPLACE MODEL %s WITH (
                label = 'kind', embed = ARRAY['id', 'colour', 'prices'], embedding_size = 5, hidden = ARRAY[9], learning_rate = 0.05)
            AS SELECT weight, id, colour, prices, kind FROM things WHERE id <= 900""";
        sql.execute(create.formatted("embedding"));
        sql.execute("TRAIN MODEL embedding FOR 6 ITERATIONS WITH (nodes = 3, commit_every = 1)");

        String textId = "from_big_endian_64(xxhash64(to_utf8(%s)))";
        Map<String, Object> inputs = rawColumns();
        inputs.put("id", longs(column("id")));
        inputs.put("colour", longs(column("coalesce(%s, -9223372036854775808)".formatted(textId.formatted("colour")))));
        inputs.put(
                "prices",
                lists("transform(map_keys(prices), term -> %s)".formatted(textId.formatted("term")))
                        .map(ExchangeTest::longs)
                        .toArray(long[][]::new));
        assertSameClasses(OnnxFile.run(export("embedding", "embedding.onnx"), inputs), predict("embedding", ""));

        sql.execute(create.formatted("imported"));
        cluster.weft(
                        "import",
                        "imported",
                        export("embedding", "embedding.safetensors").toString())
                .orThrow();
        assertThat(predict("imported", "")).isEqualTo(predict("embedding", ""));
        // A job that learns nothing must write back the very vectors that it loaded.
        sql.execute("ALTER MODEL imported SET (learning_rate = 0)");
        sql.execute("TRAIN MODEL imported FOR 2 ITERATIONS WITH (nodes = 2)");
        assertThat(predict("imported", "")).isEqualTo(predict("embedding", ""));
    }

    @Test
    void stateThatIsNamedLikeAMomentIsKeptAndLogitsStayLogits() throws OrtException {
        String create = """
                CREATE OR REPLACE MODEL %s WITH (label = 'fragile', standardize = false) AS SELECT weight, fragile FROM things
                USING RECURSIVE
                    w[0] AS (zero_blocks(1, 1)), input_moment1[0] AS (zero_blocks(1, 1)), input_moment1[i:1...] AS (input_moment1[i-1] + 0.25),
                    z[i:1...] AS (concat(features[i] + 0 * w[i-1], 0 * features[i] + input_moment1[i-1])), cost[i:1...] AS (mean(z[i]))
                MINIMIZE cost[i] OVER w PREDICT z[i]""";
        sql.execute(create.formatted("handmade"));
        sql.execute("TRAIN MODEL handmade FOR 3 ITERATIONS");
        sql.execute(create.formatted("imported"));
        cluster.weft(
                        "import",
                        "imported",
                        export("handmade", "named.safetensors").toString())
                .orThrow();

        // The logits 0.25 and 0.75 look like probabilities.
        double expected = 1 / (1 + Math.exp(-0.5));
        assertThat(sql.doubleValue(
                        "SELECT probabilities[2] FROM TABLE(predict('imported', TABLE(SELECT 0.25 AS weight)))"))
                .isCloseTo(expected, within(1e-6));
        float[][] probabilities =
                (float[][]) OnnxFile.run(export("handmade", "named.onnx"), Map.of("weight", new double[] {0.25}))
                        .get("probabilities");
        assertThat((double) probabilities[0][1]).isCloseTo(expected, within(1e-6));
    }

    @Test
    void onnxBoundsWildValuesAndKnowsEmptyBagsAsPredictDoes() throws OrtException {
        String wild = """
                SELECT id, weight * 1e9 AS weight, colour, fragile, day, CAST(NULL AS timestamp) AS moment, ARRAY[1e20, NULL, -8] AS signal,
                    ARRAY['new', if(id % 2 = 0, 'a', 'newer'), 'new'] AS tags, MAP(ARRAY['x', 'y1'], ARRAY[id % 2 * 1e30, id % 3 * -7e3]) AS prices
                FROM things""";
        Map<String, Object> inputs = rawColumns();
        inputs.put("weight", doubles(column("weight * 1e9")));
        inputs.put("moment", doubles(column("NULL")));
        inputs.put(
                "signal",
                lists("ARRAY[1e20, NULL, -8]").map(ExchangeTest::doubles).toArray(double[][]::new));
        inputs.put("tags", texts("ARRAY['new', if(id % 2 = 0, 'a', 'newer'), 'new']"));
        inputs.put("prices", texts("ARRAY['x', 'y1']"));
        inputs.put("prices.weights", floats("ARRAY[id % 2 * 1e30, id % 3 * -7e3]"));
        assertSameClasses(
                OnnxFile.run(export("exported", "wild.onnx"), inputs),
                sql.rows("SELECT prediction, probabilities FROM TABLE(predict('exported', TABLE(%s))) ORDER BY id"
                        .formatted(wild)));
    }

    @Test
    void onnxKeepsTheDigitsOfALabelWithALargeMeanAndKnowsPaddedText() throws OrtException {
        String mode = "CAST(if(fragile, 'air', 'größe') AS char(7))";
        String rows = "SELECT id, %s AS mode, 1.7e9 + amount AS arrival FROM things".formatted(mode);
        sql.execute(
                "CREATE OR REPLACE MODEL seconds WITH (label = 'arrival', id = 'id', task = 'regression') AS " + rows);
        sql.execute("TRAIN MODEL seconds FOR 20 ITERATIONS");
        Map<String, Object> inputs = Map.of("mode", column(mode).toArray(String[]::new));
        assertThat((double[])
                        OnnxFile.run(export("seconds", "seconds.onnx"), inputs).get("prediction"))
                .containsExactly(
                        doubles(sql.column("SELECT prediction FROM TABLE(predict('seconds', TABLE(%s))) ORDER BY id"
                                .formatted(rows))),
                        within(2e-5));
    }

    @Test
    void aColumnCannotShareItsNameWithAnOutput() {
        sql.execute("CREATE MODEL stacked WITH (label = 'kind') AS SELECT weight AS prediction, kind FROM things");
        sql.execute("TRAIN MODEL stacked FOR 1 ITERATIONS");
        assertRefused(
                LocalCluster.shared()
                        .weft(
                                "export",
                                "stacked",
                                folder.resolve("stacked.onnx").toString()),
                "ONNX needs the name 'prediction' for two things");
    }

    @Test
    void aHandWrittenProgramIsExportedToo() throws OrtException {
        String program = """
                CREATE OR REPLACE MODEL handmade WITH (label = '%s', task = '%s') AS SELECT weight, colour, %1$s FROM things
                USING RECURSIVE
                    w[0] AS (SELECT r, c, m FROM TABLE(random_blocks(label_width, feature_width, stream => 1, scale => 1))),
                    w[i:1...] AS (SELECT r, c, m * 0.9 AS m FROM w[i-1]),
                    z[i:1...] AS (SELECT x.r, w.r AS c, sum(matmul(x.m, transpose(w.m))) AS m
                                  FROM features[i] x JOIN w[i-1] w ON x.c = w.c GROUP BY x.r, w.r),
                    y[i:1...] AS (SELECT r, c, pow(tanh(m), 3) * i + m * step(m) - gelu_slope(m) + maximum(sigmoid(m), 0.4)
                                      + sqrt(abs(m)) * sign(m) + ln(1 + exp(-m)) + minimum(relu(m), 1) AS m FROM z[i])
                PREDICT y[i]""";
        sql.execute(program.formatted("kind", "classification"));
        sql.execute("TRAIN MODEL handmade FOR 2 ITERATIONS");
        assertSameClasses(OnnxFile.run(export("handmade", "logits.onnx"), rawColumns()), predict("handmade", ""));

        sql.execute(program.formatted("amount", "regression"));
        sql.execute("TRAIN MODEL handmade FOR 2 ITERATIONS");
        float[] actual = (float[]) OnnxFile.run(export("handmade", "regression.onnx"), rawColumns())
                .get("prediction");
        assertClose(actual, predict("handmade", "").stream().map(List::getFirst).toList());
    }

    /** A sum that differs in its last bit is now and then rounded the other way, so single rows differ more. */
    @ParameterizedTest
    @ValueSource(strings = {"relu", "tanh"})
    void aWideNetworkRoundsInOnnxRuntimeAsItDoesInPredict(String activation) throws OrtException {
        sql.execute(
                "CREATE OR REPLACE MODEL handmade WITH (label = 'heavy', hidden = ARRAY[520, 530, 512], activation = '%s', precision = 'int8') AS SELECT weight, colour, id %% 3 = 0 AS heavy FROM things"
                        .formatted(activation));
        sql.execute("TRAIN MODEL handmade FOR 3 ITERATIONS");
        List<List<Object>> expected = predict("handmade", "");
        float[][] actual = (float[][]) OnnxFile.run(export("handmade", activation + ".onnx"), rawColumns())
                .get("probabilities");
        double[] gaps = IntStream.range(0, actual.length)
                .mapToDouble(row -> Math.abs(
                        actual[row][0] - (Double) ((List<?>) expected.get(row).get(1)).getFirst()))
                .sorted()
                .toArray();
        assertThat(gaps[gaps.length * 9 / 10]).isLessThan(1e-5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"layer", "rms"})
    void aResidualNetworkGoesToOnnxRuntimeAndThroughSafetensors(String normalization) throws OrtException {
        String create = MIXED.replace("ARRAY[150, 33]", """
                ARRAY[40, 70, 40, 40, 40], residual = true, normalization = '%s', optimizer = 'adamw', clip_norm = 1""".formatted(normalization));
        sql.execute(create.formatted("residual", FEATURES, "id <= 900"));
        sql.execute("TRAIN MODEL residual FOR 10 ITERATIONS WITH (nodes = 3)");
        List<List<Object>> predictions = predict("residual", "");
        assertSameClasses(OnnxFile.run(export("residual", normalization + ".onnx"), rawColumns()), predictions);

        sql.execute(create.formatted("imported", FEATURES, "id > 500"));
        cluster.weft(
                        "import",
                        "imported",
                        export("residual", normalization + ".safetensors").toString())
                .orThrow();
        assertThat(predict("imported", "")).isEqualTo(predictions);
        sql.execute("TRAIN MODEL imported FOR 1 ITERATION");
    }

    @Test
    void noRowOfAnEightBitExportDiffersMuch() throws OrtException {
        sql.execute(MIXED.replace("ARRAY[150, 33]", "ARRAY[300, 270], precision = 'int8'")
                .replace("0.01", "0.001")
                .formatted("rounded", FEATURES, "id <= 900"));
        sql.execute("TRAIN MODEL rounded FOR 20 ITERATIONS");
        List<List<Object>> predictions = predict("rounded", "");
        var exported = (float[][])
                OnnxFile.run(export("rounded", "integers.onnx"), rawColumns()).get("probabilities");

        assertThat(IntStream.range(0, exported.length)
                        .mapToDouble(row -> Math.abs(exported[row][0]
                                - doubles((List<?>) predictions.get(row).get(1))[0]))
                        .max()
                        .orElseThrow())
                .isLessThan(0.003);
    }

    @Test
    void aWeightedQuantileAndTheFunctionsOfWholeTablesAreExported() throws OrtException {
        String source = " AS SELECT weight, colour, amount, id % 4 AS trust FROM things ";
        String options =
                "CREATE OR REPLACE MODEL handmade WITH (label = 'amount', task = 'regression', sample_weight = 'trust'";
        String program = """
                USING RECURSIVE
                    w[0][l:1...2] AS (random_blocks(ARRAY[feature_width, 12][l], ARRAY[6, 1][l], stream => l, scale => 0.3)),
                    h[i:1...] AS (matmul(features[i], w[i-1][1])),
                    all_of_them[i:1...] AS (concat(
                        softmax(columns(h[i], 1, 3)), log_softmax(columns(h[i], 4, 3)), l2_normalize(pad_columns(columns(h[i], 2, 3), 1, 2)))),
                    z[i:1...] AS (matmul(all_of_them[i], w[i-1][2])),
                    cost[i:1...] AS (mean(class_weights[i] * pow(z[i] - labels[i], 2)))
                MINIMIZE cost[i] OVER w PREDICT z[i]""";
        for (String create : List.of(options + ", quantile = 0.9)" + source, options + ")" + source + program)) {
            sql.execute(create);
            sql.execute("TRAIN MODEL handmade FOR 5 ITERATIONS");
            float[] actual = (float[]) OnnxFile.run(export("handmade", "weighted.onnx"), rawColumns())
                    .get("prediction");
            assertClose(
                    actual, predict("handmade", "").stream().map(List::getFirst).toList());
        }
    }

    @Test
    void safetensorsHoldsTheWeightsBitForBit() throws IOException {
        ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(export("exported", "weights.safetensors")))
                .order(LITTLE_ENDIAN);
        int start = Long.BYTES + (int) file.getLong(0);
        JsonNode header = new ObjectMapper().readTree(Arrays.copyOfRange(file.array(), Long.BYTES, start));
        assertThat(header.at("/__metadata__/weft.fingerprint").asText())
                .isEqualTo(sql.value("SELECT fingerprint FROM exported.versions WHERE version = 20"));

        long compared = 0;
        for (String family : List.of("weights", "biases")) {
            for (List<Object> block :
                    sql.rows("SELECT layer, row_offset, col_offset, to_array(block) FROM exported." + family)) {
                JsonNode tensor = header.get(family + "." + block.get(0));
                assertThat(tensor.get("dtype").asText()).isEqualTo("F32");
                long row = (long) block.get(1);
                for (Object values : (List<?>) block.get(3)) {
                    long at = row++ * tensor.at("/shape/1").asLong() + (long) block.get(2);
                    for (Object value : (List<?>) values) {
                        int position = start + tensor.at("/data_offsets/0").asInt() + (int) at++ * Float.BYTES;
                        assertThat(file.getFloat(position)).isEqualTo(value);
                        compared += Float.BYTES;
                    }
                }
            }
        }
        assertThat(start + compared).isEqualTo(file.capacity());
    }

    @Test
    void anImportedModelPredictsAlikeThoughItsOwnRowsDifferAndTrainsOn() {
        String file = export("exported", "start.safetensors").toString();
        sql.execute(MIXED.formatted("imported", FEATURES, "id BETWEEN 501 AND 900"));
        cluster.weft("import", "imported", file).orThrow();

        assertThat(predict("imported", "")).isEqualTo(predict("exported", ""));
        assertThat(sql.rows("SELECT version, min_copies, job_id FROM imported.versions"))
                .containsExactly(Arrays.asList(0L, 2L, null));
        sql.execute("TRAIN MODEL imported FOR 2 ITERATIONS WITH (nodes = 2)");
        assertThat(sql.doubleValue("SELECT loss FROM imported.history WHERE iteration = 1"))
                .isLessThan(sql.doubleValue("SELECT loss FROM exported.history WHERE iteration = 1") / 2);
        assertRefused(cluster.weft("import", "imported", file), "already has a version");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "p[i:1...2] AS (matmul(features[i], w[i-1])), p[i:3...] AS (2 * matmul(features[i], w[i-1]))",
                "p[i:1...] AS (matmul(features[i], w[i-1]) / (1 - pow(0.9, i)))",
                "p[i:1...2] AS (matmul(features[i], w[i-1])), p[i:3...] AS (matmul(features[i], w[i-1] + w[i-3]))",
                "p[i:1...] AS (matmul(features[i], w[i-1] - w_moment1[i-1]))"
            })
    void aVersionIsNotImportedIfVersion0WouldPredictOtherwise(String prediction) {
        String create = """
                CREATE OR REPLACE MODEL %s WITH (label = 'fragile') AS SELECT weight, fragile FROM things USING RECURSIVE
                    w[0] AS (zero_blocks(feature_width, 2)), cost[i:1...] AS (mean(cross_entropy(matmul(features[i], w[i-1]), labels[i]))), %s
                MINIMIZE cost[i] OVER w PREDICT p[i]""";
        sql.execute(create.formatted("changing", prediction));
        sql.execute("TRAIN MODEL changing FOR 5 ITERATIONS");
        sql.execute(create.formatted("imported", prediction));
        String file = export("changing", "changing.safetensors").toString();
        assertRefused(cluster.weft("import", "imported", file), "would become version 0");
    }

    @Test
    void anImportedModelKeepsItsHoldout() {
        String file = export("exported", "before-holdout.safetensors").toString();
        sql.execute(MIXED.formatted("imported", FEATURES, "true")
                .replace("WITH (", "WITH (holdout = 0.2, validate_every = 2, "));
        cluster.weft("import", "imported", file).orThrow();

        sql.execute("TRAIN MODEL imported FOR 2 ITERATIONS");
        assertThat(sql.doubleValue("SELECT holdout_loss FROM imported.versions WHERE version = 2"))
                .isPositive();
    }

    @Test
    void aFileFromElsewhereIsTakenOnlyIfItFits() throws IOException {
        sql.execute("""
                CREATE OR REPLACE MODEL imported WITH (label = 'amount', task = 'regression', hidden = ARRAY[], standardize = false)
                AS SELECT id, id * 2 AS twice, amount FROM things""");
        String header = """
                {"weights.1": {"dtype": "BF16", "shape": %s, "data_offsets": [2, 6]},
                 "biases.1": {"dtype": "F16", "shape": [1], "data_offsets": [0, 2]}}""";
        short half = 0x3800;
        short two = 0x4000;
        short minusThree = (short) 0xC040;
        short nan = 0x7FC0;
        assertRefused(importFile(header.formatted("[1, 2]"), half, two, minusThree), "to be [2, 1], inputs by outputs");
        assertRefused(importFile(header.formatted("[2, 1]"), half, two), "ends too early");
        assertRefused(importFile(header.formatted("[2, 1]"), half, two, nan), "NaN");
        assertThat(sql.rows("SELECT * FROM imported.versions")).isEmpty();
        assertRefused(
                cluster.weft("export", "imported", folder.resolve("none.onnx").toString()), "has no version yet");
        assertThat(folder).isDirectoryNotContaining("glob:**/none*");

        importFile(header.formatted("[2, 1]"), half, two, minusThree).orThrow();
        Path link = Files.createSymbolicLink(folder.resolve("linked.safetensors"), Path.of("behind-the-link"));
        cluster.weft("export", "imported", link.toString()).orThrow();
        assertThat(link).as("a link that was exported to").isSymbolicLink().isNotEmptyFile();
        assertThat(sql.value("SELECT prediction FROM TABLE(predict('imported', TABLE(SELECT 10 AS id, 1 AS twice)))"))
                .isEqualTo(2 * 10 - 3 * 1 + 0.5);
    }

    private static Command importFile(String header, short... elements) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + header.length() + elements.length * Short.BYTES)
                .order(LITTLE_ENDIAN);
        bytes.putLong(header.length())
                .put(header.getBytes(UTF_8))
                .asShortBuffer()
                .put(elements);
        return cluster.weft(
                "import",
                "imported",
                Files.write(folder.resolve("foreign"), bytes.array()).toString());
    }

    private static Path export(String model, String name, String... options) {
        Path file = folder.resolve(name);
        String[] arguments = Stream.concat(Stream.of(model, file.toString()), Stream.of(options))
                .toArray(String[]::new);
        cluster.weft("export", arguments).orThrow();
        return file;
    }

    private static List<List<Object>> predict(String model, String moreArguments) {
        return sql.rows(
                "SELECT prediction, probabilities FROM TABLE(predict(model => '%s', input => TABLE(things)%s)) ORDER BY id"
                        .formatted(model, moreArguments));
    }

    /** The table as docs/export.md says to pass it. */
    private static Map<String, Object> rawColumns() {
        Map<String, Object> inputs = new HashMap<>();
        inputs.put("weight", doubles(column("weight")));
        inputs.put("colour", column("coalesce(colour, '')").toArray(String[]::new));
        inputs.put("fragile", column("CAST(fragile AS varchar)").toArray(String[]::new));
        inputs.put("day", doubles(column("date_diff('day', DATE '1970-01-01', day)")));
        inputs.put("moment", doubles(column("date_diff('second', TIMESTAMP '1970-01-01 00:00:00', moment) / 86400e0")));
        inputs.put("signal", lists("signal").map(ExchangeTest::doubles).toArray(double[][]::new));
        inputs.put("tags", texts("tags"));
        inputs.put("tags.weights", floats("repeat(1, 3)"));
        inputs.put("prices", texts("map_keys(prices)"));
        inputs.put("prices.weights", floats("map_values(prices)"));
        return inputs;
    }

    private static List<Object> column(String expression) {
        return sql.column("SELECT " + expression + " FROM things ORDER BY id");
    }

    private static Stream<List<?>> lists(String expression) {
        return column(expression).stream().map(row -> (List<?>) row);
    }

    private static String[][] texts(String expression) {
        return lists(expression).map(row -> row.toArray(String[]::new)).toArray(String[][]::new);
    }

    private static float[][] floats(String expression) {
        return lists(expression)
                .map(row -> Floats.toArray(row.stream().map(Number.class::cast).toList()))
                .toArray(float[][]::new);
    }

    private static long[] longs(List<?> values) {
        return values.stream().mapToLong(value -> ((Number) value).longValue()).toArray();
    }

    private static double[] doubles(List<?> values) {
        return values.stream()
                .mapToDouble(value -> value == null ? Double.NaN : ((Number) value).doubleValue())
                .toArray();
    }

    private static void assertSameClasses(Map<String, Object> actual, List<List<Object>> expected) {
        assertThat((Object[]) actual.get("prediction"))
                .containsExactlyElementsOf(expected.stream().map(List::getFirst).toList());
        float[][] probabilities = (float[][]) actual.get("probabilities");
        for (int row = 0; row < expected.size(); row++) {
            assertClose(probabilities[row], (List<?>) expected.get(row).get(1));
        }
    }

    private static void assertClose(float[] actual, List<?> expected) {
        assertThat(doubles(Floats.asList(actual))).containsExactly(doubles(expected), within(2e-5));
    }

    private static void assertRefused(Command command, String reason) {
        assertThat(command.exitCode()).isNotZero();
        assertThat(command.messages()).contains(reason).hasLineCount(1);
    }
}
