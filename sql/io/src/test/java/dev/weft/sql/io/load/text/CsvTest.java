package dev.weft.sql.io.load.text;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.DecimalType.createDecimalType;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.TimestampType.TIMESTAMP_MILLIS;
import static io.trino.spi.type.TimestampWithTimeZoneType.TIMESTAMP_TZ_MICROS;
import static io.trino.spi.type.TinyintType.TINYINT;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static io.trino.spi.type.VarcharType.createVarcharType;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.Type;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CsvTest {
    private static final CsvDialect DIALECT = new CsvDialect(',');
    private static final Conventions WITH_NA =
            new Conventions(DateOrder.UNKNOWN, DecimalMark.UNKNOWN, List.of("NA"), false);
    private static final String AWKWARD =
            "\uFEFFid,note\r\n1,\"two\nlines\"\r\n2,\"say \"\"hi\"\", ok\"\n  \n3,\r4,\"\"\n5,5\" nail\n6,NA\n7,\"NA\"\r\n8,é";

    @Test
    void readsTheSameWhereverTheFileIsCut() throws IOException {
        for (int pieceBytes = 20; pieceBytes < 120; pieceBytes++) {
            assertThat(read(AWKWARD, pieceBytes, BIGINT, VARCHAR))
                    .containsExactly(
                            "1|two\nlines", "2|say \"hi\", ok", "3|null", "4|", "5|5\" nail", "6|null", "7|NA", "8|é");
            int bytes = pieceBytes;
            assertThatThrownBy(() -> read(AWKWARD + "\nnine,x\n", bytes, BIGINT, VARCHAR))
                    .hasMessage("f.csv, line 12, column 1 (id): 'nine' is not a valid bigint");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1         | column 2 (b): the header has 2 fields, but this record has 1
            1,2,3     | column 3: the header has 2 fields, but this record has 3
            1,"2      | column 2: the quote is never closed; if the file quotes in another way, add --quotes none or --quotes backslash
            A,b       | column 1 (a): the header is repeated; give the files one by one instead of joining them
            1,"2"3    | column 2: text follows the closing quote; if the file quotes in another way, add --quotes none or --quotes backslash
            """)
    void refusesBrokenRecords(String record, String problem) {
        assertThatThrownBy(() -> read("a,b\n" + record, 100, VARCHAR, VARCHAR)).hasMessage("f.csv, line 2, " + problem);
    }

    @Test
    void theByteOrderMarkOfAJoinedFileIsNoPartOfItsFirstValue() throws IOException {
        String joined = "a,b\nx,1\n\uFEFFx,2\n\uFEFF\uFEFF\"x,y\",3\n\"\uFEFFx\",4\n\uFEFF";
        for (int pieceBytes = 20; pieceBytes < 60; pieceBytes++) {
            assertThat(read(joined, pieceBytes, VARCHAR, BIGINT)).containsExactly("x|1", "x|2", "x,y|3", "\uFEFFx|4");
        }
        assertThat(CsvFields.needsQuotes("\uFEFFx")).isTrue();
    }

    @Test
    void readsValues() throws IOException {
        assertThat(value("-1.5e3", DOUBLE)).isEqualTo("-1500.0");
        assertThat(value("1.005", createDecimalType(5, 2))).isEqualTo("1.01");
        assertThat(value("1969-12-31 23:59:59.9996", TIMESTAMP_MILLIS)).isEqualTo("1970-01-01 00:00:00.000");
        assertThat(value("2026-03-01T10:00:00.000001+02:00", TIMESTAMP_TZ_MICROS))
                .isEqualTo("2026-03-01 10:00:00.000001 +02:00");
        assertThat(value("2026-03-01 10:00:00 Europe/Oslo", TIMESTAMP_TZ_MICROS))
                .isEqualTo("2026-03-01 10:00:00.000000 Europe/Oslo");
        assertThat(value("[[1, null],[]]", new ArrayType(new ArrayType(REAL)))).isEqualTo("[[1.0, null], []]");
        assertThat(value("[\"a,]\\\"\", b]", new ArrayType(VARCHAR))).isEqualTo("[a,]\", b]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2026/3/1 9:05                 | 2026-03-01 09:05:00.000
            01.03.2026 10:00:00,5         | 2026-03-01 10:00:00.500
            1-Mar-2026                    | 2026-03-01 00:00:00.000
            March 1, 2026 12:30 AM        | 2026-03-01 00:30:00.000
            2026-03-01 01:30:00 PM        | 2026-03-01 13:30:00.000
            Sun, 01 Mar 2026 10:00:00 GMT | 2026-03-01 10:00:00.000000 UTC
            01/Mar/2026:10:00:00 +0200    | 2026-03-01 10:00:00.000000 +02:00
            2026-03-01 10:00 America/Lima | 2026-03-01 10:00:00.000000 America/Lima
            """)
    void readsCommonSpellingsOfTimes(String text, String time) throws IOException {
        assertThat(value(text, time.length() > 23 ? TIMESTAMP_TZ_MICROS : TIMESTAMP_MILLIS))
                .isEqualTo(time);
    }

    @Test
    void refusesWhatWouldNotSurvive() {
        refuses("128", TINYINT);
        refuses("1.5", BIGINT);
        refuses("1d", DOUBLE);
        refuses("1e39", REAL);
        refuses("1000", createDecimalType(5, 2));
        refuses("2026-02-30", DATE);
        refuses("2026-03-01 10:00:00", TIMESTAMP_TZ_MICROS);
        refuses("2026-03-29 02:30:00 Europe/Oslo", TIMESTAMP_TZ_MICROS);
        refuses("2026-10-25 02:30:00 Europe/Oslo", TIMESTAMP_TZ_MICROS);
        refuses("four", createVarcharType(3));
        refuses("[1,,2]", new ArrayType(REAL));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1;-2                           | bigint
            1;2.5;NaN                      | double
            1;01234                        | varchar
            1;123456789012345678901        | varchar
            TRUE;false                     | boolean
            2026-01-01                     | date
            2026-01-01;2026-01-01 10:00:00 | timestamp(6)
            2026-01-01T10:00:00Z           | timestamp(6) with time zone
            [1, 2];[0.5,null];[]           | array(real)
            [1];[123456789]                | array(bigint)
            ["a"]                          | array(varchar)
            1;-007                         | varchar
            1;+4712345678                  | varchar
            1.5;9007199254740993           | decimal(38, 9)
            0.12345678901234567890123      | decimal(38, 30)
            0.10000000000000001;0.000;1e-9 | double
            1e-400                         | varchar
            2026-01-01 10:00:00.123456789  | timestamp(9)
            [0.123456789012]               | array(double)
            [0.10000000149011612, 0.1]     | array(real)
            [007]                          | varchar
            ["a" "b"]                      | varchar
            03/04/2026;05/04/2026          | varchar
            03/04/2026;13/04/2026          | date
            4/13/2026 1:05 PM;4/3/2026     | timestamp(6)
            13/04/2026;04/13/2026          | varchar
            1.2.3                          | varchar
            [draft]                        | varchar
            """)
    void guessesTheTypeThatFitsEveryValue(String values, String type) {
        long guesses = TypeGuess.ALL;
        for (String value : values.split(";")) {
            guesses &= TypeGuess.narrow(TypeGuess.ALL, Slices.utf8Slice(value));
        }
        assertThat(TypeGuess.bestType(guesses, TypeGuess.dateOrder(List.of(guesses))))
                .isEqualTo(type);
    }

    private static void refuses(String text, Type type) {
        assertThatThrownBy(() -> value(text, type)).hasMessageEndingWith("is not a valid " + type.getDisplayName());
    }

    private static String value(String text, Type type) throws IOException {
        return read("a\n\"" + text.replace("\"", "\"\"") + "\"", 100, type).getFirst();
    }

    private static List<String> read(String csv, int pieceBytes, Type... types) throws IOException {
        var cutter = new CsvCutter("f.csv", new ByteArrayInputStream(csv.getBytes(UTF_8)), DIALECT, pieceBytes);
        List<String> rows = new ArrayList<>();
        for (var cut = cutter.next(); cut.isPresent(); cut = cutter.next()) {
            byte[] bytes = cut.get().bytes();
            var records = new CsvRecords("f.csv", cut.get().firstLine(), bytes, bytes.length, true, DIALECT);
            Page page = new TextReader(new CsvRows(records, cutter.header()), WITH_NA, false)
                    .nextPage(Arrays.asList(types));
            for (int row = 0; page != null && row < page.getPositionCount(); row++) {
                List<String> values = new ArrayList<>();
                for (int column = 0; column < types.length; column++) {
                    values.add(String.valueOf(types[column].getObjectValue(page.getBlock(column), row)));
                }
                rows.add(String.join("|", values));
            }
        }
        return rows;
    }
}
