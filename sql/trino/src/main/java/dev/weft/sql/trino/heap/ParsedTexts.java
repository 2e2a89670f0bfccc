package dev.weft.sql.trino.heap;

import static io.airlift.units.DataSize.succinctBytes;
import static io.trino.spi.StandardErrorCode.EXCEEDED_FUNCTION_MEMORY_LIMIT;
import static java.lang.invoke.MethodType.methodType;

import dev.weft.cluster.base.Heap;
import io.airlift.slice.Slice;
import io.trino.metadata.ResolvedFunction;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Limits the text given to functions that parse it into a tree of small objects. The tree can be thirty times as large,
 * and is made in one call, during which nothing checks the heap. The patterns of dates and times have a much lower limit,
 * since hundreds of their trees are kept for good, in caches that cannot be emptied.
 */
final class ParsedTexts {
    private static final long BYTES_MAX = Heap.BYTES / 256;

    private static final Set<String> PARSERS = Set.of("json_parse", "split_to_map", "split_to_multimap");
    private static final Set<String> TREES = Set.of("json2016", "JoniRegExp", "Re2JRegExp", "LikePattern", "JsonPath");

    private static final int PATTERN_BYTES_MAX = 256;
    private static final Set<String> WITH_PATTERN =
            Set.of("format_datetime", "parse_datetime", "date_format", "date_parse");

    private final MethodHandle sizeOfValue;
    private final MethodHandle sizeOfPosition;
    private final MethodHandle limitText;
    private final MethodHandle limitPattern;

    ParsedTexts() throws ReflectiveOperationException {
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        sizeOfValue = lookup.findStatic(ParsedTexts.class, "size", methodType(long.class, Slice.class));
        sizeOfPosition = lookup.findStatic(ParsedTexts.class, "size", methodType(long.class, Block.class, int.class));
        limitText = lookup.findStatic(ParsedTexts.class, "limitText", methodType(void.class, long.class));
        limitPattern = lookup.findStatic(ParsedTexts.class, "limitPattern", methodType(void.class, long.class));
    }

    /** Adds the limit to a function if it is such a parser. A text is its first argument, and a pattern its last. */
    MethodHandle limited(ResolvedFunction function, MethodHandle call) {
        String name = function.name().functionName();
        List<Class<?>> parameters = call.type().parameterList();
        List<Integer> texts = IntStream.range(0, parameters.size())
                .filter(at -> parameters.get(at) == Slice.class || isBlockAndPosition(parameters, at))
                .boxed()
                .toList();
        if (texts.isEmpty()) {
            return call;
        }
        if (WITH_PATTERN.contains(name)) {
            return limited(call, texts.getLast(), limitPattern);
        }
        return PARSERS.contains(name)
                        || TREES.contains(function.signature().getReturnType().getBaseName())
                ? limited(call, texts.getFirst(), limitText)
                : call;
    }

    /** Trino passes an argument either as a value, or as a block and a position in it. */
    private static boolean isBlockAndPosition(List<Class<?>> parameters, int at) {
        return Block.class.isAssignableFrom(parameters.get(at))
                && at + 1 < parameters.size()
                && parameters.get(at + 1) == int.class;
    }

    private MethodHandle limited(MethodHandle call, int at, MethodHandle limit) {
        Class<?> parameter = call.type().parameterType(at);
        MethodHandle size = parameter == Slice.class
                ? sizeOfValue
                : sizeOfPosition.asType(methodType(long.class, parameter, int.class));
        return MethodHandles.foldArguments(call, at, MethodHandles.filterReturnValue(size, limit));
    }

    private static long size(Slice text) {
        return text == null ? 0 : text.length();
    }

    private static long size(Block texts, int position) {
        return texts.getRegionSizeInBytes(position, 1);
    }

    private static void limitPattern(long bytes) {
        if (bytes > PATTERN_BYTES_MAX) {
            throw new TrinoException(
                    EXCEEDED_FUNCTION_MEMORY_LIMIT,
                    "The pattern of a date or a time may have at most %d bytes".formatted(PATTERN_BYTES_MAX));
        }
    }

    private static void limitText(long bytes) {
        if (bytes > BYTES_MAX) {
            throw new TrinoException(
                    EXCEEDED_FUNCTION_MEMORY_LIMIT,
                    "A text of %s is over this node's memory limit for parsing, which is %s"
                            .formatted(succinctBytes(bytes), succinctBytes(BYTES_MAX)));
        }
    }
}
