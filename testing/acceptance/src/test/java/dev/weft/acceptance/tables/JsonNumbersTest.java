package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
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
    @KnownBug(value = "one-json-number-gets-two-spellings", failsWith = "the numbers that differ from themselves")
    void anExtractedNumberEqualsTheParsedOne() {
        List<?> unequal = sql.rows("""
                SELECT text FROM (VALUES '1.5', '1e10', '1.0E10', '1.0E-5', '-0.0') x(text)
                WHERE json_extract(text, '$') IS DISTINCT FROM json_parse(text)""");
        assertThat(unequal).as("the numbers that differ from themselves").isEmpty();
    }

    @Test
    @KnownBug(value = "json-path-computes-with-doubles", failsWith = "the floor and the sum")
    void aPathComputesWithAllTheDigits() {
        assertThat(sql.rows("""
                        SELECT json_value('0.99999999999999999999', 'lax $.floor()' RETURNING bigint),
                            json_value('9007199254740993.0', 'lax $ + 0' RETURNING bigint)""")).as("the floor and the sum").containsExactly(List.of(0L, 9007199254740993L));
    }
}
