package dev.weft.acceptance.feed;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Lists;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Trains default models on random tables of {@link AwkwardColumn}s, and compares their predictions for other rows with the function
 * that made the labels. {@code -Dawkward.seed=N} draws other tables.
 */
final class AwkwardColumnsTest {
    private static final long SEED = Long.getLong("awkward.seed", 1);
    private static final int COLUMNS_IN_A_TABLE = 4;
    private static final String TRAINED = "i <= 6000";

    /** The errors that are allowed, in deviations of the label. A constant errs by 1, and scikit-learn's network by up to 0.15. */
    private static final double ERROR_MAX = 0.2;

    private static final double UNSEEN_SHIFT_MAX = 0.25;

    /** A wild value may count for as much as the largest honest one does, and as much again. */
    private static final double WILD_SHIFT_MAX = 7;

    private static Sql sql;

    @BeforeAll
    static void makeRows() {
        sql = LocalCluster.shared().connectToNewSchema("awkward");
        String columns = AwkwardColumn.ALL.stream()
                .map(column -> "%s AS %s, CAST(%s AS double) AS %2$s_effect"
                        .formatted(column.value(), column.name(), column.effect())
                        .replace("$", "of_" + column.name()))
                .collect(joining(", "));
        String draws = AwkwardColumn.ALL.stream()
                .map(column -> uniform(column.name()) + " AS of_" + column.name())
                .collect(joining(", "));
        sql.execute("""
                CREATE TABLE mixed AS SELECT i, (%s - 0.5) * 0.7 AS noise, %s
                FROM (SELECT i, %s FROM TABLE(sequence(1, 7000)) t(i))""".formatted(uniform("noise"), columns, draws));
    }

    private static String uniform(String stream) {
        return "(abs(from_big_endian_64(xxhash64(to_utf8(format('%d %s %%d', i))))) %% 1000000 + 0.5e0) / 1e6"
                .formatted(SEED, stream);
    }

    @AfterAll
    static void disconnect() {
        sql.execute("DROP MODEL IF EXISTS awkward_model");
        sql.close();
    }

    static Stream<List<AwkwardColumn>> tables() {
        List<AwkwardColumn> columns = new ArrayList<>(AwkwardColumn.ALL);
        Collections.shuffle(columns, new Random(SEED));
        return Lists.partition(columns, COLUMNS_IN_A_TABLE).stream();
    }

    @ParameterizedTest
    @MethodSource("tables")
    void mixedColumnsAreLearnedAndStrangeValuesDoNoHarm(List<AwkwardColumn> columns) {
        train(columns, "", "noise");
        double deviation = Math.max(1, assertLearned(columns));
        for (AwkwardColumn column : columns) {
            for (String value : column.unseen()) {
                assertThat(withValue("avg(prediction - others)", columns, column, value))
                        .as("the effect of %s = %s", column, value)
                        .isCloseTo(0, within(UNSEEN_SHIFT_MAX * deviation));
            }
            for (String value : column.wild()) {
                assertThat(withValue("max(abs(prediction - others))", columns, column, value))
                        .as("the effect of %s = %s", column, value)
                        .isLessThan(WILD_SHIFT_MAX);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            keys             | activation = 'relu'
            keys             | activation = 'tanh', hidden = ARRAY[32, 32]
            embedded_tags    | hidden = ARRAY[32, 32, 32, 32]
            embedded_amounts | hidden = ARRAY[32, 32, 32], residual = true
            amounts          | activation = 'gelu'
            truth            | activation = 'sigmoid'
            absent           | activation = 'relu'
            weekday          | activation = 'relu'
            """)
    void anInputIsLearnedAlone(String name, String options) {
        train(named(name), ", " + options, "noise");
        assertLearned(named(name));
    }

    @Test
    void oneWildLabelDoesNotSpoilTheOthers() {
        train(named("seconds"), "", "IF(i = 40, 1e12, noise)");
        assertLearned(named("seconds"));
    }

    @Test
    void aTrendIsFollowedSomeWayBeyondTheRowsThatWereLearned() {
        List<AwkwardColumn> columns = named("seconds");
        train(columns, "", "noise");
        assertThat(withValue("avg(prediction)", columns, columns.getFirst(), "1.7e9 + 200 * 1.3"))
                .isCloseTo(0.8 * 3.5, within(0.2));
    }

    private static List<AwkwardColumn> named(String name) {
        return AwkwardColumn.ALL.stream()
                .filter(column -> column.name().equals(name))
                .toList();
    }

    private static void train(List<AwkwardColumn> columns, String options, String noise) {
        String embed = columns.stream()
                .filter(AwkwardColumn::isEmbedded)
                .map(column -> "'" + column + "'")
                .collect(joining(", "));
        sql.execute("DROP MODEL IF EXISTS awkward_model");
        sql.execute(
                "CREATE MODEL awkward_model WITH (label = 'y', task = 'regression', seed = %d%s%s) AS SELECT %s, %s + %s AS y FROM mixed WHERE %s"
                        .formatted(
                                SEED,
                                options,
                                embed.isEmpty() ? "" : ", embed = ARRAY[" + embed + "]",
                                names(columns),
                                effect(columns),
                                noise,
                                TRAINED));
        sql.execute("TRAIN MODEL awkward_model FOR 600 ITERATIONS");
    }

    /** Returns the deviation of the labels. */
    private static double assertLearned(List<AwkwardColumn> columns) {
        List<Object> result = sql.rows("""
                SELECT sqrt(avg(pow(prediction - y, 2))), stddev(y)
                FROM TABLE(predict('awkward_model', TABLE(SELECT %s, %s AS y FROM mixed WHERE NOT (%s))))""".formatted(names(columns), effect(columns), TRAINED))
                .getFirst();
        double deviation = (double) result.get(1);
        assertThat((double) result.get(0))
                .as("the error on %s", columns)
                .isLessThan(ERROR_MAX * Math.max(1, deviation));
        return deviation;
    }

    /** Aggregates the predictions for rows in which one column has another value. {@code others} is what the rest add to the label. */
    private static double withValue(
            String aggregate, List<AwkwardColumn> columns, AwkwardColumn changed, String value) {
        List<AwkwardColumn> rest =
                columns.stream().filter(column -> !column.equals(changed)).toList();
        return sql.doubleValue(
                "SELECT %s FROM TABLE(predict('awkward_model', TABLE(SELECT %s%s AS %s, %s AS others FROM mixed WHERE i > 6800)))"
                        .formatted(aggregate, rest.isEmpty() ? "" : names(rest) + ", ", value, changed, effect(rest)));
    }

    private static String names(List<AwkwardColumn> columns) {
        return columns.stream().map(AwkwardColumn::name).collect(joining(", "));
    }

    private static String effect(List<AwkwardColumn> columns) {
        return columns.stream().map(column -> " + " + column + "_effect").collect(joining("", "0e0", ""));
    }
}
