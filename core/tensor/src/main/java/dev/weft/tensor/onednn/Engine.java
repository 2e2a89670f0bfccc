package dev.weft.tensor.onednn;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.util.stream.IntStream;

/** Makes primitives that multiply rows of unsigned bytes by panels of signed ones, into rows of ints. */
final class Engine {
    // These are from dnnl_types.h.
    private static final int PROCESSOR = 1;
    private static final int FLOAT = 3;
    private static final int INT = 4;
    private static final int SIGNED_BYTE = 5;
    private static final int UNSIGNED_BYTE = 6;
    private static final int CALLERS_SCRATCH = 1;
    private static final int INFERENCE = 96;
    private static final int DIRECT_CONVOLUTION = 1;
    private static final int FOR_EACH_COLUMN = 2;
    private static final int FOR_EACH_GROUP = 3;
    private static final int LAYOUTS_MAX = 1000;

    private final Library library;
    private final long engine;
    private final long attributes;
    private final int rowByRow;
    private final int channelsLast;
    private final int panelsOf64;
    private final int panelsOf8;

    Engine(Library library) {
        this.library = library;
        // Each shape is made only once, so the library's own cache would be of no use.
        library.run("dnnl_set_primitive_cache_capacity", 0);
        engine = library.create("dnnl_engine_create", PROCESSOR, 0);
        attributes = newAttributes();
        rowByRow = layout("ab");
        channelsLast = layout("acb");
        panelsOf64 = layout("BA16a64b4a");
        panelsOf8 = layout("ABc2b8a4b");
    }

    /** The right operand has panels of 64 columns. */
    Primitive product(int rows, int depth, int cols) {
        long left = shape(UNSIGNED_BYTE, rowByRow, rows, depth);
        long right = shape(SIGNED_BYTE, panelsOf64, depth, cols);
        long sums = shape(INT, rowByRow, rows, cols);
        long description =
                library.create("dnnl_matmul_primitive_desc_create", engine, left, right, 0, sums, attributes);
        return primitive(description, new long[0], left, right, sums);
    }

    /** A product whose sums are multiplied by a scale for each row and one for each column, and stored as floats or added to them. */
    Primitive scaledProduct(int rows, int depth, int cols, int stride, boolean adds) {
        long scaling = newAttributes();
        try (Arena arena = Arena.ofConfined()) {
            // The fast code takes a row's scale only as that of a group of its terms.
            long group = arena.allocateFrom(JAVA_LONG, 1, depth).address();
            library.run(
                    "dnnl_primitive_attr_set_scales",
                    scaling,
                    Primitive.ARGUMENT_SOURCE,
                    FOR_EACH_GROUP,
                    2,
                    group,
                    FLOAT);
            library.run(
                    "dnnl_primitive_attr_set_scales",
                    scaling,
                    Primitive.ARGUMENT_WEIGHTS,
                    FOR_EACH_COLUMN,
                    0,
                    0,
                    FLOAT);
        }
        if (adds) {
            long postOps = library.create("dnnl_post_ops_create");
            library.appendSum(postOps);
            library.run("dnnl_primitive_attr_set_post_ops", scaling, postOps);
        }
        long left = shape(UNSIGNED_BYTE, rowByRow, rows, depth);
        long right = shape(SIGNED_BYTE, panelsOf64, depth, cols);
        long sums = stridedFloats(rows, cols, stride);
        long description = library.create("dnnl_matmul_primitive_desc_create", engine, left, right, 0, sums, scaling);
        long[] scales = {shape(FLOAT, rowByRow, 1, rows), shape(FLOAT, rowByRow, 1, cols)};
        return primitive(description, scales, left, right, sums);
    }

    private long newAttributes() {
        long made = library.create("dnnl_primitive_attr_create");
        // With scratch memory of its own, a primitive could run only on the thread that made it.
        library.run("dnnl_primitive_attr_set_scratchpad_mode", made, CALLERS_SCRATCH);
        return made;
    }

    /** Makes the same product as a convolution with a window of one. The right operand has panels of 8 columns. */
    Primitive convolution(int rows, int depth, int cols) {
        long left = shape(UNSIGNED_BYTE, channelsLast, 1, depth, rows);
        long right = shape(SIGNED_BYTE, panelsOf8, cols, depth, 1);
        long sums = shape(INT, channelsLast, 1, cols, rows);
        try (Arena arena = Arena.ofConfined()) {
            long stride = arena.allocateFrom(JAVA_LONG, 1).address();
            long none = arena.allocateFrom(JAVA_LONG, 0).address();
            long[] arguments = {
                engine, INFERENCE, DIRECT_CONVOLUTION, left, right, 0, sums, stride, none, none, none, attributes
            };
            return primitive(
                    library.create("dnnl_convolution_forward_primitive_desc_create", arguments),
                    new long[0],
                    left,
                    right,
                    sums);
        }
    }

    private Primitive primitive(long description, long[] scales, long... shapes) {
        long primitive = library.create("dnnl_primitive_create", description);
        library.run("dnnl_primitive_desc_destroy", description);
        for (long shape : shapes) {
            library.run("dnnl_memory_desc_destroy", shape);
        }
        return new Primitive(library, engine, primitive, scales);
    }

    private long shape(int type, int layout, long... sides) {
        try (Arena arena = Arena.ofConfined()) {
            long lengths = arena.allocateFrom(JAVA_LONG, sides).address();
            return library.create("dnnl_memory_desc_create_with_tag", sides.length, lengths, type, layout);
        }
    }

    private long stridedFloats(int rows, int cols, int stride) {
        try (Arena arena = Arena.ofConfined()) {
            long lengths = arena.allocateFrom(JAVA_LONG, rows, cols).address();
            long strides = arena.allocateFrom(JAVA_LONG, stride, 1).address();
            return library.create("dnnl_memory_desc_create_with_strides", 2, lengths, FLOAT, strides);
        }
    }

    /** Layouts are found by name, because the header does not fix their numbers. */
    private int layout(String name) {
        return IntStream.range(0, LAYOUTS_MAX)
                .filter(tag ->
                        Library.text(library.get("dnnl_fmt_tag2str", tag)).equals(name))
                .findFirst()
                .orElseThrow(() -> new OneDnnException("oneDNN has no layout " + name));
    }
}
