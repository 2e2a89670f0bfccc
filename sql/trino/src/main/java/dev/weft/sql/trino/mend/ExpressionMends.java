package dev.weft.sql.trino.mend;

import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.sql.analyzer.TypeDescriptorProvider.fromTypes;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;
import io.trino.Session;
import io.trino.metadata.Metadata;
import io.trino.operator.scalar.TryCastFunction;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.expression.Variable;
import io.trino.spi.function.OperatorType;
import io.trino.spi.predicate.NullableValue;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.StandardTypes;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import io.trino.spi.type.VarcharType;
import io.trino.sql.PlannerContext;
import io.trino.sql.gen.ExpressionBytecodeCompiler;
import io.trino.sql.ir.Bind;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Case;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.ComparisonOperator;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.ExpressionRewriter;
import io.trino.sql.ir.ExpressionTreeRewriter;
import io.trino.sql.ir.FieldReference;
import io.trino.sql.ir.In;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.IrExpressions.Comparison;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.IrVisitor;
import io.trino.sql.ir.IsNull;
import io.trino.sql.ir.Lambda;
import io.trino.sql.ir.Let;
import io.trino.sql.ir.Match;
import io.trino.sql.ir.MatchClause;
import io.trino.sql.ir.NodeRef;
import io.trino.sql.ir.Reference;
import io.trino.sql.ir.WhenClause;
import io.trino.sql.planner.DeterminismEvaluator;
import io.trino.sql.planner.ExpressionSymbolInliner;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.optimizations.SymbolMapper;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Mends the rules by which Trino simplifies, copies and compiles expressions. */
public final class ExpressionMends {
    /** Numbers the names that we give to operands, since one expression may lie inside another. */
    private static final AtomicLong OPERANDS = new AtomicLong();

    /** How the name of a value before {@code IN} begins, once its list has been mended. */
    private static final String LISTED = "$listed";

    private ExpressionMends() {}

    /** The rule turns consecutive values into a range, and would let a NULL among them match NULL. */
    @Fault(is = "`x IN (1, 2, NULL)` is true for NULL", cure = "The rule skips a list that has a NULL", test = "lists")
    @Mend("sql/ir/optimizer/rule/SimplifyContinuousInValues.apply")
    public static Object keepListWithNull(
            MethodHandle original, Object rule, Expression expression, Session session, Object symbols, Object bindings)
            throws Throwable {
        return expression instanceof In in && in.valueList().stream().anyMatch(IrExpressions::isConstantNull)
                ? Optional.empty()
                : original.invoke(rule, expression, session, symbols, bindings);
    }

    /** The rule takes a value to be in any list that names it, which NaN is not. */
    @Fault(
            is = "`x IN (x, 5)` is true for NaN, and `CASE x WHEN x` takes that branch",
            cure = "The rules skip such a list or `CASE`",
            test = "lists")
    @Mend("sql/ir/optimizer/rule/RemoveRedundantInItems.apply")
    public static Object keepListWithOwnValue(
            MethodHandle original, Object rule, Expression expression, Session session, Object symbols, Object bindings)
            throws Throwable {
        return expression instanceof In(Expression value, List<Expression> list)
                        && (Equality.hasNaN(value.type()) || Equality.canBeUnknown(value.type()))
                        && list.contains(value)
                ? Optional.empty()
                : original.invoke(rule, expression, session, symbols, bindings);
    }

    /** The same for a simple CASE, whose branch is taken if it names the operand. */
    @Fault.SameAs("ExpressionMends.keepListWithOwnValue")
    @Mend("sql/ir/optimizer/rule/RemoveRedundantMatchClauses.apply")
    public static Object keepBranchOfOwnValue(
            MethodHandle original, Object rule, Expression expression, Session session, Object symbols, Object bindings)
            throws Throwable {
        return expression instanceof Match match
                        && (Equality.hasNaN(match.operand().type())
                                || Equality.canBeUnknown(match.operand().type()))
                ? Optional.empty()
                : original.invoke(rule, expression, session, symbols, bindings);
    }

    /** A short list is compiled to a switch on the bits of any type that is held in a {@code long}. */
    @Fault(
            is = "A short list compares `REAL`s and times with zones by their bits",
            cure = "They are compared with `=`",
            test = "lists")
    @Mend("sql/gen/InCodeGenerator.checkSwitchGenerationCase")
    public static Object compareListByValue(MethodHandle original, Type type, List<Expression> list) throws Throwable {
        return original.invoke(unlessBitsDiffer(type), list);
    }

    @Fault.SameAs("ExpressionMends.compareListByValue")
    @Mend("sql/gen/columnar/InColumnarFilterGenerator.useSwitchCaseGeneration")
    public static boolean filterListByValue(MethodHandle original, Type type, List<Expression> list) throws Throwable {
        return (boolean) original.invoke(unlessBitsDiffer(type), list);
    }

    /** For doubles, Trino chooses a way that calls the type's own {@code =}. */
    private static Type unlessBitsDiffer(Type type) {
        return Equality.ignoresSomeBits(type) ? DOUBLE : type;
    }

    /**
     * A comparison of rows is NULL if a field is. Only the inference of equalities asks about columns that are not NULL,
     * and it may go on as before, since it reasons from comparisons that are true.
     */
    @Fault(is = "A comparison of rows is taken for never NULL", cure = "It may be NULL", test = "compared-rows")
    @Mend("sql/ir/IrExpressions.mayBeNull")
    public static boolean mayBeNull(
            MethodHandle original, PlannerContext planner, Expression expression, boolean columnsMayBeNull)
            throws Throwable {
        return (columnsMayBeNull && comparesParts(expression))
                || (boolean) original.invoke(planner, expression, columnsMayBeNull);
    }

    /** The rule would ask only whether one of the two rows is NULL as a whole. */
    @Fault.SameAs("ExpressionMends.mayBeNull")
    @Mend("sql/ir/optimizer/rule/EvaluateIsNull.apply")
    public static Object keepTestOfComparedRows(
            MethodHandle original, Object rule, Expression expression, Session session, Object symbols, Object bindings)
            throws Throwable {
        return expression instanceof IsNull(Expression value) && comparesParts(value)
                ? Optional.empty()
                : original.invoke(rule, expression, session, symbols, bindings);
    }

    private static boolean comparesParts(Expression expression) {
        if (expression instanceof In in) {
            return Equality.canBeUnknown(in.value().type());
        }
        return IrExpressions.matchComparison(expression) instanceof Comparison comparison
                && comparison.operator() != ComparisonOperator.IDENTICAL
                && Equality.canBeUnknown(comparison.left().type());
    }

    /** {@code NOT a < b} would become {@code a >= b}, which differs for rows and arrays that hold a NaN. */
    @Fault(
            is = "Rows and arrays are taken to be in one order, also those that hold a NULL or a NaN",
            cure = "Their comparisons stay as written, and only `=` and `IN` narrow a scan",
            test = "compared-rows")
    @Mend("sql/planner/iterative/rule/PushDownNegationsExpressionRewriter$Visitor.rewriteCall")
    public static Expression keepNegatedOrderOfRows(
            MethodHandle original, Object visitor, Call call, Void context, Object rewriter) throws Throwable {
        return call.arguments().size() == 1 && ordersParts(call.arguments().getFirst())
                ? call
                : (Expression) original.invoke(visitor, call, context, rewriter);
    }

    private static boolean ordersParts(Expression expression) {
        return orders(expression) && comparesParts(expression);
    }

    private static boolean orders(Expression expression) {
        Comparison comparison = IrExpressions.matchComparison(expression);
        return comparison instanceof Comparison.LessThan || comparison instanceof Comparison.LessThanOrEqual;
    }

    /** Ranges of values have no place for a row or an array that holds a NULL or a NaN. Only a list of equals may become one. */
    @Fault.SameAs("ExpressionMends.keepNegatedOrderOfRows")
    @Mend("sql/planner/DomainTranslator$Visitor.createComparisonExtractionResult")
    public static Object rangeOfComparison(
            MethodHandle original, ComparisonOperator operator, Symbol column, Type type, Object value, boolean negated)
            throws Throwable {
        return Equality.canBeUnknown(type) && (negated || operator != ComparisonOperator.EQUAL)
                ? Optional.empty()
                : original.invoke(operator, column, type, value, negated);
    }

    @Fault.SameAs("ExpressionMends.keepNegatedOrderOfRows")
    @Mend("sql/planner/DomainTranslator$Visitor.processSimpleInPredicate")
    public static Object rangeOfList(MethodHandle original, Object translator, In in, Boolean negated)
            throws Throwable {
        return negated && comparesParts(in) ? Optional.empty() : original.invoke(translator, in, negated);
    }

    /** The rule takes a CASE of NULL to match no branch, which {@code WHEN IS DISTINCT FROM} can. */
    @Fault(
            is = "In a filter, `CASE NULL WHEN IS DISTINCT FROM x` takes no branch",
            cure = "The rule skips it",
            test = "functions")
    @Mend("sql/planner/iterative/rule/SimplifyFilterPredicate.simplify")
    public static Object keepCaseOfNull(MethodHandle original, Match match) throws Throwable {
        return IrExpressions.isConstantNull(match.operand()) ? Optional.empty() : original.invoke(match);
    }

    /** A field of a row's {@code TRY_CAST} would be cast alone, and so not be NULL when another field cannot be cast. */
    @Fault(
            is = "A field of a row's `TRY_CAST` has a value although the row is NULL",
            cure = "The rule skips such a field",
            test = "casts")
    @Mend("sql/planner/iterative/rule/UnwrapRowSubscript$Rewriter.rewriteSubscript")
    public static Expression keepTriedRow(
            MethodHandle original,
            Object rewriter,
            FieldReference field,
            Void context,
            ExpressionTreeRewriter<Void> tree)
            throws Throwable {
        boolean tries = IrUtils.preOrder(field.base())
                .anyMatch(part -> part instanceof Call call
                        && call.type() instanceof RowType
                        && call.function().name().functionName().equals(TryCastFunction.TRY_CAST_FUNCTION_NAME));
        return tries
                ? tree.defaultRewrite(field, context)
                : (Expression) original.invoke(rewriter, field, context, tree);
    }

    /** A {@code TRY} is removed from around whatever cannot fail, and Trino overlooks three things that can. */
    @Fault(
            is = "`TRY` is removed from around a field of what can fail, a cast of JSON, and `<` of rows or arrays",
            cure = "They may fail",
            test = "functions")
    @Mend("sql/ir/IrExpressions.mayFail")
    public static boolean mayFail(MethodHandle original, PlannerContext planner, Expression expression)
            throws Throwable {
        boolean overlooked = switch (expression) {
            case FieldReference field -> IrExpressions.mayFail(planner, field.base());
            case Cast cast -> cast.expression().type().getBaseName().equals(StandardTypes.JSON);
            default -> ordersParts(expression);
        };
        return overlooked || (boolean) original.invoke(planner, expression);
    }

    /** The rule also counts on every implicit cast, and every division by a constant, although these can overflow. */
    @Fault(
            is = "`TRY` is removed from around an implicit cast, or a division by a constant, that overflows",
            cure = "It stays around casts, and around functions that can fail",
            test = "decimals")
    @Mend("sql/ir/optimizer/rule/RemoveRedundantTry.apply")
    public static Object keepTryOfOverflow(
            MethodHandle original, Object rule, Expression expression, Session session, Object symbols, Object bindings)
            throws Throwable {
        Optional<?> untried = (Optional<?>) original.invoke(rule, expression, session, symbols, bindings);
        return untried.filter(body -> IrUtils.preOrder((Expression) body)
                .noneMatch(part -> part instanceof Cast
                        || (part instanceof Call call && !call.function().neverFails())));
    }

    /** The rule casts the text as it stands, whose objects may have a key twice, and their keys in any order. */
    @Fault(
            is =
                    "A cast of `json_parse` fails for a key that comes twice, and gives objects that differ from their equals",
            cure = "The rule skips types that can hold objects",
            test = "casts")
    @Mend("sql/ir/optimizer/rule/SpecializeCastWithJsonParse.apply")
    public static Object parseObjectsBeforeCast(
            MethodHandle original, Object rule, Expression expression, Session session, Object symbols, Object bindings)
            throws Throwable {
        return canHoldObjects(expression.type())
                ? Optional.empty()
                : original.invoke(rule, expression, session, symbols, bindings);
    }

    private static boolean canHoldObjects(Type type) {
        return type instanceof ArrayType array
                ? canHoldObjects(array.getElementType())
                : type instanceof MapType
                        || type instanceof RowType
                        || type.getBaseName().equals(StandardTypes.JSON);
    }

    /** Texts are taken to be in the order of their dates, which holds only for years of four digits. */
    @Fault(
            is = "`CAST(text AS date) < ...` loses the years that do not have four digits",
            cure = "Such a comparison narrows no scan",
            test = "casts")
    @Mend("sql/planner/DomainTranslator$Visitor.createVarcharCastToDateComparisonExtractionResult")
    public static Object rangeOfWrittenDates(
            MethodHandle original,
            Object translator,
            Object parts,
            VarcharType type,
            boolean negated,
            Expression comparison)
            throws Throwable {
        return orders(comparison) ? Optional.empty() : original.invoke(translator, parts, type, negated, comparison);
    }

    /** The constant is rounded to the column's type, which fails for one that is not finite. Two cases of {@code IDENTICAL} are swapped, and a draw is repeated. */
    @Fault(
            is =
                    "A column that is compared with a constant of a wider type loses rows, if that is NaN or infinite, or in `IS DISTINCT FROM`",
            cure = "Such a comparison narrows no scan",
            test = "casts, and `ShortcutsTest`")
    @Mend("sql/planner/DomainTranslator$Visitor.coerceComparisonWithRounding")
    public static Object rangeOfWidenedColumn(
            MethodHandle original,
            Object translator,
            Type type,
            Expression column,
            NullableValue constant,
            ComparisonOperator operator)
            throws Throwable {
        boolean finite = switch (constant.getValue()) {
            case Double number -> Double.isFinite(number);
            case Long bits
            when constant.getType() instanceof RealType -> Float.isFinite(Float.intBitsToFloat(bits.intValue()));
            case null, default -> true;
        };
        return finite && operator != ComparisonOperator.IDENTICAL && DeterminismEvaluator.isDeterministic(column)
                ? original.invoke(translator, type, column, constant, operator)
                : Optional.empty();
    }

    /** A join's keys are rounded down to the type of the column that they filter, as if that had no infinities. */
    @Fault(
            is = "A join of a `REAL` with a `DOUBLE` loses the infinite keys",
            cure = "They stay infinite",
            test = "casts")
    @Mend("type/DoubleOperators.saturatedFloorCastToReal")
    public static long floorAsReal(MethodHandle original, double value) throws Throwable {
        return value == Double.POSITIVE_INFINITY || value < -Float.MAX_VALUE
                ? Float.floatToIntBits(value < 0 ? Float.NEGATIVE_INFINITY : Float.POSITIVE_INFINITY)
                : (long) original.invokeExact(value);
    }

    /** The rule looks neither at what the lambda extracts from, nor at the type of the elements. It is switched off. */
    @Fault(
            is = "`json_extract_scalar` inside `transform` reads another value",
            cure = "The rule is switched off",
            test = "functions")
    @Mend("sql/ir/optimizer/rule/SpecializeTransformWithJsonParse.apply")
    public static Object keepTransformOfJson(
            MethodHandle original,
            Object rule,
            Expression expression,
            Session session,
            Object symbols,
            Object bindings) {
        return Optional.empty();
    }

    /** A cast that loses something must not be moved from a column to the constant that it is compared with, nor may the constant overflow. */
    @Fault(
            is =
                    "A cast that rounds a timestamp and gives it a zone is taken to lose nothing (trinodb/trino#30496). One from `VARCHAR` to `CHAR` fails a check. A constant near an end of its type overflows when it is given the column's type",
            cure = "Such a cast stays on the column",
            test = "casts, and `FarDatesTest`")
    @Mend("sql/planner/iterative/rule/UnwrapCastInComparison$Visitor.hasInjectiveImplicitCoercion")
    public static boolean castLosesNothing(MethodHandle original, Object rule, Type from, Type to, Object constant)
            throws Throwable {
        boolean rounds = from instanceof TimestampType plain
                && to instanceof TimestampWithTimeZoneType zoned
                && zoned.getPrecision() < plain.getPrecision();
        boolean trims = from instanceof VarcharType && to instanceof CharType;
        return !rounds
                && !trims
                && !CalendarMends.isNearAnEnd(to, constant)
                && (boolean) original.invoke(rule, from, to, constant);
    }

    /** Around a change of the clocks, local times are not in the order of their instants. */
    @Fault(
            is = "A constant in the repeated hour passes the wrong timestamps",
            cure = "Near a change of the clocks the cast stays on the column",
            test = "casts")
    @Mend("sql/planner/iterative/rule/UnwrapCastInComparison.isTimestampToTimestampWithTimeZoneInjectiveAt")
    public static boolean clocksAreSteady(MethodHandle original, ZoneId zone, Instant instant) {
        ZoneRules rules = zone.getRules();
        return !isNear(rules.previousTransition(instant.plusNanos(1)), instant)
                && !isNear(rules.nextTransition(instant), instant);
    }

    private static boolean isNear(ZoneOffsetTransition change, Instant instant) {
        return change != null
                && Duration.between(change.getInstant(), instant)
                                .abs()
                                .compareTo(change.getDuration().abs())
                        <= 0;
    }

    /** A prefix that is longer than the column's type is no value of that type, and so cannot bound a range. */
    @Fault(is = "`LIKE` fails if its prefix is longer than the column", cure = "It gives no range", test = "functions")
    @Mend("sql/planner/DomainTranslator$Visitor.createRangeDomain")
    public static Object rangeOfPrefix(MethodHandle original, Object translator, Type type, Slice prefix)
            throws Throwable {
        return type instanceof VarcharType text
                        && !text.isUnbounded()
                        && SliceUtf8.countCodePoints(prefix) > text.getBoundedLength()
                ? Optional.empty()
                : original.invoke(translator, type, prefix);
    }

    /** A lambda would capture the names that a {@code Let} inside it binds, as if they were columns. */
    @Fault(
            is = "`NULLIF` and `BETWEEN` of a computed value fail in lambdas, `TRY` and recursive queries",
            cure = "The name that a `Let` binds is not captured, and is renamed with its uses",
            test = "lambdas")
    @Mend("sql/planner/iterative/rule/LambdaCaptureDesugaringRewriter$Visitor.rewriteLambda")
    public static Expression captureOnlyWhatIsUsed(
            MethodHandle original, Object visitor, Lambda lambda, Object context, Object rewriter) throws Throwable {
        Expression rewritten = (Expression) original.invoke(visitor, lambda, context, rewriter);
        if (!(rewritten instanceof Bind(List<Expression> captured, Lambda function))) {
            return rewritten;
        }
        Set<Symbol> used = SymbolsExtractor.extractUnique(function.body());
        List<Expression> values = new ArrayList<>();
        List<Symbol> parameters = new ArrayList<>();
        for (int index = 0; index < captured.size(); index++) {
            if (used.contains(function.arguments().get(index))) {
                values.add(captured.get(index));
                parameters.add(function.arguments().get(index));
            }
        }
        parameters.addAll(lambda.arguments());
        Lambda pruned = new Lambda(parameters, function.body());
        return values.isEmpty() ? pruned : new Bind(values, pruned);
    }

    /**
     * When a projection is pushed into a scan, the scan's columns get new names. The search for their uses misses what a
     * lambda captures, and takes the name that a {@code Let} binds for a column. There we push only the columns.
     */
    @Fault(
            is = "`CASE a WHEN b` and other captured columns fail right above a scan",
            cure = "Only the columns of such an expression are pushed into the scan",
            test = "lambdas")
    @Mend("sql/planner/PartialTranslator.extractPartialTranslations")
    public static Map<?, ?> findUsesOfColumns(MethodHandle original, Expression expression, Session session)
            throws Throwable {
        if (IrUtils.preOrder(expression).noneMatch(part -> part instanceof Bind || part instanceof Let)) {
            return (Map<?, ?>) original.invoke(expression, session);
        }
        Set<Symbol> columns = SymbolsExtractor.extractUnique(expression);
        Map<NodeRef<Expression>, Variable> uses = new HashMap<>();
        IrUtils.preOrder(expression).forEach(part -> {
            if (part instanceof Reference column && columns.contains(Symbol.from(column))) {
                uses.put(NodeRef.of(part), new Variable(column.name(), column.type()));
            }
        });
        return uses;
    }

    /**
     * The code for a simple CASE keeps whether its operand is NULL in a flag that the first test inside a branch clears, and
     * from then on takes NULL for zero. So we compile it as a searched CASE, over a name for the operand.
     */
    @Fault(
            is = "`CASE a WHEN ...` takes a NULL for zero if the value after `WHEN` has a condition of its own",
            cure = "It is compiled as a searched `CASE`",
            test = "lambdas")
    @Mend("sql/gen/ExpressionBytecodeCompiler$Visitor.visitMatch")
    @SuppressWarnings("unchecked") // The context is of the class that this visitor takes.
    public static Object compileAsSearchedCase(MethodHandle original, Object compiler, Match match, Object context) {
        Symbol operand = new Symbol(match.operand().type(), "$operand" + OPERANDS.incrementAndGet());
        List<WhenClause> branches = match.clauses().stream()
                .map(clause -> new WhenClause(testOf(clause, operand), clause.result()))
                .toList();
        Expression searched = new Let(operand, match.operand(), new Case(branches, match.defaultValue()));
        return ((IrVisitor<?, Object>) compiler).process(searched, context);
    }

    /**
     * The code for a list has two faults. It shares its variables with the code of its items, which overwrites them. And it
     * looks a value up by its hash, which says nothing about a row or an array that holds a NULL. So we leave it only
     * constants, and values without NULLs, and compare all else with {@code =}.
     */
    @Fault(
            is =
                    "`(8, NULL) IN ((1, 2), (7, 7))` is NULL, and `(1, NULL) IN ((1, 2), (x, 7))` false. An item with a `NULLIF` or a `CASE` overwrites the value that is looked for",
            cure =
                    "Items that are not constants are compared with `=`, and a value that holds a NULL by a `contains` that can answer NULL",
            test = "lists")
    @Mend("sql/gen/ExpressionBytecodeCompiler$Visitor.visitIn")
    @SuppressWarnings("unchecked") // The context is of the class that this visitor takes.
    public static Object lookUpOnlyPlainValues(MethodHandle original, Object compiler, In in, Object context)
            throws Throwable {
        Type type = in.value().type();
        List<Expression> constants =
                in.valueList().stream().filter(Constant.class::isInstance).toList();
        boolean isPlain = constants.size() == in.valueList().size() && !Equality.canBeUnknown(type);
        if (isPlain || (in.value() instanceof Reference named && named.name().startsWith(LISTED))) {
            return original.invoke(compiler, in, context);
        }
        Metadata metadata = PrivateField.<Metadata>of(ExpressionBytecodeCompiler.class, "metadata")
                .get(PrivateField.of(compiler.getClass(), "this$0").get(compiler));
        Symbol name = new Symbol(type, LISTED + OPERANDS.incrementAndGet());
        Expression value = name.toSymbolReference();
        List<Expression> tests = new ArrayList<>();
        if (!constants.isEmpty()) {
            tests.add(amongConstants(metadata, value, constants));
        }
        in.valueList().stream()
                .filter(item -> !(item instanceof Constant))
                .forEach(item -> tests.add(IrExpressions.comparison(metadata, ComparisonOperator.EQUAL, value, item)));
        return ((IrVisitor<?, Object>) compiler).process(new Let(name, in.value(), IrUtils.or(tests)), context);
    }

    /** A value that holds a NULL is looked for in an array, since code for each of many constants would not fit in a method. */
    private static Expression amongConstants(Metadata metadata, Expression value, List<Expression> constants) {
        Type type = value.type();
        if (!Equality.canBeUnknown(type)) {
            return new In(value, constants);
        }
        BlockBuilder elements = type.createBlockBuilder(null, constants.size());
        constants.forEach(constant -> TypeUtils.writeNativeValue(type, elements, ((Constant) constant).value()));
        Expression array = new Constant(new ArrayType(type), elements.build());
        return IrExpressions.ifExpression(
                IrExpressions.call(metadata.resolveOperator(OperatorType.INDETERMINATE, List.of(type)), value),
                IrExpressions.call(
                        metadata.resolveBuiltinFunction("contains", fromTypes(array.type(), type)), array, value),
                new In(value, constants));
    }

    /** The body of a branch's lambda, whose parameters are what it captures and then the operand. A captured draw is made once. */
    private static Expression testOf(MatchClause clause, Symbol operand) {
        List<Symbol> parameters = clause.lambda().arguments();
        Map<Symbol, Expression> arguments = new HashMap<>(Map.of(parameters.getLast(), operand.toSymbolReference()));
        Map<Symbol, Expression> draws = new LinkedHashMap<>();
        for (int index = 0; index < parameters.size() - 1; index++) {
            Expression value = clause.bind().values().get(index);
            if (!DeterminismEvaluator.isDeterministic(value)) {
                Symbol name = new Symbol(value.type(), "$draw" + OPERANDS.incrementAndGet());
                draws.put(name, value);
                value = name.toSymbolReference();
            }
            arguments.put(parameters.get(index), value);
        }
        Expression test = ExpressionSymbolInliner.inlineSymbols(
                symbol -> arguments.getOrDefault(symbol, symbol.toSymbolReference()),
                clause.lambda().body());
        for (Map.Entry<Symbol, Expression> draw : draws.entrySet()) {
            test = new Let(draw.getKey(), draw.getValue(), test);
        }
        return test;
    }

    /** When a plan is copied, the uses of a name that a {@code Let} binds are renamed, and the name itself is not. */
    @Fault.SameAs("ExpressionMends.captureOnlyWhatIsUsed")
    @Mend("sql/planner/optimizations/SymbolMapper.map")
    public static Expression renameBoundNames(MethodHandle original, Object mapper, Expression expression)
            throws Throwable {
        return ExpressionTreeRewriter.rewriteWith(
                new BoundNames((SymbolMapper) mapper), (Expression) original.invoke(mapper, expression));
    }

    private static final class BoundNames extends ExpressionRewriter<Void> {
        private final SymbolMapper mapper;

        BoundNames(SymbolMapper mapper) {
            this.mapper = mapper;
        }

        @Override
        public Expression rewriteLet(Let let, Void context, ExpressionTreeRewriter<Void> tree) {
            return new Let(
                    mapper.map(let.name()), tree.rewrite(let.value(), context), tree.rewrite(let.body(), context));
        }
    }
}
