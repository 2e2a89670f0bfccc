package dev.weft.server.shell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.server.shell.StatementSplitter.Piece;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StatementSplitterTest {
    @Test
    void cutsOnlyOutsideQuotesAndComments() {
        var statementSplitter = StatementSplitter.split("""
                -- it's a comment;
                SELECT 'a;''b', "c;" /* ; */ FROM t;;  TRAIN MODEL m
                FOR 3 ITERATIONS; /* the end */""");
        assertThat(statementSplitter.finished())
                .containsExactly(
                        new Piece("SELECT 'a;''b', \"c;\" /* ; */ FROM t", 2, 1),
                        new Piece("TRAIN MODEL m\nFOR 3 ITERATIONS", 2, 40));
        assertThat(statementSplitter.unfinished()).isEmpty();
    }

    @Test
    void aCarriageReturnEndsAComment() {
        assertThat(StatementSplitter.split("-- nightly\rSELECT 1;\r").finished())
                .extracting(Piece::sql)
                .containsExactly("SELECT 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "SELECT ';", "SELECT 1 -- ;", "SELECT /* ;", "/* ;", "SELECT $$ ; $$"})
    void waitsForTheRest(String text) {
        assertThat(StatementSplitter.split(text).finished()).isEmpty();
        assertThat(StatementSplitter.split(text).unfinished()).containsExactly(new Piece(text, 1, 1));
    }

    @Test
    void errorsPointIntoTheScript() {
        Piece second = StatementSplitter.split("SELECT 1;\nSELECT 2; SELECT x\nFROM y;")
                .finished()
                .getLast();
        assertThat(ErrorReport.of("line 1:8: no x", second, "a.sql"))
                .isEqualTo("Error: a.sql, line 2:18: no x\n    SELECT x\n           ^");
        assertThat(ErrorReport.of("line 2:6: no y", second, ""))
                .isEqualTo("Error: line 3:6: no y\n    FROM y\n         ^");
        assertThat(ErrorReport.of("Division by zero", second, "a.sql"))
                .isEqualTo("Error: a.sql, line 2: Division by zero");
    }
}
