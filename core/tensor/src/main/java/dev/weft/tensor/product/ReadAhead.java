package dev.weft.tensor.product;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.raw.Raw;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Brings memory into the cache before a kernel needs it. Java cannot prefetch, so this reads one int of each cache line. */
final class ReadAhead {
    static final boolean INTEL = isIntel();

    /**
     * Whether the next weights are read while sums are scaled. That gains a tenth on a Xeon, whose cores each get only 10 GB/s from
     * memory. Other makes have it off, since an earlier form lost as much on a Zen 5. Turn it on with {@code -Dweft.read-ahead=true}
     * if {@code weft bench kernels tile} then gains. No bit changes. See journal/reading-ahead.md.
     */
    static final boolean WEIGHTS = Boolean.parseBoolean(System.getProperty("weft.read-ahead", String.valueOf(INTEL)));

    /** So many places are read in turn. One alone leaves a quarter of the bandwidth unused. */
    static final int STREAMS = 4;

    private ReadAhead() {}

    private static boolean isIntel() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
            return lines.limit(5).anyMatch(line -> line.endsWith("GenuineIntel"));
        } catch (IOException _) {
            return false;
        }
    }

    /** Reads the first floats of each row. The processor does not foresee short rows that lie pages apart. */
    static void rows(Matrix tile, int floats) {
        var _ = loopRows(tile.data().address(), Raw.strideBytes(tile), tile.rows(), floats * Float.BYTES);
    }

    /** It returns what it has read, and is never inlined, or the JIT would drop the reads. */
    private static int loopRows(long first, long stride, int rows, int bytes) {
        int any = 0;
        for (int row = 0; row + STREAMS <= rows; row += STREAMS) {
            for (int at = 0; at < bytes; at += Matrix.ALIGNMENT) {
                for (int stream = 0; stream < STREAMS; stream++) {
                    any |= Raw.ALL.get(Raw.INT, (first + (row + stream) * stride + at) & Raw.ADDRESS_MASK);
                }
            }
        }
        return any;
    }
}
