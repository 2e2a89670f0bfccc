package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends {@link RandomSql} to Weft and to DuckDB, and compares the answers. To look for new faults, choose other seeds with
 * {@code -Ddifferential.first=1000 -Ddifferential.seeds=500}.
 */
final class DifferentialTest {
    private static final int STATEMENTS_EACH = 100;

    static LongStream seeds() {
        long first = Long.getLong("differential.first", 1);
        return LongStream.range(first, first + Long.getLong("differential.seeds", 3));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void answersAsDuckDbDoes(long seed) {
        try (Sql weft = LocalCluster.shared().connectToNewSchema("differential_" + seed)) {
            Findings findings = compare(weft, seed);

            assertThat(findings.differences()).isEmpty();
            assertThat(findings.compared()).isGreaterThan(STATEMENTS_EACH / 2);
        }
    }

    /** @param compared how many statements both engines accepted */
    record Findings(int compared, List<String> differences) {}

    static Findings compare(Sql weft, long seed) {
        RandomSql random = new RandomSql(seed);
        List<String> differences = new ArrayList<>();
        int compared = 0;
        // An internal error of DuckDB's is to fail only its statement.
        try (Sql duckDb = Sql.connect("jdbc:duckdb:;disable_database_invalidation=true", null)) {
            duckDb.execute("SET threads = 1");
            // Its optimizer has faults of its own, and the tables are tiny.
            duckDb.execute("PRAGMA disable_optimizer");
            RandomSql.macrosForDuckDb().forEach(duckDb::execute);
            for (RandomSql.Statement statement : random.tables()) {
                weft.execute(statement.forWeft());
                duckDb.execute(statement.forDuckDb());
            }
            for (int count = 1; count <= STATEMENTS_EACH; count++) {
                boolean writes = count % 10 == 0;
                RandomSql.Statement statement = writes ? random.write() : random.query();
                duckDb.execute("BEGIN");
                Optional<List<String>> expected = tryAnswer(duckDb, statement.forDuckDb(), writes);
                Optional<List<String>> actual = Optional.empty();
                try {
                    actual = expected.map(_ -> answer(weft, statement.forWeft(), writes));
                } catch (Sql.Failure e) {
                    // Trino refuses the correlations that it cannot turn into joins.
                    if (!e.getMessage().contains("correlated subquery is not supported")) {
                        differences.add("%s%n  failed: %s".formatted(statement.forWeft(), e.getMessage()));
                    }
                }
                duckDb.execute(actual.isPresent() ? "COMMIT" : "ROLLBACK");
                compared += actual.isPresent() ? 1 : 0;
                if (actual.isPresent() && !actual.equals(expected)) {
                    differences.add("%s%n  Weft:   %s%n  DuckDB: %s"
                            .formatted(statement.forWeft(), actual.get(), expected.get()));
                    if (writes) {
                        break;
                    }
                }
            }
        }
        return new Findings(compared, differences);
    }

    private static Optional<List<String>> tryAnswer(Sql duckDb, String statement, boolean writes) {
        try {
            return Optional.of(answer(duckDb, statement, writes));
        } catch (Sql.Failure _) {
            return Optional.empty();
        }
    }

    /** A query's rows, or after a write those of its table, in a form and order that both engines share. */
    private static List<String> answer(Sql sql, String statement, boolean writes) {
        List<List<Object>> rows = sql.rows(statement);
        return (writes ? sql.rows("SELECT * FROM " + RandomSql.TABLES.getFirst()) : rows)
                .stream().map(DifferentialTest::text).sorted().toList();
    }

    private static String text(Object value) {
        return switch (value) {
            case null -> "NULL";
            case List<?> elements ->
                elements.stream().map(DifferentialTest::text).toList().toString();
            case Double number when !Double.isFinite(number) -> number.toString();
            case Number number ->
                new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
            default -> "'" + value + "'";
        };
    }
}
