package dev.weft.planner.task;

import dev.weft.language.KeyedUpdate;
import dev.weft.language.Operator;
import dev.weft.language.Slot;
import dev.weft.planner.frame.ValueProperties;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Span;
import dev.weft.tensor.Summation;
import java.util.List;
import java.util.Optional;

/** What a task does with the views that it reads and writes. */
public sealed interface Work {
    /** Whether the written view already holds partial sums, which it adds to. */
    default boolean continues() {
        return false;
    }

    /**
     * Reorders an operand for the product kernel.
     *
     * @param reversed whether its inner index is turned round, for a descending chain
     */
    record Pack(boolean left, boolean transpose, boolean reversed, Quantization quantization) implements Work {}

    /**
     * Its left operand is packed, or is a view that is {@linkplain View#isRounded rounded}.
     *
     * @param terms the part of the inner index that it adds up
     * @param finish what becomes of the sums, unless they are what it writes
     */
    record Multiply(Span terms, Summation summation, boolean continues, Optional<Finish> finish) implements Work {}

    /**
     * A formula that takes a product's sums while they are in the cache. The task reads its inputs after the two operands.
     *
     * @param input the one that stands for the sums
     * @param continues whether that input is read too, for the sums of earlier terms
     */
    record Finish(Operator.Apply apply, int input, boolean continues) {}

    /** A product that packs its own operands, bit by bit, and keeps nothing. */
    record MultiplyUnpacked(Operator.Product product, Span terms, boolean continues) implements Work {}

    /** A product whose left operand was fetched without its zeros. It has the bits of the dense product. */
    record MultiplySparse(Operator.Product product, Span terms, double density, boolean continues) implements Work {}

    /** Adds the partial sums that it reads to those that it writes. */
    record AddSums() implements Work {
        @Override
        public boolean continues() {
            return true;
        }
    }

    /** Rounds partial sums that are complete to float32. */
    record FinishSums() implements Work {}

    record Compute(Operator.Apply apply) implements Work {}

    record Aggregate(Operator.Reduce reduce, boolean continues) implements Work {}

    record Transpose() implements Work {}

    /** Its view starts at a corner of one of the squares, and holds each of them whole. */
    record Orthogonalize(int side, boolean integers) implements Work {}

    /** Column c of the whole result is column c + offset of the whole operand, or zeros where it reads no such column. */
    record ShiftColumns(int offset) implements Work {}

    record Copy() implements Work {}

    /**
     * Only orders other tasks. It keeps the next task that writes its view from starting before the view that it reads
     * is made.
     */
    record Await() implements Work {}

    /**
     * @param firstColumn of the part, that the view's column 0 stands for
     * @param density the share of the elements that it holds. Below 1 it holds only those that are not zero, and only a {@link
     *     MultiplySparse} can read them
     */
    record Fetch(Operator.BatchPart part, int firstColumn, double density) implements Work {
        public boolean sparse() {
            return density < 1;
        }
    }

    /**
     * Reads the keys of its view's rows, and asks their owners for their vectors. It touches nothing, and is done only when
     * all have answered.
     */
    record RequestVectors(Operator.Lookup lookup) implements Work {}

    /** Fills its view from the answers to the {@link RequestVectors} before it. */
    record LookUp(Operator.Lookup lookup) implements Work {}

    /** Sums the rows that it reads by their keys, and sends the sums to the keys' owners. */
    record Scatter(KeyedUpdate update, int operand) implements Work {}

    /**
     * Sends one copy, which the nodes of the route pass on among themselves. A second view that is read is a gate: the
     * elements that it closes are not sent.
     *
     * @param form what is expected of the elements, which says how many bytes they take
     */
    record Send(int transfer, List<Integer> route, ValueProperties.Form form) implements Work {}

    /** @param continues whether it adds partial sums to those that it writes. It then reads the same gate as their sender, if any */
    record Receive(int transfer, List<Integer> route, boolean continues) implements Work {}

    /** Takes over a tile that an earlier frame exported. */
    record Import(Slot slot) implements Work {}

    record Export(Slot slot) implements Work {}

    /** Offers a tile of the iteration's version to be saved. */
    record Keep(Slot slot) implements Work {}

    record ReportLoss() implements Work {}

    /** Hands over some whole rows of a forward pass's result. */
    record Predict() implements Work {}
}
