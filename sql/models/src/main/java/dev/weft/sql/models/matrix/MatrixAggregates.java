package dev.weft.sql.models.matrix;

import static dev.weft.sql.models.matrix.MatrixType.MATRIX;
import static dev.weft.sql.models.matrix.MatrixType.NAME;
import static dev.weft.sql.models.matrix.MatrixValues.cols;
import static dev.weft.sql.models.matrix.MatrixValues.rows;
import static dev.weft.sql.models.matrix.MatrixValues.shape;

import dev.weft.tensor.Formula.BinaryFunction;
import io.airlift.slice.Slice;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.AccumulatorState;
import io.trino.spi.function.AggregationFunction;
import io.trino.spi.function.AggregationState;
import io.trino.spi.function.CombineFunction;
import io.trino.spi.function.InputFunction;
import io.trino.spi.function.OutputFunction;
import io.trino.spi.function.SqlType;

/** Element-wise aggregates of matrices of one shape. Trino picks the order, so a sum's last bits can vary. */
public final class MatrixAggregates {
    private MatrixAggregates() {}

    public interface State extends AccumulatorState {
        Slice getValue();

        void setValue(Slice value);
    }

    @AggregationFunction("sum")
    public static final class Sum {
        private Sum() {}

        @InputFunction
        public static void input(@AggregationState State state, @SqlType(NAME) Slice value) {
            include(BinaryFunction.ADD, state, value);
        }

        @CombineFunction
        public static void combine(@AggregationState State state, @AggregationState State other) {
            include(BinaryFunction.ADD, state, other.getValue());
        }

        @OutputFunction(NAME)
        public static void output(@AggregationState State state, BlockBuilder out) {
            write(state, out);
        }
    }

    @AggregationFunction("max")
    public static final class Max {
        private Max() {}

        @InputFunction
        public static void input(@AggregationState State state, @SqlType(NAME) Slice value) {
            include(BinaryFunction.MAX, state, value);
        }

        @CombineFunction
        public static void combine(@AggregationState State state, @AggregationState State other) {
            include(BinaryFunction.MAX, state, other.getValue());
        }

        @OutputFunction(NAME)
        public static void output(@AggregationState State state, BlockBuilder out) {
            write(state, out);
        }
    }

    private static void include(BinaryFunction function, State state, Slice value) {
        if (value == null) {
            return;
        }
        Slice before = state.getValue();
        if (before == null) {
            // The value is a view that would keep its whole page alive.
            state.setValue(value.copy());
        } else if (rows(before) == rows(value) && cols(before) == cols(value)) {
            state.setValue(Elements.combine(function, before, value));
        } else {
            throw MatrixValues.invalid("Cannot aggregate matrices of %s and %s", shape(before), shape(value));
        }
    }

    private static void write(State state, BlockBuilder out) {
        if (state.getValue() == null) {
            out.appendNull();
        } else {
            MATRIX.writeSlice(out, state.getValue());
        }
    }
}
