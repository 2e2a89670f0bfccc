package dev.weft.tensor.onednn;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** The library's code for one shape of product. Any number of threads may run it. It lasts as long as the process. */
final class Primitive {
    // These are from dnnl_types.h.
    private static final int QUERY_NAME = 8;
    private static final int QUERY_SOURCE = 129;
    private static final int QUERY_WEIGHTS = 131;
    private static final int QUERY_TARGET = 133;
    private static final int QUERY_SCRATCH = 136;
    static final long ARGUMENT_SOURCE = 1;
    private static final long ARGUMENT_TARGET = 17;
    static final long ARGUMENT_WEIGHTS = 33;
    private static final long ARGUMENT_SCRATCH = 80;
    private static final long ARGUMENT_SCALES = 4096;
    private static final int PLAIN_ARGUMENTS = 4;
    private static final int STREAM_IN_ORDER = 1;
    private static final long ALLOCATE = -1;

    /** The handles that one thread needs for one run. There are as many as have ever run at once. */
    @SuppressWarnings("ArrayRecordComponent") // Calls are never compared.
    private record Call(long stream, long left, long right, long sums, long[] scales, long arguments) {}

    private final Library library;
    private final long engine;
    private final long primitive;
    private final long description;
    private final long[] scaleShapes;
    private final Deque<Call> idle = new ArrayDeque<>();

    /** @param scaleShapes those of the rows' and the columns' scales, or none */
    Primitive(Library library, long engine, long primitive, long[] scaleShapes) {
        this.scaleShapes = scaleShapes;
        this.library = library;
        this.engine = engine;
        this.primitive = primitive;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment answer = arena.allocate(JAVA_LONG);
            library.run("dnnl_primitive_get_primitive_desc", primitive, answer.address());
            description = answer.get(JAVA_LONG, 0);
        }
    }

    /** The name of the code, such as {@code brg_matmul:avx512_core_vnni}. */
    String implementation() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment answer = arena.allocate(JAVA_LONG);
            library.run("dnnl_primitive_desc_query", description, QUERY_NAME, 0, answer.address());
            return Library.text(answer.get(JAVA_LONG, 0));
        }
    }

    void run(long left, long right, long sums, long... scales) {
        Call call = borrow();
        for (int side = 0; side < scaleShapes.length; side++) {
            library.point(call.scales[side], scales[side]);
        }
        library.point(call.left, left);
        library.point(call.right, right);
        library.point(call.sums, sums);
        library.execute(primitive, call.stream, PLAIN_ARGUMENTS + scaleShapes.length, call.arguments);
        synchronized (this) {
            idle.push(call);
        }
    }

    private synchronized Call borrow() {
        return idle.isEmpty() ? newCall() : idle.pop();
    }

    private Call newCall() {
        long left = memory(QUERY_SOURCE, 0);
        long right = memory(QUERY_WEIGHTS, 0);
        long sums = memory(QUERY_TARGET, 0);
        long scratch = memory(QUERY_SCRATCH, ALLOCATE);
        long[] scales = Arrays.stream(scaleShapes)
                .map(shape -> library.create("dnnl_memory_create", shape, engine, 0))
                .toArray();
        long[] pairs = {
            ARGUMENT_SOURCE, left, ARGUMENT_WEIGHTS, right, ARGUMENT_TARGET, sums, ARGUMENT_SCRATCH, scratch, 0, 0, 0, 0
        };
        for (int side = 0; side < scales.length; side++) {
            pairs[2 * (PLAIN_ARGUMENTS + side)] = ARGUMENT_SCALES | (side == 0 ? ARGUMENT_SOURCE : ARGUMENT_WEIGHTS);
            pairs[2 * (PLAIN_ARGUMENTS + side) + 1] = scales[side];
        }
        long stream = library.create("dnnl_stream_create", engine, STREAM_IN_ORDER);
        return new Call(
                stream,
                left,
                right,
                sums,
                scales,
                Arena.global().allocateFrom(JAVA_LONG, pairs).address());
    }

    private long memory(int query, long data) {
        long shape = library.get("dnnl_primitive_desc_query_md", description, query, 0);
        return library.create("dnnl_memory_create", shape, engine, data);
    }
}
