package dev.weft.sql.trino.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.airlift.slice.Slice;
import io.trino.metadata.GlobalFunctionCatalog;
import io.trino.metadata.TableHandle;
import io.trino.operator.scalar.TryCastFunction;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.function.CatalogSchemaFunctionName;
import io.trino.spi.function.OperatorType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.VarcharType;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Coalesce;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.FieldReference;
import io.trino.sql.ir.Lambda;
import io.trino.sql.ir.Let;
import io.trino.sql.ir.Logical;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.OrderingScheme;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.ApplyNode;
import io.trino.sql.planner.plan.GroupIdNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SetOperationNode;
import io.trino.sql.planner.plan.TableFunctionNode;
import io.trino.sql.planner.plan.TableScanNode;
import io.trino.sql.planner.plan.UnnestNode;
import io.trino.sql.planner.plan.WindowNode;
import io.trino.type.TypeCoercion;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows each column of a plan that has not been optimized back to the names of the stored columns that it is computed from. Which
 * tables those are in, and which of their rows are chosen or paired, is no part of a formula, but of its {@linkplain #withOrigins origins}.
 */
public final class FormulasOfColumns {
    private static final String GENERATED = "generated";
    private static final int COMBINATIONS_MAX = 64;
    private static final Pattern DATE_AS_TEXT = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

    /** Their results depend on their types, also where their arguments were only widened. */
    private static final Set<CatalogSchemaFunctionName> TYPED_CALLS = Set.of(
            GlobalFunctionCatalog.builtinFunctionName(OperatorType.DIVIDE),
            GlobalFunctionCatalog.builtinFunctionName(TryCastFunction.TRY_CAST_FUNCTION_NAME));

    private final SetMultimap<Symbol, String> formulas = HashMultimap.create();
    private final BiFunction<TableHandle, ColumnHandle, String> names;
    private final TypeCoercion coercion;
    private final Predicate<Expression> isMarked;
    private final Set<Set<Expression>> joinKeys = new HashSet<>();
    private final Map<Symbol, String> origins = new HashMap<>();

    /** A nightly script writes new dates into its conditions, which choose other rows and leave the columns' meaning. */
    private boolean ignoresDates;

    /** Is present once the rows that a column is made of count too. */
    private Optional<RowChoices> rows = Optional.empty();

    /** @param isMarked gives the operations that it picks another digest, and so all columns that are computed from them */
    public FormulasOfColumns(
            BiFunction<TableHandle, ColumnHandle, String> names,
            TypeCoercion coercion,
            Predicate<Expression> isMarked) {
        this.isMarked = isMarked;
        this.names = names;
        this.coercion = coercion;
    }

    /** For each column, the digests of its formulas. It has several if the branches of a union differ, or the keys of a join's USING. */
    public List<Set<String>> of(PlanNode plan) {
        follow(plan);
        return plan.getOutputSymbols().stream().map(this::of).toList();
    }

    /** Does as {@link #of} does, but tells columns of one name apart by their tables and by how those are joined, and made-up ones by their positions. */
    public List<Set<String>> withOrigins(PlanNode plan, Function<TableHandle, String> tableNames) {
        follow(plan);
        ignoresDates = true;
        Multiset<Object> uses = HashMultiset.create();
        JoinConditions.of(plan).forEach((source, conditions) -> {
            List<String> joinedBy = sorted(conditions.stream()
                    .flatMap(condition -> of(condition, 0).stream())
                    .toList());
            String table = source instanceof TableScanNode scan ? tableNames.apply(scan.getTable()) : "";
            // Two joins with one table may differ only in their dates, as for this week and the last.
            int use = joinedBy.isEmpty() ? 0 : uses.add(List.of(table, joinedBy), 1);
            List<Symbol> columns = JoinConditions.madeBy(source);
            for (int position = 0; position < columns.size(); position++) {
                origins.put(columns.get(position), digest(table.isEmpty() ? position : table, joinedBy, use));
            }
        });
        ignoresDates = false;
        formulas.clear();
        return of(plan);
    }

    /** Does as {@link #withOrigins} does, but a digest also depends on which rows are chosen, paired and grouped. */
    public List<Set<String>> withRows(PlanNode plan, Function<TableHandle, String> tableNames) {
        withOrigins(plan, tableNames);
        var choices = new RowChoices(tableNames, (expression, dated) -> {
            ignoresDates = !dated;
            List<String> digests = sorted(of(expression, 0));
            ignoresDates = false;
            return digests;
        });
        rows = Optional.of(choices);
        formulas.clear();
        List<Set<String>> columns = of(plan);
        String chosen = choices.of(plan, false);
        return columns.stream()
                .map(column -> Set.of(digest(sorted(column), chosen)))
                .toList();
    }

    private void follow(PlanNode node) {
        followValues(node);
        rows.ifPresent(choices -> choices.behindColumnsOf(node).forEach((column, behind) -> {
            String both = digest(sorted(of(column)), behind);
            formulas.replaceValues(column, Set.of(both));
        }));
    }

    private void followValues(PlanNode node) {
        node.getSources().forEach(this::follow);
        switch (node) {
            case TableScanNode scan ->
                scan.getAssignments()
                        .forEach((column, stored) -> note(
                                column,
                                "stored",
                                names.apply(scan.getTable(), stored),
                                origins.getOrDefault(column, "")));
            case ProjectNode project ->
                project.getAssignments().forEach((column, value) -> formulas.putAll(column, of(value, 0)));
            case SetOperationNode operation -> operation.getSymbolMapping().forEach(this::noteCopy);
            case JoinNode join ->
                join.getCriteria()
                        .forEach(keys -> joinKeys.add(Set.of(
                                keys.getLeft().toSymbolReference(),
                                keys.getRight().toSymbolReference())));
            case ApplyNode subquery ->
                subquery.getSubqueryAssignments()
                        .forEach((column, test) ->
                                note(column, test.getClass().getSimpleName(), ofColumns(test.inputs().stream())));
            case TableFunctionNode function
            when function.getName().equals("exclude_columns") ->
                Streams.forEachPair(
                        function.getProperOutputs().stream(),
                        function.getTableArgumentProperties().getFirst().requiredColumns().stream(),
                        this::noteCopy);
            case GroupIdNode sets -> sets.getGroupingColumns().forEach(this::noteCopy);
            case AggregationNode groups ->
                groups.getAggregations()
                        .forEach((column, aggregate) -> note(
                                column,
                                aggregate.getResolvedFunction().name(),
                                aggregate.isDistinct(),
                                ofAll(aggregate.getArguments(), 0),
                                ofColumns(aggregate.getFilter().stream()),
                                ofOrder(aggregate.getOrderingScheme())));
            case WindowNode window ->
                window.getWindowFunctions()
                        .forEach((column, function) -> note(
                                column,
                                function.getResolvedFunction().name(),
                                function.isIgnoreNulls(),
                                function.isDistinct(),
                                ofAll(function.getArguments(), 0),
                                ofColumns(window.getPartitionBy().stream()),
                                ofOrder(window.getOrderingScheme()),
                                ofFrame(function.getFrame())));
            case UnnestNode unnest
            when readsATable(unnest) ->
                unnest.getMappings()
                        .forEach(array -> array.getOutputs()
                                .forEach(column -> note(
                                        column,
                                        "element",
                                        array.getOutputs().indexOf(column),
                                        sorted(of(array.getInput())))));
            default -> {}
        }
    }

    private static boolean readsATable(PlanNode node) {
        return PlanNodeSearcher.searchFrom(node)
                .whereIsInstanceOfAny(TableScanNode.class)
                .matches();
    }

    /** Other values that a query makes up, as a table function does, count as other rows. */
    private Set<String> of(Symbol column) {
        return formulas.containsKey(column)
                ? Set.copyOf(formulas.get(column))
                : Set.of(origins.getOrDefault(column, GENERATED));
    }

    /** @param depth how many lambdas enclose it, which tells their arguments apart whatever they are called */
    private Set<String> of(Expression expression, int depth) {
        return switch (expression) {
            case Reference reference -> of(Symbol.from(reference));
            case Constant constant when ignoresDates && isADate(constant) -> Set.of("date");
            case Cast cast
            when coercion.canCoerce(cast.expression().type(), cast.type()) && !isMarked.test(cast) ->
                of(cast.expression(), depth);
            // A join's USING makes one of these.
            case Coalesce choice
            when joinKeys.contains(Set.copyOf(choice.operands())) ->
                choice.operands().stream()
                        .flatMap(key -> of(key, depth).stream())
                        .collect(Collectors.toSet());
            case Let let -> {
                formulas.putAll(let.name(), of(let.value(), depth));
                yield of(let.body(), depth);
            }
            case Lambda lambda -> {
                lambda.arguments().stream()
                        .filter(argument -> !formulas.containsKey(argument))
                        .forEach(argument -> note(
                                argument, "argument", depth, lambda.arguments().indexOf(argument)));
                yield of(lambda.body(), depth + 1);
            }
            default -> ofOperation(expression, depth);
        };
    }

    private static boolean isADate(Constant constant) {
        return switch (constant.type()) {
            case DateType _, TimestampType _, TimestampWithTimeZoneType _ -> true;
            case VarcharType _ ->
                constant.value() instanceof Slice text
                        && DATE_AS_TEXT.matcher(text.toStringUtf8()).lookingAt();
            default -> false;
        };
    }

    /** One formula for each choice among those of its operands, so that a further branch of a union only adds some. */
    private Set<String> ofOperation(Expression expression, int depth) {
        List<Set<String>> operands = expression.children().stream()
                .map(operand -> of(operand, depth))
                .toList();
        List<Object> operation = List.of(operationOf(expression), isMarked.test(expression));
        return operands.stream().mapToDouble(Set::size).reduce(1, (a, b) -> a * b) > COMBINATIONS_MAX
                ? Set.of(digest(
                        operation,
                        operands.stream().map(FormulasOfColumns::sorted).toList()))
                : Sets.cartesianProduct(operands).stream()
                        .map(choice -> digest(operation, choice))
                        .collect(Collectors.toSet());
    }

    private static Object operationOf(Expression expression) {
        return switch (expression) {
            case Call call
            when TYPED_CALLS.contains(call.function().name()) ->
                List.of(call.function().name(), call.type());
            case Call call -> call.function().name();
            case Cast cast -> cast.type();
            case Constant constant -> constant;
            case FieldReference field -> field.field();
            case Logical logical -> logical.operator();
            default -> expression.getClass().getSimpleName();
        };
    }

    private List<List<String>> ofAll(List<? extends Expression> expressions, int depth) {
        return expressions.stream().map(value -> sorted(of(value, depth))).toList();
    }

    private List<List<String>> ofColumns(Stream<Symbol> columns) {
        return columns.map(column -> sorted(of(column))).toList();
    }

    private List<?> ofOrder(Optional<OrderingScheme> order) {
        return order.map(by -> List.of(ofColumns(by.orderBy().stream()), by.orderingList()))
                .orElse(List.of());
    }

    private List<?> ofFrame(WindowNode.Frame frame) {
        return List.of(
                frame.getType(),
                frame.getStartType(),
                frame.getEndType(),
                ofColumns(Stream.concat(frame.getStartValue().stream(), frame.getEndValue().stream())));
    }

    private void noteCopy(Symbol column, Symbol original) {
        formulas.putAll(column, of(original));
    }

    private void note(Symbol column, Object... parts) {
        formulas.put(column, digest(parts));
    }

    private static List<String> sorted(Collection<String> digests) {
        return digests.stream().sorted().toList();
    }

    /** Written out, a formula could double with each step of its query. */
    static String digest(Object... parts) {
        return Hashing.sha256().hashUnencodedChars(Arrays.toString(parts)).toString();
    }
}
