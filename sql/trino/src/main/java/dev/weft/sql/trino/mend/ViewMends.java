package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.VIEW_IS_STALE;
import static java.util.stream.Collectors.joining;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.metadata.ViewColumn;
import io.trino.spi.TrinoException;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.Identifier;
import java.lang.invoke.MethodHandle;
import java.util.List;

/** A view's text keeps its stars, though tables gain columns, and so do the system's tables and functions with each release. */
public final class ViewMends {
    private ViewMends() {}

    @Fault(
            is = "A view of `SELECT *` fails once its table has gained a column",
            cure = "It gives the columns that it was created with, unless the new ones could change its rows",
            test = "views")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.createScopeForView")
    public static Object keepStoredColumns(
            MethodHandle original,
            Object analyzer,
            Object table,
            Object name,
            Object scope,
            String sql,
            Object catalog,
            Object schema,
            Object owner,
            Object path,
            List<ViewColumn> columns,
            Object storage,
            boolean materialized)
            throws Throwable {
        try {
            return original.invoke(
                    analyzer, table, name, scope, sql, catalog, schema, owner, path, columns, storage, materialized);
        } catch (TrinoException e) {
            if (!e.getErrorCode().equals(VIEW_IS_STALE.toErrorCode())
                    || !e.getRawMessage().contains("stored view column count")
                    || Stars.couldChangeRows(new SqlParser().createStatement(sql))) {
                throw e;
            }
            String names = columns.stream()
                    .map(column -> new Identifier(column.name(), true).toString())
                    .collect(joining(", "));
            String narrowed = "SELECT %s FROM (%s\n)".formatted(names, sql);
            try {
                return original.invoke(
                        analyzer,
                        table,
                        name,
                        scope,
                        narrowed,
                        catalog,
                        schema,
                        owner,
                        path,
                        columns,
                        storage,
                        materialized);
            } catch (TrinoException _) {
                // It has lost a column, as the first failure says.
                throw e;
            }
        }
    }
}
