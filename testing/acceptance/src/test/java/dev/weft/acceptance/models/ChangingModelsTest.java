package dev.weft.acceptance.models;

import static dev.weft.acceptance.models.Models.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A model in production gains and loses columns, categories and classes, and is overtaken by another, all under one name. */
final class ChangingModelsTest {
    private static Sql sql;

    /** The later rows bring two carriers, a term, a class, and NULLs. */
    @BeforeAll
    static void makeSource() {
        sql = LocalCluster.shared().connectToNewSchema("changing");
        sql.execute("""
                CREATE TABLE loads AS
                SELECT i AS id, IF(i < 600 OR i % 9 > 0, sin(i)) AS x, cos(3 * i) AS y, i % 50 AS site, i % 13 AS dock,
                    IF(i < 600 OR i % 7 > 0, ARRAY['m', 'n', 'a', 'z'][1 + i % IF(i < 600, 2, 4)]) AS carrier,
                    ARRAY['box', IF(i % 3 = 0, 'ice', IF(i < 600, 'dry', 'gas'))] AS goods,
                    IF(i >= 600 AND sin(i) > 0.6, 'lost', IF(sin(i) + i % 2 > 0.5, 'late', 'punctual')) AS fate
                FROM UNNEST(sequence(1, 1500)) t(i)""");
    }

    @AfterAll
    static void dropAll() {
        List.of("moving", "monthly", "rival").forEach(model -> sql.execute("DROP MODEL IF EXISTS " + model));
        sql.execute("DROP SCHEMA changing CASCADE");
        sql.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            geometry = 'block = 16'                             | embed = ARRAY['dock']                    | 1e-6
            optimizer = 'momentum', provisional_update = true   | max_terms = 3                            | 1e-6
            embed = ARRAY['site'], normalization = 'layer'      | embed = ARRAY['dock', 'site']            | 1e-6
            embed = ARRAY['site'], precision = 'mixed'          | crosses = ARRAY[ARRAY['site', 'dock']]   | 1e-6
            precision = 'int8'                                  | max_bins = 8                             | 0.02""")
    void newInputsChangeNoPredictionUntilTheyAreTrained(String options, String changes, double tolerance) {
        train(options, "x, carrier, site");
        long refitted = refit(
                "WITH (%s) AS SELECT id, y, dock, goods, site, carrier, x, fate FROM loads WHERE fate <> 'lost'"
                        .formatted(changes),
                true);

        assertThat(greatestDifference(30, refitted, "loads")).isLessThanOrEqualTo(tolerance);
        if (!options.contains("int8")) {
            assertThat(greatestDifference(30, refitted, "SELECT * FROM loads WHERE x IS NOT NULL"))
                    .isZero();
        }
        sql.run("TRAIN MODEL moving FOR 20 ITERATIONS");
        assertThat(sql.longValue("""
                SELECT count(DISTINCT probabilities) FROM TABLE(predict('moving', TABLE(
                    SELECT 0e0 AS x, 1 AS site, ARRAY['box'] AS goods, *
                    FROM (VALUES 'a', 'z', 'unheard of') c(carrier), (VALUES 1, 2) d(dock), (VALUES 0e0, 1e0) t(y))))""")).isEqualTo(12);
    }

    @Test
    void droppingWhatWasAddedGivesBackTheFingerprint() {
        train("embed = ARRAY['site']", "x, site");
        refit(
                "WITH (embed = ARRAY['dock', 'site']) AS SELECT id, x, y, site, dock, fate FROM loads WHERE id < 600",
                true);
        refit("AS SELECT id, x, site, fate FROM loads WHERE id < 600", false);

        List<List<Object>> states =
                sql.rows("SELECT fingerprint, bytes FROM moving.versions WHERE version >= 30 ORDER BY version");
        assertThat(states.get(2)).isEqualTo(states.get(0)).isNotEqualTo(states.get(1));
    }

    @Test
    void aDroppedColumnCountsAsUnknownAndTheNextResultIsJudged() {
        train("holdout = 0.3, embed = ARRAY['site'], learning_rate = 0.02", "x, carrier, site");
        long refitted = refit("AS SELECT id, x, y, fate FROM loads WHERE id < 600", false);

        assertThat(greatestDifference(30, refitted, "SELECT id, x, y, 'unheard of' AS carrier, -1 AS site FROM loads"))
                .isLessThan(1e-6);
        assertThat((String) row(sql, "TRAIN MODEL moving FOR 5 ITERATIONS").get("not_published_because"))
                .contains("for version 30, which is more than publish_margin");
    }

    @Test
    void aCrossKeepsItsVectorsBesideNewCategories() {
        train("crosses = ARRAY[ARRAY['carrier', 'dock']], max_categories = 1, max_bins = 0", "y, carrier, dock");
        long refitted =
                refit("AS SELECT id, y, carrier, dock, fate FROM loads WHERE carrier = 'a' AND fate <> 'lost'", false);

        assertThat(greatestDifference(30, refitted, "SELECT * FROM loads WHERE carrier IS DISTINCT FROM 'a'"))
                .isZero();
    }

    @Test
    void aNewClassComesLastAndKeepsItsPlaceInAPromotion() {
        train("holdout = 0.3, learning_rate = 0.02", "x, carrier");
        sql.run("TRAIN MODEL moving FOR 1 ITERATION WITH (publish = false)");
        long refitted = refit("AS SELECT id, x, carrier, fate FROM loads", false);
        assertThat(greatestDifference(31, refitted, "loads")).isLessThan(1e-3);
        assertThat(String.valueOf(
                        row(sql, "TRAIN MODEL moving FOR 300 ITERATIONS").get("not_published_because")))
                .doesNotContain("could not be scored");
        sql.execute("ALTER MODEL moving PUBLISH");
        String lost = "SELECT avg(probabilities[%d]) FROM TABLE(predict('%s', TABLE(loads))) WHERE fate = 'lost'";
        assertThat(sql.doubleValue(lost.formatted(3, "moving"))).isGreaterThan(0.4);

        sql.run(
                "CREATE OR REPLACE MODEL rival WITH (label = 'fate', hidden = ARRAY[5]) AS SELECT x, y, fate FROM loads");
        sql.run("TRAIN MODEL rival TO VERSION 9");
        sql.run("ALTER MODEL moving PROMOTE rival");
        assertThat(sql.doubleValue(lost.formatted(3, "moving")) - sql.doubleValue(lost.formatted(2, "rival")))
                .isBetween(-1e-6, 1e-6);
        assertThat(sql.column("SELECT encoding FROM moving.input_columns"))
                .contains("one of 3 classes, in the order late, punctual, lost");
    }

    @Test
    void rowsWithoutAnIdKeepTheirSidesOrElseTheAnswerSaysSo() {
        sql.run(
                "CREATE OR REPLACE MODEL moving WITH (label = 'fate', holdout = 0.3, learning_rate = 1e-20) TRANSFORM (2 * y AS y, fate) AS TABLE loads");
        // The weights do not move, so the loss tells whether the rows are the same.
        Object before = row(sql, "TRAIN MODEL moving FOR 1 ITERATION").get("holdout_loss");
        sql.run("ALTER MODEL moving REFIT TRANSFORM (2 * y AS y, dock + 1 AS gate, fate)");

        assertThat(row(sql, "TRAIN MODEL moving FOR 1 ITERATION").get("holdout_loss"))
                .isNotNull()
                .isEqualTo(before);
        sql.execute("ALTER MODEL moving PUBLISH");
        assertThat(sql.rows("SELECT probabilities FROM TABLE(predict('moving', TABLE(SELECT 0.5 AS y, NULL AS dock)))"))
                .hasSize(1);
        assertThatThrownBy(() -> sql.run("SELECT * FROM TABLE(predict('moving', TABLE(SELECT 1 AS dock)))"))
                .hasMessageContaining("'y'");
        assertThat(row(sql, "ALTER MODEL moving REFIT TRANSFORM (*) AS SELECT x, fate FROM loads")
                        .toString())
                .contains("split anew");
    }

    @Test
    void everyWayOfScoringRefusesAnInputThatLacksANewColumn() {
        train("seed = 1", "x");
        sql.execute(
                "CREATE VIEW narrow AS SELECT prediction FROM TABLE(predict('moving', TABLE(SELECT x FROM loads)))");
        assertThat(row(sql, "ALTER MODEL moving REFIT AS SELECT id, x, y, dock, fate FROM loads WHERE id < 600")
                        .toString())
                .contains("An input to score now also needs: dock, y");

        assertThatThrownBy(() -> sql.run("TABLE narrow")).hasMessageContaining("needs a column 'y'");
        for (String function :
                List.of("predict", "explain_prediction", "evaluate", "thresholds", "feature_importance", "drift")) {
            assertThatThrownBy(
                            () -> sql.run(
                                    "SELECT * FROM TABLE(%s('moving', TABLE(SELECT x, y, dock AS dok, fate FROM loads)))"
                                            .formatted(function)),
                            function)
                    .hasMessageContaining("needs a column 'dock'");
        }
        try (Sql client = Sql.connectSharing(LocalCluster.shared().jdbcUrl(0), "client")) {
            // Repeated statements are answered without a query.
            for (int round = 0; round < 5; round++) {
                String call = "SELECT predict('moving', ROW(0.5 AS x, 0.5 AS y, %s)).prediction";
                assertThatThrownBy(() -> client.run(call.formatted("1 AS dok")))
                        .hasMessageContaining("needs a column 'dock'");
                assertThat(client.value(call.formatted("NULL AS dock"))).isNotNull();
            }
        }
        refit("TRANSFORM (id, x, y, dock, site + 1 AS plot, fate) AS SELECT * FROM loads WHERE id < 600", true);
        assertThatThrownBy(() ->
                        sql.run("SELECT * FROM TABLE(evaluate('moving', TABLE(SELECT x, y, dock, fate FROM loads)))"))
                .hasMessageContaining("'site'");
        sql.execute("ALTER MODEL moving RESTORE VERSION 30");
        assertThat(sql.column("TABLE narrow")).hasSize(1500);
    }

    @Test
    void viewsReturnAClassThatIsLongerThanAllBefore() {
        train("learning_rate = 0.02", "x");
        sql.execute("CREATE VIEW fates AS SELECT prediction FROM TABLE(predict('moving', TABLE(loads)))");
        sql.execute("CREATE VIEW shouted AS SELECT upper(prediction) AS fate FROM fates");
        sql.execute("CREATE VIEW calls AS SELECT predict('moving', ROW(x)) AS answer FROM loads");
        refit("AS SELECT id, x, IF(x > 0, 'returned to its sender', fate) AS fate FROM loads", true);
        sql.run("TRAIN MODEL moving FOR 200 ITERATIONS");
        sql.execute("ALTER MODEL moving PUBLISH");

        assertThat(sql.column("TABLE fates")).contains("returned to its sender");
        assertThat(sql.column("TABLE shouted")).contains("RETURNED TO ITS SENDER");
        assertThat(sql.column("SELECT answer.prediction FROM calls")).contains("returned to its sender");
    }

    @Test
    void refusesWhatItsClientsCouldNotRead() {
        train("seed = 1", "x");
        sql.run("CREATE OR REPLACE MODEL rival WITH (label = 'y', task = 'regression') AS SELECT x, y FROM loads");
        assertThat(row(sql, "ALTER MODEL rival REFIT AS SELECT x, dock, y FROM loads"))
                .containsEntry("version", null);
        sql.run("TRAIN MODEL rival TO VERSION 1");
        Map.of(
                        "PROMOTE rival", "could not read a quantity",
                        "PROMOTE moving", "to itself",
                        "REFIT AS SELECT id, x, x > 0 AS fate FROM loads", "could not read classes of type boolean",
                        "REFIT WITH (batch_size = 3)", "cannot change option 'batch_size'",
                        "REFIT AS SELECT x, fate FROM loads", "needs a column 'id'")
                .forEach((change, reason) -> assertThatThrownBy(() -> sql.run("ALTER MODEL moving " + change))
                        .hasMessageContaining(reason));
        assertThat(sql.longValue("SELECT max(version) FROM moving.versions")).isEqualTo(30);
    }

    @Test
    void aClientScoresThroughAMonthOfChanges() {
        sql.execute("CREATE TABLE trips (id bigint, km double, carrier varchar, late boolean)");
        addDay(0);
        sql.run(
                "CREATE MODEL monthly WITH (label = 'late', id = 'id', holdout = 0.25, hidden = ARRAY[16], batch_size = 64, learning_rate = 0.01, keep_jobs = 50) AS TABLE trips");
        sql.run("TRAIN MODEL monthly TO VERSION 40");
        sql.execute("ALTER MODEL monthly SET TAG audit TO VERSION 40");
        sql.execute("ALTER MODEL monthly SET SCHEDULE '0 0 29 2 *' FOR 1 ITERATION");
        String probes =
                "TABLE(SELECT *, CAST(NULL AS boolean) AS storm, abs(km) AS detour FROM (VALUES -0.5e0, 0.1e0) k(km), (VALUES 'swift', 'novice') c(carrier))";
        String answer = "SELECT model_version, probabilities[2] AS risk FROM %s ORDER BY km, carrier";
        sql.execute(
                "CREATE VIEW risks AS SELECT * FROM TABLE(predict(model => 'monthly', input => %s, tag => 'published'))"
                        .formatted(probes));

        var over = new AtomicBoolean();
        List<List<List<Object>>> answers = new CopyOnWriteArrayList<>();
        var client = CompletableFuture.runAsync(
                () -> {
                    try (Sql own = LocalCluster.shared().connect()) {
                        while (!over.get()) {
                            answers.add(own.rows(answer.formatted("changing.risks")));
                        }
                    }
                },
                Thread::startVirtualThread);
        try {
            for (int day = 1; day <= 30; day++) {
                change(day);
                int seen = answers.size();
                Await.until("the client has scored", () -> answers.size() > seen + 1 || client.isDone());
                addDay(day);
                sql.run("TRAIN MODEL monthly FOR 20 ITERATIONS");
            }
        } finally {
            over.set(true);
        }
        client.join();

        assertThat(answers.stream()
                        .map(rows -> (Long) rows.getFirst().getFirst())
                        .toList())
                .isSorted();
        assertThat(Set.copyOf(answers))
                .hasSizeGreaterThan(10)
                .allSatisfy(rows -> assertThat(rows)
                        .isEqualTo(sql.rows(
                                answer.formatted("TABLE(predict(model => 'monthly', input => %s, version => %s))"
                                        .formatted(probes, rows.getFirst().getFirst())))));
        assertThat(
                        sql.rows(
                                "SELECT count(refitted_from), count(promoted_from), count(restored_from), max(IF(contains(tags, 'audit'), version)) FROM monthly.versions"))
                .containsExactly(List.of(2L, 1L, 1L, 40L));
        assertThat(sql.column("SHOW SCHEDULES")).contains("monthly");
        assertThat(
                        sql.doubleValue(
                                "SELECT accuracy FROM TABLE(evaluate(model => 'monthly', input => TABLE(SELECT * FROM trips WHERE id > 25000), tag => 'published'))"))
                .isGreaterThan(0.9);
    }

    private static void change(int day) {
        switch (day) {
            case 5 -> sql.execute("ALTER TABLE trips ADD COLUMN storm boolean");
            case 8 ->
                assertThat(row(sql, "ALTER MODEL monthly REFIT").toString()).contains("storm: added");
            case 14 ->
                assertThat(row(sql, "ALTER MODEL monthly REFIT").toString()).contains("carrier: gains novice");
            case 20 -> {
                sql.execute("ALTER MODEL monthly SET TAG proven TO VERSION 'published'");
                sql.run(
                        "CREATE OR REPLACE MODEL rival WITH (label = 'late', optimizer = 'sgd') AS SELECT km, abs(km) AS detour, late FROM trips");
                sql.run("TRAIN MODEL rival TO VERSION 3");
                sql.run("ALTER MODEL monthly PROMOTE rival");
                sql.execute("DROP MODEL rival");
            }
            case 22 -> sql.execute("ALTER MODEL monthly RESTORE VERSION 'proven'");
            default -> {}
        }
    }

    /** Storms are recorded from day 5, and a carrier that is always late starts on day 11. */
    private static void addDay(int day) {
        sql.execute("""
                INSERT INTO trips SELECT i, km, carrier, km > 0.4 OR storm OR carrier = 'novice'%s FROM (
                    SELECT i, sin(i) AS km, i > 5000 AND i %% 5 = 0 AS storm,
                        IF(i > 11000 AND i %% 6 = 0, 'novice', IF(i %% 2 = 0, 'swift', 'steady')) AS carrier
                    FROM UNNEST(sequence(%d * 1000 + 1, %<d * 1000 + 300)) t(i))""".formatted(day < 5 ? "" : ", storm", day));
    }

    private static void train(String options, String columns) {
        sql.run(
                "CREATE OR REPLACE MODEL moving WITH (label = 'fate', id = 'id', batch_size = 32, hidden = ARRAY[20], %s) AS SELECT id, %s, fate FROM loads WHERE id < 600"
                        .formatted(options, columns));
        sql.run("TRAIN MODEL moving TO VERSION 30");
    }

    private static long refit(String rest, boolean published) {
        Map<String, Object> outcome = row(sql, "ALTER MODEL moving REFIT " + rest);
        assertThat(outcome).containsEntry("published", published);
        return Models.number(outcome, "version");
    }

    private static double greatestDifference(long version, long other, String rows) {
        return sql.doubleValue("""
                SELECT max(abs(a.probabilities[2] - b.probabilities[2]))
                FROM TABLE(predict(model => 'moving', input => TABLE(%3$s), version => %1$d)) a
                JOIN TABLE(predict(model => 'moving', input => TABLE(%3$s), version => %2$d)) b USING (id)""".formatted(version, other, rows));
    }
}
