package dev.weft.sql.io.load.text;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.sql.io.load.text.CsvDialect.Quotes;
import io.trino.spi.Page;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** CSV as programs and people save it. In these files, a tilde stands for a line feed. */
final class SavedFilesTest {
    private static final Conventions CODES_AS_NUMBERS =
            new Conventions(DateOrder.UNKNOWN, DecimalMark.UNKNOWN, List.of(), true);

    private record Read(CsvSurvey survey, TextReader reader, int width) {
        String as(Type type) {
            Page page = reader.nextPage(Collections.nCopies(width, type));
            return IntStream.range(0, page.getPositionCount())
                    .mapToObj(row -> IntStream.range(0, width)
                            .mapToObj(column -> String.valueOf(type.getObjectValue(page.getBlock(column), row)))
                            .collect(joining("|")))
                    .collect(joining(" / "));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a,b\r1,\"x \"\"y\"\"\"\r2,z\r",
                "a,b\r\r\n1,\"x \"\"y\"\"\"\r\r\n2,z\r\r\n",
                "~a,b~1,\"x \"\"y\"\"\"~   ~2,z",
                "sep=;\r\na;b\r\n1;\"x \"\"y\"\"\"\r\n2;z\r\n",
                "a, b~1, \"x \"\"y\"\"\"~2, z",
                "a,b~1,\"x \\\"y\\\"\"~2,z"
            })
    void givesTheRowsOfACleanFile(String text) throws IOException {
        assertThat(read(text).as(VARCHAR)).isEqualTo("1|x \"y\" / 2|z");
    }

    @Test
    void aBackslashBeforeAClosingQuoteIsTextUnlessTheUserSaysOtherwise() throws IOException {
        assertThat(read("a,b~1,\"C:\\\"~2,\"\\\\\"").as(VARCHAR)).isEqualTo("1|C:\\ / 2|\\\\");
        assertThat(read("a,b~2,\"\\\\\"", Quotes.BACKSLASH, Conventions.PLAIN).as(VARCHAR))
                .isEqualTo("2|\\");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id\titem\tkg~1\t\"Big pipe\t2~2\tvalve\t3~3\tpipe 12\"\t4",
                "id,item~1,\"Big pipe~2,valve~3,pipe 12\"",
                "item;kg~\"Big pipe;2~valve;3~~pipe 12\";4",
                "id,item,kg\r\n1,\"Big pipe,2\r\n2,valve,\r\n3,pipe 12\",4\r\n"
            })
    void strayQuotesJoinNoRows(String text) throws IOException {
        assertThatThrownBy(() -> read(text)).hasMessageContainingAll("f, line 2", "Big pipe", "--quotes none");
        assertThat(read(text, Quotes.NONE, Conventions.PLAIN).as(VARCHAR).split(" / ", -1))
                .hasSize(3);
        assertThat(read(text, Quotes.DOUBLED, Conventions.PLAIN).as(VARCHAR)).doesNotContain(" / ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,text~1,\"Dear Jo~hello,again\"",
                "mood,text~good,\"Dear Jo~hello, again\"",
                "text,stars~\"Well,~good\",5",
                "id,text~\"1\",\"x~2,y\"",
                "id,a,b~1,\"x~y\",2"
            })
    void aTextOfSeveralLinesIsOneField(String text) throws IOException {
        assertThat(read(text).as(VARCHAR)).contains("\n").doesNotContain(" / ");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            a;b~1.250;3,50~980;12,00     @ --decimal-mark
            a;b~1.251;x                  @ --decimal-mark
            a|b~1.251|1.234,5~2.125|NA   @ --decimal-mark
            a,b~1.251,"3,50"             @ --decimal-mark
            a,b~1.250,x~980,y            @ --decimal-mark
            a,b~1.250,x~2.000,y          @ none
            a,b~1.125,x~2,y              @ none
            a;b~1.250;0.5                @ none
            a;b~1.250;3,50~0.125;1       @ none
            a,b~+47,x~1,y                @ --codes-as-numbers
            a,b~1E5,x~2e3,y~12,z         @ --codes-as-numbers
            a,b~+47,x~-3,y               @ none
            a,b~1E5,x~0.5,y              @ none
            a,b~1e+05,x                  @ none
            a,b~+1,x~-inf,y              @ none
            a,b~1e5,x~5.,y               @ none
            """)
    void doubtsNumbersByTheirNeighbours(String text, String advice) throws IOException {
        assertThat(doubt(read(text).reader(), text.charAt(1), false, DOUBLE, VARCHAR))
                .contains(advice);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', textBlock = """
            COMMA @ 1.250;-3,5;1 234,5;1,5E3  @ 1250.0|-3.5|1234.5|1500.0
            POINT @ 1.250;1,250;1'234.5;0.5   @ 1.25|1250.0|1234.5|0.5
            """)
    void readsNumbersWithTheGivenMark(DecimalMark mark, String row, String values) throws IOException {
        var marked = new Conventions(DateOrder.UNKNOWN, mark, List.of(), false);
        assertThat(read("a;b;c;d~" + row, Quotes.UNKNOWN, marked).as(DOUBLE)).isEqualTo(values);
        String other = mark == DecimalMark.COMMA ? "3.5" : "3,5";
        assertThatThrownBy(() -> read("a;b~1;" + other, Quotes.UNKNOWN, marked).as(DOUBLE))
                .hasMessageContaining("'" + other + "' is not a valid double");
    }

    @ParameterizedTest
    @CsvSource({"01234, 1234.0", "-007, -7.0", "+4712345678, 4.712345678E9", "9007199254740993, 9.007199254740992E15"})
    void aCodeIsNotAppendedToNumbers(String code, String number) throws IOException {
        assertThatThrownBy(() -> read("a~" + code).as(DOUBLE))
                .hasMessageContainingAll("f, line 2, column 1 (a): '" + code + "'", "--codes-as-numbers");
        assertThat(read("a~" + code, Quotes.UNKNOWN, CODES_AS_NUMBERS).as(DOUBLE))
                .isEqualTo(number);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', textBlock = """
        1;1.250~2;980~3;3,50      @ --decimal-mark
        1;1.250~2;980~3;unknown   @ --decimal-mark
        1;1.250~2;980~Mean;0.5    @ --decimal-mark
        1;1.250~2;0.5~3;3,50      @ none
        1;+47~2;unknown           @ --codes-as-numbers
        1;+47~Change;-3           @ --codes-as-numbers
        1;+47~2;-3~3;unknown      @ none
        """)
    void aRowThatIsSetAsideEndsNoDoubt(String rows, String advice) {
        assertThat(doubt(lenient(rows), ';', true, BIGINT, DOUBLE)).contains(advice);
    }

    @Test
    void aDateThatIsSetAsideStillShowsTheOrder() {
        assertThat(doubt(lenient("1;03.04.2026~2;12.25.2026"), ';', true, BIGINT, DateType.DATE))
                .contains("'12.25.2026' (f, line 2)", "--date-order");
        assertThat(doubt(lenient("1;03.04.2026~2;31.13.2026~3;soon"), ';', true, BIGINT, DateType.DATE))
                .isEqualTo("none");
    }

    @Test
    void stringsOfJsonAreDoubtedAtAnyDepth() {
        assertThat(doubt(json("\"1.250\"", "\"980\""), ',', true, DOUBLE)).contains("--decimal-mark");
        assertThat(doubt(json("[0.5]", "[\"1.250\", 980]"), ',', true, new ArrayType(DOUBLE)))
                .contains("--decimal-mark");
        assertThat(doubt(
                        json("{\"b\": \"1.250\"}", "{\"b\": \"980\"}"),
                        ',',
                        true,
                        RowType.rowType(RowType.field("b", DOUBLE))))
                .contains("--decimal-mark");
        assertThat(doubt(json("1.250", "980", "1E5"), ',', true, DOUBLE)).isEqualTo("none");
    }

    @Test
    void twoCarriageReturnsAddNoRowsToOneColumn() throws IOException {
        assertThat(read("a\r\r\n1\r\r\n2\r\r\n").as(BIGINT)).isEqualTo("1 / 2");
    }

    @Test
    void pointsOutLinesThatQuotesHaveJoined() throws IOException {
        String text = "item~\"Big nail~screw~pipe 5\"~bolt";
        assertThat(read(text).survey().notes()).singleElement().asString().contains("f, line 2", "--quotes none");
        assertThat(read(text, Quotes.DOUBLED, Conventions.PLAIN).survey().notes())
                .isEmpty();
    }

    @Test
    void aStringOfJsonIsNoNumberIfItMayBeACode() {
        var rows = new JsonRows("f", 1, "{\"a\": \"+47\"}".getBytes(UTF_8), List.of("a"), Set.of());
        assertThatThrownBy(() -> new TextReader(rows, Conventions.PLAIN, false).nextPage(List.of(BIGINT)))
                .hasMessageContaining("--codes-as-numbers");
    }

    @Test
    void findsWhatStandsAmongNumbers() throws IOException {
        var guesses = read("a,b,c~1,1,\"\"~NA,about 2, ~3,3,3").reader().guessTypes();
        assertThat(guesses.values())
                .map(guess -> TypeGuess.bestType(guess.types(), DateOrder.UNKNOWN) + " "
                        + guess.missing()
                                .or(guess::strayAmongNumbers)
                                .map(Sighting::toString)
                                .orElse("alone"))
                .containsExactly("bigint 'NA' (f, line 3)", "varchar 'about 2' (f, line 3)", "bigint alone");
        assertThatThrownBy(() -> read("a~1~\\N").as(BIGINT)).hasMessageEndingWith("add --null '\\N'");
    }

    @Test
    void pointsOutWhatASpreadsheetLeft() throws IOException {
        assertThat(read("a,b,c~x,y,1~,,~,Total:,1~,,").survey().notes())
                .containsExactly(
                        "2 rows of bare delimiters were loaded as rows of NULL, the first from f, line 3.",
                        "The row 'Total:' (f, line 4) was loaded as data. If it sums up other rows, delete it.");
    }

    private static String doubt(TextReader reader, char delimiter, boolean isDeclared, Type... types) {
        var doubts = new Doubts(delimiter, Conventions.PLAIN);
        reader.spellings(List.of(types)).forEach(doubts::add);
        return doubts.all(isDeclared).stream()
                .map(Doubts.Doubt::why)
                .findFirst()
                .orElse("none");
    }

    private static TextReader lenient(String rows) {
        byte[] text = rows.replace('~', '\n').getBytes(UTF_8);
        var records = new CsvRecords("f", 1, text, text.length, true, new CsvDialect(';'));
        return new TextReader(new CsvRows(records, List.of("id", "v")), Conventions.PLAIN, true);
    }

    private static TextReader json(String... values) {
        String lines =
                Stream.of(values).map(value -> "{\"a\": " + value + "}\n").collect(joining());
        return new TextReader(
                new JsonRows("f", 1, lines.getBytes(UTF_8), List.of("a"), Set.of()), Conventions.PLAIN, false);
    }

    private static Read read(String text) throws IOException {
        return read(text, Quotes.UNKNOWN, Conventions.PLAIN);
    }

    private static Read read(String text, Quotes quotes, Conventions conventions) throws IOException {
        byte[] file = text.replace('~', '\n').getBytes(UTF_8);
        var sniffer = new CsvSniffer("f", file, true, quotes);
        CsvDialect dialect = sniffer.dialect(sniffer.delimiter());
        var cutter = new CsvCutter("f", new ByteArrayInputStream(file), dialect, 1000);
        var survey = new CsvSurvey(cutter.header(), dialect);
        cutter.showTo(survey::add);
        RecordCutter.Cut cut = cutter.next().orElseThrow();
        var records = new CsvRecords("f", cut.firstLine(), cut.bytes(), cut.bytes().length, true, dialect);
        return new Read(
                survey,
                new TextReader(new CsvRows(records, cutter.header()), conventions, false),
                cutter.header().size());
    }
}
