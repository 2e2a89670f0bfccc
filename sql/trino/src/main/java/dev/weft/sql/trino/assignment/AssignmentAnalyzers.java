package dev.weft.sql.trino.assignment;

import static io.trino.spi.StandardErrorCode.INVALID_VIEW;
import static io.trino.spi.StandardErrorCode.VIEW_IS_STALE;

import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.sql.spi.function.LastingTypes;
import dev.weft.sql.tables.parquet.StoredType;
import dev.weft.sql.trino.admission.Bypass;
import dev.weft.sql.trino.admission.LongStatements;
import dev.weft.sql.trino.admission.SessionRoles;
import dev.weft.sql.trino.reflect.PrivateField;
import dev.weft.sql.trino.view.ViewConstants;
import io.opentelemetry.api.trace.Tracer;
import io.trino.Session;
import io.trino.spi.ErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeManager;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.Field;
import io.trino.sql.analyzer.InterceptingAnalyzerFactory;
import io.trino.sql.analyzer.StatementAnalyzerFactory;
import io.trino.sql.rewrite.StatementRewrite;
import io.trino.sql.tree.CreateView;
import io.trino.sql.tree.ExplainAnalyze;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.LongLiteral;
import io.trino.sql.tree.Merge;
import io.trino.sql.tree.MergeCase;
import io.trino.sql.tree.MergeInsert;
import io.trino.sql.tree.MergeUpdate;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeLocation;
import io.trino.sql.tree.NodeRef;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.Row;
import io.trino.sql.tree.Statement;
import io.trino.sql.tree.SubscriptExpression;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.Update;
import io.trino.sql.tree.UpdateAssignment;
import io.trino.type.TypeCoercion;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Does the part of guarding assignments that needs a statement's syntax or its analysis. It prepares UPDATE and MERGE
 * for {@link CheckAssignments}, and refuses a view whose columns have become too narrow for its query. Since every analysis passes here, it also has {@link LongStatements} count their memory and {@link SessionRoles} correct their roles, and shows them to the {@link Bypass}.
 */
public final class AssignmentAnalyzers extends InterceptingAnalyzerFactory {
    private static final PrivateField<Map<NodeRef<Table>, Query>> NAMED_QUERIES =
            PrivateField.of(Analysis.class, "namedQueries");
    private static final Set<ErrorCode> STALE_VIEWS = Set.of(VIEW_IS_STALE.toErrorCode(), INVALID_VIEW.toErrorCode());

    private final TypeCoercion coercion;
    private final Provider<LongStatements> memory;
    private final Provider<Bypass> bypass;
    private final SessionRoles roles;

    @Inject
    AssignmentAnalyzers(
            StatementAnalyzerFactory statementAnalyzers,
            StatementRewrite rewrite,
            Tracer tracer,
            TypeManager types,
            Provider<LongStatements> memory,
            Provider<Bypass> bypass,
            SessionRoles roles) {
        super(statementAnalyzers, rewrite, tracer);
        this.memory = memory;
        this.bypass = bypass;
        this.roles = roles;
        coercion = new TypeCoercion(types::getType);
    }

    @Override
    protected Analysis intercept(Session session, Statement statement, Function<Statement, Analysis> analyzer) {
        return statement instanceof CreateView view
                ? ViewConstants.creating(view, () -> analyzeView(session, view, analyzer))
                : analyze(session, statement, analyzer);
    }

    private Analysis analyzeView(Session session, CreateView view, Function<Statement, Analysis> analyzer) {
        try {
            return LastingTypes.wantedIn(() -> analyze(session, view, analyzer));
        } catch (TrinoException e) {
            // A view beneath this one may have narrower types, which hold for now.
            if (!STALE_VIEWS.contains(e.getErrorCode())) {
                throw e;
            }
        }
        return analyze(session, view, analyzer);
    }

    private Analysis analyze(Session session, Statement statement, Function<Statement, Analysis> analyzer) {
        Analysis analysis = memory.get().analyze(session, statement, () -> analyzer.apply(encloseValues(statement)));
        if (roles.correct(session, statement, analysis)) {
            return analyze(session, statement, analyzer);
        }
        NAMED_QUERIES.get(analysis).forEach((name, query) -> checkView(analysis, name.getNode(), query));
        bypass.get().analyzed(session, analysis);
        return analysis;
    }

    /** A view keeps the types that it was created with, and Trino casts to them whatever its tables hold by now. */
    private void checkView(Analysis analysis, Table view, Query query) {
        List<Field> declared = List.copyOf(analysis.getOutputDescriptor(view).getAllFields());
        List<Field> actual = List.copyOf(analysis.getOutputDescriptor(query).getVisibleFields());
        for (int column = 0; column < declared.size(); column++) {
            Type from = actual.get(column).getType();
            Type to = declared.get(column).getType();
            if (!declared.get(column).isHidden() && !keepsEveryValue(from, to)) {
                throw new TrinoException(
                        VIEW_IS_STALE,
                        "Column '%s' of view '%s' is %s, but its query now gives %s; replace the view"
                                .formatted(
                                        declared.get(column).getName().orElseThrow(),
                                        view.getName(),
                                        to.getDisplayName(),
                                        from.getDisplayName()));
            }
        }
    }

    private boolean keepsEveryValue(Type from, Type to) {
        if (from.equals(to)) {
            return true;
        }
        if (!coercion.canCoerce(from, to)) {
            return false;
        }
        if (!from.getBaseName().equals(to.getBaseName())) {
            return coercion.isInjectiveCoercion(from, to);
        }
        List<Type> parts = StoredType.parts(from);
        return IntStream.range(0, parts.size())
                .allMatch(part -> keepsName(from, to, part)
                        && keepsEveryValue(parts.get(part), StoredType.parts(to).get(part)));
    }

    /** Rows are cast field by field in their order, which would show one field's value under another's name. */
    private static boolean keepsName(Type from, Type to, int part) {
        return !(from instanceof RowType actual && to instanceof RowType declared)
                || declared.getFields().get(part).getName().stream()
                        .allMatch(name ->
                                actual.getFields().get(part).getName().stream().allMatch(name::equalsIgnoreCase));
    }

    private static Statement encloseValues(Statement statement) {
        return switch (statement) {
            case ExplainAnalyze explain ->
                new ExplainAnalyze(locationOf(explain), encloseValues(explain.getStatement()), explain.isVerbose());
            case Update update ->
                new Update(
                        locationOf(update),
                        update.getTable(),
                        update.getAssignments().stream()
                                .map(set ->
                                        new UpdateAssignment(locationOf(set), set.getName(), enclose(set.getValue())))
                                .toList(),
                        update.getWhere());
            case Merge merge ->
                new Merge(
                        locationOf(merge),
                        merge.getTarget(),
                        merge.getSource(),
                        merge.getPredicate(),
                        merge.getMergeCases().stream()
                                .map(AssignmentAnalyzers::encloseValues)
                                .toList());
            default -> statement;
        };
    }

    private static MergeCase encloseValues(MergeCase branch) {
        return switch (branch) {
            case MergeUpdate update ->
                new MergeUpdate(
                        locationOf(update),
                        update.getExpression(),
                        update.getAssignments().stream()
                                .map(set -> new MergeUpdate.Assignment(set.getTarget(), enclose(set.getValue())))
                                .toList());
            case MergeInsert insert ->
                new MergeInsert(
                        locationOf(insert),
                        insert.getExpression(),
                        insert.getColumns(),
                        insert.getValues().stream()
                                .map(AssignmentAnalyzers::enclose)
                                .toList());
            default -> branch;
        };
    }

    /**
     * Writes {@code ROW(value)[1]}, which the optimizer later removes. In a plan, a cast that the user asked for looks
     * like one that Trino added. After this, the user's are all inside the row, and Trino's is outside it.
     */
    private static Expression enclose(Expression value) {
        NodeLocation at = locationOf(value);
        return new SubscriptExpression(
                at, new Row(at, List.of(new Row.Field(at, Optional.empty(), value))), new LongLiteral(at, "1"));
    }

    private static NodeLocation locationOf(Node node) {
        return node.getLocation().orElseGet(() -> new NodeLocation(1, 1));
    }
}
