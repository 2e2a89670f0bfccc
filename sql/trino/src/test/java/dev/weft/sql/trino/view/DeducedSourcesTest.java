package dev.weft.sql.trino.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.util.AstUtils;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Views of earlier releases, whose sources have each gained the column n. */
final class DeducedSourcesTest {
    private static final Map<String, List<String>> PRESENT = Map.of(
            "l",
            List.of("k", "a", "n"),
            "r",
            List.of("k", "b", "n"),
            "f",
            List.of("x", "n", "y"),
            "g",
            List.of("x", "n", "y"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT *, 1 z FROM l                                       | k a z | ka
            SELECT DISTINCT l.* FROM l, r                              | k a   | ka kbn
            SELECT t.* FROM l t JOIN r USING (k)                       | a     | ka kbn
            SELECT * FROM l JOIN r USING (k)                           | k a b | ka kb
            WITH w AS (SELECT * FROM l) SELECT w.* FROM w              | k a   | ka
            SELECT * FROM ((TABLE l) UNION (TABLE r))                  | k a   | ka kb
            SELECT * FROM l, f UNION SELECT * FROM l, f                | k a x y | ka xy ka xy
            SELECT 1 z, * FROM f UNION ALL SELECT 2, * FROM g          | z x y | xy xy
            SELECT * FROM TABLE(f(TABLE(SELECT * FROM l))) ORDER BY 1  | x y   | xy kan
            SELECT k FROM (SELECT * FROM l)                            | k     | kan
            SELECT 1 p, 2 q UNION SELECT * FROM f                      | p q   | xny
            SELECT *, (SELECT count(*) FROM (SELECT DISTINCT * FROM l)) c FROM l | k a c | kan kan
            """)
    void aSourceLosesOnlyColumnsThatAreSurelyNew(String text, String columns, String expected) {
        var query = (Query) new SqlParser().createStatement(text);
        var sources = new DeducedSources(query, List.of(columns.split(" ", -1)));

        assertThat(AstUtils.preOrder(query)
                        .flatMap(node -> DeducedSources.nameOf(node)
                                .map(name -> PRESENT.get(name.toString()))
                                .map(present -> String.join("", sources.formerColumns(node, present)))
                                .stream()))
                .containsExactly(expected.split(" ", -1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT * FROM TABLE(f(TABLE(l))) p                  | true
            SELECT p.* FROM TABLE(f(TABLE(l))) p WHERE k = 1    | false
            SELECT r.*, p.* FROM r, TABLE(f(TABLE(l))) p        | false
            SELECT s.* FROM (SELECT * FROM TABLE(f(TABLE(l)))) s | true
            """)
    void aFunctionsAliasTellsNothingOfTheColumnsThatItPassesOn(String text, boolean expected) {
        var query = (Query) new SqlParser().createStatement(text);
        var sources = new DeducedSources(query, List.of("x", "y"));

        assertThat(AstUtils.preOrder(query)
                        .filter(TableFunctionInvocation.class::isInstance)
                        .map(sources::knowsPassedColumns))
                .containsExactly(expected);
    }
}
