package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import org.junit.jupiter.api.Test;

final class SortMemoryTest {
    /** One node sorts these 144 MB. */
    private static final String ROWS = """
            SELECT n * 7919 % 1000000 AS k, sha512(to_big_endian_64(n)) || sha512(to_big_endian_64(-n)) AS filler
            FROM (SELECT x * 1000 + y AS n FROM UNNEST(sequence(0, 999)) a(x), UNNEST(sequence(0, 999)) b(y))""";

    @Test
    void aSortThatJustFitsInMemoryLeavesRoomForItsWriter() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("sorted_writes")) {
            sql.execute("SET SESSION query_max_memory_per_node = '165MB'");

            sql.execute("CREATE TABLE by_property WITH (sorted_by = ARRAY['k']) AS " + ROWS);
            sql.execute("CREATE TABLE by_clause AS " + ROWS + " ORDER BY k");

            String sum = "SELECT to_hex(checksum(k)) || to_hex(checksum(filler)) FROM ";
            Object expected = sql.value(sum + "(" + ROWS + ")");
            assertThat(sql.value(sum + "by_property")).isEqualTo(expected);
            assertThat(sql.value(sum + "by_clause")).isEqualTo(expected);
            sql.execute("DROP SCHEMA " + sql.value("SELECT current_schema") + " CASCADE");
        }
    }
}
