package dev.weft.tensor.calibration;

import static dev.weft.tensor.Quantization.SEGMENT;
import static dev.weft.tensor.calibration.KernelCalibration.bytes;
import static dev.weft.tensor.calibration.KernelCalibration.filled;

import dev.weft.tensor.Formula;
import dev.weft.tensor.Formula.UnaryFunction;
import dev.weft.tensor.Grid;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import dev.weft.tensor.Values;
import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.onednn.ScaledSums;
import dev.weft.tensor.product.Packed;
import dev.weft.tensor.product.PartialSums;
import dev.weft.tensor.product.Products;
import dev.weft.tensor.product.RoundedRows;
import dev.weft.tensor.raw.Raw;
import dev.weft.tensor.wire.MatrixCodec;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/** Calls that exercise the kernels of 8-bit products. */
final class IntegerExercises {
    private static final Summation IN_ORDER = Summation.inOrder(Quantization.SIGNED);
    private static final Summation IN_ANY_ORDER = Summation.inAnyOrder(Quantization.SIGNED, Grid.of(SEGMENT));

    private IntegerExercises() {}

    static List<Runnable> all() {
        Matrix rows = filled(16, 150);
        Matrix square = filled(64, 64);
        MemorySegment buffer = bytes(Products.rightBytes(150, 64, Quantization.FULL));
        return List.of(
                () -> Products.packLeft(rows, false, false, Quantization.SIGNED, buffer),
                () -> Products.packRight(square, false, false, Quantization.FULL, buffer),
                () -> Products.packLeft(square, true, false, Quantization.SIGNED_DITHERED, buffer),
                () -> Products.packRight(rows, true, false, Quantization.FULL, buffer),
                product(Arena.ofAuto(), 8, 64, 128),
                streamedWeights(),
                partialSums(),
                scales(),
                codes(),
                rounding(rows, filled(1, 2 * SEGMENT)));
    }

    static Runnable product(Arena arena, int m, int k, int n) {
        Packed left = left(arena, m, k);
        Packed right = right(arena, k, n);
        Matrix c = Matrix.allocate(arena, m, n);
        return () -> Products.multiply(left, Span.of(m), right, Span.of(n), c, false, IN_ORDER, 0);
    }

    /** Only a large right operand is read ahead. Zeros need no packing, and a few of its columns are enough. */
    private static Runnable streamedWeights() {
        int n = 16 * SEGMENT;
        Packed left = left(Arena.ofAuto(), 8, SEGMENT);
        MemorySegment zeros = bytes(Products.rightBytes(SEGMENT, n, Quantization.FULL));
        Packed right = new Packed(zeros, n, SEGMENT, Packed.Side.RIGHT, Quantization.FULL, false);
        Matrix c = Matrix.zeros(8, 128);
        return () -> {
            Products.multiply(left, Span.of(8), right, Span.of(128), c, false, IN_ORDER, 0);
            Products.multiply(left, Span.of(8), right, Span.of(128), c, false, IN_ANY_ORDER, 0);
        };
    }

    private static Runnable scales() {
        Matrix scales = filled(1, SEGMENT);
        return () -> {
            for (int call = 0; call < 20; call++) {
                var _ = ScaledSums.takes(Raw.address(scales), SEGMENT);
            }
        };
    }

    /** The result has a tile of whole vectors, and a ragged one. */
    private static Runnable partialSums() {
        int n = SEGMENT + 11;
        Packed left = left(Arena.ofAuto(), 8, 64);
        Packed right = right(Arena.ofAuto(), 64, n);
        Matrix sums = Matrix.zeros(8, 2 * n);
        Matrix c = Matrix.zeros(8, n);
        Matrix wide = Matrix.zeros(8, 2 * n);
        return () -> {
            Products.multiplyPartial(left, Span.of(8), right, Span.of(n), sums, false, IN_ANY_ORDER, 0);
            Products.multiplyPartial(left, Span.of(8), right, Span.of(n), sums, true, IN_ANY_ORDER, 0);
            PartialSums.finish(sums, c);
            wide.clear();
            PartialSums.add(sums, wide);
            PartialSums.add(wide, sums);
            for (int cols : new int[] {8, 19}) {
                Matrix doubles = new Matrix(wide.data(), 60, 2 * cols, 2 * cols);
                PartialSums.add(doubles, doubles);
                PartialSums.finish(doubles, new Matrix(c.data(), 60, cols, cols));
            }
        };
    }

    /** Rows of several sizes, with and without zeros, in a whole segment and a ragged one. */
    private static Runnable codes() {
        int cols = SEGMENT + 75;
        Matrix floats = Matrix.zeros(6, cols);
        for (int at = 0; at < 6 * cols; at++) {
            int row = at / cols;
            floats.set(row, at % cols, at % 6 < row ? 0 : at * 37 % (127 >> row));
        }
        Matrix sums = Matrix.zeros(6, 2 * cols);
        Matrix decoded = Matrix.zeros(6, cols);
        MemorySegment message = bytes(MatrixCodec.maxBytes(6, 2 * cols));
        Packed left = left(Arena.ofAuto(), 6, 64);
        Packed right = right(Arena.ofAuto(), 64, cols);
        RoundedRows rounded =
                RoundedRows.in(bytes(RoundedRows.bytes(6, cols)), 6, cols, Quantization.SIGNED, () -> decoded);
        return () -> {
            rounded.round(floats);
            MatrixCodec.encode(rounded, MatrixCodec.Effort.TIGHT, message);
            MatrixCodec.decode(message, decoded);
            Products.multiplyPartial(left, Span.of(6), right, Span.of(cols), sums, false, IN_ANY_ORDER, 0);
            for (Values gate : Arrays.asList(null, rounded, floats)) {
                MatrixCodec.encodeSums(sums, gate, MatrixCodec.Effort.TIGHT, message);
                MatrixCodec.decodeSums(message, gate, sums);
                MatrixCodec.encodeSums(sums, gate, MatrixCodec.Effort.SPARSE, message);
                MatrixCodec.decodeSums(message, gate, sums);
            }
        };
    }

    private static Runnable rounding(Matrix... inputs) {
        Formula signed = new Formula.Unary(UnaryFunction.INT8_SIGNED, new Formula.Input(0));
        Elementwise formula = Elementwise.compile(
                new Formula.Unary(UnaryFunction.INT8_RECTIFIED, new Formula.Unary(UnaryFunction.RELU, signed)));
        return () -> {
            for (Matrix input : inputs) {
                formula.apply(new Matrix[] {input}, new double[0], input, 0, 0);
                int rows = input.rows();
                MemorySegment room = bytes(RoundedRows.bytes(rows, input.cols()));
                RoundedRows rounded = RoundedRows.in(room, rows, input.cols(), Quantization.UNSIGNED, () -> input);
                formula.apply(new Matrix[] {input}, new double[0], rounded, 0, 0);
                RoundedRows.in(room, rows, input.cols(), Quantization.SIGNED, () -> input)
                        .copyTo(input);
                rounded.copyTo(input);
            }
        };
    }

    private static Packed left(Arena arena, int m, int k) {
        MemorySegment into = bytes(arena, Products.leftBytes(m, k, Quantization.SIGNED));
        return Products.packLeft(filled(arena, m, k), false, false, Quantization.SIGNED, into);
    }

    private static Packed right(Arena arena, int k, int n) {
        MemorySegment into = bytes(arena, Products.rightBytes(k, n, Quantization.FULL));
        return Products.packRight(filled(arena, k, n), false, false, Quantization.FULL, into);
    }
}
