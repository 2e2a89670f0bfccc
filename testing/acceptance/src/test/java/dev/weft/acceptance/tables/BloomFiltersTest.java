package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

final class BloomFiltersTest {
    private static final int ROWS = 450_000;

    /** Each is unique, and in no order. */
    private static final Map<String, String> KEYS = Map.of(
            "small", "CAST(%s * BIGINT '2654435761' %% 1000000007 AS integer)",
            "code", "CAST(to_hex(xxhash64(to_big_endian_64(%s))) AS varchar(16))",
            "token", "CAST(md5(to_big_endian_64(%s)) AS uuid)");

    private static Sql sql;

    @BeforeAll
    static void connect() {
        sql = LocalCluster.shared().connectToNewSchema("bloom_filters");
    }

    @AfterAll
    static void close() {
        sql.close();
    }

    @Test
    void everyKeyIsFoundThroughWideningsAndMergesAndFewRowsAreRead() {
        sql.execute("CREATE TABLE parcels (id bigint, small integer, code varchar(16), token uuid)"
                + " WITH (bloom_filter_columns = ARRAY['small'])");
        sql.execute("ALTER TABLE parcels SET PROPERTIES bloom_filter_columns = ARRAY['small', 'code', 'token']");
        sql.execute("""
                INSERT INTO parcels SELECT id, %s, %s, %s
                FROM (SELECT 1000 * a + b AS id FROM UNNEST(sequence(0, %d)) s(a), UNNEST(sequence(0, 999)) t(b))""".formatted(key("small", "id"), key("code", "id"), key("token", "id"), ROWS / 1000 - 1));
        var random = new Random(1);
        KEYS.keySet().stream()
                .sorted()
                .forEach(column ->
                        assertThat(fewestRowsRead(column, random)).as(column).isLessThan(ROWS / 2));

        sql.execute("ALTER TABLE parcels ALTER COLUMN small SET DATA TYPE bigint");
        sql.execute("ALTER TABLE parcels ALTER COLUMN code SET DATA TYPE varchar");
        fewestRowsRead("small", random);
        assertThat(fewestRowsRead("code", random)).isLessThan(ROWS / 2);

        sql.execute("DELETE FROM parcels WHERE id = 0");
        sql.execute("ALTER TABLE parcels EXECUTE optimize");
        assertThat(fewestRowsRead("small", random)).isLessThan(ROWS / 2);
    }

    @Test
    void thePropertyFollowsItsColumnsAndRefusesOthers() {
        sql.execute("CREATE TABLE named (a bigint, b varchar, x double) WITH (bloom_filter_columns = ARRAY['a', 'B'])");
        sql.execute("ALTER TABLE named RENAME COLUMN a TO c");
        sql.execute("ALTER TABLE named DROP COLUMN b");
        assertThat((String) sql.value("SHOW CREATE TABLE named")).contains("bloom_filter_columns = ARRAY['c']");

        for (String column : List.of("x", "a")) {
            assertThatThrownBy(() -> sql.execute(
                            "ALTER TABLE named SET PROPERTIES bloom_filter_columns = ARRAY['%s']".formatted(column)))
                    .hasMessageContainingAll("bloom_filter_columns", "'" + column + "'");
        }
        sql.execute("ALTER TABLE named SET PROPERTIES bloom_filter_columns = DEFAULT");
        assertThat((String) sql.value("SHOW CREATE TABLE named")).doesNotContain("bloom_filter_columns");
    }

    /** Checks three lookups. A filter may let a row group through by chance, but not for all of them. */
    private static long fewestRowsRead(String column, Random random) {
        return random.longs(3, 1, ROWS)
                .map(id -> {
                    Footprint read = Footprint.of(
                            sql, "SELECT sum(id) FROM parcels WHERE %s = %s".formatted(column, key(column, id)));
                    assertThat(read.answer()).as(column).isEqualTo(id);
                    return read.rowsRead();
                })
                .min()
                .orElseThrow();
    }

    private static String key(String column, Object id) {
        return KEYS.get(column).formatted(id);
    }

    @Test
    void moreFiltersThanAWriterCanHoldAreRefused() {
        List<String> names =
                IntStream.rangeClosed(0, 64).mapToObj(number -> "c" + number).toList();

        assertThatThrownBy(() ->
                        sql.execute("CREATE TABLE overfiltered (%s bigint) WITH (bloom_filter_columns = ARRAY['%s'])"
                                .formatted(String.join(" bigint, ", names), String.join("', '", names))))
                .hasMessageContaining("up to 64 columns");
    }
}
