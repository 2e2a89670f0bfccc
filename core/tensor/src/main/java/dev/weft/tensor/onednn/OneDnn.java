package dev.weft.tensor.onednn;

import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.raw.Scratch;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import jdk.incubator.vector.IntVector;

/**
 * Multiplies bytes of 0 to 127 by bytes of -127 to 127, on the calling thread alone.
 *
 * <p>The left operand lies row by row. The right one lies in panels of {@link #PANEL} columns, each of which has its columns' first four
 * terms, then their next four, and so on. Depths and widths are one to four times {@link #PANEL}, and rows are taken in a few heights. So there
 * are at most 51 shapes, whose code takes half a megabyte each.
 */
public final class OneDnn {
    static final int PANEL = 64;
    static final int SIDE = 4 * PANEL;

    private static final int NARROW_PANEL = 8;
    private static final int[] HEIGHTS = {128, 96, 64, 32, 16, 8};
    private static final int[] HEIGHTS_AT_EDGES = {128, 32, 8};
    private static final Scratch COPY = new Scratch();

    private record Shape(int rows, int depth, int cols) {}

    private final Engine engine;
    private final Map<Shape, Primitive> primitives = new ConcurrentHashMap<>();

    /** With plain AVX2, only the library's convolutions can use an operand that was packed beforehand. */
    private final boolean convolves;

    private OneDnn(Engine engine) {
        this.engine = engine;
        this.convolves = isSlow(engine.product(PANEL, PANEL, PANEL).implementation());
    }

    /** Loads the library from the folder {@code onednn} beside this class's jar, and proves it. */
    public static OneDnn open() throws OneDnnException {
        if (!System.getProperty("os.name").equals("Linux")
                || !System.getProperty("os.arch").equals("amd64")) {
            throw new OneDnnException("oneDNN is included only for Linux on x86-64");
        }
        URI classes = URI.create(
                OneDnn.class.getProtectionDomain().getCodeSource().getLocation().toString());
        Path file = LibraryFiles.intactIn(Path.of(classes).resolveSibling("onednn"));
        OneDnn oneDnn = new OneDnn(new Engine(Library.load(file)));
        if (isSlow(oneDnn.implementation())) {
            throw new OneDnnException("oneDNN has no fast code for this processor");
        }
        Proof.require(oneDnn, Byte.MAX_VALUE);
        return oneDnn;
    }

    /** Makes and proves the products that scale their sums, if this processor has them. */
    public Optional<ScaledSums> scaledSums() {
        return convolves ? Optional.empty() : ScaledSums.proven(engine);
    }

    static boolean isSlow(String implementation) {
        return implementation.startsWith("ref");
    }

    private String implementation() {
        return primitive(HEIGHTS[0], SIDE, SIDE).implementation();
    }

    /** The library's name for the instructions that it uses, such as {@code avx2}. */
    public String instructions() {
        return implementation().replaceFirst(".*:", "");
    }

    /** Rearranges each panel of a right operand in place, as {@link #multiply} needs it. */
    public void prepare(long right, int depth, int cols) {
        long panelBytes = (long) PANEL * depth;
        for (long panel = right; convolves && panel < right + (long) cols * depth; panel += panelBytes) {
            long copy = COPY.take(panelBytes).address();
            Raw.copy(panel, copy, panelBytes);
            for (long col = 0; col < PANEL; col += NARROW_PANEL) {
                loopNarrowPanel(copy + col * Integer.BYTES, panel + col * depth, depth / Integer.BYTES);
            }
        }
    }

    private static void loopNarrowPanel(long from, long to, int words) {
        for (long word = 0; word < words; word++) {
            IntVector.fromMemorySegment(IntVector.SPECIES_256, Raw.ALL, from + word * PANEL * Integer.BYTES, Raw.ORDER)
                    .intoMemorySegment(Raw.ALL, to + word * NARROW_PANEL * Integer.BYTES, Raw.ORDER);
        }
    }

    /** Writes {@code rows} by {@code cols} ints. The rows are read and written up to a multiple of eight. */
    public void multiply(long left, long right, int rows, int depth, int cols, long sums) {
        int lowest = HEIGHTS[HEIGHTS.length - 1];
        long row = 0;
        for (int height : depth == SIDE && cols == SIDE ? HEIGHTS : HEIGHTS_AT_EDGES) {
            for (; row + height < rows + lowest; row += height) {
                primitive(height, depth, cols).run(left + row * depth, right, sums + row * cols * Integer.BYTES);
            }
        }
    }

    private Primitive primitive(int rows, int depth, int cols) {
        return primitives.computeIfAbsent(
                new Shape(rows, depth, cols),
                _ -> convolves ? engine.convolution(rows, depth, cols) : engine.product(rows, depth, cols));
    }
}
