package dev.weft.sql.trino.mend;

import static io.trino.sql.analyzer.SemanticExceptions.semanticException;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import dev.weft.sql.trino.view.ViewConstants;
import io.trino.Session;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.type.Type;
import io.trino.sql.ExpressionFormatter;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.FieldId;
import io.trino.sql.analyzer.Scope;
import io.trino.sql.jsonpath.tree.Accessor;
import io.trino.sql.jsonpath.tree.MemberAccessor;
import io.trino.sql.jsonpath.tree.PathNode;
import io.trino.sql.planner.ScopeAware;
import io.trino.sql.tree.AnchorPattern;
import io.trino.sql.tree.ArrayWildcardSubscript;
import io.trino.sql.tree.AstVisitor;
import io.trino.sql.tree.CallArgument;
import io.trino.sql.tree.Corresponding;
import io.trino.sql.tree.CreateView;
import io.trino.sql.tree.DefaultTraversalVisitor;
import io.trino.sql.tree.DoubleLiteral;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Join;
import io.trino.sql.tree.JoinUsing;
import io.trino.sql.tree.JsonPathParameter;
import io.trino.sql.tree.LambdaExpression;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeLocation;
import io.trino.sql.tree.Parameter;
import io.trino.sql.tree.QueryColumn;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.tree.RangeQuantifier;
import io.trino.sql.tree.RowDataType;
import io.trino.sql.tree.SampledRelation;
import io.trino.sql.tree.Statement;
import io.trino.sql.tree.TableFunctionArgument;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.tree.TableFunctionTableArgument;
import io.trino.sql.tree.Update;
import io.trino.sql.tree.UpdateAssignment;
import io.trino.sql.tree.ValueColumn;
import io.trino.sql.tree.WindowSpecification;
import io.trino.sql.tree.With;
import io.trino.sql.util.AstUtils;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Mends the comparison by which Trino computes an expression or a subquery only once if a query has it twice, and the text that it stores for a view. */
public final class SyntaxMends {
    private static final PrivateField<Analysis> ANALYSIS = PrivateField.of(ScopeAware.class, "analysis");
    private static final PrivateField<Scope> QUERY_SCOPE = PrivateField.of(ScopeAware.class, "queryScope");
    private static final Object OF_A_SUBQUERY = new Object();

    private SyntaxMends() {}

    /** @return whether the two are the same, or null if their children decide that */
    @Fault(
            is =
                    "Two subqueries that differ only in `USING`, in `WHERE` for `HAVING`, in `RECURSIVE`, in `OVER (w)` for `OVER (PARTITION BY w)` or in a row pattern are taken for one. So are two samples, `0e0` and `-0e0`, types of rows or keys of JSON that differ in case, and methods of two columns that have one name",
            cure = "These parts are compared too",
            test = "lookalikes")
    @Mend("sql/planner/ScopeAware.scopeAwareComparison")
    public static Boolean areTheSame(MethodHandle original, Object comparer, Node left, Node right) throws Throwable {
        if (left instanceof Corresponding) {
            // Trino fails to compare these at all.
            return left.equals(right);
        }
        if (left instanceof SampledRelation) {
            return left == right;
        }
        Analysis analysis = ANALYSIS.get(comparer);
        return Objects.equals(overlookedPartOf(left), overlookedPartOf(right))
                        && jsonKeysOf(left, analysis).equals(jsonKeysOf(right, analysis))
                        && hiddenColumnOf(left, comparer).equals(hiddenColumnOf(right, comparer))
                ? (Boolean) original.invoke(comparer, left, right)
                : Boolean.FALSE;
    }

    /** What tells the hidden columns of equal names apart. Those of a subquery go by their names alone, as its other columns do. */
    private static Optional<Object> hiddenColumnOf(Node node, Object comparer) {
        return MethodCallMends.columnBehind(node, ANALYSIS.get(comparer))
                .map(column -> column.getScope().hasOuterParent(QUERY_SCOPE.get(comparer))
                        ? OF_A_SUBQUERY
                        : column.getFieldId());
    }

    /** The keys that an expression such as {@code j.a.b} looks up. They are written as names, but their case counts. A wildcard is empty. */
    private static List<Optional<String>> jsonKeysOf(Node node, Analysis analysis) {
        List<Optional<String>> keys = new ArrayList<>();
        if (node instanceof Expression expression) {
            analysis.getJsonSimplifiedAccessor(expression).ifPresent(accessor -> {
                for (PathNode path = accessor.pathAnalysis().getPath().getRoot();
                        path instanceof Accessor step;
                        path = step.getBase()) {
                    if (step instanceof MemberAccessor member) {
                        keys.add(member.getKey());
                    }
                }
            });
        }
        return keys;
    }

    @Fault(
            is = "`j.list[*]` cannot be written back as text, so it fails in a view and in a prepared statement",
            cure = "It is written",
            test = "json")
    @Mend("sql/ExpressionFormatter$Formatter.visitExpression")
    public static String formatWildcard(MethodHandle original, Object formatter, Expression expression, Void context)
            throws Throwable {
        return expression instanceof ArrayWildcardSubscript all
                ? ((ExpressionFormatter.Formatter) formatter).process(all.getBase(), context) + "[*]"
                : (String) original.invoke(formatter, expression, context);
    }

    @Fault(
            is =
                    "`j.key.bigint()` and `s.length()` pass for functions without arguments, so nothing checks that their columns are among the keys of `GROUP BY`",
            cure = "It is checked",
            test = "lookalikes")
    @Mend("sql/analyzer/AggregationAnalyzer$Visitor.visitFunctionCall")
    public static Boolean isTheSameThroughoutAGroup(
            MethodHandle original, Object visitor, FunctionCall call, Void context) throws Throwable {
        Object groups = PrivateField.read(visitor, "this$0");
        Analysis analysis = PrivateField.read(groups, "analysis");
        Optional<FieldId> json = analysis.getJsonSimplifiedAccessor(call)
                .map(accessor -> accessor.column().getFieldId());
        if (json.isEmpty()) {
            return (Boolean) original.invoke(visitor, call, context)
                    && MethodCallMends.receiverOf(call, analysis)
                            .map(receiver -> (Boolean) ((AstVisitor<?, ?>) visitor).process(receiver))
                            .orElse(true);
        }
        return !json.get()
                        .getRelationId()
                        .equals(PrivateField.<Scope>read(groups, "sourceScope").getRelationId())
                || PrivateField.<Set<FieldId>>read(groups, "groupingFields").contains(json.get());
    }

    @Fault(
            is =
                    "`current_user` and its like, `OVERLAY`, `UNIQUE`, `j.list[*]` and calls of methods get an internal error beside an aggregate",
            cure = "Their operands are checked, as a function's are",
            test = "groups")
    @Mend("sql/analyzer/AggregationAnalyzer$Visitor.visitExpression")
    public static Boolean hasTheSameOperandsThroughoutAGroup(
            MethodHandle original, Object visitor, Expression expression, Void context) {
        return expression.getChildren().stream()
                .map(child -> child instanceof CallArgument argument ? argument.getValue() : child)
                .allMatch(operand -> (Boolean) ((AstVisitor<?, ?>) visitor).process(operand));
    }

    /** What tells nodes of one kind apart although neither Trino's comparison nor a list of their children shows it. */
    private static Object overlookedPartOf(Node node) {
        return switch (node) {
            case Join join when join.getCriteria().orElse(null) instanceof JoinUsing using -> using.getColumns();
            case QuerySpecification query -> query.getWhere().isPresent();
            case With with -> with.isRecursive();
            case DoubleLiteral number -> number.getValue();
            case AnchorPattern anchor -> anchor.getType();
            case RangeQuantifier range -> range.getAtLeast().isPresent();
            case WindowSpecification window -> window.getExistingWindowName().isPresent();
            case ValueColumn column -> column.getName().getCanonicalValue();
            case QueryColumn column -> column.getName().getCanonicalValue();
            case JsonPathParameter parameter -> parameter.getName().getCanonicalValue();
            // A row's type has a name in small letters unless it was quoted, but the comparison takes it for capitals.
            case RowDataType.Field field ->
                field.getName()
                        .map(name -> name.isDelimited()
                                ? name.getValue()
                                : name.getValue().toLowerCase(Locale.ENGLISH));
            default -> null;
        };
    }

    @Fault(
            is = "Parameters in the input of a table function are not counted, so no values can be given for them",
            cure = "They are",
            test = "`ScalarPredictTest`")
    @Mend("execution/ParameterExtractor.extractParameters")
    public static List<Parameter> findParameters(MethodHandle original, Statement statement) {
        Set<Parameter> found = new TreeSet<>(Comparator.comparing(
                parameter -> parameter.getLocation().orElseThrow(),
                Comparator.comparingInt(NodeLocation::getLineNumber).thenComparingInt(NodeLocation::getColumnNumber)));
        new DefaultTraversalVisitor<Void>() {
            @Override
            protected Void visitParameter(Parameter parameter, Void context) {
                found.add(parameter);
                return null;
            }

            @Override
            protected Void visitTableFunctionInvocation(TableFunctionInvocation call, Void context) {
                for (TableFunctionArgument argument : call.getArguments()) {
                    if (argument.getValue() instanceof TableFunctionTableArgument table) {
                        table.getChildren().forEach(this::process);
                    }
                }
                return super.visitTableFunctionInvocation(call, context);
            }
        }.process(statement);
        return List.copyOf(found);
    }

    /** Trino checks a view with its parameters, but stores it with their question marks. */
    @Fault(
            is = "A prepared view is stored with its question marks, and cannot be read",
            cure = "It is refused",
            test = "`tables/assignments`")
    @Mend("execution/CreateViewTask.execute")
    public static Object createView(
            MethodHandle original, Object task, CreateView view, Object query, List<?> parameters, Object warnings)
            throws Throwable {
        if (!parameters.isEmpty()) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "A view cannot have parameters; write their values into its query");
        }
        return ViewMends.creating(task, () -> original.invoke(task, view, query, parameters, warnings));
    }

    @Fault(is = "An `UPDATE` that sets a column twice gets an internal error", cure = "It is refused", test = "unusual")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.visitUpdate")
    public static Object refuseSecondAssignment(MethodHandle original, Object visitor, Update update, Optional<?> scope)
            throws Throwable {
        Set<String> columns = new HashSet<>();
        for (UpdateAssignment assignment : update.getAssignments()) {
            String column = assignment.getName().getValue().toLowerCase(Locale.ENGLISH);
            if (!columns.add(column)) {
                throw semanticException(
                        StandardErrorCode.DUPLICATE_COLUMN_NAME,
                        assignment.getName(),
                        "Column '%s' is set more than once",
                        column);
            }
        }
        return original.invoke(visitor, update, scope);
    }

    @Fault(
            is =
                    "A lambda in a table function's argument, a property or a table's version gets an internal error. In a view, `current_user` is there the owner",
            cure = "Both are refused",
            test = "unusual")
    @Mend("sql/analyzer/ConstantEvaluator.evaluateConstant")
    public static Object refuseLambdaInConstant(
            MethodHandle original,
            Expression constant,
            Type type,
            Object parameters,
            Object planner,
            Session session,
            Object access)
            throws Throwable {
        if (AstUtils.preOrder(constant).anyMatch(LambdaExpression.class::isInstance)) {
            throw semanticException(
                    StandardErrorCode.EXPRESSION_NOT_CONSTANT,
                    constant,
                    "Constant expression cannot contain a lambda; write its value");
        }
        ViewConstants.check(constant, type, session);
        return original.invoke(constant, type, parameters, planner, session, access);
    }
}
