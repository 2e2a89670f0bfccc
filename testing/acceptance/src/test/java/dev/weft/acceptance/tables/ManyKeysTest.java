package dev.weft.acceptance.tables;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ManyKeysTest {
    @Test
    void thousandsOfKeysLeaveTheFilesBetweenThemUnread() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("many_keys")) {
            sql.execute("""
                    CREATE TABLE readings WITH (partitioned_by = ARRAY['day']) AS
                    SELECT id, id / 3000 AS day, 0 AS fixed FROM UNNEST(sequence(0, 8999)) AS ids(id)""");
            String keys = IntStream.range(0, 9000)
                    .filter(id -> id % 2 == 0 && id / 3000 != 1)
                    .mapToObj(String::valueOf)
                    .collect(joining(", ", "id IN (", ")"));

            assertThat((String) sql.value("EXPLAIN ANALYZE SELECT sum(fixed) FROM readings WHERE " + keys))
                    .contains("Input: 6000 rows")
                    .doesNotContain("Input: 9000 rows");
            assertThat(sql.execute("UPDATE readings SET fixed = 1 WHERE " + keys))
                    .isEqualTo(3000);
            assertThat(sql.longValue("SELECT sum(fixed) FROM readings")).isEqualTo(3000);
        }
    }
}
