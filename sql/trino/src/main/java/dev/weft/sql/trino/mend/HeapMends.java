package dev.weft.sql.trino.mend;

import dev.weft.cluster.base.Heap;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.heap.FoldedConstants;
import dev.weft.sql.trino.heap.HeapGuard;
import io.airlift.slice.Slice;
import io.trino.Session;
import io.trino.execution.buffer.PageSerializer;
import io.trino.execution.buffer.PageSplitterUtil;
import io.trino.operator.OperatorContext;
import io.trino.operator.output.PagePartitioner;
import io.trino.spi.Page;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.metrics.Metrics;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Brings the large allocations of the engine's own operators before the {@link HeapGuard}. */
public final class HeapMends {
    /** The size of Trino's own pieces. */
    private static final long PIECE_BYTES = 2 << 20;

    private static final long BUCKETS_MAX = Heap.BYTES / 1024;

    private HeapMends() {}

    /**
     * Trino cuts a large page into pieces, and copies them all before it counts any. A value that the page's rows share is
     * copied for each piece, so a page that takes a megabyte can come to gigabytes.
     */
    @Fault(
            is = "A page whose rows share a long value fills the heap as it is sent on",
            cure = "`HeapMends` looks at the heap before each piece",
            test = "`WideValuesTest`")
    @Mend("execution/buffer/PageSplitterUtil.splitAndSerializePage")
    public static List<?> piecesOf(MethodHandle original, Page page, PageSerializer serializer) throws Throwable {
        if (page.getSizeInBytes() <= PIECE_BYTES) {
            return (List<?>) original.invoke(page, serializer);
        }
        List<Slice> copies = new ArrayList<>();
        for (Page piece : PageSplitterUtil.splitPage(page, PIECE_BYTES)) {
            copies.add(HeapGuard.ifThereIsRoom(() -> serializer.serialize(piece)));
        }
        return copies;
    }

    /**
     * An operator that fails while it sends its last pages never hands their buffers back. Their memory is booked to the task,
     * and would stay so after its end.
     */
    @Fault(
            is = "A task that fails while it sends its last pages keeps their memory booked for good",
            cure = "`HeapMends` gives it back",
            test = "`HeapMendsTest`")
    @Mend("operator/output/PagePartitioner.prepareForRelease")
    public static Metrics sendLastPages(MethodHandle original, PagePartitioner buffers, OperatorContext operator)
            throws Throwable {
        try {
            return (Metrics) original.invoke(buffers, operator);
        } catch (RuntimeException | Error failure) {
            try {
                buffers.close();
            } catch (RuntimeException _) {
                // Closing sends what is left, and gives the memory back whether or not that works.
            }
            throw failure;
        }
    }

    /** Trino computes every constant of a statement while it plans, and keeps them all, whatever their size. */
    @Fault(
            is = "A short statement's constants fill the heap while it is planned",
            cure = "`FoldedConstants` refuses them beyond an eighth of the heap",
            test = "`FullHeapTest`")
    @Mend("sql/ir/optimizer/rule/EvaluateCall.apply")
    public static Object countConstant(
            MethodHandle original, Object rule, Expression call, Session session, Object symbols, Object bindings)
            throws Throwable {
        var folded = (Optional<?>) original.invoke(rule, call, session, symbols, bindings);
        if (folded.orElse(null) instanceof Constant result) {
            FoldedConstants.note(session.getQueryId(), ((Call) call).arguments(), result);
        }
        return folded;
    }

    /** Next, each of these values becomes several objects, in loops that outrun the heap's alarm. */
    @Fault(
            is = "`numeric_histogram` with millions of buckets fills the heap",
            cure = "`HeapMends` refuses over a million for each GB",
            test = "`WideValuesTest`")
    @Mend("operator/aggregation/NumericHistogram.mergeSameBuckets")
    public static int countBuckets(MethodHandle original, double[] values, double[] weights, int count)
            throws Throwable {
        int different = (int) original.invoke(values, weights, count);
        if (different > BUCKETS_MAX) {
            throw new TrinoException(
                    StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT,
                    "A histogram of over %d buckets exceeds the memory limit of a node; ask for fewer"
                            .formatted(BUCKETS_MAX));
        }
        return different;
    }

    /** An operator that asks for one huge array fails with the JVM's error, which says neither what to do nor whose fault it is. */
    @Fault(
            is = "An operator that asks for one huge array fails with \"Java heap space\"",
            cure = "The query is called too large, or crowded out",
            test = "`WideValuesTest`")
    @Mend("operator/DriverContext.failed")
    public static void failed(MethodHandle original, Object driver, Throwable cause) throws Throwable {
        original.invoke(driver, HeapGuard.explained(cause));
    }
}
