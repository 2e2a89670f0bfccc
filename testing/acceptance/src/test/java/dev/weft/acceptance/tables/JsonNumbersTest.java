package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A number of JSON stays the same number on its way through functions and paths. */
final class JsonNumbersTest {
    private static Sql sql;

    @BeforeAll
    static void connect() {
        sql = LocalCluster.shared().connectToNewSchema("json_numbers");
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    @Test
    void anExtractedNumberEqualsTheParsedOne() {
        List<?> unequal = sql.rows("""
                SELECT text FROM (VALUES '1.5', '1e10', '1.0E10', '1.0E-5', '-0.0') x(text)
                WHERE json_extract(text, '$') IS DISTINCT FROM json_parse(text)""");
        assertThat(unequal).as("the numbers that differ from themselves").isEmpty();
    }

    @Test
    void aDoubleOrARealHasOneSpellingWhateverMakesJsonOfIt() {
        for (String type : List.of("double", "real")) {
            List<?> spellings = sql.rows("""
                    SELECT x, array_agg(DISTINCT text)
                    FROM (SELECT CAST(x AS %s) FROM UNNEST(ARRAY[1e10, 1e-5, -1.5e-7, -0e0, 0e0, 100e0, 12345679e0, 1.2345678901234567e18]) u(x)) t(x),
                        UNNEST(ARRAY[
                            json_format(CAST(x AS json)),
                            json_format(json_parse(json_format(CAST(x AS json)))),
                            json_format(json_array_get(CAST(ARRAY[x] AS json), 0)),
                            trim(json_format(CAST(ARRAY[ARRAY[x]] AS json)), '[]'),
                            trim(json_format(CAST(MAP(ARRAY[''], ARRAY[x]) AS json)), '{":}'),
                            trim(json_format(CAST(ROW(x) AS json)), '{":}'),
                            trim(json_format(CAST(ARRAY[ROW(x)] AS json)), '[{":}]'),
                            json_format(CAST(CAST(x AS variant) AS json)),
                            trim(json_array(x), '[]'),
                            trim(json_object('': x), '{":}'),
                            json_query(json_array(x), 'lax $[0]'),
                            json_query('1', 'lax $x' PASSING x AS "x")]) u(text)
                    GROUP BY x HAVING count(DISTINCT text) > 1 OR bool_or(CAST(json_parse(text) AS %1$s) <> x)""".formatted(type));
            assertThat(spellings).as(type).isEmpty();
        }
    }

    @Test
    void aPathComputesWithAllTheDigits() {
        assertThat(sql.rows("""
                        SELECT json_value('0.99999999999999999999', 'lax $.floor()' RETURNING bigint),
                            json_value('9007199254740993.0', 'lax $ + 0' RETURNING bigint)""")).as("the floor and the sum").containsExactly(List.of(0L, 9007199254740993L));
    }
}
