package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement gets its answer, or an error that says what is wrong with it. */
final class UnusualStatementsTest {
    private static PlainClient client;

    @BeforeAll
    static void makeTable() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("unusual")) {
            sql.execute("CREATE TABLE huge AS SELECT * FROM (VALUES 1e200, 1e200) t(x)");
        }
        client = new PlainClient(LocalCluster.shared().server(0), Map.of())
                .with("User", "una")
                .with("Catalog", "weft")
                .with("Schema", "unusual");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "VALUES (SELECT 1), (SELECT 2)",
                "SELECT try(mod(x, 0)) FROM (VALUES 1) t(x)",
                "SELECT hmac_sha1(X'01', X'')",
                "SELECT transform(ARRAY[JSON '{}'], j -> j.p)",
                "SELECT j.a.bigint(), count(*) FROM (VALUES JSON '{}') t(j) GROUP BY AUTO",
                "UPDATE huge SET x = 1, X = 2",
                "SELECT CAST(MAP(ARRAY[MAP(ARRAY[1], ARRAY[2])], ARRAY[3]) AS map(map(bigint, bigint), bigint))"
            })
    @KnownBug(value = "some-statements-get-an-internal-error", failsWith = "INTERNAL")
    void noneGetsAnInternalError(String statement) {
        assertThat(client.lastReplyTo(statement).at("/error/errorType").asText())
                .isIn("", "USER_ERROR");
    }

    @Test
    @KnownBug(value = "variance-of-huge-numbers-is-nan", failsWith = "NaN")
    void equalNumbersDoNotVaryHoweverLarge() {
        assertThat(client.run("SELECT stddev(x) FROM huge").rows()).isEqualTo("[[0.0]]");
    }

    @Test
    @KnownBug(value = "some-views-of-a-star-go-stale", failsWith = "is stale")
    void aViewOfDistinctRowsOutlastsANewColumn() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("distinct_star")) {
            sql.execute("CREATE TABLE t AS SELECT * FROM (VALUES 1, 1, 2) t(x)");
            sql.execute("CREATE VIEW v AS SELECT DISTINCT * FROM t");
            sql.execute("ALTER TABLE t ADD COLUMN y integer");

            assertThat(sql.longValue("SELECT count(*) FROM v")).isEqualTo(2);
        }
    }
}
