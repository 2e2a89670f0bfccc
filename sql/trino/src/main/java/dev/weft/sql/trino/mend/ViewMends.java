package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.VIEW_IS_STALE;
import static java.util.stream.Collectors.joining;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.metadata.ViewColumn;
import io.trino.spi.TrinoException;
import io.trino.sql.analyzer.Field;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.AllColumns;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.QuerySpecification;
import java.lang.invoke.MethodHandle;
import java.util.List;

/** A view's text keeps its stars, though tables gain columns, and so do the system's tables and functions with each release. */
public final class ViewMends {
    private static final ScopedValue<List<ViewColumn>> STORED_COLUMNS = ScopedValue.newInstance();
    private static final ScopedValue<OutputStars> STARS = ScopedValue.newInstance();

    private interface ViewAnalysis {
        Object scopeOf(String sql) throws Throwable;
    }

    private ViewMends() {}

    @Fault(
            is = "A view of `SELECT *` fails once its table has gained a column",
            cure = "It gives the columns that it was created with, if those tell what its stars stood for",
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
        ViewAnalysis view = text -> ScopedValue.where(STORED_COLUMNS, columns)
                .call(() -> original.invoke(
                        analyzer,
                        table,
                        name,
                        scope,
                        text,
                        catalog,
                        schema,
                        owner,
                        path,
                        columns,
                        storage,
                        materialized));
        try {
            return view.scopeOf(sql);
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
                return view.scopeOf(narrowed);
            } catch (TrinoException _) {
                // It has lost a column, as the first failure says.
                throw e;
            }
        }
    }

    @Fault(
            is = "So does one of `DISTINCT *`, or of a set operation",
            cure = "The stars that lead to its result are found first",
            test = "views")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.analyzeView")
    public static Object findOutputStars(
            MethodHandle original,
            Object analyzer,
            Query query,
            Object name,
            Object catalog,
            Object schema,
            Object owner,
            Object path,
            Object table)
            throws Throwable {
        return ScopedValue.where(STARS, OutputStars.of(query, STORED_COLUMNS.get()))
                .call(() -> original.invoke(analyzer, query, name, catalog, schema, owner, path, table));
    }

    @Fault(
            is = "A view's star takes in new columns, which changes the rows that are distinct",
            cure = "Those stars leave the new columns out",
            test = "views")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.analyzeAllColumnsFromTable")
    public static void narrowOutputStar(
            MethodHandle original,
            Object analyzer,
            List<Field> fields,
            AllColumns star,
            QuerySpecification select,
            Object scope,
            Object outputs,
            Object selected,
            Object relation,
            boolean local)
            throws Throwable {
        List<Field> meant = STARS.isBound() ? STARS.get().narrow(star, select, fields) : fields;
        original.invoke(
                analyzer, meant.isEmpty() ? fields : meant, star, select, scope, outputs, selected, relation, local);
    }
}
