package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.sql.tree.AnchorPattern;
import io.trino.sql.tree.Corresponding;
import io.trino.sql.tree.CreateView;
import io.trino.sql.tree.DefaultTraversalVisitor;
import io.trino.sql.tree.DoubleLiteral;
import io.trino.sql.tree.Join;
import io.trino.sql.tree.JoinUsing;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeLocation;
import io.trino.sql.tree.Parameter;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.tree.RangeQuantifier;
import io.trino.sql.tree.RowDataType;
import io.trino.sql.tree.Statement;
import io.trino.sql.tree.TableFunctionArgument;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.tree.TableFunctionTableArgument;
import io.trino.sql.tree.WindowSpecification;
import io.trino.sql.tree.With;
import java.lang.invoke.MethodHandle;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Mends the comparison by which Trino computes an expression or a subquery only once if a query has it twice, and the text that it stores for a view. */
public final class SyntaxMends {
    private SyntaxMends() {}

    /** @return whether the two are the same, or null if their children decide that */
    @Fault(
            is =
                    "Two subqueries that differ only in `USING`, in `WHERE` for `HAVING`, in `RECURSIVE`, in `OVER (w)` for `OVER (PARTITION BY w)` or in a row pattern are taken for one. So are `0e0` and `-0e0`, and types of rows whose names differ in case",
            cure = "These parts are compared too",
            test = "lookalikes")
    @Mend("sql/planner/ScopeAware.scopeAwareComparison")
    public static Boolean areTheSame(MethodHandle original, Object comparer, Node left, Node right) throws Throwable {
        if (left instanceof Corresponding) {
            // Trino fails to compare these at all.
            return left.equals(right);
        }
        return Objects.equals(overlookedPartOf(left), overlookedPartOf(right))
                ? (Boolean) original.invoke(comparer, left, right)
                : Boolean.FALSE;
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
        return original.invoke(task, view, query, parameters, warnings);
    }
}
