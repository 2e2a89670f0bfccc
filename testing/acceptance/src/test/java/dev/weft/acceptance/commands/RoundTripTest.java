package dev.weft.acceptance.commands;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Takes random values of every type through {@code weft unload} and {@code weft load}, alone and inside an array, a map and a row. */
final class RoundTripTest {
    private static final int ROWS = 25;
    private static final List<String> BITS_OF_TEXT =
            List.of("a", "null", "é", "😀", "\"", "\\", ",", "\n", "\r", "\t", " ", "\0", "[", "}", ":", "'", "1.50");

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
