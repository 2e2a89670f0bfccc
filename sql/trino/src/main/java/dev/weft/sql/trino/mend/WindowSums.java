package dev.weft.sql.trino.mend;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.RealType.REAL;

import dev.weft.sql.preempt.Checkpoint;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.operator.aggregation.BigintAverageAggregations;
import io.trino.operator.aggregation.BigintSumAggregation;
import io.trino.operator.aggregation.DoubleAverageAggregations;
import io.trino.operator.aggregation.DoubleSumAggregation;
import io.trino.operator.aggregation.ParametricAggregationImplementation;
import io.trino.operator.aggregation.RealAverageAggregation;
import io.trino.operator.aggregation.RealSumAggregation;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.WindowAccumulator;
import io.trino.spi.function.WindowIndex;
import io.trino.spi.type.Type;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The sums and averages of windows. Trino's subtract what leaves the frame from a rounded sum, which keeps the damage of
 * a large value for good, and its sum of bigints wraps round. Ours keep the sum exactly.
 */
public final class WindowSums {
    private static final Map<Class<?>, Class<? extends WindowAccumulator>> OURS = Map.of(
            DoubleSumAggregation.class, SumOfDoubles.class,
            DoubleAverageAggregations.class, AverageOfDoubles.class,
            RealSumAggregation.class, SumOfReals.class,
            RealAverageAggregation.class, AverageOfReals.class,
            BigintSumAggregation.class, SumOfBigints.class,
            BigintAverageAggregations.class, AverageOfBigints.class);

    private WindowSums() {}

    @Fault(
            is = "A moving `sum` or `avg` keeps the damage of an outlier, and one of bigints wraps round",
            cure = "`WindowSums` are exact",
            test = "windows")
    @Mend("operator/aggregation/ParametricAggregationImplementation.getWindowAccumulator")
    public static Optional<?> accumulator(MethodHandle original, ParametricAggregationImplementation aggregate)
            throws Throwable {
        Class<?> ours = OURS.get(aggregate.getDefinitionClass());
        return ours != null ? Optional.of(ours) : (Optional<?>) original.invoke(aggregate);
    }

    /** Trino makes an accumulator from its class alone, so there is a class for each aggregate. */
    private abstract static class Frame implements WindowAccumulator {
        private final Type input;
        private final Supplier<Frame> another;
        MovingSum sum = new MovingSum();
        long count;

        Frame(Type input, Supplier<Frame> another) {
            this.input = input;
            this.another = another;
        }

        /** Writes the result for a frame that has values. */
        abstract void write(BlockBuilder out);

        @Override
        public void addInput(WindowIndex rows, int first, int last) {
            change(rows, first, last, 1);
        }

        @Override
        public boolean removeInput(WindowIndex rows, int first, int last) {
            change(rows, first, last, -1);
            // Nothing takes an infinity or a NaN out again, so Trino must then add the frame up anew.
            return sum.isFinite();
        }

        private void change(WindowIndex rows, int first, int last, int sign) {
            for (int row = first; row <= last; row++) {
                Checkpoint.pass();
                if (rows.isNull(0, row)) {
                    continue;
                }
                count += sign;
                if (input == DOUBLE) {
                    sum.add(sign * rows.getDouble(0, row));
                } else if (input == REAL) {
                    sum.add(sign * (double) Float.intBitsToFloat((int) rows.getLong(0, row)));
                } else {
                    // Each half of a bigint is exactly a double.
                    long value = rows.getLong(0, row);
                    sum.add(sign * (double) (value & 0xFFFF_FFFF_0000_0000L));
                    sum.add(sign * (double) (value & 0xFFFF_FFFFL));
                }
            }
        }

        @Override
        public void output(BlockBuilder out) {
            if (count == 0) {
                out.appendNull();
            } else {
                write(out);
            }
        }

        @Override
        public WindowAccumulator copy() {
            Frame copy = another.get();
            copy.sum = sum.copy();
            copy.count = count;
            return copy;
        }

        @Override
        public long getEstimatedSize() {
            return Long.BYTES + sum.bytes();
        }
    }

    public static final class SumOfDoubles extends Frame {
        public SumOfDoubles() {
            super(DOUBLE, SumOfDoubles::new);
        }

        @Override
        void write(BlockBuilder out) {
            DOUBLE.writeDouble(out, sum.rounded());
        }
    }

    public static final class AverageOfDoubles extends Frame {
        public AverageOfDoubles() {
            super(DOUBLE, AverageOfDoubles::new);
        }

        @Override
        void write(BlockBuilder out) {
            DOUBLE.writeDouble(out, sum.rounded() / count);
        }
    }

    public static final class SumOfReals extends Frame {
        public SumOfReals() {
            super(REAL, SumOfReals::new);
        }

        @Override
        void write(BlockBuilder out) {
            REAL.writeFloat(out, (float) sum.rounded());
        }
    }

    public static final class AverageOfReals extends Frame {
        public AverageOfReals() {
            super(REAL, AverageOfReals::new);
        }

        @Override
        void write(BlockBuilder out) {
            REAL.writeFloat(out, (float) (sum.rounded() / count));
        }
    }

    public static final class SumOfBigints extends Frame {
        public SumOfBigints() {
            super(BIGINT, SumOfBigints::new);
        }

        @Override
        void write(BlockBuilder out) {
            try {
                BIGINT.writeLong(out, sum.whole());
            } catch (ArithmeticException e) {
                throw new TrinoException(
                        StandardErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                        "The sum of a window overflows a bigint; cast its values to decimal(38)",
                        e);
            }
        }
    }

    public static final class AverageOfBigints extends Frame {
        public AverageOfBigints() {
            super(BIGINT, AverageOfBigints::new);
        }

        @Override
        void write(BlockBuilder out) {
            DOUBLE.writeDouble(out, sum.rounded() / count);
        }
    }
}
