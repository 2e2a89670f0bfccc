package dev.weft.tensor;

import static dev.weft.tensor.Raw.VECTOR_BYTES;

import java.lang.classfile.CodeBuilder;

/** Continues the chains of a few rows by a few vectors of a product, which it holds in registers, through one slab. */
interface DenseKernel {
    /** All arguments are addresses or strides in bytes. The chains start from {@code from} and end in {@code to}. */
    void run(long left, long right, long rightEnd, long from, long fromStride, long to, long toStride);

    static DenseKernel of(int rows, int vectors) {
        return KernelWriter.implement(
                DenseKernel.class, "DenseKernel" + rows + "x" + vectors, writer -> write(writer, rows, vectors));
    }

    private static void write(KernelWriter writer, int rows, int vectors) {
        CodeBuilder code = writer.code;
        int left = code.parameterSlot(0);
        int right = code.parameterSlot(1);
        int[][] sums = new int[rows][vectors];
        for (int row = 0; row < rows; row++) {
            int from = writer.rowAddress(code.parameterSlot(3), row, code.parameterSlot(4));
            for (int vector = 0; vector < vectors; vector++) {
                writer.pushVector(from, vector * VECTOR_BYTES);
                sums[row][vector] = writer.keep();
            }
        }
        writer.doWhileBelow(right, code.parameterSlot(2), () -> {
            code.lload(left);
            int leftAt = writer.keepAddress();
            code.lload(right);
            int rightAt = writer.keepAddress();
            int[] columns = new int[vectors];
            for (int vector = 0; vector < vectors; vector++) {
                writer.pushVector(rightAt, vector * VECTOR_BYTES);
                columns[vector] = writer.keep();
            }
            for (int row = 0; row < rows; row++) {
                writer.pushBroadcast(leftAt, row * Packing.LEFT_ROW_BYTES);
                int factor = writer.keep();
                for (int vector = 0; vector < vectors; vector++) {
                    code.aload(factor).aload(columns[vector]).aload(sums[row][vector]);
                    writer.fma();
                    code.astore(sums[row][vector]);
                }
            }
            writer.advance(left, Float.BYTES);
            writer.advance(right, Packing.PANEL_ROW_BYTES);
        });
        for (int row = 0; row < rows; row++) {
            int to = writer.rowAddress(code.parameterSlot(5), row, code.parameterSlot(6));
            for (int vector = 0; vector < vectors; vector++) {
                code.aload(sums[row][vector]);
                writer.store(to, vector * VECTOR_BYTES);
            }
        }
        code.return_();
    }
}
