package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.sql.analyzer.SemanticExceptions.semanticException;

import com.google.common.collect.Streams;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.tables.parquet.StoredType;
import dev.weft.sql.trino.reflect.PrivateField;
import dev.weft.sql.trino.reflect.PrivateMethod;
import io.trino.Session;
import io.trino.matching.Captures;
import io.trino.metadata.Metadata;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Int128;
import io.trino.spi.type.Type;
import io.trino.sql.PlannerContext;
import io.trino.sql.ir.Booleans;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.ComparisonOperator;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.IrExpressions.Comparison;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.planner.DomainTranslator.ExtractionResult;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolAllocator;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.iterative.Rule;
import io.trino.sql.planner.optimizations.SymbolMapper;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.GroupIdNode;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.JoinNode.EquiJoinClause;
import io.trino.sql.planner.plan.LimitNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.tree.Union;
import io.trino.sql.tree.WithQuery;
import io.trino.type.TypeCoercion;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Mends the rules that rearrange a plan on the strength of something that does not hold. */
public final class RewriteMends {
    private RewriteMends() {}

    /** A partial limit only spares work, and what it is merged with would become partial too. */
    @Fault(
            is =
                    "Under a `LIMIT` above an outer join or a `UNION ALL`, a subquery's `ORDER BY ... LIMIT` takes the first rows of each file",
            cure = "The two limits stay apart",
            test = "joins")
    @Mend("sql/planner/iterative/rule/MergeLimitWithTopN.apply")
    public static Object keepOrderWhole(
            MethodHandle original, Object rule, LimitNode limit, Captures captures, Rule.Context context)
            throws Throwable {
        return limit.isPartial() ? Rule.Result.empty() : original.invoke(rule, limit, captures, context);
    }

    @Fault.SameAs("RewriteMends.keepOrderWhole")
    @Mend("sql/planner/iterative/rule/MergeLimitWithSort.apply")
    public static Object keepSortWhole(
            MethodHandle original, Object rule, LimitNode limit, Captures captures, Rule.Context context)
            throws Throwable {
        return keepOrderWhole(original, rule, limit, captures, context);
    }

    @Fault.SameAs("RewriteMends.keepOrderWhole")
    @Mend("sql/planner/iterative/rule/MergeLimitOverProjectWithSort.apply")
    public static Object keepProjectedSortWhole(
            MethodHandle original, Object rule, LimitNode limit, Captures captures, Rule.Context context)
            throws Throwable {
        return keepOrderWhole(original, rule, limit, captures, context);
    }

    /**
     * The rule copies each row for the plain aggregates and for each distinct one, and a copy's columns keep their names. If two
     * of those later prove equal, they get one name, and the plain aggregates are grouped by it.
     */
    @Fault(
            is = "Beside a distinct aggregate of an equal column, a plain aggregate covers only one of its values",
            cure = "The plain aggregates' columns get names of their own",
            test = "groups")
    @Mend("sql/planner/iterative/rule/OptimizeMixedDistinctAggregations.apply")
    public static Rule.Result nameCopiesApart(
            MethodHandle original, Object rule, AggregationNode aggregation, Captures captures, Rule.Context context)
            throws Throwable {
        var result = (Rule.Result) original.invoke(rule, aggregation, captures, context);
        return result.transformedPlan()
                .map(plan -> Rule.Result.ofPlanNode(withOwnNames(plan, context.getSymbolAllocator())))
                .orElse(result);
    }

    private static PlanNode withOwnNames(PlanNode node, SymbolAllocator symbols) {
        PlanNode source = node.getSources().getFirst();
        if (!(node instanceof AggregationNode groups && source instanceof GroupIdNode copies)) {
            return node.replaceChildren(List.of(withOwnNames(source, symbols)));
        }
        Map<Symbol, Symbol> names = new HashMap<>();
        Map<Symbol, Symbol> inputs = new LinkedHashMap<>();
        copies.getGroupingColumns().forEach((column, input) -> {
            if (!groups.getGroupingKeys().contains(column)) {
                names.put(column, symbols.newSymbol("copy", column.type()));
            }
            inputs.put(names.getOrDefault(column, column), input);
        });
        SymbolMapper renaming = SymbolMapper.symbolMapper(names);
        return renaming.map(
                groups,
                new GroupIdNode(
                        copies.getId(),
                        copies.getSource(),
                        copies.getGroupingSets().stream().map(renaming::map).toList(),
                        inputs,
                        copies.getAggregationArguments(),
                        copies.getGroupIdSymbol()));
    }

    @Fault(
            is =
                    "Below a `DISTINCT`, a join gives one of the partners whose keys are equal, also if they are 0 and -0, or in two zones",
            cure = "It gives all of them",
            test = "equalities")
    @Mend("sql/planner/iterative/rule/OptimizeDuplicateInsensitiveJoins$Rewriter.visitJoin")
    public static Object keepAllTwins(MethodHandle original, Object rule, JoinNode join, Void context)
            throws Throwable {
        boolean showsTwins = join.getCriteria().stream()
                .flatMap((EquiJoinClause keys) -> Stream.of(keys.getLeft(), keys.getRight()))
                .anyMatch(key ->
                        Equality.hasTwins(key.type()) && join.getOutputSymbols().contains(key));
        return showsTwins ? Optional.empty() : original.invoke(rule, join, null);
    }

    /** NaNs are not collected, and Trino allows for that only in reals and doubles. */
    @Fault(
            is = "A join of `NUMBER`s by `IS NOT DISTINCT FROM` loses the NaNs",
            cure = "Such a comparison filters no scan",
            test = "joins")
    @Mend("sql/planner/optimizations/PredicatePushDown$Rewriter.joinDynamicFilteringExpression")
    public static boolean canFilterByComparison(
            MethodHandle original, Object rule, Expression condition, Collection<?> left, Collection<?> right)
            throws Throwable {
        return !(IrExpressions.matchComparison(condition) instanceof Comparison.Identical same
                        && Equality.hasNaN(same.left().type()))
                && (boolean) original.invoke(rule, condition, left, right);
    }

    @Fault(
            is =
                    "A subquery gives several rows if a cast of an array, a map or a row makes different values equal to the outer one",
            cure =
                    "Such a cast counts as losing what those of its parts lose. If no other rule applies, the subquery is refused",
            test = "subqueries")
    @Mend("type/TypeCoercion.isInjectiveCoercion")
    public static boolean keepsPartsApart(MethodHandle original, TypeCoercion coercion, Type from, Type to)
            throws Throwable {
        return (boolean) original.invoke(coercion, from, to)
                && Streams.zip(
                                StoredType.parts(from).stream(),
                                StoredType.parts(to).stream(),
                                (part, cast) -> part.equals(cast) || coercion.isInjectiveCoercion(part, cast))
                        .allMatch(keeps -> keeps);
    }

    @Fault(
            is = "A recursive query ignores `CORRESPONDING`, and takes its step's columns by position",
            cure = "It is refused",
            test = "unions")
    @Mend("sql/analyzer/StatementAnalyzer$Visitor.tryProcessRecursiveQuery")
    public static boolean refuseRecursionByName(
            MethodHandle original, Object analyzer, WithQuery named, String name, Object scope) throws Throwable {
        boolean recurs = (boolean) original.invoke(analyzer, named, name, scope);
        if (recurs
                && named.getQuery().getQueryBody() instanceof Union union
                && union.getCorresponding().isPresent()) {
            throw semanticException(
                    NOT_SUPPORTED,
                    union,
                    "A recursive query cannot use CORRESPONDING; list its step's columns in order");
        }
        return recurs;
    }

    /** The fields of a row are read as early as may be, also those of a name that only a {@code Let} binds. */
    @Fault(
            is = "`OVERLAPS` of columns gets an internal error",
            cure = "Only the fields of columns are read early",
            test = "unusual")
    @Mend("sql/planner/iterative/rule/DereferencePushdown.getSymbolReferencesAndRowSubscripts")
    public static List<?> fieldsOfColumns(MethodHandle original, Expression expression) throws Throwable {
        Set<Symbol> columns = SymbolsExtractor.extractUnique(expression);
        return ((List<?>) original.invoke(expression))
                .stream()
                        .filter(use -> columns.containsAll(SymbolsExtractor.extractUnique((Expression) use)))
                        .toList();
    }

    /** Trino takes every value of such a type to be beyond the bigints. */
    @Fault(
            is = "A frame's offset is unbounded if it is a decimal of 20 digits or more",
            cure = "It counts as its value",
            test = "windows")
    @Mend("sql/planner/QueryPlanner.planFrameOffset")
    public static Object narrowOffset(MethodHandle original, Object planner, Object plan, Optional<Symbol> offset)
            throws Throwable {
        if (offset.isEmpty() || !(offset.get().type() instanceof DecimalType wide) || wide.isShort()) {
            return original.invoke(planner, plan, offset);
        }
        Metadata metadata =
                PrivateField.<PlannerContext>read(planner, "plannerContext").getMetadata();
        Expression value = offset.get().toSymbolReference();
        Expression within = IrExpressions.ifExpression(
                IrExpressions.comparison(
                        metadata,
                        ComparisonOperator.GREATER_THAN,
                        value,
                        new Constant(wide, Int128.valueOf(Long.MAX_VALUE))),
                new Constant(BigintType.BIGINT, Long.MAX_VALUE),
                new Cast(value, BigintType.BIGINT));
        Symbol narrow =
                PrivateField.<SymbolAllocator>read(planner, "symbolAllocator").newSymbol(within);
        PlanNode projected = new PlanNodes(PrivateField.read(planner, "idAllocator"))
                .with((PlanNode) PrivateMethod.call(plan, "getRoot"), narrow, within);
        return original.invoke(planner, PrivateMethod.call(plan, "withNewRoot", projected), Optional.of(narrow));
    }

    @Fault(
            is = "`count(*)` of one row is 1 whatever its `FILTER` says, once it is the only aggregate left",
            cure = "The rule skips such a count",
            test = "rules")
    @Mend("sql/planner/iterative/rule/PruneCountAggregationOverScalar.apply")
    public static Rule.Result countFilteredRow(
            MethodHandle original, Object rule, AggregationNode counting, Captures captures, Rule.Context context)
            throws Throwable {
        return counting.getAggregations().values().stream()
                        .anyMatch(count ->
                                count.getFilter().isPresent() || count.getMask().isPresent())
                ? Rule.Result.empty()
                : (Rule.Result) original.invoke(rule, counting, captures, context);
    }

    /** The rule keeps the ranges of the conditions that are nothing but ranges. Of each other one it kept only what is no range. */
    @Fault(
            is = "Above a scan that enforces one condition, another can lose its part that is a range",
            cure = "It stays whole",
            test = "`RewriteMendsTest`")
    @Mend("sql/planner/iterative/rule/RemoveRedundantPredicateAboveTableScan.getFullyExtractedPredicates")
    public static ExtractionResult keepWholeConditions(
            MethodHandle original, Object rule, Session session, Expression predicate) throws Throwable {
        TupleDomain<Symbol> ranges = TupleDomain.all();
        List<Expression> others = new ArrayList<>();
        for (Expression condition : IrUtils.extractConjuncts(predicate)) {
            var parts = (ExtractionResult) original.invoke(rule, session, condition);
            ranges = ranges.intersect(parts.getTupleDomain());
            if (!parts.getRemainingExpression().equals(Booleans.TRUE)) {
                others.add(condition);
            }
        }
        return new ExtractionResult(ranges, IrUtils.combineConjuncts(others));
    }
}
