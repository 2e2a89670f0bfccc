package dev.weft.tensor.product;

import static dev.weft.tensor.raw.Raw.VECTOR_BYTES;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.product.IntegerBlocking.Segment;
import dev.weft.tensor.raw.Raw;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;

/** Scales the integer sums of a segment, in a strip of {@link #STRIP_BYTES} of each row, and adds them to floats. The columns' scales stay in registers. */
interface ScalingKernel {
    int STRIP_BYTES = 4 * VECTOR_BYTES;
    int STREAM_BYTES = IntegerBlocking.BLOCK_BYTES / ReadAhead.STREAMS;

    /** A tile of zeros, both as floats and as ints, whose rows all share one memory. */
    Matrix ZEROS = new Matrix(Matrix.zeros(1, IntegerBlock.COLS).data(), IntegerBlocking.ROWS, IntegerBlock.COLS, 0);

    /**
     * All arguments are addresses or distances in bytes.
     *
     * @param rounders for each row, a float that rounds a sum to the row's step when it is added and taken away again
     * @param ahead where the first of some streams is read, by a kernel that reads ahead. They move on by a step with each row
     * @return what was read there, or the JIT would drop those reads
     */
    int run(
            long sums,
            long sumsStride,
            long rowScales,
            long rowScalesEnd,
            long scales,
            long shifts,
            long from,
            long fromStride,
            long to,
            long toStride,
            long rounders,
            long ahead,
            long step);

    /** Adds a segment to the floats of a tile. Both matrices must have room for rows of whole panels. */
    default void add(Segment segment, Quantization left, Matrix from, Matrix to, long rounders) {
        long rowBytes = (long) IntegerBlock.padded(to.cols()) * Float.BYTES;
        long rowScales = segment.left().scale(segment.row());
        long shifts = left.isSigned()
                ? segment.right().shift(segment.col())
                : ZEROS.data().address();
        long ahead = segment.ahead();
        long step = Math.min(Matrix.ALIGNMENT, STREAM_BYTES / (rowBytes / STRIP_BYTES * to.rows()));
        for (long at = 0; at < rowBytes; at += STRIP_BYTES, ahead += step * to.rows()) {
            var _ = run(
                    segment.sums() + at,
                    rowBytes,
                    rowScales,
                    rowScales + (long) to.rows() * Float.BYTES,
                    segment.right().scale(segment.col()) + at,
                    shifts + at,
                    from.data().address() + at,
                    Raw.strideBytes(from),
                    to.data().address() + at,
                    Raw.strideBytes(to),
                    rounders,
                    ahead,
                    step);
        }
    }

    /** Two forms of one kernel. Reading ahead costs a third more where there is nothing to read. */
    record Pair(ScalingKernel plain, ScalingKernel reading) {
        static Pair of(boolean rounds) {
            return new Pair(ScalingKernel.of(rounds, false), ScalingKernel.of(rounds, true));
        }

        ScalingKernel of(Segment segment) {
            return segment.ahead() == 0 ? plain : reading;
        }
    }

    private static ScalingKernel of(boolean rounds, boolean readsAhead) {
        String name = (readsAhead ? "Reading" : "") + (rounds ? "RoundingKernel" : "ScalingKernel");
        return KernelWriter.implement(ScalingKernel.class, name, writer -> write(writer, rounds, readsAhead));
    }

    private static void write(KernelWriter writer, boolean rounds, boolean readsAhead) {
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
        int read = code.allocateLocal(TypeKind.INT);
        code.iconst_0().istore(read);
        writer.repeatUntil(rowScales, code.parameterSlot(3), () -> {
            writer.pushBroadcast(writer.alignedAddress(rowScales), 0);
            int rowScale = writer.keep();
            if (readsAhead) {
                int aligned = writer.alignedAddress(ahead);
                for (long stream = 0; stream < ReadAhead.STREAMS; stream++) {
                    writer.pushInt(aligned, stream * STREAM_BYTES);
                    code.iload(read).ior().istore(read);
                }
                writer.advanceByVariable(ahead, code.parameterSlot(12));
            }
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
        code.iload(read).ireturn();
    }
}
