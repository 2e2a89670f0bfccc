package dev.weft.tensor.product;

import dev.weft.tensor.onednn.OneDnn;
import dev.weft.tensor.onednn.OneDnnException;
import dev.weft.tensor.onednn.ScaledSums;
import java.lang.System.Logger.Level;
import java.util.Optional;

/** Where this process gets the exact sums of integers: from oneDNN if that runs and proves itself, or else from the float32 kernel. */
public final class SegmentSums {
    /** Setting this property to false keeps the library out of the process. No bit changes, and 8-bit products take two to four times as long. */
    private static final String SWITCH = "weft.onednn";

    private static final Optional<OneDnn> LIBRARY = open();

    static final Optional<ScaledSums> SCALED = LIBRARY.flatMap(OneDnn::scaledSums);

    private SegmentSums() {}

    /** Returns {@code java}, or {@code onednn} and the instructions that it uses. */
    public static String source() {
        return LIBRARY.map(library -> "onednn " + library.instructions()).orElse("java");
    }

    /** Finishes the packing of a right block. */
    static void prepare(IntegerBlock right) {
        LIBRARY.ifPresent(library -> library.prepare(right.integers(), right.depth(), right.lines()));
    }

    /** Multiplies rows and panels of {@link IntegerBlock}s into {@code rows} by {@code cols} ints. It may write rows up to a multiple of eight. */
    static void compute(long left, long right, int rows, int depth, int cols, long sums) {
        if (LIBRARY.isPresent()) {
            LIBRARY.get().multiply(left, right, rows, depth, cols, sums);
        } else {
            FloatSegmentSums.compute(left, right, rows, depth, cols, sums);
        }
    }

    private static Optional<OneDnn> open() {
        if (System.getProperty(SWITCH, "true").equalsIgnoreCase("false")) {
            return Optional.empty();
        }
        try {
            return Optional.of(OneDnn.open());
        } catch (OneDnnException e) {
            System.getLogger(SegmentSums.class.getName())
                    .log(Level.WARNING, "8-bit products will be no faster than float32: " + e.getMessage());
            return Optional.empty();
        }
    }
}
