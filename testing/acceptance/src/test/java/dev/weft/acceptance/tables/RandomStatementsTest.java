package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Naming a query changes no answer. For a longer search, give -Dstatements.first=SEED and -Dstatements.count=N. */
final class RandomStatementsTest {
    private static Sql ann;
    private static Sql bob;

    @BeforeAll
    static void makeTable() {
        ann = LocalCluster.shared().connectToNewSchema("random_statements");
        ann.execute(
                "CREATE TABLE facts AS SELECT id % 5 AS k, nullif(id * 3 % 7, 6) AS v, id % 4 + id / 9 AS w FROM UNNEST(sequence(1, 14)) t(id)");
        ann.execute("SET SESSION max_recursion_depth = " + RandomStatement.DEPTH);
        bob = Sql.connect(LocalCluster.shared().jdbcUrl(0), "bob");
        bob.execute("USE weft.random_statements");
    }

    @AfterAll
    static void close() {
        ann.close();
        bob.close();
    }

    static LongStream seeds() {
        long first = Long.getLong("statements.first", 1);
        return LongStream.range(first, first + Long.getLong("statements.count", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aStatementGivesWhatItsPartsGiveOneByOne(long seed) {
        var statement = new RandomStatement(seed, List.of(ann, bob));
        assertThat(ann.rows(statement.text()))
                .as("seed %d: %s", seed, statement.text())
                .containsExactlyInAnyOrderElementsOf(statement.rows());
        statement.dropViews();
    }
}
