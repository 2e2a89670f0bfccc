package dev.weft.sql.io.load.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In these files, a tilde stands for a line break. */
final class CsvSnifferTest {
    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            a,b~1,2                 @ ,
            a;b~1,5;2,5             @ ;
            a|b~x|y                 @ |
            "a";"b,c"~1;2           @ ;
            name;price, net~x;1~y;2 @ ;
            unit price~1~2          @ ,
            note~x;y                @ ,
            ,x1~0,2                 @ ,
            name,FY2025~Ann,high    @ ,
            code,mail~A100,x        @ ,
            """)
    void findsTheDelimiter(String text, char delimiter) {
        assertThat(sniff(text)).isEqualTo(delimiter);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            {"a":1}~{"a":2}       @ looks like JSON
            [~{"a":1}~]           @ looks like JSON
            [1,2]~[3,4]           @ looks like JSON
            <?xml?>~<a/>          @ looks like JSON or XML
            a;b,c~1;2,3           @ more than one character
            a b~1 2               @ name the delimiter
            a:b~1:2               @ name the delimiter
            1,2~3,4               @ looks like a value
            x,01234~y,01235       @ looks like a value
            x,2026-01-01~y,       @ looks like a value
            Ann,red~Bob,red       @ looks like a value
            Report,,~a,b,c~1,2,3  @ a title or a comment
            |a|b|~|-|-|           @ a title or a comment
            a||b~1||2             @ a title or a comment
            'a','b'~'x','y'       @ is not quoted as CSV is
            "a", "b"~"x", "y"     @ is not quoted as CSV is
            """)
    void refusesWhatCouldBeReadInAnotherWay(String text, String problem) {
        assertThatThrownBy(() -> sniff(text)).hasMessageContaining(problem);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Ann,ann@example.com~Bob,bob@example.org",
                "Ann,https://example.com/a~Bob,s3://lake/b",
                "12151fd2-7586-11e9-8f9e-2a86e4085a59,Ann~7e57d004-2b97-4e7a-b45f-5387367791cd,Bob",
                "INV-0042,Ann~INV-0043,Bob"
            })
    void refusesAFirstLineWithAnIdentifierLikeThoseBelowIt(String text) {
        assertThatThrownBy(() -> sniff(text)).hasMessageContaining("looks like a value");
    }

    @Test
    @KnownBug(value = "csv-cannot-show-that-it-has-a-header", failsWith = "a first row that is taken for the header")
    void refusesAFileOfTextsThatHasNoHeader() {
        assertThat(catchThrowable(() -> sniff("Ann,red~Bob,blue")))
                .as("a first row that is taken for the header")
                .isNotNull();
    }

    private static char sniff(String text) {
        var sniffer = new CsvSniffer("f", text.replace('~', '\n').getBytes(UTF_8), true);
        char delimiter = sniffer.delimiter();
        sniffer.checkHasHeader(delimiter);
        return delimiter;
    }
}
