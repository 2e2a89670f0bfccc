package dev.weft.language.syntax;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.language.Cancellation;
import io.trino.grammar.sql.SqlBaseParser;
import io.trino.sql.parser.SqlParser;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ParserCacheTest {
    @Test
    void nestedParenthesesAreParsedAlikeAndForgotten() {
        AtomicReference<SqlBaseParser> latest = new AtomicReference<>();
        SqlParser bounded = new SqlParser((lexer, parser) -> {
            ParserCache.install(lexer, parser);
            latest.set(parser);
        });
        for (int terms : List.of(1500, 20)) {
            assertThat(bounded.createExpression(sum(terms)).toString()).isEqualTo(sum(terms));
        }
        long remembered = Stream.of(latest.get().getInterpreter().decisionToDFA)
                .flatMap(dfa -> dfa.getStates().stream())
                .mapToLong(state -> state.configs.size())
                .sum();
        assertThat(remembered).isBetween(1L, 900_000L);
    }

    @Test
    void parsingAProgramCanBeStopped() {
        Runnable stop = () -> {
            throw new CancellationException();
        };
        assertThatThrownBy(() -> Cancellation.during(stop, () -> ProgramParser.parse("x AS (SELECT " + sum(4) + ")")))
                .isInstanceOf(CancellationException.class);
    }

    private static String sum(int terms) {
        return terms == 1 ? "m" : "(" + sum(terms / 2) + " + " + sum(terms - terms / 2) + ")";
    }
}
