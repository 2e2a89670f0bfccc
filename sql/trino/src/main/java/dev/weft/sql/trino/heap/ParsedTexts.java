package dev.weft.sql.trino.heap;

import static io.airlift.units.DataSize.succinctBytes;
import static io.trino.spi.StandardErrorCode.EXCEEDED_FUNCTION_MEMORY_LIMIT;
import static java.lang.invoke.MethodType.methodType;

import dev.weft.cluster.base.Heap;
import io.airlift.slice.Slice;
import io.trino.metadata.ResolvedFunction;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.type.Type;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Set;

/**
 * Limits the text given to functions that parse it into a tree of small objects. The tree can be thirty times as large,
 * and is made in one call, during which nothing checks the heap.
 */
final class ParsedTexts {
    private static final long BYTES_MAX = Heap.BYTES / 256;

    private static final Set<String> PARSERS = Set.of("json_parse", "split_to_map", "split_to_multimap");
    private static final Set<String> TREES = Set.of("json2016", "JoniRegExp", "Re2JRegExp", "LikePattern", "JsonPath");

    private final MethodHandle ofValue;
    private final MethodHandle ofPosition;

    ParsedTexts() throws ReflectiveOperationException {
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        ofValue = lookup.findStatic(ParsedTexts.class, "limit", methodType(void.class, Slice.class));
        ofPosition = lookup.findStatic(ParsedTexts.class, "limit", methodType(void.class, Block.class, int.class));
    }

    /**
     * Adds the limit to a function if it is such a parser. The text is the first argument, which Trino passes either as
     * a value, or as a block and a position in it.
     */
    MethodHandle limited(ResolvedFunction function, MethodHandle call) {
        Type result = function.signature().getReturnType();
        if (!PARSERS.contains(function.name().functionName()) && !TREES.contains(result.getBaseName())) {
            return call;
        }
        List<Class<?>> parameters = call.type().parameterList();
        for (int at = 0; at < parameters.size(); at++) {
            if (parameters.get(at) == Slice.class) {
                return MethodHandles.foldArguments(call, at, ofValue);
            }
            if (Block.class.isAssignableFrom(parameters.get(at)) && parameters.indexOf(int.class) == at + 1) {
                return MethodHandles.foldArguments(
                        call, at, ofPosition.asType(methodType(void.class, parameters.get(at), int.class)));
            }
        }
        return call;
    }

    private static void limit(Slice text) {
        limit(text == null ? 0 : text.length());
    }

    private static void limit(Block texts, int position) {
        limit(texts.getRegionSizeInBytes(position, 1));
    }

    private static void limit(long bytes) {
        if (bytes > BYTES_MAX) {
            throw new TrinoException(
                    EXCEEDED_FUNCTION_MEMORY_LIMIT,
                    "A text of %s is over this node's memory limit for parsing, which is %s"
                            .formatted(succinctBytes(bytes), succinctBytes(BYTES_MAX)));
        }
    }
}
