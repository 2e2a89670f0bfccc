package dev.weft.acceptance.tables;

import dev.weft.harness.Await;
import dev.weft.harness.Sql;
import java.util.List;
import java.util.UUID;

/** What a query touched, from its gateway's own records. */
record Footprint(Object answer, long splits, long nodes, long rowsRead) {
    static Footprint of(Sql sql, String query) {
        String mark = UUID.randomUUID().toString();
        Object answer = sql.value("/* %s */ %s".formatted(mark, query));
        Object id = sql.value(
                "SELECT query_id FROM system.runtime.queries WHERE starts_with(query, '/* %s')".formatted(mark));
        String tasks = "FROM system.runtime.tasks WHERE query_id = '%s'".formatted(id);
        Await.until(
                "the query's tasks to end",
                () -> sql.longValue("SELECT count(*) " + tasks + " AND \"end\" IS NULL") == 0);
        List<Object> totals = sql.rows("SELECT sum(splits), count(DISTINCT node_id), sum(processed_input_rows) " + tasks
                        + " AND physical_input_bytes > 0")
                .getFirst();
        return new Footprint(answer, (Long) totals.get(0), (Long) totals.get(1), (Long) totals.get(2));
    }
}
