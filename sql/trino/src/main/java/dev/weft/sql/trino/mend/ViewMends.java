package dev.weft.sql.trino.mend;

import static java.util.Locale.ENGLISH;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.metadata.ViewColumn;
import io.trino.metadata.ViewDefinition;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.Field;
import io.trino.sql.analyzer.RelationType;
import io.trino.sql.analyzer.Scope;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.util.AstUtils;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A view's text keeps its stars, though tables gain columns, and so do the system's tables and functions with each release. So a view's
 * query is shown only the columns that its sources had when it was created.
 */
public final class ViewMends {
    private record Stored(String text, List<ViewColumn> columns) {
        ViewSources sourcesOf(Query query) {
            return NotedSources.read(text, query)
                    .orElseGet(() -> new DeducedSources(
                            query,
                            columns.stream()
                                    .map(column -> column.name().toLowerCase(ENGLISH))
                                    .toList()));
        }
    }

    private static final ScopedValue<NotedSources> CREATED = ScopedValue.newInstance();
    private static final ScopedValue<Stored> STORED = ScopedValue.newInstance();
    private static final ScopedValue<ViewSources> SOURCES = ScopedValue.newInstance();
    private static final PrivateField<Optional<String>> NAME = PrivateField.of(Field.class, "name");
    private static final PrivateField<Boolean> HIDDEN = PrivateField.of(Field.class, "hidden");

    private ViewMends() {}

    /** Runs the creation of a view of this query. */
    static Object notingSources(Query query, ScopedValue.CallableOp<Object, Throwable> creation) throws Throwable {
        var sources = new NotedSources(query);
        return ScopedValue.where(CREATED, sources).where(SOURCES, sources::note).call(creation);
    }

    /** The text of a view without a note, with one of the columns that its query sees now. */
    public static String noted(ConnectorViewDefinition view, Query query, Supplier<Analysis> analyzer) {
        List<String> names = view.getColumns().stream()
                .map(column -> column.getName().toLowerCase(ENGLISH))
                .toList();
        Analysis analysis =
                ScopedValue.where(SOURCES, new DeducedSources(query, names)).call(analyzer::get);
        if (!visibleNames(analysis, query).equals(names)) {
            throw new TrinoException(StandardErrorCode.VIEW_IS_STALE, "The view's query gives other columns now");
        }
        var sources = new NotedSources(query);
        AstUtils.preOrder(query)
                .filter(node -> ViewSources.nameOf(node).isPresent())
                .forEach(node -> sources.note(node, visibleNames(analysis, node)));
        return sources.appendTo(view.getOriginalSql());
    }

    private static List<String> visibleNames(Analysis analysis, Node relation) {
        return analysis.getOutputDescriptor(relation).getVisibleFields().stream()
                .map(ViewMends::nameOf)
                .toList();
    }

    @Fault.SameAs("ViewMends.hideNewColumns")
    @Mend("metadata/MetadataManager.createView")
    public static void storeNote(
            MethodHandle original,
            Object metadata,
            Object session,
            Object name,
            ViewDefinition view,
            Object properties,
            boolean replace)
            throws Throwable {
        ViewDefinition noted = !CREATED.isBound()
                ? view
                : new ViewDefinition(
                        CREATED.get().appendTo(view.getOriginalSql()),
                        view.getCatalog(),
                        view.getSchema(),
                        view.getColumns(),
                        view.getComment(),
                        view.getRunAsIdentity(),
                        view.getPath());
        original.invoke(metadata, session, name, noted, properties, replace);
    }

    /** This is the text in {@code information_schema}. The note names columns that a reader of the view may have no right to see. */
    @Fault.SameAs("ViewMends.hideNewColumns")
    @Mend("metadata/ViewInfo.getOriginalSql")
    public static String listWithoutNote(MethodHandle original, Object view) throws Throwable {
        return NotedSources.withoutNote((String) original.invoke(view));
    }

    @Fault.SameAs("ViewMends.hideNewColumns")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.createScopeForView")
    public static Object openView(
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
        return ScopedValue.where(STORED, new Stored(sql, columns))
                .call(() -> original.invoke(
                        analyzer,
                        table,
                        name,
                        scope,
                        sql,
                        catalog,
                        schema,
                        owner,
                        path,
                        columns,
                        storage,
                        materialized));
    }

    @Fault.SameAs("ViewMends.hideNewColumns")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.analyzeView")
    public static Object findSources(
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
        return ScopedValue.where(SOURCES, STORED.get().sourcesOf(query))
                .call(() -> original.invoke(analyzer, query, name, catalog, schema, owner, path, table));
    }

    @Fault(
            is = "A view fails, or gives other rows, once a table of its query has gained a column",
            cure = "Its query does not see that column",
            test = "views")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.createAndAssignScope")
    public static Object hideNewColumns(
            MethodHandle original, Object analyzer, Node node, Object outer, RelationType columns) throws Throwable {
        boolean isSource = SOURCES.isBound() && ViewSources.nameOf(node).isPresent();
        return original.invoke(analyzer, node, outer, isSource ? asItWas(analyzer, node, columns) : columns);
    }

    @Fault(
            is = "A name in a view takes a column of an outer query, once its own table has lost that column",
            cure = "The view is stale",
            test = "views-of-stars")
    @Mend("sql/analyzer/Scope.resolveField")
    public static Object refuseLostColumns(
            MethodHandle original, Scope scope, Object expression, QualifiedName name, boolean local) throws Throwable {
        if (SOURCES.isBound() && !scope.getRelationType().canResolve(name)) {
            scope.getRelationId()
                    .getSourceNode()
                    .ifPresent(relation -> SOURCES.get().refuseIfLost(relation, name));
        }
        return original.invoke(scope, expression, name, local);
    }

    private static RelationType asItWas(Object analyzer, Node source, RelationType columns) {
        List<Field> all = List.copyOf(columns.getAllFields());
        int judged = all.size();
        if (source instanceof TableFunctionInvocation call) {
            Analysis analysis = PrivateField.read(PrivateField.read(analyzer, "this$0"), "analysis");
            int own = analysis.getTableFunctionAnalysis(call).getProperColumnsCount();
            if (own == all.size()) {
                SOURCES.get().passesNothingOn(call);
            } else if (!SOURCES.get().knowsPassedColumns(call)) {
                judged = own;
            }
        }
        Set<String> former = Set.copyOf(SOURCES.get()
                .formerColumns(
                        source,
                        all.stream()
                                .limit(judged)
                                .filter(field -> !field.isHidden())
                                .map(ViewMends::nameOf)
                                .toList()));
        return former.isEmpty()
                ? columns
                : new RelationType(Stream.concat(
                                all.stream()
                                        .limit(judged)
                                        .map(field -> field.isHidden() || former.contains(nameOf(field))
                                                ? field
                                                : hide(source, field)),
                                all.stream().skip(judged))
                        .toList());
    }

    /** A table's field is changed in place, since its column and its mask are found by its identity. A function's may also be its argument's. */
    private static Field hide(Node source, Field field) {
        Field hidden = source instanceof Table ? field : Field.newUnqualified(Optional.empty(), field.getType());
        NAME.set(hidden, Optional.empty());
        HIDDEN.set(hidden, true);
        return hidden;
    }

    private static String nameOf(Field field) {
        return field.getName().orElse("").toLowerCase(ENGLISH);
    }
}
