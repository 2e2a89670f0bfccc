package dev.weft.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A large write to a sorted Iceberg table passes through temporary files of ORC, whatever the table's format. */
@ExtendWith(SharedLake.Provider.class)
final class SortedWritesTest {
    private final SharedLake lake;

    SortedWritesTest(SharedLake lake) {
        this.lake = lake;
    }

    @Test
    void parquetKeepsAnEarlyTimeThatOrcRefuses() {
        checkIsKept("sorted_early", "1960-01-01 00:00:00.000700");
    }

    @Test
    void parquetKeepsTheLastSecondOf1969() {
        checkIsKept("sorted_last", "1969-12-31 23:59:59.500000");
    }

    /** The rows have 80 MB, and a sort holds 64. */
    private void checkIsKept(String name, String time) {
        String table = "iceberg.main." + name;
        lake.on(table, """
                CREATE TABLE # WITH (format = 'PARQUET', sorted_by = ARRAY['id']) AS
                SELECT a * 100 + b id, t, ARRAY[with_timezone(t, 'UTC'), NULL] zoned, rpad(CAST(a * 100 + b AS varchar), 1000, 'x') note
                FROM UNNEST(sequence(1, 800)) p (a), UNNEST(sequence(1, 100)) q (b), (VALUES TIMESTAMP '%s') r (t)
                """.formatted(time));

        assertThat(lake.sql().column("SELECT DISTINCT CAST(t AS varchar) FROM " + table))
                .containsExactly(time);
        assertThat(lake.sql().column("SELECT DISTINCT array_join(zoned, ' ', 'none') FROM " + table))
                .containsExactly(time + " UTC none");
    }
}
