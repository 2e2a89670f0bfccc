package dev.weft.tensor;

import static dev.weft.tensor.Raw.VECTOR_BYTES;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;

/** Continues the chains of a tile of a product through one slab, with the whole tile in registers. */
interface ProductKernel {
    /**
     * All arguments are addresses or distances in bytes.
     *
     * @param from the tile's values so far
     * @param to where they go, last row first, so that a stride of 0 keeps only the first row
     * @param ahead memory that a kernel which reads ahead touches, {@code aheadStep} further in each step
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
            long aheadStep);

    static ProductKernel of(int rows, int vectors, boolean readsAhead) {
        return KernelWriter.implement(
                ProductKernel.class,
                "ProductKernel" + rows + "x" + vectors,
                writer -> write(writer, new int[rows][vectors], readsAhead));
    }

    /** Fills {@code sums} with the variables that hold the tile. */
    private static void write(KernelWriter writer, int[][] sums, boolean readsAhead) {
        CodeBuilder code = writer.code;
        int left = code.parameterSlot(0);
        int right = code.parameterSlot(1);
        int ahead = code.parameterSlot(7);
        int rubbish = code.allocateLocal(TypeKind.INT);
        code.iconst_0().istore(rubbish);
        for (int row = 0; row < sums.length; row++) {
            int from = writer.rowAddress(code.parameterSlot(3), row, code.parameterSlot(4));
            sums[row] = writer.loadVectors(from, sums[row].length);
        }
        writer.doWhileBelow(right, code.parameterSlot(2), () -> {
            if (readsAhead) {
                writer.pushInt(writer.address(ahead));
                code.iload(rubbish).ixor().istore(rubbish);
                code.lload(ahead).lload(code.parameterSlot(8)).ladd().lstore(ahead);
            }
            writeStep(writer, sums, writer.address(left), writer.address(right));
            writer.advance(left, Float.BYTES);
            writer.advance(right, Packing.PANEL_ROW_BYTES);
        });
        for (int row = sums.length - 1; row >= 0; row--) {
            int to = writer.rowAddress(code.parameterSlot(5), row, code.parameterSlot(6));
            for (int vector = 0; vector < sums[row].length; vector++) {
                code.aload(sums[row][vector]);
                writer.store(to, vector * VECTOR_BYTES);
            }
        }
        code.iload(rubbish).ireturn();
    }

    /** sums[row][vector] += left[row] * right[vector] */
    private static void writeStep(KernelWriter writer, int[][] sums, int left, int right) {
        int[] columns = writer.loadVectors(right, sums[0].length);
        for (int row = 0; row < sums.length; row++) {
            if (row > 0 && Raw.LANES < 16) {
                // The JIT would load all the factors first, and 16 registers cannot hold them beside the sums.
                writer.keepLoadsInOrder();
            }
            writer.pushBroadcast(left, row * Packing.LEFT_ROW_BYTES);
            int factor = writer.keep();
            for (int vector = 0; vector < columns.length; vector++) {
                writer.code.aload(factor).aload(columns[vector]).aload(sums[row][vector]);
                writer.fma();
                writer.code.astore(sums[row][vector]);
            }
        }
    }
}
