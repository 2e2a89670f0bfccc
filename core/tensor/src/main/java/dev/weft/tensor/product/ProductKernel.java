package dev.weft.tensor.product;

import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Summation;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;

/** Adds one slab's terms to the sums of a tile of a product, with the whole tile in registers. */
interface ProductKernel {
    /**
     * All arguments are addresses or distances in bytes.
     *
     * @param from the tile's values so far
     * @param to where they go, last row first, so that a stride of 0 keeps only the first row
     * @param ahead memory that a kernel which reads ahead touches, in several streams and {@code aheadStep} further in each round
     * @param rounding the {@link Roundings}, for a kernel that rounds
     * @return rubbish, which keeps the JIT from dropping those reads
     */
    int run(
            long left,
            long right,
            long rightEnd,
            long from,
            long fromStride,
            long to,
            long toStride,
            long ahead,
            long aheadStep,
            long rounding);

    /** When a kernel rounds its sums. */
    enum Rounds {
        NEVER,
        /** The kernel rounds once, before it stores the sums. */
        AT_THE_END,
        /** The kernel rounds after each {@link Summation#SEGMENT}, of which the slab must hold a whole number. */
        EACH_SEGMENT
    }

    /** @param steps of the inner index in each round of the loop; the slab's depth must be a multiple of it */
    static ProductKernel of(int rows, int vectors, int steps, boolean readsAhead, Rounds rounds) {
        return KernelWriter.implement(
                ProductKernel.class,
                "ProductKernel" + rows + "x" + vectors + rounds,
                writer -> write(writer, new int[rows][vectors], steps, readsAhead, rounds));
    }

    /** Fills {@code sums} with the variables that hold the tile. */
    private static void write(KernelWriter writer, int[][] sums, int steps, boolean readsAhead, Rounds rounds) {
        CodeBuilder code = writer.code;
        int left = writer.address(code.parameterSlot(0));
        int right = writer.address(code.parameterSlot(1));
        int ahead = writer.address(code.parameterSlot(7));
        int rubbish = code.allocateLocal(TypeKind.INT);
        code.iconst_0().istore(rubbish);
        for (int row = 0; row < sums.length; row++) {
            int from = writer.rowAddress(code.parameterSlot(3), row, code.parameterSlot(4));
            sums[row] = writer.loadVectors(from, 0, sums[row].length);
        }
        Runnable someSteps = () -> {
            if (readsAhead) {
                int touched = writer.alignedAddress(ahead);
                for (int stream = 0; stream < CacheBlocking.STREAMS; stream++) {
                    for (int line = 0; line < CacheBlocking.LINES_PER_STREAM; line++) {
                        writer.pushInt(
                                touched, (long) stream * CacheBlocking.STREAM_BYTES + (long) line * Matrix.ALIGNMENT);
                        code.iload(rubbish).ixor().istore(rubbish);
                    }
                }
                code.lload(code.parameterSlot(8));
                writer.advance(ahead);
            }
            int factors = writer.alignedAddress(left);
            for (int step = 0; step < steps; step++) {
                writeStep(writer, sums, factors, right, step);
            }
            writer.advance(left, (long) steps * Float.BYTES);
            writer.advance(right, (long) steps * Packing.PANEL_ROW_BYTES);
        };
        int end = code.parameterSlot(2);
        if (rounds == Rounds.EACH_SEGMENT) {
            writer.repeatUntil(right, end, () -> {
                int segmentEnd = writer.address(right);
                writer.advance(segmentEnd, (long) Summation.SEGMENT * Packing.PANEL_ROW_BYTES);
                writer.repeatUntil(right, segmentEnd, someSteps);
                Roundings.write(writer, code.parameterSlot(9), sums);
            });
        } else {
            writer.repeatUntil(right, end, someSteps);
        }
        if (rounds == Rounds.AT_THE_END) {
            Roundings.write(writer, code.parameterSlot(9), sums);
        }
        for (int row = sums.length - 1; row >= 0; row--) {
            int to = writer.rowAddress(code.parameterSlot(5), row, code.parameterSlot(6));
            if (rounds != Rounds.NEVER) {
                writer.dropSignsOfZeros(sums[row]);
            }
            for (int vector = 0; vector < sums[row].length; vector++) {
                code.aload(sums[row][vector]);
                writer.store(to, vector * VECTOR_BYTES);
            }
        }
        code.iload(rubbish).ireturn();
    }

    /** sums[row][vector] += left[row] * right[vector] */
    private static void writeStep(KernelWriter writer, int[][] sums, int left, int right, long step) {
        // The JIT would do all the loads first, and the registers cannot hold them beside the sums.
        writer.keepLoadsInOrder();
        int[] columns = writer.loadVectors(right, step * Packing.PANEL_ROW_BYTES, sums[0].length);
        for (int row = 0; row < sums.length; row++) {
            if (row > 0) {
                writer.keepLoadsInOrder();
            }
            writer.pushBroadcast(left, row * Packing.LEFT_ROW_BYTES + step * Float.BYTES);
            int factor = writer.keep();
            for (int vector = 0; vector < columns.length; vector++) {
                writer.code.aload(factor).aload(columns[vector]).aload(sums[row][vector]);
                writer.fma();
                writer.code.astore(sums[row][vector]);
            }
        }
    }
}
