package dev.weft.sql.engine.heap;

import static java.lang.invoke.MethodType.methodType;

import com.google.inject.Inject;
import io.airlift.slice.Slice;
import io.trino.connector.CatalogServiceProvider;
import io.trino.metadata.FunctionManager;
import io.trino.metadata.GlobalFunctionCatalog;
import io.trino.metadata.LanguageFunctionProvider;
import io.trino.metadata.ResolvedFunction;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.block.SqlMap;
import io.trino.spi.function.FunctionProvider;
import io.trino.spi.function.InvocationConvention;
import io.trino.spi.function.ScalarFunctionImplementation;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Makes every function that returns a string, an array, a map or a matrix look at the heap now and then. Trino counts
 * nothing within a batch of rows, and lambdas let a single row grow without limit.
 */
public final class GuardedFunctions extends FunctionManager {
    /** The chance of a check is in proportion to the result's size, which needs no counter for each thread. */
    private static final int BYTES_PER_CHECK = 1 << 18;

    private final Map<Class<?>, MethodHandle> checks = new HashMap<>();
    private final ParsedTexts texts = new ParsedTexts();
    private final MethodHandle refusal;

    @Inject
    GuardedFunctions(
            CatalogServiceProvider<FunctionProvider> providers,
            GlobalFunctionCatalog catalog,
            LanguageFunctionProvider languageFunctions,
            HeapGuard guard)
            throws ReflectiveOperationException {
        super(providers, catalog, languageFunctions);
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        for (Class<?> type : List.of(Slice.class, Block.class, SqlMap.class)) {
            checks.put(
                    type,
                    lookup.findStatic(GuardedFunctions.class, "checked", methodType(type, HeapGuard.class, type))
                            .bindTo(guard));
        }
        refusal = lookup.findStatic(GuardedFunctions.class, "refuse", methodType(Object.class, OutOfMemoryError.class));
    }

    @Override
    public ScalarFunctionImplementation getScalarFunctionImplementation(
            ResolvedFunction function, InvocationConvention convention) {
        ScalarFunctionImplementation plain = super.getScalarFunctionImplementation(function, convention);
        return ScalarFunctionImplementation.builder()
                .methodHandle(guarded(texts.limited(function, plain.getMethodHandle())))
                .instanceFactory(plain.getInstanceFactory())
                .lambdaInterfaces(plain.getLambdaInterfaces())
                .build();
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
        return Appetite.CURRENT.isBound() ? reason : new RuntimeException(reason.getMessage(), reason);
    }

    /** One call asked for more than is free. That harms nobody else, since it got none of it. */
    private static Object refuse(OutOfMemoryError error) {
        throw fatal(HeapGuard.tooLarge());
    }
}
