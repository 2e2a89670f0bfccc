package dev.weft.tensor.product;

import static dev.weft.tensor.raw.Raw.LANES;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;

import dev.weft.tensor.Matrix;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.foreign.Arena;

/** Computes a tile of the product of two small squares. They stay in the nearest cache, so nothing is packed. */
interface SquareKernel {
    int ROWS = LANES >= 16 ? 8 : 4;
    int VECTORS = 2;
    int COLS = VECTORS * LANES;
    int TERMS_A_ROUND = 2;
    /** One cache line more than a power of two, so that a column falls on different cache sets. */
    int ROW_BYTES = OrthogonalTiles.SIDE_MAX * Float.BYTES + Matrix.ALIGNMENT;

    long ZEROS = Arena.global().allocate(ROW_BYTES, Matrix.ALIGNMENT).address();

    /** Stores each sum times {@code scale}, or +0 if that is below {@code smallest}. The other arguments are addresses. */
    void run(long left, long right, long rightEnd, long to, float scale, float smallest);

    static SquareKernel of(boolean transposeLeft) {
        return KernelWriter.implement(
                SquareKernel.class,
                transposeLeft ? "SquareKernelTransposed" : "SquareKernel",
                writer -> write(writer, transposeLeft));
    }

    private static void write(KernelWriter writer, boolean transposeLeft) {
        long rowStep = transposeLeft ? Float.BYTES : ROW_BYTES;
        long termStep = transposeLeft ? ROW_BYTES : Float.BYTES;
        CodeBuilder code = writer.code;
        int left = writer.address(code.parameterSlot(0));
        int right = writer.address(code.parameterSlot(1));
        int zeros = code.allocateLocal(TypeKind.LONG);
        code.loadConstant(ZEROS).lstore(zeros);
        int[][] sums = new int[ROWS][];
        for (int row = 0; row < ROWS; row++) {
            sums[row] = writer.loadVectors(zeros, 0, VECTORS);
        }
        writer.repeatUntil(right, code.parameterSlot(2), () -> {
            int factors = writer.alignedAddress(left);
            for (long term = 0; term < TERMS_A_ROUND; term++) {
                writer.keepLoadsInOrder();
                int[] columns = writer.loadVectors(right, term * ROW_BYTES, VECTORS);
                for (int row = 0; row < ROWS; row++) {
                    writer.keepLoadsInOrder();
                    writer.pushBroadcast(factors, row * rowStep + term * termStep);
                    int factor = writer.keep();
                    for (int vector = 0; vector < VECTORS; vector++) {
                        code.aload(factor).aload(columns[vector]).aload(sums[row][vector]);
                        writer.fma();
                        code.astore(sums[row][vector]);
                    }
                }
            }
            writer.advance(left, TERMS_A_ROUND * termStep);
            writer.advance(right, (long) TERMS_A_ROUND * ROW_BYTES);
        });
        int to = writer.address(code.parameterSlot(3));
        for (int row = 0; row < ROWS; row++) {
            for (int vector = 0; vector < VECTORS; vector++) {
                writer.pushScaled(sums[row][vector], code.parameterSlot(4));
                writer.pushFlushed(writer.keep(), code.parameterSlot(5));
                writer.store(to, (long) row * ROW_BYTES + (long) vector * VECTOR_BYTES);
            }
        }
        code.return_();
    }
}
