package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every type that can be stored is read as it was written, in each encoding, nested too, and at each length of a page modulo 128. */
final class StoredTypesTest {
    private static final long SEED = 20270110;

    /** @param usual makes a value of {@code v}, which is from 0 to 2^62, so that neighbouring numbers give neighbouring values */
    private record Kind(String type, String least, String greatest, String usual) {
        String value() {
            return "CASE extreme WHEN -1 THEN CAST(%2$s AS %1$s) WHEN 1 THEN CAST(%3$s AS %1$s) WHEN 0 THEN CAST(%4$s AS %1$s) END"
                    .formatted(type, least, greatest, usual);
        }
    }

    private static final String MOMENT =
            "date_add('millisecond', v % 4000000000000, TIMESTAMP '1960-01-01 00:00:00.000')";
    private static final String FIRST = "'0001-01-01 00:00:00'";
    private static final String LAST = "'9999-12-31 23:59:59.999'";

    private static final List<Kind> KINDS = List.of(
            new Kind("boolean", "false", "true", "v % 2 = 0"),
            new Kind("tinyint", "-128", "127", "v / 4 % 128"),
            new Kind("tinyint", "-128", "127", "(v + 128) % 256 - 128"),
            new Kind("smallint", "-32768", "32767", "v % 32768"),
            new Kind("smallint", "-32768", "32767", "(v + 65400) % 65536 - 32768"),
            new Kind("integer", "-2147483648", "2147483647", "v % 2147483648"),
            new Kind("bigint", "-9223372036854775808", "9223372036854775807", "v"),
            new Kind("real", "-infinity()", "nan()", "v"),
            new Kind("double", "-infinity()", "nan()", "v"),
            new Kind("decimal(2, 0)", "-99", "99", "v % 100"),
            new Kind("decimal(9, 0)", "-999999999", "999999999", "v % 1000000000"),
            new Kind("decimal(18, 0)", "-999999999999999999", "999999999999999999", "v % 1000000000000000000"),
            new Kind("decimal(38, 0)", "'-" + "9".repeat(38) + "'", "'" + "9".repeat(38) + "'", "v"),
            new Kind("number", "'-1e100'", "'1e100'", "v"),
            new Kind("date", "'-5877641-06-23'", "'5881580-07-11'", "date_add('day', v % 100000, DATE '1900-01-01')"),
            new Kind("time(12)", "'00:00:00'", "'23:59:59.999999999999'", MOMENT),
            new Kind("time(3) with time zone", "'00:00:00+14:00'", "'23:59:59.999-14:00'", MOMENT),
            new Kind("timestamp(3)", FIRST, LAST, MOMENT),
            new Kind("timestamp(6)", FIRST, LAST, MOMENT),
            new Kind("timestamp(12)", FIRST, LAST, MOMENT),
            new Kind("timestamp(3) with time zone", FIRST, LAST, MOMENT),
            new Kind("timestamp(9) with time zone", FIRST, LAST, MOMENT),
            new Kind(
                    "interval year to month",
                    "INTERVAL '-178956970' YEAR",
                    "INTERVAL '178956970' YEAR",
                    "INTERVAL '1' MONTH * (v % 1000000)"),
            new Kind(
                    "interval day to second",
                    "INTERVAL '-2000000000' DAY",
                    "INTERVAL '2000000000' DAY",
                    "INTERVAL '1' SECOND * (v % 1000000)"),
            new Kind("char(20)", "''", "U&'\\+10FFFF'", "CAST(v AS varchar)"),
            new Kind("varchar", "''", "U&'\\+10FFFF'", "'a text that compresses, number ' || CAST(v AS varchar)"),
            new Kind("varbinary", "X''", "X'FFFF'", "to_big_endian_64(v)"),
            new Kind("json", "''", "ARRAY[1]", "v"),
            new Kind("ipaddress", "'::'", "'255.255.255.255'", "md5(to_big_endian_64(v))"),
            new Kind("uuid", "X'" + "00".repeat(16) + "'", "X'" + "FF".repeat(16) + "'", "md5(to_big_endian_64(v))"));

    /** A file has one shape and one length. Drifting values get deltas, few a dictionary, and random ones are plain. */
    private static final String SOURCE = """
            SELECT shape, length, n,
                CASE shape WHEN 'few' THEN luck %% 3 WHEN 'random' THEN luck ELSE n END AS v,
                CASE
                    WHEN shape = 'gaps' AND luck %% 8 = 0 THEN NULL
                    WHEN n = length THEN IF(shape = 'rising', 1, -1)
                    WHEN shape IN ('few', 'random') AND luck %% 50 < 2 THEN luck %% 50 * 2 - 1
                    ELSE 0
                END AS extreme
            FROM (
                SELECT *, bitwise_right_shift(
                    from_big_endian_64(xxhash64(to_big_endian_64(%d + length * 1000 + n))), 2) AS luck
                FROM UNNEST(ARRAY['falling', 'rising', 'gaps', 'few', 'random']) s(shape),
                    UNNEST(sequence(128, 255)) l(length), UNNEST(sequence(1, length)) r(n)
                WHERE shape IN ('falling', 'gaps') OR length %% 32 IN (1, 2))
            """.formatted(SEED);

    @Test
    void whatIsWrittenIsReadAndSurvivesAMerge() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("round_trip")) {
            sql.execute("CREATE TABLE source AS " + SOURCE);
            String values = each(kind -> "%s AS x%d".formatted(KINDS.get(kind).value(), kind));
            String stored = each(
                    "x%1$d AS flat%1$d, ARRAY[x%1$d] AS list%1$d, MAP(ARRAY[0], ARRAY[ROW(x%1$d)]) AS deep%1$d"
                            ::formatted);
            sql.execute("""
                    CREATE TABLE t WITH (partitioned_by = ARRAY['shape', 'length'], sorted_by = ARRAY['n'])
                    AS SELECT shape, length, n, v, extreme, %s FROM (SELECT *, %s FROM source)
                    """.formatted(stored, values));
            assertIsAsWritten(sql, values, "true");

            // These files are written again, and their pages are one shorter.
            String deleted = "n = 1 AND length IN (130, 131, 162)";
            sql.execute("DELETE FROM t WHERE " + deleted);
            sql.execute("ALTER TABLE t EXECUTE optimize");
            assertIsAsWritten(sql, values, "NOT (%s)".formatted(deleted));
            sql.execute("DROP TABLE t");
        }
    }

    private static void assertIsAsWritten(Sql sql, String values, String kept) {
        String keys = "SELECT to_hex(checksum(ROW(shape, length, n, v, extreme))) FROM ";
        assertThat(sql.value(keys + "t")).isEqualTo(sql.value(keys + "(%s) WHERE %s".formatted(SOURCE, kept)));
        String wrong = each(kind -> """
                IF(bool_or(flat%1$d IS DISTINCT FROM x%1$d OR list%1$d IS DISTINCT FROM ARRAY[x%1$d]
                    OR deep%1$d[0][1] IS DISTINCT FROM x%1$d), '%2$s')
                """.formatted(kind, KINDS.get(kind).type()));
        assertThat(sql.value("SELECT concat_ws(', ', %s) FROM (SELECT *, %s FROM t)".formatted(wrong, values)))
                .as("the types that were read wrongly")
                .isEqualTo("");
    }

    private static String each(IntFunction<String> text) {
        return IntStream.range(0, KINDS.size()).mapToObj(text).collect(Collectors.joining(", "));
    }
}
