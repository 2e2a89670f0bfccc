package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.COLUMN_NOT_FOUND;
import static io.trino.spi.StandardErrorCode.INVALID_COLUMN_REFERENCE;
import static io.trino.spi.StandardErrorCode.INVALID_VIEW;
import static io.trino.sql.analyzer.SemanticExceptions.semanticException;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.tables.catalog.ViewText;
import dev.weft.sql.trino.reflect.PrivateField;
import dev.weft.sql.trino.view.ViewBinder;
import io.trino.Session;
import io.trino.metadata.ViewColumn;
import io.trino.metadata.ViewDefinition;
import io.trino.spi.ErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.CatalogSchemaName;
import io.trino.spi.security.Identity;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.InterceptingAnalyzerFactory;
import io.trino.sql.analyzer.RelationType;
import io.trino.sql.analyzer.StatementAnalyzerFactory;
import io.trino.sql.parser.ParsingException;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Table;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Trino stores a view's query as it was written, and resolves its names at each read. These have it store and read a {@link ViewText}. */
public final class ViewMends {
    private static final ScopedValue<StatementAnalyzerFactory> ANALYZERS = ScopedValue.newInstance();

    /** The errors for a column, and for a row's field, that is gone. */
    private static final Set<ErrorCode> LOST =
            Set.of(COLUMN_NOT_FOUND.toErrorCode(), INVALID_COLUMN_REFERENCE.toErrorCode());

    private ViewMends() {}

    /** Runs a task that creates a view. */
    static Object creating(Object task, ScopedValue.CallableOp<Object, Throwable> creation) throws Throwable {
        InterceptingAnalyzerFactory factory = PrivateField.read(task, "analyzerFactory");
        return ScopedValue.where(ANALYZERS, factory.statementAnalyzers()).call(creation);
    }

    @Fault(
            is = "A view fails, or gives other rows, once a source has gained, lost or reordered columns",
            cure = "`ViewBinder` fixes its columns when it is made",
            test = "views-of-stars")
    @Mend("metadata/MetadataManager.createView")
    public static void storeBound(
            MethodHandle original,
            Object metadata,
            Session session,
            Object name,
            ViewDefinition view,
            Object properties,
            boolean replace)
            throws Throwable {
        var bound = new ViewDefinition(
                new ViewBinder(session, ANALYZERS.get()).bindNew(view.getOriginalSql(), namesOf(view.getColumns())),
                view.getCatalog(),
                view.getSchema(),
                view.getColumns(),
                view.getComment(),
                view.getRunAsIdentity(),
                view.getPath());
        original.invoke(metadata, session, name, bound, properties, replace);
    }

    /** The bound query names columns that a reader of the view may have no right to see. */
    @Fault.SameAs("ViewMends.storeBound")
    @Mend("metadata/ViewInfo.getOriginalSql")
    public static String listAsWritten(MethodHandle original, Object view) throws Throwable {
        return ViewText.asWritten((String) original.invoke(view));
    }

    @Fault.SameAs("ViewMends.storeBound")
    @Mend("sql/rewrite/ShowQueriesRewrite$Visitor.parseView")
    public static Object showAsWritten(MethodHandle original, Object rewrite, String text, Object name, Object node)
            throws Throwable {
        return original.invoke(rewrite, ViewText.asWritten(text), name, node);
    }

    /** Nothing of ours may rewrite the views of an attached catalog, so one that is not bound is bound for each read. */
    @Fault.SameAs("ViewMends.storeBound")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.createScopeForView")
    public static Object readBound(
            MethodHandle original,
            Object visitor,
            Table table,
            Object name,
            Object scope,
            String text,
            Optional<String> catalog,
            Optional<String> schema,
            Optional<Identity> owner,
            List<CatalogSchemaName> path,
            List<ViewColumn> columns,
            Optional<?> storage,
            boolean materialized)
            throws Throwable {
        Object analyzer = PrivateField.read(visitor, "this$0");
        String query = ViewBinder.standIn(PrivateField.read(analyzer, "analysis"), namesOf(columns))
                .orElse(text);
        try {
            if (query.equals(text) && storage.isEmpty() && !ViewText.isBound(text)) {
                Session reader = PrivateField.read(analyzer, "session");
                Session session = reader.createViewSession(catalog, schema, owner.orElse(reader.getIdentity()), path);
                try {
                    query = new ViewBinder(session, PrivateField.read(analyzer, "statementAnalyzerFactory"))
                            .bindEarlier(text, namesOf(columns));
                } catch (RuntimeException e) {
                    throw semanticException(
                            INVALID_VIEW, table, e, "Failed analyzing stored view '%s': %s", name, e.getMessage());
                }
            }
            return original.invoke(
                    visitor,
                    table,
                    name,
                    scope,
                    ViewText.toRun(query),
                    catalog,
                    schema,
                    owner,
                    path,
                    columns,
                    storage,
                    materialized);
        } catch (TrinoException e) {
            // The text has been parsed before, so it is the views around it that have used up the stack.
            if (e.getCause() instanceof ParsingException cause
                    && cause.getErrorMessage().contains("stack overflow")) {
                throw new StackOverflowError("Views are nested too deeply");
            }
            // The place of the name would be one in a text that nobody has seen.
            if (e.getCause() instanceof TrinoException cause && LOST.contains(cause.getErrorCode())) {
                throw semanticException(
                        INVALID_VIEW,
                        table,
                        e,
                        "View '%s' is stale: %s; replace the view",
                        name,
                        cause.getRawMessage());
            }
            throw e;
        }
    }

    @Fault.SameAs("ViewMends.storeBound")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.createAndAssignScope")
    public static Object showFormerColumns(
            MethodHandle original, Object visitor, Node node, Object outer, RelationType columns) throws Throwable {
        if (!ViewBinder.isLookingBack()) {
            return original.invoke(visitor, node, outer, columns);
        }
        Analysis analysis = PrivateField.read(PrivateField.read(visitor, "this$0"), "analysis");
        return original.invoke(visitor, node, outer, ViewBinder.asItWas(analysis, node, columns));
    }

    private static List<String> namesOf(List<ViewColumn> columns) {
        return columns.stream().map(ViewColumn::name).toList();
    }
}
