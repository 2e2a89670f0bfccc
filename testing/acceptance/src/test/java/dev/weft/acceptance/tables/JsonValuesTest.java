package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** JSON keeps its meaning on its way through functions and casts. */
final class JsonValuesTest {
    private static Sql sql;

    @BeforeAll
    static void connect() {
        sql = LocalCluster.shared().connectToNewSchema("json_values");
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    @Test
    @KnownBug(value = "json-objects-are-compared-as-texts", failsWith = "whether the objects are equal")
    void objectsAreEqualInAnyOrderOfTheirKeys() {
        assertThat(sql.rows("""
                        SELECT json_extract('[{"b": 1, "a": 2}]', '$[0]') = JSON '{"a": 2, "b": 1}',
                            CAST(CAST(ROW(1, 2) AS row(b integer, a integer)) AS json) = JSON '{"a": 2, "b": 1}'""")).as("whether the objects are equal").containsExactly(List.of(true, true));
    }

    @Test
    @KnownBug(value = "json-fractions-are-read-as-doubles", failsWith = "whether the digits are kept")
    void aFractionKeepsAllItsDigits() {
        assertThat(sql.rows("""
                        SELECT json_value(text, 'lax $[0]' RETURNING decimal(22, 21)) = exact,
                            CAST(json_extract(text, '$[0]') AS decimal(22, 21)) = exact
                        FROM (VALUES ('[1.234567890123456789012]', 1.234567890123456789012)) x(text, exact)""")).as("whether the digits are kept").containsExactly(List.of(true, true));
    }
}
