package dev.weft.sql.models.matrix;

import static io.trino.testing.TestingSession.testSessionBuilder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trino.testing.StandaloneQueryRunner;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MatrixFunctionsTest {
    private static final String FROM = " FROM (SELECT to_matrix(ARRAY[ARRAY[1, -2, 3], ARRAY[4, 5, 6]]) AS m)";
    /** What plain Trino makes of each expression with a bare NULL that it accepts. */
    private static final Map<String, String> NULL_TYPES = new LinkedHashMap<>();

    private static StandaloneQueryRunner runner;

    @BeforeAll
    static void start() {
        try (var plain = new StandaloneQueryRunner(testSessionBuilder().build())) {
            for (String expression : withBareNulls()) {
                String type = typeOf(plain, expression);
                if (type != null) {
                    NULL_TYPES.put(expression, type);
                }
            }
        }
        runner = new StandaloneQueryRunner(testSessionBuilder().build());
        runner.installPlugin(new MatrixExtension());
    }

    @AfterAll
    static void stop() {
        runner.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            to_array(matmul(m, transpose(m)))              | [[14.0, 12.0], [12.0, 77.0]]
            to_array(m - col_maxima(m))                    | [[-3.0, -7.0, -3.0], [0.0, 0.0, 0.0]]
            to_array(m / row_sums(m))                      | [[0.5, -1.0, 1.5], [0.26666668, 0.33333334, 0.4]]
            to_array(row_maxima(m) + col_sums(m))          | [[8.0, 6.0, 12.0], [11.0, 9.0, 15.0]]
            to_array(1 - 0.5 * -m)                         | [[1.5, 0.0, 2.5], [3.0, 3.5, 4.0]]
            to_array(pow(m, 3))                            | [[1.0, -8.0, 27.0], [64.0, 125.0, 216.0]]
            to_array(minimum(maximum(m, 2), 5))            | [[2.0, 2.0, 3.0], [4.0, 5.0, 5.0]]
            to_array(relu(m) + step(-m))                   | [[1.0, 1.0, 3.0], [4.0, 5.0, 6.0]]
            to_array(CAST(CAST(m AS varbinary) AS matrix)) | [[1.0, -2.0, 3.0], [4.0, 5.0, 6.0]]
            to_hex(CAST(col_sums(row_sums(m)) AS varbinary)) | 01000000010000000100000000008841
            ARRAY[matrix_rows(m), matrix_cols(m)]          | [2, 3]
            ARRAY[round(pow(norm(m), 2), 6), total(m)]     | [91.0, 17.0]
            """)
    void computes(String expression, String expected) {
        assertThat(runner.execute("SELECT " + expression + FROM).getOnlyValue()).hasToString(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            matmul(m, m)                              | Cannot multiply matrices of 2 x 3 and 2 x 3
            m + transpose(m)                          | Cannot combine matrices of 2 x 3 and 3 x 2 element by element
            to_matrix(ARRAY[ARRAY[1], ARRAY[1, 2]])   | Row 2 has 2 elements, but row 1 has 1
            to_matrix(ARRAY[ARRAY[1, NULL]])          | A matrix cannot hold NULL
            to_matrix(ARRAY[])                        | A matrix must have from 1 to 4194304 elements, not 0 x 0
            CAST(X'010000000200000002000000' AS matrix) | These bytes are not a matrix
            """)
    void refuses(String expression, String message) {
        assertThatThrownBy(() -> runner.execute("SELECT " + expression + FROM)).hasMessage(message);
    }

    @Test
    void aggregatesByGroupAndSkipsNulls() {
        String sql = """
                SELECT to_array(sum(m)), to_array(max(m))
                FROM (SELECT x % 3 AS g, IF(x % 3 > 0 AND x < 6, to_matrix(ARRAY[ARRAY[x, -x]])) AS m
                      FROM UNNEST(sequence(1, 9)) t(x))
                GROUP BY g ORDER BY g""";
        assertThat(runner.execute(sql).getMaterializedRows())
                .hasToString("[[null, null], [[[5.0, -5.0]], [[4.0, -1.0]]], [[[7.0, -7.0]], [[5.0, -2.0]]]]");
    }

    @Test
    void bareNullsMeanWhatTheyDoInPlainTrino() {
        Map<String, String> types = new LinkedHashMap<>();
        NULL_TYPES.keySet().forEach(expression -> types.put(expression, typeOf(runner, expression)));
        assertThat(types).isNotEmpty().containsExactlyEntriesOf(NULL_TYPES);
    }

    private static List<String> withBareNulls() {
        List<String> expressions = new ArrayList<>(List.of("-NULL"));
        for (String function : List.of("abs", "sign", "sqrt", "exp", "ln", "tanh", "sum", "max")) {
            expressions.add(function + "(NULL)");
        }
        for (String form : List.of("%s + %s", "%s - %s", "%s * %s", "%s / %s", "pow(%s, %s)")) {
            expressions.add(form.formatted("NULL", "NULL"));
            for (String number : List.of("2", "BIGINT '2'", "2.5", "REAL '2'", "2e0")) {
                expressions.add(form.formatted("NULL", number));
                expressions.add(form.formatted(number, "NULL"));
            }
        }
        return expressions;
    }

    /** The type of an expression, or null if it is refused. */
    private static String typeOf(StandaloneQueryRunner runner, String expression) {
        try {
            var result = runner.execute("SELECT " + expression);
            return result.getOnlyValue() + " " + result.getTypes().getFirst();
        } catch (RuntimeException _) {
            return null;
        }
    }
}
