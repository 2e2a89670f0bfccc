package dev.weft.sql.trino.heap;

import static io.trino.spi.function.InvocationConvention.InvocationArgumentConvention.FLAT;
import static io.trino.spi.function.InvocationConvention.InvocationArgumentConvention.VALUE_BLOCK_POSITION_NOT_NULL;
import static io.trino.spi.function.InvocationConvention.InvocationReturnConvention.BLOCK_BUILDER;
import static io.trino.spi.function.InvocationConvention.InvocationReturnConvention.FAIL_ON_NULL;
import static io.trino.spi.function.InvocationConvention.InvocationReturnConvention.FLAT_RETURN;
import static io.trino.spi.function.InvocationConvention.simpleConvention;
import static java.lang.invoke.MethodType.methodType;

import io.trino.operator.aggregation.minmaxbyn.MaxByNStateFactory;
import io.trino.operator.aggregation.minmaxbyn.MinByNStateFactory;
import io.trino.operator.aggregation.minmaxn.MaxNStateFactory;
import io.trino.operator.aggregation.minmaxn.MinNStateFactory;
import io.trino.spi.block.ValueBlock;
import io.trino.spi.function.AccumulatorState;
import io.trino.spi.function.AccumulatorStateFactory;
import io.trino.spi.function.AggregationImplementation;
import io.trino.spi.function.AggregationImplementation.AccumulatorStateDescriptor;
import io.trino.spi.function.InvocationConvention;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.List;

/**
 * Mends {@code min(x, n)}, {@code max(x, n)}, {@code min_by(x, key, n)} and {@code max_by(x, key, n)}. Trino 483 writes a new
 * entry over the one that it displaces, but its writers only ever set the flag for NULL, and expect zeros otherwise. So a
 * value of any type could inherit a NULL, and the elements of an array, a row or a map could take any old byte for one.
 * We keep Trino's aggregates, and give them writers that first clear what they are about to fill.
 */
final class ClearedSlots {
    private static final InvocationConvention TWO_STORED = simpleConvention(FAIL_ON_NULL, FLAT, FLAT);
    private static final InvocationConvention STORED_AND_NEW =
            simpleConvention(FAIL_ON_NULL, FLAT, VALUE_BLOCK_POSITION_NOT_NULL);

    /** In {@code min_by} and {@code max_by}, the value's flag for NULL is the byte before the key, which is written first. */
    private static final int FLAG_BEFORE_KEY = 1;

    private final TypeOperators operators;
    private final MethodHandle clear;

    ClearedSlots(TypeOperators operators) throws ReflectiveOperationException {
        this.operators = operators;
        clear = MethodHandles.lookup()
                .findStatic(
                        ClearedSlots.class,
                        "clear",
                        methodType(
                                void.class,
                                Type.class,
                                int.class,
                                ValueBlock.class,
                                int.class,
                                byte[].class,
                                int.class,
                                byte[].class,
                                int.class));
    }

    /** Gives one of the four aggregates its new writers, and returns any other as it is. */
    AggregationImplementation mended(AggregationImplementation plain, List<Type> arguments) {
        if (plain.getAccumulatorStateDescriptors().size() != 1) {
            return plain;
        }
        AccumulatorStateDescriptor<?> state =
                plain.getAccumulatorStateDescriptors().getFirst();
        AccumulatorStateFactory<?> factory = switch (state.getFactory()) {
            case MinNStateFactory _ -> ofValues(MinNStateFactory::new, arguments.getFirst(), true);
            case MaxNStateFactory _ -> ofValues(MaxNStateFactory::new, arguments.getFirst(), false);
            case MinByNStateFactory _ -> ofPairs(MinByNStateFactory::new, arguments.get(1), arguments.getFirst(), true);
            case MaxByNStateFactory _ ->
                ofPairs(MaxByNStateFactory::new, arguments.get(1), arguments.getFirst(), false);
            default -> state.getFactory();
        };
        return factory == state.getFactory() ? plain : withFactory(plain, state, factory);
    }

    private interface ValuesConstructor {
        AccumulatorStateFactory<?> create(
                MethodHandle read, MethodHandle write, MethodHandle compareStored, MethodHandle compareNew, Type type);
    }

    private interface PairsConstructor {
        AccumulatorStateFactory<?> create(
                MethodHandle readKey,
                MethodHandle writeKey,
                MethodHandle readValue,
                MethodHandle writeValue,
                MethodHandle compareStored,
                MethodHandle compareNew,
                Type key,
                Type value);
    }

    private AccumulatorStateFactory<?> ofValues(ValuesConstructor constructor, Type type, boolean nanLast) {
        return constructor.create(
                reader(type),
                writer(type, 0),
                comparison(type, nanLast, TWO_STORED),
                comparison(type, nanLast, STORED_AND_NEW),
                type);
    }

    private AccumulatorStateFactory<?> ofPairs(PairsConstructor constructor, Type key, Type value, boolean nanLast) {
        return constructor.create(
                reader(key),
                writer(key, FLAG_BEFORE_KEY),
                reader(value),
                writer(value, 0),
                comparison(key, nanLast, TWO_STORED),
                comparison(key, nanLast, STORED_AND_NEW),
                key,
                value);
    }

    private MethodHandle reader(Type type) {
        return operators.getReadValueOperator(type, simpleConvention(BLOCK_BUILDER, FLAT));
    }

    private MethodHandle writer(Type type, int bytesBefore) {
        return MethodHandles.foldArguments(
                operators.getReadValueOperator(type, simpleConvention(FLAT_RETURN, VALUE_BLOCK_POSITION_NOT_NULL)),
                MethodHandles.insertArguments(clear, 0, type, bytesBefore));
    }

    private MethodHandle comparison(Type type, boolean nanLast, InvocationConvention convention) {
        return nanLast
                ? operators.getComparisonUnorderedLastOperator(type, convention)
                : operators.getComparisonUnorderedFirstOperator(type, convention);
    }

    private static void clear(
            Type type,
            int bytesBefore,
            ValueBlock block,
            int position,
            byte[] fixed,
            int fixedOffset,
            byte[] variable,
            int variableOffset) {
        Arrays.fill(fixed, fixedOffset - bytesBefore, fixedOffset + type.getFlatFixedSize(), (byte) 0);
        if (type.isFlatVariableWidth()) {
            int end = variableOffset + type.getFlatVariableWidthSize(block, position);
            Arrays.fill(variable, variableOffset, end, (byte) 0);
        }
    }

    @SuppressWarnings("unchecked") // The new factory is of the same class as the old one.
    private static <T extends AccumulatorState> AggregationImplementation withFactory(
            AggregationImplementation plain, AccumulatorStateDescriptor<T> state, AccumulatorStateFactory<?> factory) {
        var builder = AggregationImplementation.builder()
                .inputFunction(plain.getInputFunction())
                .outputFunction(plain.getOutputFunction())
                .accumulatorStateDescriptor(
                        state.getStateInterface(), state.getSerializer(), (AccumulatorStateFactory<T>) factory);
        plain.getCombineFunction().ifPresent(builder::combineFunction);
        plain.getWindowAccumulator().ifPresent(builder::windowAccumulator);
        return builder.build();
    }
}
