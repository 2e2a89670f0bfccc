package dev.weft.tensor.product;

import static dev.weft.tensor.product.Packing.LEFT_ROW_BYTES;
import static dev.weft.tensor.product.Packing.PANEL;
import static dev.weft.tensor.product.Packing.PANEL_ROW_BYTES;
import static dev.weft.tensor.raw.Raw.LANES;
import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;
import static java.lang.constant.ConstantDescs.CD_Long;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;

import dev.weft.tensor.Matrix;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.MethodTypeDesc;

/**
 * Adds up to 64 terms to the sums of a few neighbouring panels, one row at a time, and takes only the terms whose left factor is not zero.
 * Each multiplication loads its own right factor, so those terms of the panels must fit in the first-level cache.
 */
interface ZeroSkippingKernel {
    MethodTypeDesc COUNT = MethodTypeDesc.of(CD_int, CD_long);

    /**
     * All arguments are addresses or distances in bytes.
     *
     * @param masks a long for each row, with a bit for each term to be taken; none may be 0
     * @param ahead the right factors of the next call, of which each row touches some, {@code aheadStep} further than the row before
     * @param rounding the {@link Roundings}, for a kernel that rounds
     * @return rubbish, which keeps the JIT from dropping the reads ahead
     */
    int run(
            long masks,
            long masksEnd,
            long left,
            long right,
            long panelStride,
            long sums,
            long sumsStride,
            long ahead,
            long aheadStep,
            long rounding);

    static ZeroSkippingKernel of(int panels, int linesAhead, boolean rounds) {
        return KernelWriter.implement(
                ZeroSkippingKernel.class,
                "ZeroSkippingKernel" + (rounds ? "Rounding" : ""),
                writer -> write(writer, panels, linesAhead, rounds));
    }

    private static void write(KernelWriter writer, int panels, int linesAhead, boolean rounds) {
        CodeBuilder code = writer.code;
        int masks = writer.address(code.parameterSlot(0));
        int left = writer.address(code.parameterSlot(2));
        int row = writer.address(code.parameterSlot(5));
        int ahead = writer.address(code.parameterSlot(7));
        int panelStride = code.parameterSlot(4);
        int[] right = new int[panels];
        for (int panel = 0; panel < panels; panel++) {
            right[panel] = writer.rowAddress(code.parameterSlot(3), panel, panelStride);
        }
        int rubbish = code.allocateLocal(TypeKind.INT);
        code.iconst_0().istore(rubbish);
        writer.repeatUntil(masks, code.parameterSlot(1), () -> {
            int[] sums = writer.loadVectors(row, 0, panels * PANEL / LANES);
            for (int panel = 0; panel < panels; panel++) {
                int touched = writer.alignedAddress(writer.rowAddress(ahead, panel, panelStride));
                for (int line = 0; line < linesAhead; line++) {
                    writer.pushInt(touched, (long) line * Matrix.ALIGNMENT);
                    code.iload(rubbish).ixor().istore(rubbish);
                }
            }
            writeTerms(writer, sums, masks, writer.alignedAddress(left), right);
            if (rounds) {
                Roundings.write(writer, code.parameterSlot(9), sums);
                writer.dropSignsOfZeros(sums);
            }
            for (int vector = 0; vector < sums.length; vector++) {
                code.aload(sums[vector]);
                writer.store(row, (long) vector * VECTOR_BYTES);
            }
            writer.advance(masks, Long.BYTES);
            writer.advance(left, LEFT_ROW_BYTES);
            writer.advanceByVariable(row, code.parameterSlot(6));
            writer.advanceByVariable(ahead, code.parameterSlot(8));
        });
        code.iload(rubbish).ireturn();
    }

    /** For each bit of the row's mask, lowest first: sums[vector] += left[bit] * right[bit][vector] */
    private static void writeTerms(KernelWriter writer, int[] sums, int masks, int left, int[] right) {
        CodeBuilder code = writer.code;
        int mask = code.allocateLocal(TypeKind.LONG);
        int term = code.allocateLocal(TypeKind.LONG);
        writer.pushLong(masks);
        code.lstore(mask);
        // A loop that the JIT can count, and knows to be short, needs no safepoint.
        int remaining = code.allocateLocal(TypeKind.INT);
        code.lload(mask).invokestatic(CD_Long, "bitCount", COUNT);
        code.iconst_1().isub().loadConstant(Long.SIZE - 1).iand().istore(remaining);
        Label top = code.newBoundLabel();
        code.lload(mask).invokestatic(CD_Long, "numberOfTrailingZeros", COUNT);
        code.loadConstant(0xff).iand().i2l().lstore(term);
        writer.pushBroadcast(writer.element(left, term, Float.BYTES), 0);
        int factor = writer.keep();
        int vectors = PANEL / LANES;
        for (int panel = 0; panel < right.length; panel++) {
            int[] columns = writer.loadVectors(writer.element(right[panel], term, PANEL_ROW_BYTES), 0, vectors);
            for (int vector = 0; vector < vectors; vector++) {
                code.aload(factor).aload(columns[vector]).aload(sums[panel * vectors + vector]);
                writer.fma();
                code.astore(sums[panel * vectors + vector]);
            }
        }
        code.lload(mask).lconst_1().lsub().lload(mask).land().lstore(mask);
        code.iinc(remaining, -1).iload(remaining).ifge(top);
    }
}
