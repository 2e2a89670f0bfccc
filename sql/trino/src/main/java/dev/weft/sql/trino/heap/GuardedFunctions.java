package dev.weft.sql.trino.heap;

import static io.trino.operator.scalar.TryCastFunction.TRY_CAST_FUNCTION_NAME;
import static io.trino.operator.scalar.json.JsonExistsFunction.JSON_EXISTS_FUNCTION_NAME;
import static io.trino.operator.scalar.json.JsonQueryFunction.JSON_QUERY_FUNCTION_NAME;
import static io.trino.operator.scalar.json.JsonValueFunction.JSON_VALUE_FUNCTION_NAME;
import static java.lang.invoke.MethodType.methodType;

import com.google.inject.Inject;
import dev.weft.sql.preempt.Checkpoint;
import io.airlift.slice.Slice;
import io.trino.connector.CatalogServiceProvider;
import io.trino.metadata.FunctionManager;
import io.trino.metadata.GlobalFunctionCatalog;
import io.trino.metadata.LanguageFunctionManager;
import io.trino.metadata.LanguageFunctionProvider;
import io.trino.metadata.OperatorNameUtil;
import io.trino.metadata.ResolvedFunction;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.block.SqlMap;
import io.trino.spi.function.AggregationImplementation;
import io.trino.spi.function.FunctionProvider;
import io.trino.spi.function.InvocationConvention;
import io.trino.spi.function.OperatorType;
import io.trino.spi.function.ScalarFunctionImplementation;
import io.trino.spi.type.FixedWidthType;
import io.trino.spi.type.TypeOperators;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Makes every function that returns a string, an array, a map or a matrix look at the heap now and then. Trino counts
 * nothing within a batch of rows, and lambdas let a single row grow without limit. For the same reason,
 * functions pass a {@link Checkpoint}, where a cancelled query stops. Four aggregates get {@link ClearedSlots}.
 */
public final class GuardedFunctions extends FunctionManager {
    /** The chance of a check is in proportion to the result's size, which needs no counter for each thread. */
    private static final int BYTES_PER_CHECK = 1 << 18;

    /** These call other functions, and take any exception from them for a reason to return NULL or a default. */
    private static final Set<String> FORGIVING = Set.of(
            TRY_CAST_FUNCTION_NAME, JSON_VALUE_FUNCTION_NAME, JSON_QUERY_FUNCTION_NAME, JSON_EXISTS_FUNCTION_NAME);

    private static final ThreadLocal<RuntimeException> LAST_REFUSAL = new ThreadLocal<>();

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
    private final MethodHandle forgetRefusal;
    private final MethodHandle repeatRefusal;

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
        forgetRefusal = lookup.findStatic(GuardedFunctions.class, "forgetRefusal", methodType(void.class));
        repeatRefusal = lookup.findStatic(GuardedFunctions.class, "repeatRefusal", methodType(void.class));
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
                .methodHandle(FORGIVING.contains(function.name().functionName()) ? unforgiving(call) : call)
                .instanceFactory(plain.getInstanceFactory()
                        .map(factory ->
                                routine || inRoutine ? newState.bindTo(factory).asType(factory.type()) : factory))
                .lambdaInterfaces(plain.getLambdaInterfaces())
                .build();
    }

    @Override
    public AggregationImplementation getAggregationImplementation(ResolvedFunction function) {
        return slots.mended(
                super.getAggregationImplementation(function),
                function.signature().getArgumentTypes());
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
        return (!OperatorNameUtil.isOperatorName(name) || OperatorNameUtil.unmangleOperator(name) == OperatorType.CAST)
                && function.signature().getArgumentTypes().stream().anyMatch(type -> !(type instanceof FixedWidthType));
    }

    private MethodHandle guarded(MethodHandle call) {
        Class<?> result = call.type().returnType();
        if (!checks.containsKey(result)) {
            return call;
        }
        MethodHandle refusing = MethodHandles.catchException(
                call, OutOfMemoryError.class, refusal.asType(methodType(result, OutOfMemoryError.class)));
        return MethodHandles.filterReturnValue(refusing, checks.get(result));
    }

    /** A want of memory must fail the query. It is no property of the value. */
    private MethodHandle unforgiving(MethodHandle call) {
        Class<?> result = call.type().returnType();
        return MethodHandles.filterReturnValue(
                MethodHandles.foldArguments(call, forgetRefusal),
                result == void.class
                        ? repeatRefusal
                        : MethodHandles.foldArguments(MethodHandles.identity(result), repeatRefusal));
    }

    private static void forgetRefusal() {
        LAST_REFUSAL.set(null);
    }

    private static void repeatRefusal() {
        if (LAST_REFUSAL.get() != null) {
            throw LAST_REFUSAL.get();
        }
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
            try {
                guard.check();
            } catch (TrinoException e) {
                throw fatal(e);
            }
        }
    }

    /** The planner would swallow a bare {@link TrinoException} from a constant, and evaluate it again at each pass. */
    private static RuntimeException fatal(TrinoException reason) {
        LAST_REFUSAL.set(
                SplitAllocation.CURRENT.isBound() ? reason : new RuntimeException(reason.getMessage(), reason));
        return LAST_REFUSAL.get();
    }

    /** One call asked for more than is free. That harms nobody else, since it got none of it. */
    private static Object refuse(HeapGuard guard, OutOfMemoryError error) {
        throw fatal(guard.refusal());
    }
}
