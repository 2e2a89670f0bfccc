package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.INVALID_FUNCTION_ARGUMENT;
import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.sql.analyzer.SemanticExceptions.semanticException;

import com.google.common.collect.Streams;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.tables.connector.WeftConnector;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.Session;
import io.trino.connector.CatalogHandle;
import io.trino.metadata.FunctionResolver;
import io.trino.metadata.Metadata;
import io.trino.metadata.QualifiedObjectName;
import io.trino.metadata.ResolvedFunction;
import io.trino.metadata.TableFunctionHandle;
import io.trino.metadata.TableFunctionRegistry;
import io.trino.security.AccessControl;
import io.trino.security.InjectedConnectorAccessControl;
import io.trino.spi.TrinoException;
import io.trino.spi.function.CatalogSchemaFunctionName;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ArgumentSpecification;
import io.trino.spi.function.table.ConnectorTableFunction;
import io.trino.spi.function.table.ScalarArgument;
import io.trino.spi.function.table.ScalarArgumentSpecification;
import io.trino.spi.function.table.TableArgument;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.security.AccessDeniedException;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.sql.PlannerContext;
import io.trino.sql.analyzer.ConstantEvaluator;
import io.trino.sql.analyzer.CorrelationSupport;
import io.trino.sql.analyzer.ExpressionAnalyzer;
import io.trino.sql.tree.AstVisitor;
import io.trino.sql.tree.CallArgument;
import io.trino.sql.tree.DereferenceExpression;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeRef;
import io.trino.sql.tree.Parameter;
import io.trino.sql.tree.Row;
import io.trino.transaction.TransactionManager;
import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Lets an expression call a table function that gives one row for each. A row stands in the place of the input table, and the
 * result is a row of the function's own columns. The function analyzes itself as ever, with the rights of the query or view that calls it.
 */
public final class ScalarCallMends {
    private static final Set<String> FUNCTIONS = Set.of("predict", "explain_prediction");

    private final ExpressionAnalyzer analyzer;
    private final FunctionCall call;
    private final Session session;
    private final AccessControl accessControl;

    private ScalarCallMends(Object visitor, FunctionCall call) {
        this.call = call;
        analyzer = field(visitor, "this$0");
        session = field(analyzer, "session");
        accessControl = field(analyzer, "accessControl");
    }

    @Fault(
            is =
                    "A scalar function gets one row at a time, and its type cannot depend on an argument's value, so none could score",
            cure =
                    "An expression may call `predict` or `explain_prediction` on a row, and `BatchScalarCalls` plans that as the table function",
            test = "`ScalarPredictTest`")
    @Mend("sql/analyzer/ExpressionAnalyzer$Visitor.visitFunctionCall")
    @SuppressWarnings("unchecked") // The visitor's class and its context's are private.
    public static Type analyzeCall(MethodHandle original, Object visitor, FunctionCall call, Object context)
            throws Throwable {
        if (FUNCTIONS.contains(call.getName().getSuffix())) {
            Optional<Type> type = new ScalarCallMends(visitor, call)
                    .analyze(argument -> ((AstVisitor<Type, Object>) visitor).process(argument, context));
            if (type.isPresent()) {
                return type.get();
            }
        }
        return (Type) original.invoke(visitor, call, context);
    }

    /** Returns nothing if the name leads to no table function, or first to a function that the query declares. */
    private Optional<Type> analyze(Function<Expression, Type> typeOf) {
        Metadata metadata = plannerContext().getMetadata();
        for (CatalogSchemaFunctionName name : FunctionResolver.toPath(session, call.getName(), accessControl)) {
            if (!metadata.getFunctions(session, name).isEmpty()) {
                return Optional.empty();
            }
            if (name.catalogName().equals(WeftConnector.NAME)
                    && name.schemaName().equals(TableFunction.SCHEMA)) {
                return Optional.of(analyze(
                        metadata.getCatalogHandle(session, name.catalogName()).orElseThrow(), name, typeOf));
            }
        }
        return Optional.empty();
    }

    private Type analyze(CatalogHandle catalog, CatalogSchemaFunctionName name, Function<Expression, Type> typeOf) {
        if (!accessControl.canExecuteFunction(
                session.toSecurityContext(),
                new QualifiedObjectName(name.catalogName(), name.schemaName(), name.functionName()))) {
            AccessDeniedException.denyExecuteFunction(name.functionName());
        }
        Object statements = statementAnalyzer();
        TableFunctionRegistry functions = field(statements, "tableFunctionRegistry");
        TransactionManager transactions = field(statements, "transactionManager");
        ConnectorTableFunction function =
                functions.resolve(catalog, name.schemaFunctionName()).orElseThrow();
        List<Type> types = call.argumentValues().stream().map(typeOf).toList();
        Map<String, Integer> positions = positionsOf(function.getArguments());
        Map<String, Argument> arguments = new HashMap<>();
        for (ArgumentSpecification wanted : function.getArguments()) {
            arguments.put(
                    wanted.getName(), argument(wanted, Optional.ofNullable(positions.get(wanted.getName())), types));
        }
        var transaction = transactions.getConnectorTransaction(session.getRequiredTransactionId(), catalog);
        TableFunctionAnalysis analysis = function.analyze(
                session.toConnectorSession(catalog),
                transaction,
                arguments,
                new InjectedConnectorAccessControl(accessControl, session.toSecurityContext(), name.catalogName()));
        var input = analysis.getRequiredColumns().entrySet().iterator().next();
        RowType result = RowType.from(analysis.getReturnedType().orElseThrow().getFields().stream()
                .map(column ->
                        new RowType.Field(column.getName(), column.getType().orElseThrow()))
                .toList());
        var handle = new TableFunctionHandle(catalog, analysis.getHandle(), transaction);
        int row = Objects.requireNonNull(positions.get(input.getKey()));
        record(
                new ScalarCall(function.getName(), arguments, input.getValue(), result, handle)
                        .standIn((RowType) types.get(row)),
                row);
        return result;
    }

    /** Leaves what Trino's planner needs to call a function with just one of the arguments. */
    private void record(ResolvedFunction function, int argument) {
        Map<NodeRef<Node>, ResolvedFunction> functions = field(analyzer, "resolvedFunctions");
        Map<NodeRef<Expression>, List<Integer>> bindings = field(analyzer, "argumentBindings");
        Map<NodeRef<Expression>, Type> types = field(analyzer, "expressionTypes");
        functions.put(NodeRef.of(call), function);
        bindings.put(NodeRef.of(call), List.of(argument));
        types.put(NodeRef.of(call), function.signature().getReturnType());
    }

    /** There is none for an expression that is evaluated without a plan, such as a constant or the body of a function. */
    private Object statementAnalyzer() {
        BiFunction<Node, CorrelationSupport, Object> factory = field(analyzer, "statementAnalyzerFactory");
        try {
            return factory.apply(call, CorrelationSupport.ALLOWED);
        } catch (TrinoException e) {
            throw semanticException(
                    NOT_SUPPORTED, call, e, "%s() can be called only where a subquery could stand", call.getName());
        }
    }

    /** Finds which of the call's arguments is which of the function's. */
    private Map<String, Integer> positionsOf(List<ArgumentSpecification> specifications) {
        if (call.isDistinct()
                || Stream.of(
                                call.getWindow(),
                                call.getFilter(),
                                call.getOrderBy(),
                                call.getNullTreatment(),
                                call.getProcessingMode())
                        .anyMatch(Optional::isPresent)) {
            throw refusal("is no aggregate and no window function");
        }
        List<String> names =
                specifications.stream().map(ArgumentSpecification::getName).toList();
        Map<String, Integer> positions = new HashMap<>();
        for (CallArgument argument : call.getArguments()) {
            int position = positions.size();
            String name = argument.getName()
                    .map(given -> given.getValue().toUpperCase(Locale.ROOT))
                    .orElse(position < names.size() ? names.get(position) : "");
            if (!names.contains(name) || positions.put(name, position) != null) {
                throw refusal("takes each of these once, and nothing else: "
                        + String.join(", ", names).toLowerCase(Locale.ROOT));
            }
        }
        return positions;
    }

    private Argument argument(ArgumentSpecification wanted, Optional<Integer> position, List<Type> types) {
        if (position.isEmpty() && wanted.isRequired()) {
            throw refusal("needs its argument " + wanted.getName().toLowerCase(Locale.ROOT));
        }
        Optional<Expression> value = position.map(call.argumentValues()::get);
        if (wanted instanceof ScalarArgumentSpecification scalar) {
            Map<NodeRef<Parameter>, Expression> parameters = field(analyzer, "parameters");
            return new ScalarArgument(
                    scalar.getType(),
                    value.isEmpty()
                            ? scalar.getDefaultValue()
                            : ConstantEvaluator.evaluateConstant(
                                    value.get(),
                                    scalar.getType(),
                                    parameters,
                                    plannerContext(),
                                    session,
                                    accessControl));
        }
        if (!(types.get(position.orElseThrow()) instanceof RowType type)) {
            throw refusal("needs its input as one row, such as ROW(a, b)");
        }
        return new TableArgument(
                value.orElseThrow() instanceof Row row ? named(row, type) : type, List.of(), List.of());
    }

    /** Names the fields of a row as the columns of a select list would be named. */
    private static RowType named(Row row, RowType type) {
        return RowType.from(Streams.zip(
                        row.getFields().stream(),
                        type.getFields().stream(),
                        (written, field) -> new RowType.Field(
                                written.getName()
                                        .or(() -> nameOf(written.getExpression()))
                                        .map(Identifier::getValue),
                                field.getType()))
                .toList());
    }

    private static Optional<Identifier> nameOf(Expression expression) {
        return switch (expression) {
            case Identifier column -> Optional.of(column);
            case DereferenceExpression qualified -> qualified.getField();
            default -> Optional.empty();
        };
    }

    private TrinoException refusal(String problem) {
        return semanticException(INVALID_FUNCTION_ARGUMENT, call, "%s() %s", call.getName(), problem);
    }

    private PlannerContext plannerContext() {
        return field(analyzer, "plannerContext");
    }

    @SuppressWarnings("TypeParameterUnusedInFormals") // Reflection cannot know the type.
    private static <T> T field(Object owner, String name) {
        return PrivateField.<T>of(owner.getClass(), name).get(owner);
    }
}
