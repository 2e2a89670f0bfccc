package dev.weft.sql.trino.heap;

import static io.trino.spi.StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.MapMaker;
import dev.weft.cluster.base.Heap;
import io.airlift.slice.Slice;
import io.trino.spi.QueryId;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.block.SqlMap;
import io.trino.spi.block.SqlRow;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Counts the constants that the planning of one statement has computed. Its plan holds them, where no account sees them, and a
 * few bytes of text can stand for megabytes. Just below the point at which the {@link HeapGuard} acts, they would keep the node collecting.
 */
public final class FoldedConstants {
    private static final long BYTES_MAX = Heap.BYTES / 8;

    /** A statement's text has no room for so many smaller ones that they would matter. */
    private static final int COUNTED_BYTES_MIN = 1 << 10;

    private static final LoadingCache<QueryId, FoldedConstants> BY_QUERY =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(FoldedConstants::new));

    private final Set<Expression> counted =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());
    private long bytes;

    private FoldedConstants() {}

    /** Notes that a constant has taken the place of a call with these arguments. It throws if the query's other constants are too large. */
    public static void note(QueryId query, List<Expression> arguments, Constant result) {
        if (bytesOf(result) > 0 || arguments.stream().anyMatch(argument -> bytesOf(argument) > 0)) {
            BY_QUERY.getUnchecked(query).replace(arguments, result);
        }
    }

    private synchronized void replace(List<Expression> arguments, Constant result) {
        arguments.forEach(argument -> bytes -= counted.remove(argument) ? bytesOf(argument) : 0);
        if (bytes > BYTES_MAX) {
            throw new TrinoException(
                    EXCEEDED_LOCAL_MEMORY_LIMIT,
                    "The statement's constants exceed the memory limit of %d MB; put large values in a table"
                            .formatted(BYTES_MAX >> 20));
        }
        counted.add(result);
        bytes += bytesOf(result);
    }

    private static long bytesOf(Expression expression) {
        long size = switch (expression instanceof Constant constant ? constant.value() : null) {
            case Slice text -> text.length();
            case Block array -> array.getSizeInBytes();
            case SqlMap map -> map.getSizeInBytes();
            case SqlRow row -> row.getSizeInBytes();
            case null, default -> 0;
        };
        return size < COUNTED_BYTES_MIN ? 0 : size;
    }
}
