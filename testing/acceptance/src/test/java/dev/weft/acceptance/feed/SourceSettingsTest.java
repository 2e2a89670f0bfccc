package dev.weft.acceptance.feed;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import io.trino.jdbc.TrinoConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A model's SQL means what it meant to the client that wrote it, on any gateway and any processor. */
final class SourceSettingsTest {
    private static final String EVENTS = """
            CREATE TABLE events AS
            SELECT 1700000000 + n * 3607 AS epoch, DATE '2026-01-01' + n % 364 * INTERVAL '1' DAY AS day, n % 3 AS y
            FROM TABLE(sequence(1, 2000)) t(n)""";
    private static final String FEATURES = """
            hour(from_unixtime(epoch)) AS hour, format_datetime(day, 'EEE') AS weekday, current_user || current_schema AS who, y""";
    private static final String HOLDOUT = "hour(from_unixtime(epoch)) < 3";

    /** Expressions by their names, which depend on the time zone. */
    private static final Map<String, String> OF_THE_ZONE = Map.of(
            "hour", "hour(from_unixtime(epoch))",
            "midnight", "to_unixtime(day)",
            "age", "date_diff('day', day, current_date)",
            "local", "hour(from_unixtime(epoch, 'Europe/Paris') AT LOCAL)",
            "parsed", "to_unixtime(CAST(ARRAY[CAST(day AS varchar)] AS array(timestamp with time zone))[1])",
            "latest", "hour(max(from_unixtime(epoch)) OVER (PARTITION BY y))",
            "same_day", "count(*) OVER (PARTITION BY date(from_unixtime(epoch)))",
            "mornings", "(SELECT count(*) FROM events WHERE hour(from_unixtime(epoch)) < 5)",
            "tried", "hour(TRY(from_unixtime(epoch)))",
            "in_a_list", "transform(ARRAY[from_unixtime(epoch)], at -> hour(at))[1]");

    /** In a plan, these have neither a cast nor a column that depends on the zone. */
    private static final List<String> HIDDEN_READS_OF_THE_ZONE = List.of(
            "to_unixtime(TRY_CAST(day AS timestamp with time zone))",
            "to_unixtime(json_value('\"' || CAST(day AS varchar) || '\"', 'lax $' RETURNING timestamp with time zone))",
            "(SELECT reduce_agg(epoch, BIGINT '0', (total, at) -> total + hour(from_unixtime(at)), (one, other) -> one + other) FROM events)");

    private static final Map<String, String> OF_THE_LANGUAGE = Map.of(
            "weekday", "format_datetime(day, 'EEE')",
            "month_name", "date_format(day, '%M')",
            "amount", "format('%.1f', y * 1e0)");

    private static final Map<String, String> OF_NEITHER = Map.of(
            "instant", "from_unixtime(epoch)",
            "told", "hour(from_unixtime(epoch, 'Asia/Tokyo'))",
            "moved", "hour(from_unixtime(epoch) AT TIME ZONE 'Asia/Tokyo')",
            "recent", "from_unixtime(epoch) > now() - INTERVAL '7' DAY",
            "waited", "date_diff('minute', from_unixtime(0), greatest(from_unixtime(epoch), from_unixtime(1)))",
            "digits", "date_format(day, '%m') || format_datetime(day, 'yy') || format('%s', y)");

    @Test
    void aClientInAnotherZoneOrLanguageGetsTheAuthorsScoresOrIsRefused() throws SQLException {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("scoring_zone")) {
            TrinoConnection connection = sql.connection().unwrap(TrinoConnection.class);
            connection.setTimeZoneId("Asia/Tokyo");
            connection.setLocale(Locale.GERMANY);
            Map<String, String> features = new TreeMap<>();
            Stream.of(OF_THE_ZONE, OF_THE_LANGUAGE, OF_NEITHER).forEach(features::putAll);
            sql.execute(EVENTS);
            sql.execute("CREATE VIEW features AS SELECT %s, y FROM events".formatted(selecting(features)));
            sql.execute("CREATE TABLE prepared AS SELECT epoch, day, %s, y FROM events".formatted(selecting(features)));
            sql.execute("CREATE MODEL zone_of_view WITH (label = 'y') AS TABLE features");
            sql.execute("TRAIN MODEL zone_of_view TO VERSION 1");
            String scores = "SELECT to_hex(checksum(probabilities)) FROM TABLE(predict('zone_of_view', TABLE(%s)))";
            Object ofTheAuthor = sql.value(scores.formatted("prepared"));

            connection.setTimeZoneId("UTC");
            connection.setLocale(Locale.US);
            for (String function : List.of("predict", "evaluate", "feature_importance")) {
                assertThatThrownBy(() -> sql.rows(
                                "SELECT * FROM TABLE(%s('zone_of_view', TABLE(features)))".formatted(function)))
                        .hasMessageContaining("depends on your");
            }
            UnaryOperator<String> computing = computed -> scores.formatted("SELECT %s FROM prepared"
                    .formatted(features.keySet().stream()
                            .map(name -> name.equals(computed) ? features.get(name) + " AS " + name : name)
                            .collect(joining(", "))));
            Map.of(
                            "time zone, and the model learned it in Asia/Tokyo",
                            OF_THE_ZONE,
                            "language, and the model learned it in de-DE",
                            OF_THE_LANGUAGE)
                    .forEach((reason, dependent) -> dependent
                            .keySet()
                            .forEach(name -> assertThatThrownBy(() -> sql.value(computing.apply(name)))
                                    .hasMessageContaining(
                                            "Column '%s' of the input depends on your %s", name, reason)));

            for (String midnight : HIDDEN_READS_OF_THE_ZONE) {
                String input = computing.apply("midnight").replace(OF_THE_ZONE.get("midnight"), midnight);
                assertThatThrownBy(() -> sql.value(input), midnight)
                        .hasMessageContaining("Column 'midnight' of the input depends on your time zone");
            }

            String indifferent =
                    "SELECT %s, %s, hour(now()) AS not_read FROM prepared WHERE day < current_date + INTERVAL '999' YEAR"
                            .formatted(
                                    String.join(", ", Sets.difference(features.keySet(), OF_NEITHER.keySet())),
                                    selecting(OF_NEITHER));
            assertThat(sql.value(scores.formatted(indifferent))).isEqualTo(ofTheAuthor);
        }
    }

    /** Only the input's author knows in what zone a stored column was computed. */
    @Test
    void aColumnIsRefusedOnlyIfTheModelsOwnDependedOnTheSetting() throws SQLException {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("scoring_stored")) {
            TrinoConnection connection = sql.connection().unwrap(TrinoConnection.class);
            connection.setTimeZoneId("Asia/Tokyo");
            connection.setLocale(Locale.US);
            sql.execute(EVENTS);
            sql.execute(
                    "CREATE VIEW instants AS SELECT from_unixtime(epoch) AS at, epoch % 24 AS stored, date_format(day, '%a') AS weekday, y FROM events");
            sql.execute(
                    "CREATE MODEL zone_of_transform WITH (label = 'y') TRANSFORM (hour(at) AS hour, stored, weekday, y) AS TABLE instants");
            sql.execute("TRAIN MODEL zone_of_transform TO VERSION 1");

            connection.setTimeZoneId("UTC");
            // It writes the weekdays as the author's language does.
            connection.setLocale(Locale.ENGLISH);
            String scored = "SELECT count(*) FROM TABLE(predict('zone_of_transform', TABLE(%s)))";
            assertThatThrownBy(() -> sql.value(scored.formatted("instants")))
                    .hasMessageContaining("Column 'at' of the input depends on your time zone");
            assertThat(sql.longValue(scored.formatted(
                            "SELECT at AT TIME ZONE 'Asia/Tokyo' AS at, hour(at) AS stored, weekday FROM instants")))
                    .isEqualTo(2000);
        }
    }

    private static String selecting(Map<String, String> columns) {
        return columns.entrySet().stream()
                .map(column -> column.getValue() + " AS " + column.getKey())
                .collect(joining(", "));
    }

    @Test
    void aSourceAndItsTransformKeepTheZoneAndLanguageOfTheirAuthor() throws SQLException {
        try (Sql abroad = LocalCluster.shared().connectToNewSchema("source_settings");
                Sql home = LocalCluster.shared().connect(1)) {
            TrinoConnection connection = abroad.connection().unwrap(TrinoConnection.class);
            connection.setTimeZoneId("Asia/Tokyo");
            connection.setLocale(Locale.GERMANY);
            abroad.execute(EVENTS);
            abroad.execute("CREATE TABLE prepared AS SELECT %s, %s AS held FROM events".formatted(FEATURES, HOLDOUT));
            abroad.execute(
                    "CREATE MODEL abroad_stored WITH (label = 'y') AS SELECT hour, weekday, who, y FROM prepared WHERE NOT held");
            abroad.execute("CREATE MODEL abroad_query WITH (label = 'y') AS SELECT %s FROM events WHERE NOT %s"
                    .formatted(FEATURES, HOLDOUT));
            abroad.execute(
                    "CREATE MODEL abroad_transform WITH (label = 'y', holdout = '%s') TRANSFORM (%s) AS TABLE events"
                            .formatted(HOLDOUT, FEATURES));

            List<Object> fingerprints = Stream.of("abroad_stored", "abroad_query", "abroad_transform")
                    .map(model -> home.rows("TRAIN MODEL %s TO VERSION 10".formatted(model))
                            .getFirst()
                            .get(6))
                    .toList();
            assertThat(fingerprints).containsOnly(fingerprints.getFirst());
            String scores =
                    "SELECT to_hex(checksum(probabilities)) FROM TABLE(predict('%s', TABLE(source_settings.%s), 10))";
            assertThat(home.value(scores.formatted("abroad_transform", "events")))
                    .isEqualTo(home.value(scores.formatted("abroad_stored", "prepared")));
        }
    }

    /** The models are created on rows that all differ, so each job must find out for itself that its own repeat. */
    @Test
    void repeatedSmallNumbersWithoutAnIdGiveTheSameBitsInAnyOrderAndForAnyClient() throws SQLException {
        try (Sql abroad = LocalCluster.shared().connectToNewSchema("real_rows");
                Sql home = LocalCluster.shared().connect(1)) {
            TrinoConnection connection = abroad.connection().unwrap(TrinoConnection.class);
            connection.setTimeZoneId("Asia/Tokyo");
            connection.setLocale(Locale.GERMANY);
            String rows = """
                    SELECT n %% 3 * 3600 AS epoch, CAST(ARRAY[n %% 2, 16, 4, n %% 13] AS array(real)) AS counts, %s AS kg, n %% 7 < 2 AS y
                    FROM TABLE(sequence(%s)) t(n)""";
            Map.of("real_up", "1, 20000", "real_down", "20000, 1, -1").forEach((name, order) -> {
                abroad.execute("CREATE TABLE %s AS %s".formatted(name, rows.formatted("n * 1e0", "1, 500")));
                abroad.execute("""
                        CREATE MODEL %1$s WITH (label = 'y', hidden = ARRAY[8], holdout = 0.2, holdout_rows = 500)
                        AS SELECT format_datetime(from_unixtime(epoch), 'EEE HH') AS hour, counts, kg, y FROM %1$s""".formatted(name));
                abroad.execute("DELETE FROM " + name);
                abroad.execute("INSERT INTO %s %s".formatted(name, rows.formatted("0e0", order)));
            });

            abroad.execute("TRAIN MODEL real_up TO VERSION 20 WITH (nodes = 1)");
            home.execute("TRAIN MODEL real_down TO VERSION 7 WITH (nodes = 2)");
            home.execute("TRAIN MODEL real_down TO VERSION 20 WITH (nodes = 2)");

            String result = "SELECT fingerprint, holdout_loss FROM %s.versions WHERE version = 20";
            assertThat(abroad.rows(result.formatted("real_down")))
                    .hasSize(1)
                    .isEqualTo(abroad.rows(result.formatted("real_up")));
        }
    }

    /** The routines of x86 differ from these in the last bit of a few results in a hundred. */
    @Test
    void functionsGiveTheBitsOfThePortableRoutines() {
        Map<String, DoubleUnaryOperator> functions = Map.of(
                "ln(x)", StrictMath::log,
                "log10(x)", StrictMath::log10,
                "exp(x)", StrictMath::exp,
                "pow(x, 1.7e0)", x -> StrictMath.pow(x, 1.7),
                "sin(x)", StrictMath::sin,
                "cos(x)", StrictMath::cos,
                "tan(x)", StrictMath::tan,
                "tanh(x)", StrictMath::tanh,
                "cbrt(x)", StrictMath::cbrt);
        try (Sql sql = LocalCluster.shared().connect()) {
            functions.forEach((function, portable) -> assertThat(
                            sql.rows("SELECT x, %s FROM (SELECT n / 1e3 AS x FROM TABLE(sequence(1, 5000)) t(n))"
                                    .formatted(function)))
                    .filteredOn(row -> !row.get(1).equals(portable.applyAsDouble((double) row.get(0))))
                    .as(function)
                    .isEmpty());
        }
    }
}
