package dev.weft.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import io.trino.jdbc.TrinoConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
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

    @Test
    @KnownBug(value = "input-of-predict-is-computed-in-the-clients-zone", failsWith = "the scores in another zone")
    void aClientInAnotherZoneGetsTheAuthorsScoresForTheModelsOwnViewOrIsRefused() throws SQLException {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("scoring_zone")) {
            TrinoConnection connection = sql.connection().unwrap(TrinoConnection.class);
            connection.setTimeZoneId("Asia/Tokyo");
            sql.execute(EVENTS);
            sql.execute("CREATE VIEW hours AS SELECT hour(from_unixtime(epoch)) AS hour, y FROM events");
            sql.execute("CREATE MODEL of_hours WITH (label = 'y') AS TABLE hours");
            sql.execute("TRAIN MODEL of_hours TO VERSION 1");
            String scores = "SELECT to_hex(checksum(probabilities)) FROM TABLE(predict('of_hours', TABLE(hours)))";
            Object ofTheAuthor = sql.value(scores);

            connection.setTimeZoneId("UTC");
            try {
                assertThat(sql.value(scores)).as("the scores in another zone").isEqualTo(ofTheAuthor);
            } catch (Sql.Failure refusal) {
                assertThat(refusal).hasMessageContaining("Asia/Tokyo");
            }
        }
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
                    "SELECT to_hex(checksum(probabilities)) FROM TABLE(predict('%s', TABLE(source_settings.%s)))";
            assertThat(home.value(scores.formatted("abroad_transform", "events")))
                    .isEqualTo(home.value(scores.formatted("abroad_stored", "prepared")));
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
