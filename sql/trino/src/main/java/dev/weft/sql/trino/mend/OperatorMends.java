package dev.weft.sql.trino.mend;

import static io.trino.spi.function.InvocationConvention.InvocationReturnConvention.FAIL_ON_NULL;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.operator.DynamicFilterSourceOperator;
import io.trino.operator.JoinDomainBuilder;
import io.trino.operator.PagesIndex;
import io.trino.operator.window.FrameInfo;
import io.trino.operator.window.RowsFraming;
import io.trino.spi.Page;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.function.InvocationConvention;
import io.trino.spi.function.OperatorMethodHandle;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import io.trino.sql.planner.plan.FrameBoundType;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/** Mends the parts that run a plan: frames of windows, joins, and hashes of values. */
public final class OperatorMends {
    private static final PrivateField<PagesIndex> ROWS = PrivateField.of(RowsFraming.class, "pagesIndex");
    private static final PrivateField<Integer> FIRST_ROW = PrivateField.of(RowsFraming.class, "partitionStart");

    private OperatorMends() {}

    @Fault(
            is = "Whether a `ROWS` frame is empty goes by the first row's offsets",
            cure = "It goes by the row's own",
            test = "windows")
    @Mend("operator/window/RowsFraming.emptyFrame")
    public static boolean isEmptyFrame(MethodHandle original, Object framing, FrameInfo frame, int row, int lastRow) {
        long start = offset(framing, frame.getStartType(), frame.getStartChannel(), row);
        long end = offset(framing, frame.getEndType(), frame.getEndChannel(), row);
        return start > end || start > lastRow - row || end < -row;
    }

    /** How far a bound lies after its row. */
    private static long offset(Object framing, FrameBoundType bound, int channel, int row) {
        return switch (bound) {
            case UNBOUNDED_PRECEDING -> Long.MIN_VALUE;
            case PRECEDING -> -distance(framing, channel, row);
            case CURRENT_ROW -> 0;
            case FOLLOWING -> distance(framing, channel, row);
            case UNBOUNDED_FOLLOWING -> Long.MAX_VALUE;
        };
    }

    private static long distance(Object framing, int channel, int row) {
        PagesIndex rows = ROWS.get(framing);
        int position = FIRST_ROW.get(framing) + row;
        if (rows.isNull(channel, position) || rows.getLong(channel, position) < 0) {
            throw new TrinoException(
                    StandardErrorCode.INVALID_WINDOW_FRAME, "A frame's offset cannot be NULL or below zero");
        }
        return rows.getLong(channel, position);
    }

    /** The greatest integer stands for a last group that is not known yet, so no search may go beyond it. */
    @Fault(
            is = "After an offset beyond the integers, a `GROUPS` frame takes minutes, and fails or is wrong",
            cure = "The offset ends at the greatest integer, which no group reaches",
            test = "windows")
    @Mend("operator/window/GroupsFraming.seek")
    public static Object seekGroup(
            MethodHandle original,
            Object framing,
            int group,
            long offset,
            int recentRow,
            int recentGroup,
            Object withinGroup,
            Object atEdge)
            throws Throwable {
        long within = Math.min(offset, Integer.MAX_VALUE - group);
        return original.invoke(framing, group, within, recentRow, recentGroup, withinGroup, atEdge);
    }

    /** The join would repeat for a whole page what it holds for the first row, although it may have sent that on already. */
    @Fault(
            is = "A join loses rows if a page has one key throughout, and its first row's partners fill a page",
            cure = "Each row is joined by itself",
            test = "joins")
    @Mend("operator/join/nonspilling/JoinProbe.hasOnlyRleBlocks")
    public static boolean joinsWholePage(MethodHandle original, Page keys) {
        return false;
    }

    /** NULLs are not collected, and one key without values is taken to mean that there were no rows, so the other keys lose theirs. */
    @Fault(
            is = "A join by several keys loses rows if one is compared by `IS NOT DISTINCT FROM`, and has only NULLs",
            cure = "That key filters no scan",
            test = "joins")
    @Mend("operator/DynamicFilterSourceOperator.finish")
    public static void keepOtherKeys(MethodHandle original, DynamicFilterSourceOperator collector) throws Throwable {
        JoinDomainBuilder[] keys = PrivateField.read(collector, "joinDomainBuilders");
        if (keys.length > 1
                && collector.getOperatorContext().getInputPositions().getTotalCount() > 0) {
            for (JoinDomainBuilder key : keys) {
                if (key != null
                        && PrivateField.<Integer>read(key, "distinctSize") == 0
                        && key.build().isNone()) {
                    key.disableMinMax();
                    PrivateField.of(JoinDomainBuilder.class, "collectDistinctValues")
                            .set(key, false);
                }
            }
        }
        original.invoke(collector);
    }

    @Fault(
            is = "An array that `repeat` has made hashes as its one element, so `IN` and a map do not find it",
            cure = "It hashes as its equals do",
            test = "lists")
    @Mend(value = "spi/type/ArrayType.hashOperator", since = 5)
    public static long hashArray(MethodHandle original, MethodHandle ofElement, Block array) throws Throwable {
        int length = array.getPositionCount();
        Block plain = array instanceof RunLengthEncodedBlock run
                ? run.getValue().copyPositions(new int[length], 0, length)
                : array;
        return (long) original.invokeExact(ofElement, plain);
    }

    /** A block may be a part of a larger one. The NULL that is added to it would be mixed up with the values that follow it there. */
    @Fault(
            is = "A lookup in maps that `UNNEST` has padded with NULL gets an internal error",
            cure = "Maps and rows are copied out of their larger block first",
            test = "lists")
    @Mend("spi/block/MapBlock.copyWithAppendedNull")
    public static Object padMaps(MethodHandle original, Object maps) throws Throwable {
        Block part = (Block) maps;
        return original.invoke(part.copyRegion(0, part.getPositionCount()));
    }

    @Fault.SameAs("OperatorMends.padMaps")
    @Mend("spi/block/RowBlock.copyWithAppendedNull")
    public static Object padRows(MethodHandle original, Object rows) throws Throwable {
        return padMaps(original, rows);
    }

    /** The operator is made once for all threads, so it asks at each call which release it computes for. */
    @Fault(
            is = "Two equal maps are distinct if a key is NaN",
            cure = "Their keys are paired as `IS NOT DISTINCT FROM` pairs them",
            test = "equalities")
    @Mend("spi/type/MapType.getIdenticalOperator")
    public static OperatorMethodHandle pairIdenticalKeys(
            MethodHandle original, TypeOperators operators, Type keys, Type values) throws Throwable {
        var trinos = (OperatorMethodHandle) original.invokeExact(operators, keys, values);
        if (!Equality.hasNaN(keys) && !Equality.canBeUnknown(keys)) {
            return trinos;
        }
        var ours = (OperatorMethodHandle) original.invoke(new IdenticalForEqual(operators), keys, values);
        MethodHandle isEarlier = MethodHandles.lookup()
                .findStatic(EarlierRelease.class, "predates", MethodType.methodType(boolean.class, int.class));
        return new OperatorMethodHandle(
                trinos.getCallingConvention(),
                MethodHandles.guardWithTest(
                        MethodHandles.insertArguments(isEarlier, 0, 6),
                        trinos.getMethodHandle(),
                        ours.getMethodHandle()));
    }

    private static final class IdenticalForEqual extends TypeOperators {
        private final TypeOperators operators;

        IdenticalForEqual(TypeOperators operators) {
            this.operators = operators;
        }

        @Override
        public MethodHandle getEqualOperator(Type type, InvocationConvention convention) {
            return operators.getIdenticalOperator(
                    type, new InvocationConvention(convention.getArgumentConventions(), FAIL_ON_NULL, false, false));
        }

        @Override
        public MethodHandle getHashCodeOperator(Type type, InvocationConvention convention) {
            return operators.getHashCodeOperator(type, convention);
        }

        @Override
        public MethodHandle getIdenticalOperator(Type type, InvocationConvention convention) {
            return operators.getIdenticalOperator(type, convention);
        }
    }
}
