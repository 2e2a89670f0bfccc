package dev.weft.acceptance.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import ai.onnxruntime.OrtException;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Floats;
import com.google.common.primitives.Longs;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A model of two series and a text, whose label follows from the order of the readings and from one word. */
final class SeriesAndTextTest {
    private static final String CREATE =
            "CREATE OR REPLACE MODEL %s WITH (label = 'claim', id = 'id', hidden = ARRAY[32], max_steps = 18%s) AS SELECT %s FROM %s";
    private static final String COLUMNS = "id, readings, loads, remark, claim";
    private static final int ODD_ROWS = 40;

    @TempDir
    private static Path folder;

    private static LocalCluster cluster;
    private static Sql sql;

    /** Every shipment has one shock and one warm step, and in half of them the shock comes first. The first few are odd. */
    @BeforeAll
    static void train() {
        cluster = LocalCluster.shared();
        sql = cluster.connectToNewSchema("readings");
        sql.execute("""
                CREATE TABLE voyages AS
                SELECT id, shaken_first OR id % 7 = 0 AS claim,
                    CASE WHEN id > 1 THEN transform(slice(sequence(1, 23), 1, if(id <= 4, id - 2, 16 + id % 8)), step -> CAST(if(id * step <> 35, ROW(
                        TIMESTAMP '2026-01-01 00:00:00' + (id + step * (1 + id % 3)) * INTERVAL '1' HOUR,
                        if((id + step) % 19 > 0 OR step = warm, sin(id * step) / 4 + if(step = warm, 3, 0)),
                        if(id <> 6, if(step = warm + if(shaken_first, -2, 2), 5, 0)),
                        step % 2 = 0)) AS ROW(read_at timestamp(3), heat double, shock integer, open boolean))) END AS readings,
                    transform(slice(sequence(1, 5), 1, id % 6), step -> CAST(if(id = 8, nan(), cos(id + step)) AS real)) AS loads,
                    CASE id WHEN 1 THEN NULL WHEN 2 THEN '?!'
                        ELSE format('%s goods, goods for Dock %d', if(id % 7 = 0, 'Leaking', 'Sealed'), id % 1500) END AS remark
                FROM (SELECT id, id / 24 % 2 = 0 AS shaken_first, 9 + id / 48 % 5 AS warm FROM UNNEST(sequence(1, 3000)) t(id))""");
        sql.execute("CREATE VIEW earlier AS SELECT * FROM voyages WHERE id <= 2400");
        sql.execute("CREATE VIEW later AS SELECT * FROM voyages WHERE id > 2400");
        sql.execute(CREATE.formatted("claims", "", COLUMNS, "earlier"));
        sql.execute("TRAIN MODEL claims FOR 150 ITERATIONS WITH (nodes = 1)");
    }

    @AfterAll
    static void dropAll() {
        List.of("claims", "claims_twin").forEach(model -> sql.execute("DROP MODEL IF EXISTS " + model));
        sql.execute("DROP SCHEMA readings CASCADE");
        sql.close();
    }

    @Test
    void theOrderAndTheWordAreLearned() {
        assertThat((Double) sql.value("SELECT accuracy FROM TABLE(evaluate('claims', TABLE(later)))"))
                .isGreaterThan(0.97);
        assertThat(
                        sql.column(
                                "SELECT column_name FROM TABLE(feature_importance('claims', TABLE(later))) WHERE importance > 0.1"))
                .containsExactly("readings", "remark");
    }

    @Test
    void neitherTheOrderOfRowsNorTheNodesShow() {
        sql.execute("CREATE TABLE shuffled AS SELECT * FROM earlier WHERE id % 2 = 0 ORDER BY sin(id)");
        sql.execute("INSERT INTO shuffled SELECT * FROM earlier WHERE id % 2 = 1 ORDER BY cos(id)");
        sql.execute(CREATE.formatted("claims_twin", "", COLUMNS, "shuffled"));
        sql.execute("TRAIN MODEL claims_twin FOR 150 ITERATIONS WITH (nodes = 3)");

        assertThat(sql.rows("TABLE claims_twin.inputs"))
                .containsExactlyInAnyOrderElementsOf(sql.rows("TABLE claims.inputs"));
        assertThat(fingerprintOf("claims_twin")).isEqualTo(fingerprintOf("claims"));
    }

    @Test
    void thePrintedProgramTrainsToTheSameBits() {
        String printed = sql.column("EXPLAIN (TYPE LOGICAL) TRAIN MODEL claims").stream()
                .map(String.class::cast)
                .collect(Collectors.joining("\n"));
        sql.execute(printed.replaceFirst("CREATE MODEL claims", "CREATE OR REPLACE MODEL claims_twin"));
        sql.execute("TRAIN MODEL claims_twin FOR 150 ITERATIONS");

        assertThat(fingerprintOf("claims_twin")).isEqualTo(fingerprintOf("claims"));
    }

    @Test
    void aFileBringsTheSamePredictions() {
        Path file = export("claims.safetensors");
        sql.execute(CREATE.formatted("claims_twin", "", COLUMNS, "later"));
        cluster.weft("import", "claims_twin", file.toString()).orThrow();

        assertThat(risks("claims_twin")).isEqualTo(risks("claims"));
    }

    @Test
    void aFileIsRefusedByAModelThatReadsItsColumnsOtherwise() {
        String file = export("claims.safetensors").toString();
        sql.execute(CREATE.formatted("claims_twin", ", embed = ARRAY['remark']", COLUMNS, "later"));
        assertThatThrownBy(() -> cluster.weft("import", "claims_twin", file).orThrow())
                .hasMessageContaining(
                        "with embed = ARRAY['remark'], text = ARRAY['remark'], series = ARRAY['loads', 'readings']");

        String swapped =
                "CAST(readings AS array(row(read_at timestamp(3), shock double, heat integer, open boolean))) AS readings";
        sql.execute(CREATE.formatted("claims_twin", "", COLUMNS.replace("readings", swapped), "later"));
        assertThatThrownBy(() -> cluster.weft("import", "claims_twin", file).orThrow())
                .hasMessageContaining("steps readings of [time read_at, shock, heat, open]");
    }

    @Test
    void aRefitWarnsOfSeriesThatHaveOutgrownTheirSteps() {
        sql.execute("CREATE TABLE growing AS SELECT id, loads, claim FROM later");
        sql.execute(CREATE.formatted("claims_twin", "", "*", "growing"));
        sql.execute("TRAIN MODEL claims_twin FOR 1 ITERATIONS");
        sql.execute("UPDATE growing SET loads = loads || loads || loads");
        sql.execute("ALTER MODEL claims_twin REFIT");

        assertThat((String) sql.value("SELECT warning FROM claims_twin.input_columns WHERE column_name = 'loads'"))
                .contains("have grown far longer");
    }

    @Test
    void onnxRuntimeScoresAsPredictDoes() throws OrtException {
        String time = "date_diff('second', TIMESTAMP '1970-01-01 00:00:00', step.read_at) / 86400e0";
        String steps =
                "flatten(transform(readings, step -> ARRAY[%s, step.heat, step.shock, CAST(step.open AS double)]))"
                        .formatted(time);
        String words = "array_distinct(regexp_extract_all(lower(remark), '\\w+'))";
        Map<String, Object> outputs = OnnxFile.run(
                export("claims.onnx"),
                Map.of(
                        "readings",
                                padded(steps, 23 * 4)
                                        .map(all -> Lists.partition(all, 4).stream()
                                                .map(Doubles::toArray)
                                                .toArray(double[][]::new))
                                        .toArray(double[][][]::new),
                        "readings.lengths", lengthsOf("readings"),
                        "loads", padded("loads", 5).map(Doubles::toArray).toArray(double[][]::new),
                        "loads.lengths", lengthsOf("loads"),
                        "remark",
                                padded(
                                                "transform(%s, word -> from_big_endian_64(xxhash64(to_utf8(word))))"
                                                        .formatted(words),
                                                6)
                                        .map(Longs::toArray)
                                        .toArray(long[][]::new),
                        "remark.weights",
                                Arrays.stream(lengthsOf(words))
                                        .mapToObj(count -> Floats.toArray(IntStream.range(0, 6)
                                                .mapToObj(at -> at < count ? 1 : 0)
                                                .toList()))
                                        .toArray(float[][]::new)));

        assertThat(Arrays.stream((float[][]) outputs.get("probabilities"))
                        .mapToDouble(row -> row[1])
                        .toArray())
                .containsExactly(risks("claims"), within(1e-5));
    }

    /** Each refit gives the series other numbers, or adds one. */
    @Test
    void refitsAndWideningsKeepWhatWasLearned() {
        sql.execute("CREATE OR REPLACE MODEL claims_twin CLONE claims");
        sql.execute("ALTER MODEL claims_twin SET (hidden = ARRAY[48])");
        sql.execute("ALTER MODEL claims_twin REFIT WITH (series = ARRAY['loads', 'readings'])");
        assertThat(risks("claims_twin")).containsExactly(risks("claims"), within(1e-5));

        sql.execute(
                "ALTER MODEL claims_twin REFIT WITH (series = ARRAY['readings']) TRANSFORM (%s, reverse(loads) AS unloads)"
                        .formatted(COLUMNS));
        assertThat(risks("claims_twin")).containsExactly(risks("claims"), within(1e-5));

        sql.execute("ALTER MODEL claims_twin REFIT TRANSFORM (id, reverse(readings) AS backwards, remark, claim)");
        sql.execute("TRAIN MODEL claims_twin FOR 200 ITERATIONS");
        assertThat((Double) sql.value("SELECT accuracy FROM TABLE(evaluate('claims_twin', TABLE(later)))"))
                .isGreaterThan(0.97);
    }

    @Test
    void aSearchIsJudgedOnHeldOutSeries() {
        sql.execute(CREATE.formatted("claims_twin", ", holdout = 0.2", COLUMNS, "earlier"));
        sql.execute("TRAIN MODEL claims_twin FOR 100 ITERATIONS SEARCH (learning_rate = ARRAY[1e-6, 0.01])");

        assertThat((Double) sql.value("SELECT CAST(min(holdout_loss) AS double) FROM claims_twin.history"))
                .isLessThan(0.2);
    }

    @Test
    void driftSeesADeadSensorAndOtherWords() {
        String drifted =
                "SELECT column_name FROM TABLE(drift('claims', TABLE(SELECT %s AS readings, loads, %s AS remark FROM earlier))) WHERE drifted";
        String dead = "transform(readings, step -> ROW(step.read_at, CAST(NULL AS double), step.shock, step.open))";

        assertThat(sql.column(drifted.formatted("readings", "remark"))).isEmpty();
        assertThat(sql.column(drifted.formatted(dead, "remark"))).containsExactly("readings");
        assertThat(sql.column(drifted.formatted("readings", "replace(remark, 'goods', 'Waren')")))
                .containsExactly("remark");
    }

    private static Object fingerprintOf(String model) {
        return sql.value("SELECT fingerprint FROM %s.versions WHERE version = 150".formatted(model));
    }

    private static Path export(String name) {
        Path file = folder.resolve(name);
        cluster.weft("export", "claims", file.toString()).orThrow();
        return file;
    }

    private static double[] risks(String model) {
        return sql
                .column(
                        "SELECT probabilities[2] FROM TABLE(predict('%s', TABLE(SELECT * FROM voyages WHERE id <= %d))) ORDER BY id"
                                .formatted(model, ODD_ROWS))
                .stream()
                .mapToDouble(risk -> ((Number) risk).doubleValue())
                .toArray();
    }

    private static List<Object> ofOddRows(String value) {
        return sql.column("SELECT %s FROM voyages WHERE id <= %d ORDER BY id".formatted(value, ODD_ROWS));
    }

    private static long[] lengthsOf(String array) {
        return ofOddRows("coalesce(cardinality(%s), 0)".formatted(array)).stream()
                .mapToLong(Long.class::cast)
                .toArray();
    }

    /** The padding is a number that would show if it were read. */
    private static Stream<List<Number>> padded(String array, int length) {
        return ofOddRows("slice(coalesce(%s, ARRAY[]) || repeat(77, %d), 1, %2$d)".formatted(array, length)).stream()
                .map(all -> ((List<?>) all)
                        .stream()
                                .map(value -> value == null ? (Number) Double.NaN : (Number) value)
                                .toList());
    }
}
