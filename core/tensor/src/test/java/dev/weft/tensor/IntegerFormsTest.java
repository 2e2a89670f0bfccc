package dev.weft.tensor;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tensor.product.PartialSums;
import dev.weft.tensor.product.RoundedRows;
import dev.weft.tensor.wire.MatrixCodec;
import dev.weft.tensor.wire.MatrixCodec.Effort;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class IntegerFormsTest {
    private static final double[] ODDITIES = {Double.NaN, Double.NEGATIVE_INFINITY, 0x1p-149, 0x1p127, 0.1, 0x1p30 + 1};

    private final Random random = new Random(39);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7, 255, 256, 257, 1000, 9000})
    void floatsKeepTheirBits(int cols) {
        for (int trial = 0; trial < 60; trial++) {
            int rows = random.nextInt(2 + 12_000 / (cols + 20));
            Matrix values = floats(rows, cols, anyKind(rows * cols));
            Matrix gate = trial % 3 == 0 ? anyGate(rows, cols) : null;
            MemorySegment message = roomFor(values);
            long length =
                    MatrixCodec.encode(values, gate, List.of(Effort.values()).get(trial / 3 % 4), message);
            Matrix decoded = floats(rows, cols, () -> 5);
            MatrixCodec.decode(message.asSlice(0, length), decoded);

            for (int i = 0; gate != null && i < rows * cols; i++) {
                if (gate.get(i / cols, i % cols) <= 0) {
                    values.set(i / cols, i % cols, 0);
                }
            }
            assertThat(decoded.data().mismatch(values.data()))
                    .as("trial %d", trial)
                    .isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7, 255, 256, 257, 1000, 9000})
    void sumsArriveAndAddExactly(int cols) {
        for (int trial = 0; trial < 60; trial++) {
            int rows = random.nextInt(2 + 12_000 / (cols + 20));
            double[] sent = DoubleStream.generate(anyKind(rows * cols))
                    .limit((long) rows * cols)
                    .toArray();
            double held = Math.scalb(3.0, trial % 2 == 0 ? 0 : -20);
            Matrix sums = sums(rows, cols, sent);
            Matrix gate = trial % 3 == 0 ? anyGate(rows, cols) : null;
            MemorySegment message = roomFor(sums);
            long length = MatrixCodec.encodeSums(sums, trial % 2 == 0 ? gate : rounded(gate), Effort.TIGHT, message);
            Matrix decoded = sums(rows, cols, () -> held);
            MatrixCodec.decodeSums(message.asSlice(0, length), trial % 4 < 2 ? gate : rounded(gate), decoded);

            double[] expected = new double[sent.length];
            Arrays.setAll(expected, i -> held + (gate == null || gate.get(i / cols, i % cols) > 0 ? sent[i] : 0));
            assertThat(valuesOf(decoded)).as("trial %d", trial).isEqualTo(expected);

            length = MatrixCodec.encodeSums(sums, gate, Effort.SPARSE, message);
            Matrix plain = sums(rows, cols, () -> held);
            MatrixCodec.decodeSums(message.asSlice(0, length), gate, plain);
            double[] arrived = valuesOf(plain);
            // A sum whose gate is closed may have been sent.
            Arrays.setAll(expected, i -> Double.compare(arrived[i], expected[i]) == 0 ? expected[i] : held + sent[i]);
            assertThat(arrived).as("plain, in trial %d", trial).isEqualTo(expected);
        }
    }

    /** The sum needs 25 bits before the last addition takes the large part away again. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 300})
    void floatsBecomeDoublesBeforeTheyLoseABit(int cols) {
        Matrix sums = sums(2, cols, () -> 1);
        for (int part = 0; part < 8; part++) {
            PartialSums.add(sums(2, cols, () -> 0x1p21), sums);
        }
        PartialSums.add(sums(2, cols, () -> -0x1p24), sums);
        Matrix finished = Samples.rubbish(2, cols);
        PartialSums.finish(sums, finished);
        Samples.assertBits(finished, (_, _) -> 1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {10, 14, 20, 63, 3000})
    void sumsTakeLittleMoreThanTheirEntropy(double deviation) {
        Matrix sums = sums(32, 1024, () -> Math.rint(deviation * random.nextGaussian()) / 1024);
        double entropy = Math.log(deviation * Math.sqrt(2 * Math.PI * Math.E)) / Math.log(2);
        double bytesOfABit = 32 * 1024 / 8.0;
        Matrix gate = floats(32, 1024, random::nextGaussian);

        assertThat(MatrixCodec.encodeSums(sums, null, Effort.CODED_SUMS, roomFor(sums)) / bytesOfABit)
                .isLessThan(entropy + 0.3);
        assertThat(MatrixCodec.encodeSums(sums, gate, Effort.CODED_SUMS, roomFor(sums)) / bytesOfABit)
                .isLessThan(entropy / 2 + 0.2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -32_768, 32_767, 32_768, -32_769})
    void onCheapLinksSumsTakeSixteenBitsIfTheyFit(int extreme) {
        Matrix sums = sums(8, 512, () -> random.nextInt(20) == 0 ? extreme : random.nextInt(-1, 2));
        MemorySegment message = roomFor(sums);
        long length = MatrixCodec.encodeSums(sums, null, Effort.SPARSE, message);
        Matrix decoded = sums(8, 512, () -> 0);
        MatrixCodec.decodeSums(message.asSlice(0, length), null, decoded);

        assertThat(valuesOf(decoded)).isEqualTo(valuesOf(sums));
        if (extreme == (short) extreme) {
            assertThat(8.0 * length / (8 * 512)).isBetween(16.0, 16.5);
        }
    }

    @Test
    void activationsTakeAboutFourBits() {
        Matrix values = floats(32, 1024, () -> Math.max(0, Math.rint(28 * random.nextGaussian())) / 32);
        assertThat(8.0 * MatrixCodec.encode(values, null, Effort.TIGHT, roomFor(values)) / (32 * 1024))
                .isLessThan(4.15);
    }

    @Test
    void damageIsRefusedOrStaysWithinTheMatrix() {
        Matrix values = floats(3, 300, () -> Math.max(0, Math.rint(28 * random.nextGaussian())));
        Matrix sums = sums(3, 300, () -> random.nextInt(-500, 500));
        int refused = 0;
        for (int trial = 0; trial < 2000; trial++) {
            boolean ofSums = trial % 2 == 0;
            MemorySegment room = roomFor(sums);
            MemorySegment message = room.asSlice(
                    0,
                    ofSums
                            ? MatrixCodec.encodeSums(sums, null, trial % 8 < 4 ? Effort.TIGHT : Effort.SPARSE, room)
                            : MatrixCodec.encode(values, null, Effort.TIGHT, room));
            message.set(JAVA_BYTE, random.nextLong(trial % 4 < 2 ? 40 : message.byteSize()), (byte) random.nextInt());
            Matrix frame = Matrix.zeros(4, 700);
            Matrix out = new Matrix(frame.data(), 3, ofSums ? 600 : 300, 700);
            try {
                if (ofSums) {
                    MatrixCodec.decodeSums(message, null, out);
                } else {
                    MatrixCodec.decode(message, out);
                }
            } catch (IllegalArgumentException _) {
                refused++;
            }
            out.clear();
            assertThat(frame.data().mismatch(Matrix.zeros(4, 700).data())).isEqualTo(-1);
        }
        assertThat(refused).isGreaterThan(500);
    }

    /** Integers of any width, sparsity and unit, and now and then a value that fits no grid. */
    private DoubleSupplier anyKind(int count) {
        double deviation = Math.pow(2, random.nextInt(-2, random.nextBoolean() ? 8 : 26));
        int unit = random.nextInt(4) == 0 ? random.nextInt(-149, 100) : random.nextInt(-30, 5);
        double zeros = random.nextInt(3) * 0.48;
        boolean odd = random.nextInt(4) == 0;
        return () -> {
            if (random.nextInt(count) == 0) {
                return odd ? ODDITIES[random.nextInt(ODDITIES.length)] : Math.scalb(1000.0, unit);
            }
            return random.nextDouble() < zeros ? 0 : Math.scalb(Math.rint(deviation * random.nextGaussian()), unit);
        };
    }

    private Matrix anyGate(int rows, int cols) {
        double mean = random.nextInt(-1, 2) * 3;
        return floats(rows, cols, () -> Math.rint(mean + random.nextGaussian()));
    }

    private static Matrix floats(int rows, int cols, DoubleSupplier next) {
        Matrix matrix = Matrix.zeros(rows, cols);
        for (int i = 0; i < rows * cols; i++) {
            matrix.set(i / cols, i % cols, (float) next.getAsDouble());
        }
        return matrix;
    }

    private static RoundedRows rounded(Matrix gate) {
        if (gate == null) {
            return null;
        }
        MemorySegment room = Samples.dirty(RoundedRows.bytes(gate.rows(), gate.cols()));
        RoundedRows rounded = RoundedRows.in(room, gate.rows(), gate.cols(), Quantization.SIGNED, () -> gate);
        rounded.round(gate);
        return rounded;
    }

    private static Matrix sums(int rows, int cols, DoubleSupplier next) {
        return sums(
                rows,
                cols,
                DoubleStream.generate(next).limit((long) rows * cols).toArray());
    }

    /** Holds each block as a product would: as floats wherever those are exact. */
    private static Matrix sums(int rows, int cols, double[] values) {
        Matrix sums = Matrix.zeros(rows, 2 * cols);
        try (Arena arena = Arena.ofConfined()) {
            for (int at = 0, width; at < values.length; at += width) {
                width = Math.min(Quantization.SEGMENT, cols - at % cols);
                double[] block = Arrays.copyOfRange(values, at, at + width);
                double[] numbers = Arrays.stream(block)
                        .filter(value -> value != 0 && !Double.isNaN(value))
                        .toArray();
                double unit = Arrays.stream(numbers)
                        .map(IntegerFormsTest::unitOf)
                        .min()
                        .orElse(Double.POSITIVE_INFINITY);
                double bound = Arrays.stream(numbers).map(Math::abs).max().orElse(0);
                long to = sums.data().address() + (long) at * Double.BYTES;
                if (bound <= 0x1p23 * unit && unit > 0x1p-60 && bound < 0x1p60) {
                    MemorySegment floats = arena.allocate(ValueLayout.JAVA_FLOAT, width);
                    IntStream.range(0, width)
                            .forEach(i -> floats.setAtIndex(ValueLayout.JAVA_FLOAT, i, (float) block[i]));
                    PartialSums.putFloats(floats.address(), (float) unit, (float) bound, to, width, false);
                } else {
                    PartialSums.putDoubles(
                            arena.allocateFrom(ValueLayout.JAVA_DOUBLE, block).address(), to, width, false);
                }
            }
        }
        return sums;
    }

    private static double unitOf(double value) {
        int zeros = Math.min(52, Long.numberOfTrailingZeros(Double.doubleToLongBits(value)));
        return Math.scalb(1.0, Math.getExponent(value) - 52 + zeros);
    }

    private static double[] valuesOf(Matrix sums) {
        int cols = sums.cols() / 2;
        double[] values = new double[sums.rows() * cols];
        Arrays.setAll(values, at -> {
            int inBlock = at % cols % Quantization.SEGMENT;
            int width = Math.min(Quantization.SEGMENT, cols - (at % cols - inBlock));
            return PartialSums.get(sums.data().address() + (long) (at - inBlock) * Double.BYTES, width, inBlock);
        });
        return values;
    }

    private static MemorySegment roomFor(Matrix matrix) {
        return Arena.ofAuto().allocate(MatrixCodec.maxBytes(matrix.rows(), matrix.cols()), Matrix.ALIGNMENT);
    }
}
