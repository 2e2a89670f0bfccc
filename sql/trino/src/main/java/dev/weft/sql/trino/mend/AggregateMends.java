package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.Session;
import io.trino.metadata.MetadataManager;
import io.trino.metadata.ResolvedAggregationFunctionMetadata;
import io.trino.metadata.ResolvedFunction;
import io.trino.operator.aggregation.listagg.AbstractListaggAggregationState;
import io.trino.operator.aggregation.state.LongDecimalWithOverflowAndLongState;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Int128;
import java.lang.invoke.MethodHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Mends the states that aggregates keep. */
public final class AggregateMends {
    private static final int VALUES_PER_CHUNK = 1024;

    /** These keep the first of the rows that tie. */
    private static final Set<String> FIRST_WINS = Set.of("max_by", "min_by");

    private AggregateMends() {}

    @Fault(
            is = "`avg` of a decimal is wrong, or fails, once its sum is beyond 128 bits",
            cure = "The carry has the sum's scale",
            test = "decimals")
    @Mend("operator/aggregation/DecimalAverageAggregation.average")
    public static Int128 average(MethodHandle original, LongDecimalWithOverflowAndLongState state, DecimalType type)
            throws Throwable {
        long high = state.getDecimalArray()[state.getDecimalArrayOffset()];
        long low = state.getDecimalArray()[state.getDecimalArrayOffset() + 1];
        // Trino cannot divide the least number of 128 bits either.
        if (state.getOverflow() == 0 && high != Long.MIN_VALUE) {
            return (Int128) original.invokeExact(state, type);
        }
        BigInteger sum = BigInteger.valueOf(state.getOverflow())
                .shiftLeft(2 * Long.SIZE)
                .add(Int128.valueOf(high, low).toBigInteger());
        return Int128.valueOf(new BigDecimal(sum)
                .divide(BigDecimal.valueOf(state.getLong()), RoundingMode.HALF_UP)
                .toBigInteger());
    }

    @Fault(
            is = "`max_by` and `min_by` lose their `ORDER BY`, so the rows' order decides a tie",
            cure = "It is kept",
            test = "`ScriptsTest`")
    @Mend("metadata/MetadataManager.getAggregationFunctionMetadata")
    public static ResolvedAggregationFunctionMetadata keepOrderForTies(
            MethodHandle original, MetadataManager metadata, Session session, ResolvedFunction function)
            throws Throwable {
        var usual = (ResolvedAggregationFunctionMetadata) original.invoke(metadata, session, function);
        return FIRST_WINS.contains(function.name().functionName())
                ? new ResolvedAggregationFunctionMetadata(true, usual.intermediateTypes())
                : usual;
    }

    /** The writer takes the values in the last chunk to be their number modulo 1,024. */
    @Fault(
            is = "`listagg` drops its last 1,024 values if it has a multiple of 1,024",
            cure = "A full chunk is closed before the text is written",
            test = "groups")
    @Mend("operator/aggregation/listagg/SingleListaggAggregationState.writeNotGrouped")
    public static void writeAllValues(MethodHandle original, Object state, Object text) throws Throwable {
        Class<?> chunks = AbstractListaggAggregationState.class;
        PrivateField<Long> capacity = PrivateField.of(chunks, "capacity");
        if (capacity.get(state).equals(PrivateField.of(chunks, "size").get(state))) {
            PrivateField<byte[]> open = PrivateField.of(chunks, "openRecordGroup");
            PrivateField.<List<byte[]>>of(chunks, "closedRecordGroups")
                    .get(state)
                    .add(open.get(state));
            open.set(state, new byte[open.get(state).length]);
            capacity.set(state, capacity.get(state) + VALUES_PER_CHUNK);
        }
        original.invoke(state, text);
    }

    /** Only a call without an order is computed in parts, and the grammar has none. */
    @Fault(
            is = "`\"listagg\"(...)`, called by its quoted name, gives each group the values of all",
            cure = "It is refused",
            test = "groups")
    @Mend("operator/aggregation/listagg/AbstractListaggAggregationState.serialize")
    @SuppressWarnings("DoNotCallSuggester") // The agent calls it.
    public static void refusePartsOfList(MethodHandle original, Object state, Object output) {
        throw new TrinoException(NOT_SUPPORTED, "listagg needs WITHIN GROUP (ORDER BY ...)");
    }

    /** A value's record names the next one of its key, so a closed chunk is still written to. */
    @Fault(
            is = "In a row pattern, two attempts to match share the values of a `multimap_agg` beyond 1,024 rows",
            cure = "Each has its own",
            test = "windows")
    @Mend("operator/aggregation/arrayagg/FlatArrayBuilder.copy")
    public static Object copyLinkedValues(MethodHandle original, Object values) throws Throwable {
        Object copy = original.invoke(values);
        if (PrivateField.<Boolean>read(copy, "hasNextIndex")) {
            PrivateField.<List<byte[]>>read(copy, "closedRecordGroups").replaceAll(byte[]::clone);
        }
        return copy;
    }

    @Fault(is = "`numeric_histogram` counts one NaN of many", cure = "Their weights are added", test = "groups")
    @Mend("operator/aggregation/NumericHistogram.getBuckets")
    public static Map<Double, Double> countAllNaNs(MethodHandle original, Object histogram) throws Throwable {
        original.invoke(histogram);
        double[] values = PrivateField.read(histogram, "values");
        double[] weights = PrivateField.read(histogram, "weights");
        int count = PrivateField.<Integer>read(histogram, "nextIndex");
        Map<Double, Double> buckets = new LinkedHashMap<>();
        for (int bucket = 0; bucket < count; bucket++) {
            buckets.merge(values[bucket], weights[bucket], Double::sum);
        }
        return buckets;
    }

    /** A compiled lambda holds the buffers of the functions that it calls, such as {@code array_distinct}. */
    @Fault(
            is = "All threads of a task share the lambdas of a `reduce_agg`, and overwrite each other's values",
            cure = "Each thread has its own",
            test = "groups")
    @Mend("sql/planner/LocalExecutionPlanner$Visitor.makeLambdaProviders")
    public static List<Supplier<Object>> lambdasByThread(
            MethodHandle original, Object planner, List<?> lambdas, List<?> interfaces, List<?> types)
            throws Throwable {
        Session session = PrivateField.read(planner, "session");
        return ((List<?>) original.invoke(planner, lambdas, interfaces, types))
                .stream().map(shared -> byThread(shared.getClass(), session)).toList();
    }

    /** The instances end with the plan, which those of a {@code ThreadLocal} would outlive. */
    private static Supplier<Object> byThread(Class<?> provider, Session session) {
        Map<Thread, Supplier<?>> providers = new ConcurrentHashMap<>();
        return () -> providers
                .computeIfAbsent(Thread.currentThread(), _ -> {
                    try {
                        return (Supplier<?>) provider.getConstructor(ConnectorSession.class)
                                .newInstance(session.toConnectorSession());
                    } catch (ReflectiveOperationException e) {
                        throw new LinkageError("Trino makes its lambdas in another way", e);
                    }
                })
                .get();
    }
}
