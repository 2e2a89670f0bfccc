package dev.weft.sql.trino.heap;

import static io.trino.spi.StandardErrorCode.INVALID_FUNCTION_ARGUMENT;
import static java.lang.invoke.MethodType.methodType;

import io.airlift.slice.Slice;
import io.trino.metadata.ResolvedFunction;
import io.trino.spi.TrinoException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Limits the functions that search one text for another. In the worst case they compare every position of the one with
 * the whole of the other, in a single call that nothing can cancel.
 */
final class SearchedTexts {
    /** About a second's work, in the worst case. */
    private static final long COMPARISONS_MAX = 4_000_000_000L;

    private static final Set<String> SEARCHES =
            Set.of("strpos", "replace", "split", "split_part", "split_to_map", "split_to_multimap");

    private final MethodHandle limit;

    SearchedTexts() throws ReflectiveOperationException {
        limit = MethodHandles.lookup()
                .findStatic(SearchedTexts.class, "limit", methodType(void.class, Slice.class, Slice.class));
    }

    MethodHandle limited(ResolvedFunction function, MethodHandle call) {
        List<Class<?>> parameters = call.type().parameterList();
        int text = Collections.indexOfSubList(parameters, List.of(Slice.class, Slice.class));
        return text >= 0 && SEARCHES.contains(function.name().functionName())
                ? MethodHandles.foldArguments(call, text, limit)
                : call;
    }

    private static void limit(Slice text, Slice sought) {
        if (text != null
                && sought != null
                && (long) (text.length() - sought.length()) * sought.length() > COMPARISONS_MAX) {
            throw new TrinoException(
                    INVALID_FUNCTION_ARGUMENT,
                    "A text of %d bytes is too long to search for one of %d".formatted(text.length(), sought.length()));
        }
    }
}
