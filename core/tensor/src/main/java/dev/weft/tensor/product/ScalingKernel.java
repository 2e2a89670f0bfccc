package dev.weft.tensor.product;

import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;

import dev.weft.tensor.Matrix;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.foreign.Arena;

/** Scales the integer sums of a segment, in a strip of {@link #STRIP_BYTES} of each row, and adds them to floats. The columns' scales stay in registers. */
interface ScalingKernel {
    int STRIP_BYTES = 4 * VECTOR_BYTES;

    /** A row of zeros, both as floats and as ints. */
    long ZEROS = Arena.global().allocate((long) IntegerBlock.COLS * Float.BYTES, Matrix.ALIGNMENT).address();

    /**
     * All arguments are addresses or distances in bytes.
     *
     * @param rounders for each row, a float that rounds a sum to the row's step when it is added and taken away again
     */
    int run(long sums, long sumsStride, long rowScales, long rowScalesEnd, long scales, long shifts, long from, long fromStride, long to, long toStride, long rounders, long ahead);

    static ScalingKernel of(boolean rounds) {
        return KernelWriter.implement(ScalingKernel.class, rounds ? "RoundingKernel" : "ScalingKernel", writer -> write(writer, rounds));
    }

    private static void write(KernelWriter writer, boolean rounds) {
        CodeBuilder code = writer.code;
        int vectors = STRIP_BYTES / VECTOR_BYTES;
        int sums = writer.address(code.parameterSlot(0));
        int rowScales = writer.address(code.parameterSlot(2));
        int[] scales = writer.loadVectors(writer.address(code.parameterSlot(4)), 0, vectors);
        int[] shifts = writer.loadIntVectors(writer.address(code.parameterSlot(5)), vectors);
        int from = writer.address(code.parameterSlot(6));
        int to = writer.address(code.parameterSlot(8));
        int rounders = writer.address(code.parameterSlot(10));
        int ahead = writer.address(code.parameterSlot(11));
        int rubbish = code.allocateLocal(TypeKind.INT);
        code.iconst_0().istore(rubbish);
        writer.repeatUntil(rowScales, code.parameterSlot(3), () -> {
            for (int at = 0; at < STRIP_BYTES / 2; at += Matrix.ALIGNMENT) {
                writer.pushInt(writer.alignedAddress(ahead), at);
                code.iload(rubbish).ixor().istore(rubbish);
            }
            writer.advance(ahead, STRIP_BYTES / 2);
            writer.pushBroadcast(writer.alignedAddress(rowScales), 0);
            int rowScale = writer.keep();
            int rounder = 0;
            if (rounds) {
                writer.pushBroadcast(writer.alignedAddress(rounders), 0);
                rounder = writer.keep();
            }
            int[] ints = writer.loadIntVectors(sums, vectors);
            int[] before = writer.loadVectors(from, 0, vectors);
            for (int vector = 0; vector < vectors; vector++) {
                writer.pushDifferenceAsFloats(ints[vector], shifts[vector]);
                writer.combine("mul", scales[vector]);
                code.aload(rowScale).aload(rounds ? rounder : before[vector]);
                writer.fma();
                if (rounds) {
                    writer.combine("sub", rounder);
                    writer.combine("add", before[vector]);
                }
                writer.store(to, (long) vector * VECTOR_BYTES);
            }
            writer.advanceByVariable(sums, code.parameterSlot(1));
            writer.advanceByVariable(from, code.parameterSlot(7));
            writer.advanceByVariable(to, code.parameterSlot(9));
            writer.advance(rowScales, Float.BYTES);
            writer.advance(rounders, Float.BYTES);
        });
        code.iload(rubbish).ireturn();
    }
}
