package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.row;

import com.google.common.collect.Sets;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plays a model's life from a seed, and after each step looks at what production would get. Give other seeds with {@code -Dlives=3,4}. */
final class RandomLivesTest {
    private static final int ROWS = 600;
    private static final double DECLINE_MAX = 0.05;

    /** Each sorts before all that the model has by then. */
    private static final List<String> RARE_CLASSES =
            List.of("held", "gone", "frozen", "empty", "damaged", "crushed", "bent", "absent");

    private enum Event {
        GOOD_NIGHT,
        CORRUPT_NIGHT,
        NEW_CLASS,
        OTHER_TRANSFORM,
        WIDENING,
        SEARCH,
        RESTORE,
        CLONE,
        PROMOTION,
        REWRITE
    }

    private final Sql sql = LocalCluster.shared().connectToNewSchema("lives");
    private final List<String> story = new ArrayList<>();
    private final Map<String, Integer> positions = new HashMap<>();
    private Random random;
    private Set<Object> trainable;
    private double accuracy;
    private String idType = "bigint";
    private int rareClasses;
    private int transforms;

    static LongStream seeds() {
        return Arrays.stream(System.getProperty("lives", "1,2").split(",")).mapToLong(Long::parseLong);
    }

    @AfterEach
    void dropAll() {
        List.of("living", "living_copy").forEach(model -> sql.execute("DROP MODEL IF EXISTS " + model));
        sql.execute("DROP SCHEMA lives CASCADE");
        sql.close();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void productionGetsWorseOnlyAtAPersonsWord(long seed) {
        random = new Random(seed);
        sql.execute("""
        CREATE TABLE clean AS SELECT id, sin(id) AS x, cos(3 * id) AS z,
            transform(sequence(0, id %% 5), step -> CAST(ROW(sin(id) + cos(id * step), step %% 2 = 0) AS ROW(heat double, open boolean))) AS readings,
            format('%%s load from dock %%d', IF(sin(id) > 0, 'slow', 'quick'), id) AS remark, IF(sin(id) + 0.3 * sin(7919e0 * id) > 0, 'late', 'punctual') AS fate
        FROM UNNEST(sequence(1, %d)) t(id)""".formatted(ROWS));
        writeSource(false);
        sql.run("""
        CREATE MODEL living WITH (label = 'fate', id = 'id', holdout = 0.3, hidden = ARRAY[8], batch_size = %d, optimizer = 'adam',
            learning_rate = 0.02, max_bins = 0, keep_jobs = 100) AS TABLE nights""".formatted(ROWS));
        sql.run("TRAIN MODEL living TO VERSION 40");
        trainable = idsOf(1);
        accuracy = accuracyOf("living");

        List<Event> events = new ArrayList<>(List.of(Event.values()));
        events.addAll(List.of(Event.NEW_CLASS, Event.RESTORE, Event.CORRUPT_NIGHT, Event.NEW_CLASS));
        Collections.shuffle(events, random);
        SoftAssertions.assertSoftly(checks -> events.forEach(event -> play(event, checks)));
    }

    private void play(Event event, SoftAssertions checks) {
        story.add(event.name());
        switch (event) {
            case GOOD_NIGHT -> night(checks);
            case CORRUPT_NIGHT -> {
                writeSource(true);
                if (random.nextInt(4) > 0) {
                    step("ALTER MODEL living REFIT", checks);
                }
                play(random.nextInt(4) > 0 ? Event.GOOD_NIGHT : Event.SEARCH, checks);
                writeSource(false);
                if (random.nextBoolean()) {
                    step("ALTER MODEL living RESTORE VERSION 'published'", checks);
                }
            }
            case NEW_CLASS -> {
                rareClasses++;
                writeSource(false);
                step("ALTER MODEL living REFIT", checks);
            }
            case OTHER_TRANSFORM ->
                step(
                        "ALTER MODEL living REFIT TRANSFORM (id, %d - x AS x, z, slice(readings, 1, %1$d + 3) AS readings, remark, fate)"
                                .formatted(++transforms),
                        checks);
            case WIDENING -> step("ALTER MODEL living SET (hidden = ARRAY[%d])".formatted(8 + story.size()), checks);
            case SEARCH ->
                step("TRAIN MODEL living FOR 40 ITERATIONS SEARCH (learning_rate = ARRAY[0.02, 0.05])", checks);
            case RESTORE -> byHand("ALTER MODEL living RESTORE VERSION 40", checks);
            case CLONE -> {
                for (Object version : sql.column("SELECT version FROM living.versions WHERE ends_job")) {
                    sql.run("CREATE OR REPLACE MODEL living_copy CLONE living FOR VERSION AS OF " + version);
                    if (sql.value("SELECT published_version FROM system.models WHERE model = 'living_copy'") != null) {
                        checks.assertThat(accuracyOf("living_copy"))
                                .as("a clone of version %s after %s", version, story)
                                .isGreaterThan(accuracy - DECLINE_MAX);
                    }
                }
            }
            case PROMOTION -> {
                sql.run(
                        "CREATE OR REPLACE MODEL living_copy WITH (label = 'fate', id = 'id', holdout = 0.4, hidden = ARRAY[8], batch_size = %d, optimizer = 'adam', learning_rate = 0.02, max_bins = 0) AS TABLE nights"
                                .formatted(ROWS));
                sql.run("TRAIN MODEL living_copy TO VERSION 40");
                byHand("ALTER MODEL living PROMOTE living_copy", checks);
            }
            case REWRITE -> {
                idType = List.of("decimal(20, 0)", "double", "varchar").get(random.nextInt(3));
                writeSource(false);
                night(checks);
            }
        }
    }

    private void night(SoftAssertions checks) {
        step("TRAIN MODEL living FOR 80 ITERATIONS", checks);
        Set<Object> trained = idsOf(sql.longValue("SELECT max(version) FROM living.versions"));
        checks.assertThat(Sets.difference(trained, trainable).size())
                .as("held-out rows that were trained on after %s", story)
                .isZero();
    }

    /** A restored or promoted version brings its own holdout. */
    private void byHand(String statement, SoftAssertions checks) {
        accuracy = 0;
        step(statement, checks);
        trainable = statement.contains("PROMOTE") ? idsOf("living_copy", 1) : idsOf(1);
    }

    private void step(String statement, SoftAssertions checks) {
        story.add(statement);
        sql.run(statement);
        Map<String, Object> found = evaluate("living");
        checks.assertThat((Double) found.get("accuracy"))
                .as("the accuracy after %s", story)
                .isGreaterThan(accuracy - DECLINE_MAX);
        accuracy = Math.max(accuracy, (Double) found.get("accuracy"));
        List<?> classes = (List<?>) found.get("classes");
        for (Object name : classes) {
            checks.assertThat(classes.indexOf(name))
                    .as("the position of %s after %s", name, story)
                    .isEqualTo(positions.computeIfAbsent((String) name, classes::indexOf));
        }
    }

    private void writeSource(boolean corrupt) {
        String rare = IntStream.range(0, rareClasses)
                .mapToObj(index -> "WHEN id = %d THEN '%s' ".formatted(index + 1, RARE_CLASSES.get(index)))
                .collect(Collectors.joining());
        sql.execute(
                "CREATE OR REPLACE TABLE nights AS SELECT CAST(id AS %s) AS id, x, z, readings, remark, CASE %s WHEN (fate = 'late') <> %s THEN 'late' ELSE 'punctual' END AS fate FROM clean"
                        .formatted(idType, rare, corrupt));
    }

    private Set<Object> idsOf(long iteration) {
        return idsOf("living", iteration);
    }

    /** The first batch is longer than a pass, and so has every row that is trained on. */
    private Set<Object> idsOf(String model, long iteration) {
        return Set.copyOf(
                sql.column("SELECT CAST(id AS bigint) FROM TABLE(training_batch(model => '%s', iteration => %d))"
                        .formatted(model, iteration)));
    }

    private double accuracyOf(String model) {
        return (Double) evaluate(model).get("accuracy");
    }

    private Map<String, Object> evaluate(String model) {
        return row(
                sql,
                "SELECT accuracy, classes FROM TABLE(evaluate(model => '%s', input => TABLE(clean), tag => 'published'))"
                        .formatted(model));
    }
}
