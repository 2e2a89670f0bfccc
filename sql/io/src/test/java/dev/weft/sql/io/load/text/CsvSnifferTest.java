package dev.weft.sql.io.load.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
            1,2~3,4                 @ ,
            a,"b;c"~1,2;3           @ ,
            "a b"~1 2               @ ,
            "a", "b"~"x", "y"       @ ,
            sep=;~a,b;c~1,2;3       @ ;
            ~ ~a;b~1;2              @ ;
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
            Report,,~a,b,c~1,2,3  @ looks like a title
            'a','b'~'x','y'       @ in single quotes
            """)
    void refusesWhatCouldBeReadInAnotherWay(String text, String problem) {
        assertThatThrownBy(() -> sniff(text)).hasMessageContaining(problem);
    }

    private static char sniff(String text) {
        var sniffer = new CsvSniffer("f", text.replace('~', '\n').getBytes(UTF_8), true, CsvDialect.Quotes.UNKNOWN);
        char delimiter = sniffer.delimiter();
        sniffer.checkNamesColumns(sniffer.dialect(delimiter));
        return delimiter;
    }
}
