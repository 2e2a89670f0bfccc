package dev.weft.acceptance.models;

import dev.weft.harness.Await;
import dev.weft.harness.Sql;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** What the tests of models share. */
final class Models {
    private Models() {}

    /** A statement's only row, by column name. */
    static Map<String, Object> row(Sql sql, String statement) {
        Sql.Result result = sql.run(statement);
        if (result.rows().size() != 1) {
            throw new IllegalStateException("Expected one row of " + statement + ", but got " + result.rows());
        }
        Map<String, Object> row = new HashMap<>();
        for (int column = 0; column < result.columns().size(); column++) {
            row.put(result.columns().get(column), result.rows().getFirst().get(column));
        }
        return row;
    }

    static Map<String, Object> latestJob(Sql sql, String model) {
        return row(sql, "SELECT * FROM system.jobs WHERE model = '%s' ORDER BY job_id DESC LIMIT 1".formatted(model));
    }

    static Map<String, Object> awaitJob(Sql sql, String model, String what, Predicate<Map<String, Object>> wanted) {
        return Await.value(model + " to be " + what, Await.PATIENCE, () -> latestJob(sql, model), wanted);
    }

    /** A column's value as a number, or -1 for NULL. */
    static long number(Map<String, Object> row, String column) {
        return row.get(column) instanceof Number number ? number.longValue() : -1;
    }

    /** Every bit of the weights and the biases, as a client reads them; it owes nothing to the model's fingerprint. */
    static Object digest(Sql sql, String model) {
        return sql.value("""
                SELECT to_hex(checksum((kind, layer, row_offset + i, col_offset + j, to_ieee754_32(value))))
                FROM (SELECT 'w' AS kind, * FROM %1$s.weights UNION ALL SELECT 'b', * FROM %1$s.biases),
                    UNNEST(to_array(block)) WITH ORDINALITY r(cells, i),
                    UNNEST(cells) WITH ORDINALITY c(value, j)""".formatted(model));
    }
}
