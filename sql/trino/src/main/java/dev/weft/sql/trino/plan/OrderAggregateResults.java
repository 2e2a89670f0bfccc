package dev.weft.sql.trino.plan;

import static io.trino.spi.type.DoubleType.DOUBLE;

import io.trino.metadata.ResolvedFunction;
import io.trino.spi.type.Type;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.Reference;
import io.trino.sql.planner.OrderingScheme;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.AggregationNode;
import io.trino.sql.planner.plan.AggregationNode.Aggregation;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.WindowNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Removes the last traces of the rows' order from the aggregates that {@link MakeAggregatesExact} allows. The entries
 * of a map come in an order that depends on how the rows of all groups arrived, and any aggregate that returns some of its arguments keeps the
 * first of two {@link Twins}.
 */
record OrderAggregateResults(Twins twins) implements PlanOptimizer {
    /** What an aggregate and a window function have in common. */
    private record AggregateCall(
            ResolvedFunction function, List<Expression> arguments, boolean distinct, Optional<OrderingScheme> order) {}

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return PlanRewrite.bottomUp(plan, node -> switch (node) {
            case AggregationNode aggregation -> rewrite(aggregation, context);
            case WindowNode window -> rewrite(window, context);
            default -> node;
        });
    }

    PlanNode rewrite(AggregationNode node, Context context) {
        var rewrite = new Rewrite<Aggregation>(node.getSource(), context);
        node.getAggregations()
                .forEach((output, old) -> rewrite.add(
                        output,
                        new AggregateCall(
                                old.getResolvedFunction(),
                                old.getArguments(),
                                old.isDistinct(),
                                old.getOrderingScheme()),
                        call -> new Aggregation(
                                call.function(),
                                call.arguments(),
                                call.distinct(),
                                old.getFilter(),
                                call.order(),
                                old.getMask())));
        PlanNode rewritten = AggregationNode.builderFrom(node)
                .setSource(rewrite.extra.source())
                .setAggregations(rewrite.calls)
                .build();
        return ExtraColumns.likeOriginal(node, rewritten, rewrite.results, context);
    }

    private PlanNode rewrite(WindowNode node, Context context) {
        var rewrite = new Rewrite<WindowNode.Function>(node.getSource(), context);
        node.getWindowFunctions()
                .forEach((output, old) -> rewrite.add(
                        output,
                        new AggregateCall(
                                old.getResolvedFunction(),
                                old.getArguments(),
                                old.isDistinct(),
                                old.getOrderingScheme()),
                        call -> new WindowNode.Function(
                                call.function(),
                                call.arguments(),
                                call.order(),
                                old.getFrame(),
                                old.isIgnoreNulls(),
                                call.distinct())));
        PlanNode rewritten = new WindowNode(
                node.getId(),
                rewrite.extra.source(),
                node.getSpecification(),
                rewrite.calls,
                node.getPrePartitionedInputs(),
                node.getPreSortedOrderPrefix());
        return ExtraColumns.likeOriginal(node, rewritten, rewrite.results, context);
    }

    private static RuntimeException distinctRefused(String construct) {
        return Unrepeatable.because(construct + " of this type", "select the distinct rows in a subquery instead");
    }

    /** The new calls of one node, the columns that they need, and the results that are computed from theirs. */
    private final class Rewrite<C> {
        private final Context context;
        private final ExtraColumns extra;
        private final Map<Symbol, C> calls = new LinkedHashMap<>();
        private final Map<Symbol, Expression> results = new LinkedHashMap<>();

        Rewrite(PlanNode source, Context context) {
            this.context = context;
            extra = new ExtraColumns(source, context);
        }

        void add(Symbol output, AggregateCall call, Function<AggregateCall, C> form) {
            String name = call.function().name().functionName();
            boolean hasTwins = call.arguments().stream().anyMatch(argument -> Twins.occurIn(argument.type()));
            boolean isExtreme = name.equals("min") || name.equals("max");
            if (hasTwins && isExtreme && call.distinct() && call.arguments().size() > 1) {
                throw distinctRefused(name + "(DISTINCT value, n)");
            } else if (MakeAggregatesExact.OF_PAIRS.contains(name)) {
                results.put(
                        output, cast(compute(ofDoubles(MakeAggregatesExact.EXACT + name, call), form), output.type()));
            } else if (MakeAggregatesExact.BY_KEY.contains(name)) {
                calls.put(output, form.apply(withoutTies(name, call, hasTwins)));
            } else if (name.equals("histogram")) {
                results.put(output, histogram(call, hasTwins, form));
            } else if (hasTwins && isExtreme) {
                calls.put(output, form.apply(extreme(name, call)));
            } else if (hasTwins && name.equals("array_agg") && call.distinct()) {
                results.put(output, twins.call("array_distinct", compute(ordered(call), form)));
            } else if (hasTwins && name.equals("multimap_agg") && call.distinct()) {
                throw distinctRefused("multimap_agg(DISTINCT ...)");
            } else if (name.equals("map_agg") || name.equals("multimap_agg")) {
                results.put(output, sortedByKey(compute(hasTwins ? ordered(call) : call, form)));
            } else if (hasTwins && MakeAggregatesExact.SAFE_WHEN_ORDERED.contains(name)) {
                calls.put(output, form.apply(ordered(call)));
            } else {
                calls.put(output, form.apply(call));
            }
        }

        private Expression compute(AggregateCall call, Function<AggregateCall, C> form) {
            Symbol result = context.symbolAllocator()
                    .newSymbol(
                            call.function().name().functionName(),
                            call.function().signature().getReturnType());
            calls.put(result, form.apply(call));
            return result.toSymbolReference();
        }

        /**
         * Rewrites {@code min} or {@code max} to choose among twins by their bits. A second argument, if there is one,
         * asks for so many values.
         */
        private AggregateCall extreme(String name, AggregateCall call) {
            List<Expression> arguments = new ArrayList<>(call.arguments());
            arguments.add(
                    1,
                    extra.add(twins.rank(arguments.getFirst(), name.equals("min")))
                            .toSymbolReference());
            return plain(name + "_by", arguments, Optional.empty());
        }

        /** Among the rows that tie for the key, the call's own ORDER BY decides, or else the values do, as if they were a second key. */
        private AggregateCall withoutTies(String name, AggregateCall call, boolean hasTwins) {
            boolean repeatsCount = call.distinct() && call.arguments().size() > 2;
            if (hasTwins && repeatsCount) {
                throw distinctRefused(name + "(DISTINCT value, key, n)");
            }
            if (call.order().isPresent()) {
                return hasTwins ? ordered(call) : call;
            }
            List<Expression> arguments = new ArrayList<>(call.arguments());
            arguments.set(
                    1,
                    extra.add(twins.thenBy(arguments.get(1), arguments.getFirst()))
                            .toSymbolReference());
            return new AggregateCall(twins.resolve(name, arguments), arguments, repeatsCount, Optional.empty());
        }

        private AggregateCall ofDoubles(String name, AggregateCall call) {
            List<Expression> arguments = call.arguments().stream()
                    .<Expression>map(number -> extra.add(cast(number, DOUBLE)).toSymbolReference())
                    .toList();
            return new AggregateCall(twins.resolve(name, arguments), arguments, call.distinct(), Optional.empty());
        }

        private static Expression cast(Expression value, Type type) {
            return value.type().equals(type) ? value : new Cast(value, type);
        }

        private AggregateCall plain(String name, List<Expression> arguments, Optional<OrderingScheme> order) {
            return new AggregateCall(twins.resolve(name, arguments), arguments, false, order);
        }

        /**
         * Makes an aggregate take its rows in an order that also tells twins apart. DISTINCT would drop twins before
         * they are sorted, and a map keeps the first value of each key without it.
         */
        private AggregateCall ordered(AggregateCall call) {
            List<Symbol> values = call.arguments().stream()
                    .filter(Reference.class::isInstance)
                    .map(Symbol::from)
                    .toList();
            return new AggregateCall(
                    call.function(),
                    call.arguments(),
                    false,
                    new OrderTwins(twins).refine(call.order(), values, extra));
        }

        private Expression sortedByKey(Expression map) {
            return twins.call("map_from_entries", twins.call("array_sort", twins.call("map_entries", map)));
        }

        private Expression histogram(AggregateCall call, boolean hasTwins, Function<AggregateCall, C> form) {
            Expression value = call.arguments().getFirst();
            if (!value.type().isOrderable()) {
                throw Unrepeatable.because("histogram() of this type", "its entries could not be put in order");
            }
            Expression sorted = sortedByKey(compute(call, form));
            if (!hasTwins) {
                return sorted;
            }
            // A second histogram keeps twins apart. Sorted, its keys collapse to the first twin of each value.
            List<Expression> pair =
                    List.of(extra.add(twins.withTieBreaker(value)).toSymbolReference());
            Expression apart = compute(plain("histogram", pair, Optional.empty()), form);
            Expression firsts =
                    twins.call("multimap_from_entries", twins.call("array_sort", twins.call("map_keys", apart)));
            return twins.call("map", twins.call("map_keys", firsts), twins.call("map_values", sorted));
        }
    }
}
