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

    /** These texts take 4 MB in their files, and a gigabyte when they are decoded. */
    @Test
    void theSearchForTheFirstRowsKeepsNoPageOfTexts() {
        try (LocalCluster cluster = LocalCluster.of(1).memory("1536M").start();
                Sql sql = cluster.connect()) {
            String body = "to_hex(xxhash64(to_big_endian_64(n)))";
            String rows = " FROM TABLE(sequence(1, 250000)) t(n)";
            String template =
                    "(SELECT array_join(transform(sequence(1, 130), i -> to_hex(md5(to_big_endian_64(i)))), ' '))";
            sql.execute("CREATE TABLE docs AS SELECT n, %s || %s body".formatted(body, template) + rows);

            assertThat(sql.column("SELECT n FROM docs ORDER BY body LIMIT 500"))
                    .isEqualTo(sql.column("SELECT n" + rows + " ORDER BY " + body + " LIMIT 500"));
        }
    }
}
