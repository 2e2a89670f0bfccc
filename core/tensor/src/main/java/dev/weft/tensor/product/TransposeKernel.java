package dev.weft.tensor.product;

import static dev.weft.tensor.raw.Raw.LANES;

import java.lang.classfile.CodeBuilder;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.stream.IntStream;

/**
 * Transposes a square of as many rows as a vector has lanes, in registers. Interleaving its upper and lower halves
 * log2(lanes) times leaves each of its columns in one vector.
 */
interface TransposeKernel {
    /** Lane numbers that pick from two vectors in turn. */
    MemorySegment ALTERNATING = Arena.global()
            .allocateFrom(
                    ValueLayout.JAVA_INT,
                    IntStream.range(0, 2 * LANES)
                            .map(i -> i / 2 + i % 2 * LANES)
                            .toArray());

    /** Writes +0 for magnitudes below {@code smallest}. The other arguments are addresses or distances in bytes. */
    void run(long from, long fromStride, long to, long toStride, float smallest);

    static TransposeKernel generate() {
        return KernelWriter.implement(TransposeKernel.class, "TransposeKernel", TransposeKernel::write);
    }

    private static void write(KernelWriter writer) {
        CodeBuilder code = writer.code;
        int[] picks = writer.loadInts(ALTERNATING.address(), 2);
        int[] rows = new int[LANES];
        for (int row = 0; row < LANES; row++) {
            rows[row] =
                    writer.loadVectors(writer.rowAddress(code.parameterSlot(0), row, code.parameterSlot(1)), 0, 1)[0];
        }
        for (int round = 1; round < LANES; round *= 2) {
            int[] before = rows.clone();
            for (int row = 0; row < LANES; row++) {
                writer.pushPicked(picks[row % 2], before[row / 2], before[(LANES + row) / 2]);
                rows[row] = writer.keep();
            }
        }
        for (int row = 0; row < LANES; row++) {
            int to = writer.rowAddress(code.parameterSlot(2), row, code.parameterSlot(3));
            writer.pushFlushed(rows[row], code.parameterSlot(4));
            writer.store(to, 0);
        }
        code.return_();
    }
}
