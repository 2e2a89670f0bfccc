package dev.weft.sql.trino.heap;

import static io.trino.operator.scalar.TryCastFunction.TRY_CAST_FUNCTION_NAME;
import static io.trino.operator.scalar.TryFunction.TRY_FUNCTION_NAME;
import static io.trino.operator.scalar.json.JsonExistsFunction.JSON_EXISTS_FUNCTION_NAME;
import static io.trino.operator.scalar.json.JsonQueryFunction.JSON_QUERY_FUNCTION_NAME;
import static io.trino.operator.scalar.json.JsonValueFunction.JSON_VALUE_FUNCTION_NAME;
import static java.lang.invoke.MethodType.methodType;

import com.google.inject.Inject;
import dev.weft.sql.preempt.Checkpoint;
import dev.weft.sql.preempt.HeapAlarm;
import dev.weft.sql.preempt.Stops;
import dev.weft.sql.trino.reuse.SharedResultHandle;
import io.airlift.slice.Slice;
import io.trino.connector.CatalogServiceProvider;
import io.trino.metadata.FunctionManager;
import io.trino.metadata.GlobalFunctionCatalog;
import io.trino.metadata.LanguageFunctionManager;
import io.trino.metadata.LanguageFunctionProvider;
import io.trino.metadata.OperatorNameUtil;
import io.trino.metadata.ResolvedFunction;
import io.trino.metadata.TableFunctionHandle;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.block.SqlMap;
import io.trino.spi.function.AggregationImplementation;
import io.trino.spi.function.FunctionProvider;
import io.trino.spi.function.InvocationConvention;
import io.trino.spi.function.OperatorType;
import io.trino.spi.function.ScalarFunctionImplementation;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import io.trino.spi.type.FixedWidthType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.StandardTypes;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Makes every function that returns a string, an array, a map or a matrix look at the heap now and then, and so every aggregate
 * whose state can grow. Trino counts
 * nothing within a batch of rows, and lambdas let a single row grow without limit. For the same reason,
 * functions pass a {@link Checkpoint}, where a cancelled query stops. Four aggregates get {@link ClearedSlots}.
 */
public final class GuardedFunctions extends FunctionManager {
    /** The chance of a check is in proportion to the result's size, which needs no counter for each thread. */
    private static final int BYTES_PER_CHECK = 1 << 18;

    /** These call other functions, and take any exception from them for a reason to return NULL or a default. */
    private static final Set<String> FORGIVING = Set.of(
            TRY_FUNCTION_NAME,
            TRY_CAST_FUNCTION_NAME,
            JSON_VALUE_FUNCTION_NAME,
            JSON_QUERY_FUNCTION_NAME,
            JSON_EXISTS_FUNCTION_NAME);

    /** Whether a SQL routine is being compiled. */
    private static final ScopedValue<Boolean> IN_ROUTINE = ScopedValue.newInstance();

    /**
     * The most states that a routine may make. Its state holds a copy of the state of each function that it calls, for
     * each place that calls it.
     */
    private static final int STATES_MAX = 10_000;

    private static final int STATE_BYTES = 256;
    private static final ScopedValue<AtomicInteger> STATES_MADE = ScopedValue.newInstance();

    private final Map<Class<?>, MethodHandle> checks = new HashMap<>();
    private final ParsedTexts texts = new ParsedTexts();
    private final ClearedSlots slots;
    private final MethodHandle checkpoint;
    private final MethodHandle newState;
    private final MethodHandle refusal;
    private final MethodHandle checkIfAlarmed;
    private final MethodHandle forgetStop;
    private final MethodHandle repeatStop;

    @Inject
    GuardedFunctions(
            CatalogServiceProvider<FunctionProvider> providers,
            GlobalFunctionCatalog catalog,
            LanguageFunctionProvider languageFunctions,
            TypeOperators operators,
            HeapGuard guard)
            throws ReflectiveOperationException {
        super(providers, catalog, languageFunctions);
        slots = new ClearedSlots(operators);
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        for (Class<?> type : List.of(Slice.class, Block.class, SqlMap.class)) {
            checks.put(
                    type,
                    lookup.findStatic(GuardedFunctions.class, "checked", methodType(type, HeapGuard.class, type))
                            .bindTo(guard));
        }
        checkpoint = lookup.findStatic(Checkpoint.class, "pass", methodType(void.class));
        newState = lookup.findStatic(
                        GuardedFunctions.class,
                        "newState",
                        methodType(Object.class, HeapGuard.class, MethodHandle.class))
                .bindTo(guard);
        refusal = lookup.findStatic(
                        GuardedFunctions.class,
                        "refuse",
                        methodType(Object.class, HeapGuard.class, OutOfMemoryError.class))
                .bindTo(guard);
        checkIfAlarmed = lookup.findStatic(
                        GuardedFunctions.class, "checkIfAlarmed", methodType(void.class, HeapGuard.class))
                .bindTo(guard);
        forgetStop = lookup.findStatic(Stops.class, "forget", methodType(void.class));
        repeatStop = lookup.findStatic(Stops.class, "repeat", methodType(void.class));
    }

    /** A shared result belongs to no catalog, and has an operator of its own. */
    @Override
    public TableFunctionProcessorProvider getTableFunctionProcessorProvider(TableFunctionHandle function) {
        return function.functionHandle() instanceof SharedResultHandle
                ? new TableFunctionProcessorProvider() {}
                : super.getTableFunctionProcessorProvider(function);
    }

    @Override
    public ScalarFunctionImplementation getScalarFunctionImplementation(
            ResolvedFunction function, InvocationConvention convention) {
        boolean inRoutine = IN_ROUTINE.orElse(false);
        boolean routine = LanguageFunctionManager.isTrinoSqlLanguageFunction(function.functionId());
        ScalarFunctionImplementation plain = ScopedValue.where(IN_ROUTINE, routine)
                .call(() -> super.getScalarFunctionImplementation(function, convention));
        MethodHandle call = guarded(texts.limited(function, plain.getMethodHandle()));
        if (canTakeLong(function)) {
            call = MethodHandles.foldArguments(call, checkpoint);
        }
        return ScalarFunctionImplementation.builder()
                .methodHandle(hidesFailures(function) ? unforgiving(call) : call)
                .instanceFactory(plain.getInstanceFactory()
                        .map(factory ->
                                routine || inRoutine ? newState.bindTo(factory).asType(factory.type()) : factory))
                .lambdaInterfaces(plain.getLambdaInterfaces())
                .build();
    }

    @Override
    public AggregationImplementation getAggregationImplementation(ResolvedFunction function) {
        AggregationImplementation plain = slots.mended(
                super.getAggregationImplementation(function),
                function.signature().getArgumentTypes());
        if (plain.getAccumulatorStateDescriptors().stream()
                .allMatch(state -> isSmall(state.getSerializer().getSerializedType()))) {
            return plain;
        }
        var builder = AggregationImplementation.builder()
                .inputFunction(growingState(plain.getInputFunction()))
                .outputFunction(growingState(plain.getOutputFunction()))
                .accumulatorStateDescriptors(plain.getAccumulatorStateDescriptors())
                .lambdaInterfaces(plain.getLambdaInterfaces());
        plain.getCombineFunction().map(this::growingState).ifPresent(builder::combineFunction);
        plain.getWindowAccumulator().ifPresent(builder::windowAccumulator);
        return builder.build();
    }

    private static boolean isSmall(Type type) {
        return type instanceof FixedWidthType
                || type instanceof RowType row
                        && row.getTypeParameters().stream().allMatch(GuardedFunctions::isSmall);
    }

    /** Each row of a page may begin a group whose state takes megabytes, and Trino counts them only after the page. */
    private MethodHandle growingState(MethodHandle call) {
        return MethodHandles.foldArguments(refusing(call), checkIfAlarmed);
    }

    /**
     * Makes a function's state, within the limit. Forty routines that each call the one before them twice would
     * otherwise fill any heap before they saw a row.
     */
    private static Object newState(HeapGuard guard, MethodHandle factory) throws Throwable {
        AtomicInteger made = STATES_MADE.orElse(new AtomicInteger());
        if (made.incrementAndGet() > STATES_MAX) {
            throw new TrinoException(
                    StandardErrorCode.QUERY_TEXT_TOO_LARGE,
                    "A routine may come to at most %d calls of other routines, counting those that they make"
                            .formatted(STATES_MAX));
        }
        maybeCheck(guard, STATE_BYTES);
        return ScopedValue.where(STATES_MADE, made).call(() -> factory.invoke());
    }

    /**
     * Whether a call may take long, and so needs a checkpoint, since one row can make thousands of calls without any loop.
     * Functions of numbers and times alone cannot. Operators other than casts are too frequent to bear the cost.
     */
    private static boolean canTakeLong(ResolvedFunction function) {
        String name = function.name().functionName();
        return (!OperatorNameUtil.isOperatorName(name) || isCast(function))
                && function.signature().getArgumentTypes().stream().anyMatch(type -> !(type instanceof FixedWidthType));
    }

    private MethodHandle guarded(MethodHandle call) {
        Class<?> result = call.type().returnType();
        return checks.containsKey(result) ? MethodHandles.filterReturnValue(refusing(call), checks.get(result)) : call;
    }

    private MethodHandle refusing(MethodHandle call) {
        return MethodHandles.catchException(
                call,
                OutOfMemoryError.class,
                refusal.asType(methodType(call.type().returnType(), OutOfMemoryError.class)));
    }

    /** A cast from JSON reports any exception as a value that cannot be cast. */
    private static boolean hidesFailures(ResolvedFunction function) {
        return FORGIVING.contains(function.name().functionName())
                || isCast(function)
                        && function.signature().getArgumentType(0).getBaseName().equals(StandardTypes.JSON);
    }

    private static boolean isCast(ResolvedFunction function) {
        return function.name().functionName().equals(OperatorNameUtil.mangleOperatorName(OperatorType.CAST));
    }

    /** A stop or a want of memory must fail the query, however the call ends. It is no property of the value. */
    private MethodHandle unforgiving(MethodHandle call) {
        Class<?> result = call.type().returnType();
        MethodHandle afterwards = result == void.class
                ? repeatStop
                : MethodHandles.foldArguments(MethodHandles.identity(result), repeatStop);
        return MethodHandles.tryFinally(
                MethodHandles.foldArguments(call, forgetStop),
                MethodHandles.dropArguments(afterwards, 0, Throwable.class));
    }

    private static Slice checked(HeapGuard guard, Slice value) {
        maybeCheck(guard, value == null ? 0 : value.length());
        return value;
    }

    private static Block checked(HeapGuard guard, Block value) {
        maybeCheck(guard, value == null ? 0 : value.getSizeInBytes());
        return value;
    }

    private static SqlMap checked(HeapGuard guard, SqlMap value) {
        maybeCheck(guard, value == null ? 0 : value.getSizeInBytes());
        return value;
    }

    private static void maybeCheck(HeapGuard guard, long bytes) {
        if (ThreadLocalRandom.current().nextInt(BYTES_PER_CHECK) < bytes) {
            check(guard);
        }
    }

    private static void checkIfAlarmed(HeapGuard guard) {
        if (HeapAlarm.isRaised()) {
            check(guard);
        }
    }

    private static void check(HeapGuard guard) {
        try {
            guard.check();
        } catch (TrinoException e) {
            throw guard.fatal(e);
        } catch (CancellationException e) {
            throw Stops.remember(e);
        }
    }

    /** One call asked for more than is free. That harms nobody else, since it got none of it. */
    private static Object refuse(HeapGuard guard, OutOfMemoryError error) {
        throw guard.fatal(guard.refusal());
    }
}
