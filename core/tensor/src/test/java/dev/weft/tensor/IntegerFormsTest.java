package dev.weft.tensor;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tensor.wire.MatrixCodec;
import dev.weft.tensor.wire.MatrixCodec.Effort;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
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
                    MatrixCodec.encode(values, gate, List.of(Effort.values()).get(trial / 3 % 3), message);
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
            Matrix sums = doubles(rows, cols, anyKind(rows * cols));
            Matrix gate = trial % 3 == 0 ? anyGate(rows, cols) : null;
            boolean add = trial % 2 == 0;
            MemorySegment message = roomFor(sums);
            long length = MatrixCodec.encodeSums(sums, gate, message);
            Matrix decoded = doubles(rows, cols, () -> 3);
            MatrixCodec.decodeSums(message.asSlice(0, length), gate, decoded, add);

            double[] expected = sums.data().toArray(JAVA_DOUBLE_UNALIGNED);
            for (int i = 0; i < expected.length; i++) {
                boolean open = gate == null || gate.get(i / cols, i % cols) > 0;
                expected[i] = (add ? 3 : 0) + (open ? expected[i] : 0);
            }
            assertThat(decoded.data().toArray(JAVA_DOUBLE_UNALIGNED))
                    .as("trial %d", trial)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {10, 14, 20, 63, 3000})
    void sumsTakeLittleMoreThanTheirEntropy(double deviation) {
        Matrix sums = doubles(32, 1024, () -> Math.rint(deviation * random.nextGaussian()) / 1024);
        double entropy = Math.log(deviation * Math.sqrt(2 * Math.PI * Math.E)) / Math.log(2);
        double bytesOfABit = 32 * 1024 / 8.0;
        Matrix gate = floats(32, 1024, random::nextGaussian);

        assertThat(MatrixCodec.encodeSums(sums, null, roomFor(sums)) / bytesOfABit)
                .isLessThan(entropy + 0.45);
        assertThat(MatrixCodec.encodeSums(sums, gate, roomFor(sums)) / bytesOfABit)
                .isLessThan(entropy / 2 + 0.35);
    }

    @Test
    void activationsTakeAboutFourBits() {
        Matrix values = floats(32, 1024, () -> Math.max(0, Math.rint(28 * random.nextGaussian())) / 32);
        assertThat(8.0 * MatrixCodec.encode(values, null, Effort.TIGHT, roomFor(values)) / (32 * 1024))
                .isLessThan(4.2);
    }

    @Test
    void damageIsRefusedOrStaysWithinTheMatrix() {
        Matrix values = floats(3, 300, () -> Math.max(0, Math.rint(28 * random.nextGaussian())));
        Matrix sums = doubles(3, 150, () -> random.nextInt(-500, 500));
        int refused = 0;
        for (int trial = 0; trial < 2000; trial++) {
            boolean ofSums = trial % 2 == 0;
            MemorySegment room = roomFor(values);
            MemorySegment message = room.asSlice(
                    0,
                    ofSums
                            ? MatrixCodec.encodeSums(sums, null, room)
                            : MatrixCodec.encode(values, null, Effort.TIGHT, room));
            message.set(JAVA_BYTE, random.nextLong(trial % 4 < 2 ? 40 : message.byteSize()), (byte) random.nextInt());
            Matrix frame = Matrix.zeros(4, 400);
            Matrix out = new Matrix(frame.data(), 3, 300, 400);
            try {
                if (ofSums) {
                    MatrixCodec.decodeSums(message, null, out, false);
                } else {
                    MatrixCodec.decode(message, out);
                }
            } catch (IllegalArgumentException _) {
                refused++;
            }
            out.clear();
            assertThat(frame.data().mismatch(Matrix.zeros(4, 400).data())).isEqualTo(-1);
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

    private static Matrix doubles(int rows, int cols, DoubleSupplier next) {
        Matrix matrix = Matrix.zeros(rows, 2 * cols);
        for (int i = 0; i < rows * cols; i++) {
            matrix.data().setAtIndex(JAVA_DOUBLE_UNALIGNED, i, next.getAsDouble());
        }
        return matrix;
    }

    private static MemorySegment roomFor(Matrix matrix) {
        return Arena.ofAuto().allocate(MatrixCodec.maxBytes(matrix.rows(), matrix.cols()), Matrix.ALIGNMENT);
    }
}
