package dev.weft.sql.io.load.text;

import static io.airlift.slice.Slices.utf8Slice;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.NumberType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A field is kept or refused, at any depth. */
final class FieldParserTest {
    @Test
    void anyWhiteSpaceMayStandAroundAnElement() {
        var texts = new ArrayType(VARCHAR);
        assertThat(parse(texts, "[\r\n  \"red\",\t\"a \\\"b\\\"\",\n  null\n]\n"))
                .isEqualTo(Arrays.asList("red", "a \"b\"", null));
        assertThat(parse(texts, "[\n]")).isEqualTo(List.of());
    }

    @Test
    void datesWithDotsFollowTheOrderThatWasGiven() {
        assertThat(parse(DATE, "03.04.2026", DateOrder.MDY)).hasToString("2026-03-04");
        assertThat(parse(DATE, "03.04.2026", DateOrder.DMY)).hasToString("2026-04-03");
        assertThat(parse(DATE, "03.04.2026", DateOrder.UNKNOWN)).hasToString("2026-04-03");

        long guesses = TypeGuess.narrow(TypeGuess.ALL, utf8Slice("03.14.2026"));
        assertThat(TypeGuess.dateOrder(List.of(guesses))).isEqualTo(DateOrder.MDY);
        assertThat(TypeGuess.bestType(guesses, DateOrder.MDY)).isEqualTo("date");
    }

    @Test
    void noValueInAMapIsChanged() {
        refused(map(VARCHAR, INTEGER), "{\"k\": 1.5}");
        refused(map(VARCHAR, BOOLEAN), "{\"k\": 7}");
        refused(map(VARCHAR, new ArrayType(REAL)), "{\"k\": [1e300]}");
        refused(map(INTEGER, INTEGER), "{\"1\": 1, \"01\": 2}");
        refused(map(INTEGER, INTEGER), "{\"1\": 1, \" 1\": 2}");
        refused(map(VARCHAR, VARCHAR), "{\"k\": \"\\ud800\"}");
        refused(map(VARCHAR, VARCHAR), "{\"k\": 1} and more");
        assertThat(parse(map(VARCHAR, VARCHAR), "{\"a\": 12345678901234567890.10, \"b\": \"null\", \"c\": {\"d\": 1}}"))
                .isEqualTo(Map.of("a", "12345678901234567890.10", "b", "null", "c", "{\"d\": 1}"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "['red', 'nuts, salted']",
                "['red' 'blue']",
                "[red, 'nuts, salted', NULL]",
                "[\"it's\", None]",
                "[nan]",
                "[1.5 2. ]",
                "{'red'}",
                "[np.str_('red')]"
            })
    void aListAsPythonOrDuckDbPrintsItIsRefused(String list) {
        assertThatRuntimeException()
                .isThrownBy(() -> parse(new ArrayType(VARCHAR), list))
                .withMessageContaining("write it as JSON");
        refused(new ArrayType(new ArrayType(CharType.createCharType(20))), "[" + list + "]");
    }

    @Test
    void bareWordsAreTexts() {
        assertThat(parse(new ArrayType(VARCHAR), "[red, it's, NULL]")).isEqualTo(Arrays.asList("red", "it's", null));
        assertThat(parse(new ArrayType(VARCHAR), "{None,Some}")).isEqualTo(List.of("None", "Some"));
        assertThat(parse(new ArrayType(VARCHAR), "{it's,lovin'}")).isEqualTo(List.of("it's", "lovin'"));
        assertThat(parse(new ArrayType(VARCHAR), "{'s-Gravenhage,Ede}")).isEqualTo(List.of("'s-Gravenhage", "Ede"));
    }

    @Test
    void aCodeIsRefusedAtAnyDepth() {
        refused(new ArrayType(INTEGER), "[\"01234\"]");
        refused(new ArrayType(INTEGER), "[01234]");
        refused(new ArrayType(REAL), "[20000001]");
        refused(map(INTEGER, INTEGER), "{\"007\": 1}");
        refused(RowType.rowType(RowType.field("dial", INTEGER)), "{\"dial\": \"+47\"}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"20000001.0", "123456790", "-16777217.00", "2.0000001E7", "1.23456789e+09"})
    void aWholeNumberIsNotRoundedHoweverItIsSpelled(String whole) {
        refused(REAL, whole);
        assertThat(TypeGuess.bestType(
                        TypeGuess.narrow(TypeGuess.ALL, utf8Slice("[0.5, " + whole + "]")), DateOrder.UNKNOWN))
                .isEqualTo("array(double)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"20000002.0", "20000001.5", "1.2345679E8", "6.02214076e23", "1.2345678901e-5", "-Infinity"})
    void fractionsAndMeasurementsAreRounded(String number) {
        assertThat(parse(REAL, number)).isEqualTo(Float.parseFloat(number));
    }

    @Test
    void aNumberHasItsWholeRange() {
        assertThat(parse(NumberType.NUMBER, "1E+2000")).hasToString("1E+2000");
        refused(NumberType.NUMBER, "1E+999999999");
    }

    @Test
    void aSpanOfHoursIsNoTimeWithAnOffset() {
        refused(TimestampWithTimeZoneType.TIMESTAMP_TZ_SECONDS, "01.03.2026 09:00-10:00");
        assertThat(TextReader.describe(
                        utf8Slice("2026-03-01 04:00-05:00"),
                        TimestampWithTimeZoneType.TIMESTAMP_TZ_SECONDS,
                        DateOrder.UNKNOWN))
                .contains("may be a span of hours", "with its seconds");
        assertThat(parse(TimestampWithTimeZoneType.TIMESTAMP_TZ_SECONDS, "2026-03-01 09:00:00-10:00"))
                .hasToString("2026-03-01 09:00:00 -10:00");
    }

    @Test
    void aRowTakesItsFieldsByNameAndDropsNone() {
        RowType row = RowType.from(List.of(RowType.field("a", INTEGER), RowType.field("b", VARCHAR)));
        assertThat(parse(row, "{\"B\": \"x\", \"a\": 1}")).isEqualTo(List.of(1, "x"));
        assertThat(parse(row, "{\"a\": 1}")).isEqualTo(Arrays.asList(1, null));
        refused(row, "{\"a\": 1, \"c\": 2}");
        refused(row, "{\"a\": 1, \"A\": 2}");
        refused(row, "{\"a\": 1.5}");
    }

    @Test
    void aLineInsideAnObjectIsNoRowWhereverTheFileIsCut() throws IOException {
        byte[] text = "{\"id\": 1}\n{\"id\": 2, \"parts\": [\n{\"id\": 7}\n]}\n{\"id\": 3}\n".getBytes(UTF_8);
        for (int pieceBytes = 24; pieceBytes <= text.length; pieceBytes++) {
            var cutter = new LineCutter("f", new ByteArrayInputStream(text), pieceBytes);
            List<Integer> ids = new ArrayList<>();
            for (var cut = cutter.next(); cut.isPresent(); cut = cutter.next()) {
                var rows = new JsonRows("f", cut.get().firstLine(), cut.get().bytes(), List.of("id"), Set.of());
                var page = new TextReader(rows, Conventions.PLAIN, true).nextPage(List.of(INTEGER));
                for (int row = 0; page != null && row < page.getPositionCount(); row++) {
                    ids.add(INTEGER.getInt(page.getBlock(0), row));
                }
            }
            assertThat(ids).as("in pieces of %d bytes", pieceBytes).containsExactly(1, 3);
        }
    }

    @Test
    void aMapMayBeAsLargeAsARecord() {
        String manyKeys = IntStream.range(0, 300_000)
                .mapToObj(key -> "\"" + key + "\": 1")
                .collect(Collectors.joining(",", "{", "}"));
        assertThat(((Map<?, ?>) parse(map(INTEGER, INTEGER), manyKeys)).size()).isEqualTo(300_000);
        String longKey = "k".repeat(60_000);
        assertThat(parse(map(VARCHAR, INTEGER), "{\"" + longKey + "\": 1}")).isEqualTo(Map.of(longKey, 1));
    }

    /** Each field takes memory also when it is NULL, so three bytes of text can stand for any amount. */
    @ParameterizedTest
    @ValueSource(strings = {"{}", "null"})
    void aRecordCannotLeaveOutMoreFieldsThanFitInMemory(String row) {
        Type rows = new ArrayType(RowType.from(IntStream.range(0, 100)
                .mapToObj(field -> RowType.field("f" + field, INTEGER))
                .toList()));
        String many = Collections.nCopies(6000, row).toString();
        byte[] text = "{\"a\": %1$s}\n{\"b\": %1$s}\n{\"a\": %1$s, \"b\": %1$s}\n"
                .formatted(many)
                .getBytes(UTF_8);
        var reader = new TextReader(new JsonRows("f", 1, text, List.of("a", "b"), Set.of()), Conventions.PLAIN, true);

        assertThat(reader.nextBadRow(List.of(rows, rows)).map(TextReader.BadRow::problem))
                .hasValue("f, line 3, key b: the rows inside this record leave out more than a million fields");
    }

    @Test
    void jsonThatHasAKeyTwiceSpellsItsNumbersAsAnyOther() {
        String numbers = "[1.0E10, 1e-5, -0.0, -0, 1.50, 123456789012345678901234567890.1]";
        assertThat(ValueSyntax.json(utf8Slice("{\"\": 1, \"\": %s}".formatted(numbers)))
                        .toStringUtf8())
                .isEqualTo("{\"\":1,\"\":%s}"
                        .formatted(ValueSyntax.json(utf8Slice(numbers)).toStringUtf8()));
    }

    @Test
    void jsonThatHasAKeyTwiceKeepsBothValues() {
        assertThat(ValueSyntax.json(utf8Slice("{\"\": 1.50,\n\"\": [\"a b\"]}")).toStringUtf8())
                .isEqualTo("{\"\":1.50,\"\":[\"a b\"]}");
        for (String text : List.of("", "{\"\": 1, \"\": 2} 3", "{\"\": 1, \"\": 2", "{\"\": 1, \"\": NaN}")) {
            assertThatRuntimeException().as(text).isThrownBy(() -> ValueSyntax.json(utf8Slice(text)));
        }
    }

    private static Type map(Type key, Type value) {
        return new MapType(key, value, new TypeOperators());
    }

    private static void refused(Type type, String text) {
        FieldParser parser = FieldParser.of(type, Conventions.PLAIN);
        assertThatRuntimeException()
                .as(text)
                .isThrownBy(() -> parser.parse(utf8Slice(text), TextRows.Form.BARE, type.createBlockBuilder(null, 1)));
    }

    private static Object parse(Type type, String text) {
        return parse(type, text, DateOrder.UNKNOWN);
    }

    private static Object parse(Type type, String text, DateOrder order) {
        BlockBuilder out = type.createBlockBuilder(null, 1);
        FieldParser.of(type, Conventions.PLAIN.in(order)).parse(utf8Slice(text), TextRows.Form.BARE, out);
        return type.getObjectValue(out.build(), 0);
    }
}
