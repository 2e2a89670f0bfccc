package dev.weft.acceptance.commands;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Command;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Takes random values of every type through {@code weft unload} and {@code weft load}, alone and inside an array, a map and a row, into the same types and into a new table. */
final class RoundTripTest {
    private static final int ROWS = 25;
    private static final List<String> BITS_OF_TEXT =
            List.of("a", "null", "é", "😀", "\"", "\\", ",", "\n", "\r", "\t", " ", "\0", "[", "}", ":", "'", "1.50");

    /** A column of any one of these kinds of text would make a column of another type. */
    private static final List<List<String>> LOOKALIKES = List.of(
            List.of("1.1", "1.10", "1e0", ".5", "NaN", "-inf"),
            List.of("5", " 5", "5 ", "", " ", "-0", "0", "NA"),
            List.of("true", "TRUE", "False", ""),
            List.of("2026-02-01", "01.02.2026", "2026/2/1", "1-Feb-2026", "February 1, 2026", "\t2026-02-01"),
            List.of("12/25/2026", "1/2/2026", "01/02/2026"),
            List.of("2026-03-01 10:00:00", "2026-03-01 10:00", "2026-03-01 10:00:00.0"),
            List.of("2026-03-01T10:00:00Z", "2026-03-01T11:00:00+01:00"),
            List.of("[1]", "[1.0]", "[]", "[1, 2]", "[1,2]"));

    private final Random random = new Random(28);

    /** @param value gives an expression that can be cast to the type */
    private record Kind(String type, Supplier<String> value) {}

    @ParameterizedTest
    @ValueSource(strings = {"csv", "jsonl", "parquet"})
    void everyValueComesBackUnchanged(String format, @TempDir Path dir) {
        List<Kind> kinds = kinds(format.equals("parquet"));
        List<String> columns = new ArrayList<>();
        for (int index = 0; index < kinds.size(); index++) {
            for (String shape : List.of(
                    "%s",
                    "ARRAY[%s, NULL]",
                    "IF(%1$s IS NOT NULL, MAP(ARRAY[%1$s], ARRAY[%1$s]))",
                    "CAST(ROW(%1$s, ARRAY[ROW(%1$s)]) AS row(\"a (b)\" %2$s, c array(row(%2$s))))")) {
                columns.add(shape.formatted("v" + index, kinds.get(index).type()) + " c" + columns.size());
            }
        }
        String values = IntStream.range(0, ROWS)
                .mapToObj(row -> kinds.stream()
                        .map(kind -> "CAST(%s AS %s)"
                                .formatted(row == 0 ? "NULL" : kind.value().get(), kind.type()))
                        .collect(joining(", ", "(" + row + ", ", ")")))
                .collect(joining(", "));
        String names =
                IntStream.range(0, kinds.size()).mapToObj(index -> "v" + index).collect(joining(", "));
        String schema = "round_trip_" + format;
        String file = dir.resolve("rows." + format).toString();
        LocalCluster cluster = LocalCluster.shared();
        try (Sql sql = cluster.connectToNewSchema(schema)) {
            sql.execute("CREATE TABLE plain (id, %s) AS VALUES %s".formatted(names, values));
            sql.execute("CREATE TABLE sent AS SELECT id, %s FROM plain".formatted(String.join(", ", columns)));
            sql.execute("CREATE TABLE back (LIKE sent)");

            cluster.weft("unload", schema + ".sent", file).orThrow();
            cluster.weft("load", schema + ".back", file).orThrow();

            // Maps are compared by their entries, since one with the key NaN differs even from itself.
            String differing = IntStream.range(0, columns.size())
                    .mapToObj(index -> "count_if(%2$s(s.c%1$d) IS DISTINCT FROM %2$s(b.c%1$d))"
                            .formatted(index, columns.get(index).contains("MAP") ? "map_entries" : ""))
                    .collect(joining(", "));
            List<Object> counts = sql.rows("SELECT %s FROM sent s FULL JOIN back b ON s.id = b.id".formatted(differing))
                    .getFirst();
            assertThat(IntStream.range(0, columns.size())
                            .filter(index -> !counts.get(index).equals(0L))
                            .mapToObj(index -> kinds.get(index / 4).type() + " in " + columns.get(index)))
                    .isEmpty();
            assertThat(sql.longValue("SELECT count(*) FROM back")).isEqualTo(ROWS);

            cluster.weft("load", schema + ".fresh", file).orThrow();
            String merged = IntStream.range(0, columns.size())
                    .mapToObj(index ->
                            "count_if(%2$s(s.c%1$d) IS DISTINCT FROM %2$s(t.c%1$d) AND f.c%1$d IS NOT DISTINCT FROM g.c%1$d)"
                                    .formatted(index, columns.get(index).contains("MAP") ? "map_entries" : ""))
                    .collect(joining(", "));
            assertThat(sql.rows(
                                    "SELECT %s FROM (sent s JOIN fresh f ON s.id = f.id), (sent t JOIN fresh g ON t.id = g.id)"
                                            .formatted(merged))
                            .getFirst())
                    .containsOnly(0L);
            assertThat(sql.longValue("SELECT count(DISTINCT id) FROM fresh")).isEqualTo(ROWS);
        }
    }

    @ParameterizedTest
    @CsvSource({"csv, bigint", "csv, varchar", "jsonl, bigint", "parquet, bigint"})
    void textsThatLookLikeOtherValuesStayTexts(String format, String idType, @TempDir Path dir) {
        String rows = IntStream.range(0, ROWS)
                .mapToObj(row -> LOOKALIKES.stream()
                        .map(texts -> row == 0 ? "NULL" : "'" + oneOf(texts.toArray()) + "'")
                        .collect(joining(", ", "(CAST(%d AS %s), ".formatted(row, idType), ")")))
                .collect(joining(", "));
        comeBack(
                "lookalikes_" + format + idType,
                "SELECT * FROM (VALUES %s) t(id, a, \"b b\", c, d, e, \"f f\", g, h)".formatted(rows),
                dir.resolve("texts." + format),
                "TABLE %s");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            texts  @ '1.10' a, '[1, 2]' b
            spaced @ BIGINT '1' id, '1.10' "the release", '5' "a;b"
            exotic @ '1.10' "order id", '5' "e-mail", DOUBLE '2.5' "unit price"
            arrays @ ARRAY[REAL '1', REAL '2'] v, ARRAY[REAL '3', REAL '4'] w, '1.10' "the release"
            years  @ '1.10 beta' "2025", '007' "2026"
            single @ '03/04/2026' a
            """)
    void textsStayTextsUnderAnyNames(String name, String columns, @TempDir Path dir) {
        comeBack("names_" + name, "SELECT " + columns, dir.resolve("names.csv"), "TABLE %s");
    }

    @Test
    void aStringOfJsonStaysApartFromTheValueThatItSpells(@TempDir Path dir) {
        comeBack("spelled", """
        SELECT json_parse(j) j FROM UNNEST(ARRAY['1', '"1"', '"NA"', '"+1"', '" 1"', '"<NA>"', '"\\\\N"', '{}', '"{}"', '"01.02.2026"', '""']) t(j)""", dir.resolve("mixed.jsonl"), "TABLE %s");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            list   @ '[1, 2]' list                            @ list
            lists  @ BIGINT '1' id, '["a"]' "the list"        @ the list
            single @ '1.10' a                                 @ a
            days   @ '13/04/2026' a                           @ a
            years  @ '1.10' "2025", '5' "2026"                @ 2025
            """)
    void textsThatCsvCannotMarkAreRefusedAndComeBackInTheOtherFormats(
            String name, String columns, String column, @TempDir Path dir) {
        Path file = dir.resolve("unmarked.csv");
        assertThat(LocalCluster.shared()
                        .weft("unload", "--query=SELECT " + columns, file.toString())
                        .messages())
                .contains("the column " + column + " ", "JSON Lines or Parquet");
        assertThat(file).doesNotExist();
        for (String format : List.of("jsonl", "parquet")) {
            comeBack("unmarked_" + name + format, "SELECT " + columns, dir.resolve("texts." + format), "TABLE %s");
        }
    }

    /** The one word is in the last of several pieces. */
    @Test
    void oneWordAnywhereSparesAColumnTheNeedForMarks(@TempDir Path dir) {
        comeBack(
                "one_word",
                "SELECT IF(n < 300000, CAST(n AS varchar), 'none left') code FROM TABLE(sequence(1, 300000)) s(n) ORDER BY n",
                dir.resolve("codes.csv"),
                "SELECT count(DISTINCT code), max(code) FROM %s");
    }

    @Test
    void aBlankTextDoesNotUndoTheMarksOfItsColumn(@TempDir Path dir) {
        comeBack(
                "blanks",
                "SELECT * FROM (VALUES (BIGINT '1', '1.10'), (2, ' '), (3, '1.1')) t(id, release)",
                dir.resolve("blanks.csv"),
                "TABLE %s");
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "jsonl", "parquet"})
    void extremeValuesComeBackOrAreRefused(String format, @TempDir Path dir) {
        String schema = "extremes_" + format;
        String file = dir.resolve("extremes." + format).toString();
        LocalCluster cluster = LocalCluster.shared();
        try (Sql sql = cluster.connectToNewSchema(schema)) {
            sql.execute("""
        CREATE TABLE sent AS
        SELECT BIGINT '-9223372036854775808' a, ARRAY[REAL '3.4028235e38', REAL '1.4e-45', REAL '123456792'] b,
               MAP(ARRAY[1.7976931348623157e308, 1152921504606846976e0], ARRAY[4.9e-324, 1e23]) c,
               DECIMAL '-99999999999999999999999999999999999999' d, ARRAY[NUMBER '1e2000', NUMBER '-1e-2000'] e,
               DATE '0000-01-01' f, TIMESTAMP '2262-04-11 23:47:16.854775807' g""");
            sql.execute("CREATE TABLE back (LIKE sent)");
            cluster.weft("unload", schema + ".sent", file).orThrow();
            cluster.weft("load", schema + ".back", file).orThrow();
            assertThat(sql.rows("TABLE sent EXCEPT TABLE back")).isEmpty();

            sql.execute("UPDATE sent SET g = TIMESTAMP '2262-04-11 23:47:16.854775808'");
            Command unload = cluster.weft("unload", schema + ".sent", file);
            if (format.equals("parquet")) {
                assertThat(unload.messages()).contains("column g has a time outside");
            } else {
                cluster.weft("load", schema + ".back", file).orThrow();
                assertThat(sql.rows("TABLE sent EXCEPT TABLE back")).isEmpty();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "jsonl", "parquet"})
    void thousandsOfColumnsComeBack(String format, @TempDir Path dir) {
        String columns = IntStream.range(0, 2000)
                .mapToObj(column -> oneOf("BIGINT ", "") + "'" + random.nextInt(100) + "' c" + column)
                .collect(joining(", "));
        comeBack("wide_" + format, "SELECT " + columns, dir.resolve("wide." + format), "TABLE %s");
    }

    /** A footer repeats a column's name for each of its fields, in each row group. */
    @Test
    void aLongFooterComesBack(@TempDir Path dir) throws IOException {
        String fields = String.join(", ", Collections.nCopies(100, "n"));
        Path file = dir.resolve("footed.parquet");
        comeBack(
                "footed",
                "SELECT n, ROW(%s) %s, (SELECT array_join(array_agg(to_base64(sha512(to_big_endian_64(i))) ORDER BY i), '') FROM TABLE(sequence(1, 5000)) s(i)) || CAST(n AS varchar) t FROM TABLE(sequence(1, 230)) s(n)"
                        .formatted(fields, "r".repeat(50_000)),
                file,
                "SELECT n, crc32(to_utf8(t)) FROM %s");
        try (var input = new RandomAccessFile(file.toFile(), "r")) {
            input.seek(input.length() - 2 * Integer.BYTES);
            assertThat(Integer.reverseBytes(input.readInt())).isGreaterThan(16 << 20);
        }
    }

    /** @param view shows a table, whose name it takes, in types that a new table has too */
    private static void comeBack(String schema, String rows, Path file, String view) {
        LocalCluster cluster = LocalCluster.shared();
        try (Sql sql = cluster.connectToNewSchema(schema)) {
            sql.execute("CREATE TABLE back AS %s WITH NO DATA".formatted(rows));
            cluster.weft("unload", "--query=" + rows, file.toString()).orThrow();
            List<List<Object>> sent = sql.rows("WITH sent AS (%s) %s".formatted(rows, view.formatted("sent")));
            for (String table : List.of("back", "fresh")) {
                cluster.weft("load", schema + "." + table, file.toString()).orThrow();
                assertThat(sql.rows(view.formatted(table))).as(table).containsExactlyInAnyOrderElementsOf(sent);
                sql.execute("DROP TABLE " + table);
            }
        }
    }

    /** Parquet has no finer times than these, and no room for nanoseconds far from the present. It refuses the others. */
    private List<Kind> kinds(boolean parquet) {
        int timeDigits = parquet ? 6 : 12;
        int stampDigits = parquet ? 9 : 12;
        return List.of(
                new Kind("boolean", () -> String.valueOf(random.nextBoolean())),
                quoted("tinyint", () -> (byte) random.nextInt()),
                quoted("smallint", () -> (short) random.nextInt()),
                quoted("integer", random::nextInt),
                quoted("bigint", random::nextLong),
                quoted("real", () -> oneOf(Float.intBitsToFloat(random.nextInt()), random.nextFloat(), "-Infinity")),
                quoted("double", () -> oneOf(Double.longBitsToDouble(random.nextLong()), random.nextDouble(), "NaN")),
                quoted("decimal(9, 9)", () -> decimal(20, 9)),
                quoted("decimal(38, 10)", () -> decimal(120, 10)),
                quoted("number", () -> oneOf(decimal(200, 30), "-Infinity")),
                new Kind("varchar", () -> text(6)),
                new Kind("varchar(8)", () -> text(2)),
                new Kind("char(10)", () -> text(2)),
                new Kind("varbinary", () -> "to_utf8(%s)".formatted(text(3))),
                new Kind(
                        "json",
                        () -> "json_parse(%s)"
                                .formatted(oneOf(
                                        "json_format(CAST(%s AS json))".formatted(text(4)),
                                        "'{\"b\": [%s, null], \"a\": \"😀\"}'".formatted(decimal(90, 3)),
                                        "'true'"))),
                quoted("uuid", () -> new UUID(random.nextLong(), random.nextLong())),
                quoted("ipaddress", () -> oneOf("10.0.0." + random.nextInt(256), "2001:db8::" + random.nextInt(999))),
                quoted("date", () -> LocalDate.ofEpochDay(random.nextInt(-1_000_000, 4_000_000))),
                quoted("time(0)", () -> time(0)),
                quoted("time(%d)".formatted(timeDigits), () -> time(timeDigits)),
                quoted("time(3) with time zone", () -> time(3) + oneOf("+00:00", "-09:30")),
                quoted("time(12) with time zone", () -> time(12) + oneOf("+14:00", "-01:00")),
                quoted(
                        "timestamp(3)",
                        () -> LocalDate.ofEpochDay(random.nextInt(-1_000_000, 4_000_000)) + " " + time(3)),
                quoted("timestamp(%d)".formatted(stampDigits), () -> day() + " " + time(stampDigits)),
                quoted("timestamp(3) with time zone", () -> day() + " " + time(3) + oneOf(" UTC", " Asia/Kolkata")),
                quoted(
                        "timestamp(%d) with time zone".formatted(stampDigits),
                        () -> day() + " " + time(stampDigits) + oneOf(" UTC", " -03:30")),
                new Kind("interval day to second", () -> "INTERVAL '0.001' SECOND * " + random.nextInt()),
                new Kind("interval year to month", () -> "INTERVAL '1' MONTH * " + random.nextInt(-999, 999)));
    }

    private static Kind quoted(String type, Supplier<Object> text) {
        return new Kind(type, () -> "'" + text.get() + "'");
    }

    private Object oneOf(Object... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private String decimal(int bits, int scale) {
        var number = new BigDecimal(new BigInteger(random.nextInt(bits), random), scale);
        return (random.nextBoolean() ? number : number.negate()).toPlainString();
    }

    private String text(int bitsMax) {
        String text = Stream.generate(() -> BITS_OF_TEXT.get(random.nextInt(BITS_OF_TEXT.size())))
                .limit(random.nextInt(bitsMax + 1))
                .collect(joining());
        return "from_utf8(X'%s')".formatted(HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8)));
    }

    private LocalDate day() {
        return LocalDate.ofEpochDay(random.nextInt(-5000, 50_000));
    }

    private String time(int digits) {
        String fraction = random.ints(digits, 0, 10).mapToObj(String::valueOf).collect(joining());
        return LocalTime.ofSecondOfDay(random.nextInt(86_400)).format(DateTimeFormatter.ISO_LOCAL_TIME)
                + (digits == 0 ? "" : "." + fraction);
    }
}
