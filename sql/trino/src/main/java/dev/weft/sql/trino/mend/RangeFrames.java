package dev.weft.sql.trino.mend;

import static io.trino.spi.type.DecimalType.createDecimalType;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static io.trino.sql.analyzer.TypeDescriptorProvider.fromTypes;

import io.airlift.slice.Slices;
import io.trino.metadata.Metadata;
import io.trino.metadata.OperatorNameUtil;
import io.trino.spi.function.OperatorType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.Int128;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimeWithTimeZoneType;
import io.trino.spi.type.TimestampType;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.ComparisonOperator;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrExpressions;
import io.trino.sql.ir.IsNull;
import io.trino.sql.ir.Lambda;
import io.trino.sql.ir.Row;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.sql.planner.plan.Assignments;
import io.trino.sql.planner.plan.FrameBoundType;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.ProjectNode;
import io.trino.sql.planner.plan.SimplePlanRewriter;
import io.trino.sql.planner.plan.WindowFrameType;
import io.trino.sql.planner.plan.WindowNode;
import io.trino.sql.planner.plan.WindowNode.Frame;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Mends frames such as {@code RANGE 1 PRECEDING}. Trino finds their edges by comparing the sorted keys with a computed
 * bound, which goes wrong where the two are not in one order: a time of day wraps round at midnight, and {@code NULLS
 * FIRST} sorts NaN as the least number although it is compared as the greatest. We give it other columns to compare.
 * Any other bound may be {@link FrameBounds beyond its type}.
 * This runs on the plan as it was first made, where each bound is still computed right below its window.
 */
public record RangeFrames(Metadata metadata) implements PlanOptimizer {
    /** One edge of a frame: the key in the type of the bound, and the bound. Both are empty unless it has an offset. */
    private record Edge(Optional<Symbol> key, Optional<Symbol> bound) {}

    @Override
    public PlanNode optimize(PlanNode plan, Context context) {
        return SimplePlanRewriter.rewriteWith(
                new SimplePlanRewriter<Void>() {
                    @Override
                    public PlanNode visitWindow(WindowNode node, RewriteContext<Void> below) {
                        return new Window((WindowNode) below.defaultRewrite(node), metadata, context).mended();
                    }
                },
                plan);
    }

    private static final class Window {
        private final WindowNode node;
        private final Metadata metadata;
        private final Context context;
        private PlanNode source;

        Window(WindowNode node, Metadata metadata, Context context) {
            this.node = node;
            this.metadata = metadata;
            this.context = context;
            this.source = node.getSource();
        }

        WindowNode mended() {
            Map<Symbol, WindowNode.Function> functions = new LinkedHashMap<>(node.getWindowFunctions());
            functions.replaceAll((_, function) -> new WindowNode.Function(
                    function.getResolvedFunction(),
                    function.getArguments(),
                    function.getOrderingScheme(),
                    mended(function.getFrame()),
                    function.isIgnoreNulls(),
                    function.isDistinct()));
            return source == node.getSource()
                    ? node
                    : new WindowNode(
                            node.getId(),
                            source,
                            node.getSpecification(),
                            functions,
                            node.getPrePartitionedInputs(),
                            node.getPreSortedOrderPrefix());
        }

        private Frame mended(Frame frame) {
            if (frame.getType() != WindowFrameType.RANGE) {
                return frame;
            }
            Edge start = mended(
                    new Edge(frame.getSortKeyCoercedForFrameStartComparison(), frame.getStartValue()),
                    frame.getStartType() == FrameBoundType.PRECEDING);
            Edge end = mended(
                    new Edge(frame.getSortKeyCoercedForFrameEndComparison(), frame.getEndValue()),
                    frame.getEndType() == FrameBoundType.FOLLOWING);
            return new Frame(
                    frame.getType(),
                    frame.getStartType(),
                    start.bound(),
                    start.key(),
                    frame.getEndType(),
                    end.bound(),
                    end.key());
        }

        /** @param widens whether a longer offset takes more rows */
        private Edge mended(Edge edge, boolean widens) {
            if (edge.bound().isEmpty()) {
                return edge;
            }
            Symbol bound = edge.bound().get();
            Expression key = edge.key().orElseThrow().toSymbolReference();
            if (key.type() instanceof TimeType || key.type() instanceof TimeWithTimeZoneType) {
                Call shift = definitionOf(bound, source);
                Expression offset = atMostADay(shift.arguments().getLast());
                Expression moment = asTimestamp(key);
                return edge(moment, apply(operatorOf(shift), moment, offset));
            }
            if (!Equality.hasNaN(key.type())) {
                source = withNullBeyondItsType(bound, widens, source);
                return edge;
            }
            Symbol reached = column(orOppositeOf(key, bound.toSymbolReference()));
            var order = node.getOrderingScheme().orElseThrow();
            return order.ordering(order.orderBy().getFirst()).isNullsFirst()
                    ? edge(withNaNFirst(key), withNaNFirst(reached.toSymbolReference()))
                    : new Edge(edge.key(), Optional.of(reached));
        }

        /** A longer offset reaches no further times of day, and might overflow a timestamp. */
        private Expression atMostADay(Expression offset) {
            Expression day = new Constant(offset.type(), TimeUnit.DAYS.toMillis(1));
            return IrExpressions.ifExpression(
                    IrExpressions.comparison(metadata, ComparisonOperator.LESS_THAN, offset, day), offset, day);
        }

        /** An infinite offset from one infinity reaches the other, although their sum is NaN. */
        private Expression orOppositeOf(Expression key, Expression bound) {
            return IrExpressions.ifExpression(
                    IrExpressions.comparison(metadata, ComparisonOperator.EQUAL, bound, bound),
                    bound,
                    IrExpressions.call(metadata.resolveOperator(OperatorType.NEGATION, List.of(key.type())), key));
        }

        private static Call definitionOf(Symbol bound, PlanNode node) {
            return node instanceof ProjectNode projection
                            && projection.getAssignments().get(bound) instanceof Call shift
                    ? shift
                    : definitionOf(bound, node.getSources().getFirst());
        }

        /** The bound is replaced where it is defined, which keeps the plan's shape. Functions that share a frame share its bounds. */
        private PlanNode withNullBeyondItsType(Symbol bound, boolean widens, PlanNode node) {
            if (!(node instanceof ProjectNode projection
                    && projection.getAssignments().get(bound) instanceof Call shift)) {
                return node.replaceChildren(List.of(
                        withNullBeyondItsType(bound, widens, node.getSources().getFirst())));
            }
            if (shift.function().name().functionName().equals(FrameBounds.NULL_IF_BEYOND)) {
                return node;
            }
            Lambda computation = new Lambda(List.of(), withoutRounding(shift, widens));
            Expression guarded = IrExpressions.call(
                    metadata.resolveBuiltinFunction(FrameBounds.NULL_IF_BEYOND, fromTypes(computation.type())),
                    computation);
            Assignments.Builder columns = Assignments.builder();
            projection
                    .getAssignments()
                    .forEach((column, value) -> columns.put(column, column.equals(bound) ? guarded : value));
            return new ProjectNode(projection.getId(), projection.getSource(), columns.build());
        }

        /**
         * A sum that would have over 38 digits is rounded to the nearest, which can move an edge past a key. So the offset
         * is first brought to the places of the keys, in the direction in which it passes none.
         */
        private Expression withoutRounding(Call shift, boolean widens) {
            Expression key = shift.arguments().getFirst();
            Expression offset = shift.arguments().getLast();
            if (!(key.type() instanceof DecimalType keys
                    && offset.type() instanceof DecimalType fine
                    && shift.type() instanceof DecimalType sum
                    && fine.getScale() > Math.max(keys.getScale(), sum.getScale()))) {
                return shift;
            }
            int places = keys.getScale();
            DecimalType coarse = createDecimalType(fine.getPrecision() - fine.getScale() + places + 1, places);
            Expression cut = IrExpressions.call(
                    metadata.resolveBuiltinFunction("truncate", fromTypes(fine, INTEGER)),
                    offset,
                    new Constant(INTEGER, (long) places));
            Expression reach = new Cast(cut, coarse);
            if (!widens) {
                Expression unit = new Constant(
                        createDecimalType(Math.max(places, 1), places),
                        places > Decimals.MAX_SHORT_PRECISION ? Int128.valueOf(1) : (Object) 1L);
                reach = IrExpressions.ifExpression(
                        IrExpressions.comparison(metadata, ComparisonOperator.EQUAL, cut, offset),
                        reach,
                        new Cast(apply(OperatorType.ADD, reach, unit), coarse));
            }
            return new Cast(apply(operatorOf(shift), key, reach), sum);
        }

        private static OperatorType operatorOf(Call shift) {
            return OperatorNameUtil.unmangleOperator(shift.function().name().functionName());
        }

        private Expression apply(OperatorType operator, Expression left, Expression right) {
            return IrExpressions.call(
                    metadata.resolveOperator(operator, List.of(left.type(), right.type())), left, right);
        }

        /** The time on the statement's day. Times with zones are in the order of their times in UTC. */
        private Expression asTimestamp(Expression time) {
            if (time.type() instanceof TimeWithTimeZoneType zoned) {
                Expression inUtc = IrExpressions.call(
                        metadata.resolveBuiltinFunction("$at_timezone", fromTypes(zoned, VARCHAR)),
                        time,
                        new Constant(VARCHAR, Slices.utf8Slice("UTC")));
                return asTimestamp(new Cast(inUtc, TimeType.createTimeType(zoned.getPrecision())));
            }
            return new Cast(time, TimestampType.createTimestampType(((TimeType) time.type()).getPrecision()));
        }

        private Expression withNaNFirst(Expression number) {
            Row pair = new Row(
                    List.of(IrExpressions.comparison(metadata, ComparisonOperator.EQUAL, number, number), number));
            return IrExpressions.ifExpression(new IsNull(number), IrExpressions.constantNull(pair.type()), pair);
        }

        private Edge edge(Expression key, Expression bound) {
            return new Edge(Optional.of(column(key)), Optional.of(column(bound)));
        }

        private Symbol column(Expression value) {
            Symbol column = context.symbolAllocator().newSymbol("edge", value.type());
            source = new PlanNodes(context.idAllocator()).with(source, column, value);
            return column;
        }
    }
}
