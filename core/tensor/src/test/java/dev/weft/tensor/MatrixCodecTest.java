package dev.weft.tensor;

import static dev.weft.tensor.Samples.assertBits;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.tensor.wire.MatrixCodec;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class MatrixCodecTest {
    private final Random random = new Random(1);
    private final List<Samples.Values> kinds = List.of(
            (_, _) -> (float) random.nextGaussian(),
            (_, _) -> (float) Math.max(0, random.nextGaussian()),
            (row, _) -> (float) Math.scalb(random.nextGaussian(), -3 * row),
            (_, _) -> Float.intBitsToFloat(random.nextInt()),
            (_, _) -> random.nextInt(50) == 0 ? -0f : 0,
            (_, _) -> 0,
            (_, _) -> 1,
            (_, _) -> shortened(Math.max(0, random.nextGaussian()), 8),
            (row, _) -> shortened(random.nextGaussian(), 8 + row % 7),
            (_, _) -> shortened(random.nextGaussian(), random.nextInt(200) == 0 ? 11 : 8));

    private static float shortened(double value, int bits) {
        return Float.intBitsToFloat(Float.floatToIntBits((float) value) & -1 << (24 - bits));
    }

    @ParameterizedTest
    @EnumSource
    void keepsEveryBit(MatrixCodec.Effort effort) {
        for (int[] shape : new int[][] {{0, 0}, {1, 1}, {9, 16}, {3, 64}, {33, 131}, {17, 1000}, {2, 5000}}) {
            for (Samples.Values kind : kinds) {
                Matrix in = Samples.of(shape[0], shape[1], kind);
                Matrix gate = Samples.of(shape[0], shape[1], kinds.get(random.nextInt(kinds.size())));
                Matrix out = Samples.rubbish(shape[0], shape[1]);
                MatrixCodec.decode(encode(in, null, effort), out);
                assertBits(out, in::get);
                MatrixCodec.decode(encode(in, gate, effort), out);
                assertBits(out, (row, col) -> gate.get(row, col) > 0 ? in.get(row, col) : 0);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void refusesShortMessagesAndSurvivesDamagedOnes(MatrixCodec.Effort effort) {
        MemorySegment message = encode(
                Samples.of(
                        5,
                        70,
                        (row, col) -> row < 2
                                ? (float) Math.max(0, random.nextGaussian())
                                : shortened(random.nextGaussian(), 7 + row)),
                null,
                effort);
        Matrix out = Samples.rubbish(5, 70);
        assertThatThrownBy(() -> MatrixCodec.decode(message, Samples.rubbish(70, 5)))
                .hasMessageContaining("another shape");
        int refused = 0;
        for (long at = 0; at < message.byteSize(); at++) {
            MemorySegment cut = message.asSlice(0, at);
            assertThatThrownBy(() -> MatrixCodec.decode(cut, out)).isInstanceOf(IllegalArgumentException.class);
            MemorySegment damaged = Samples.dirty(message.byteSize()).copyFrom(message);
            damaged.set(JAVA_BYTE, at, (byte) (damaged.get(JAVA_BYTE, at) ^ (1 + random.nextInt(255))));
            try {
                MatrixCodec.decode(damaged, out);
            } catch (IllegalArgumentException _) {
                refused++;
            }
            assertBits(out, out::get);
        }
        assertThat(refused).isGreaterThanOrEqualTo(16);
    }

    @Test
    void refusesAnotherVersion() {
        MemorySegment message = encode(Samples.of(5, 70, kinds.get(1)), null, MatrixCodec.Effort.values()[0]);
        message.set(JAVA_BYTE, 0, (byte) 9);
        assertThatThrownBy(() -> MatrixCodec.decode(message, Samples.rubbish(5, 70)))
                .hasMessageContaining("its version is unknown");
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 9, 10, 12})
    void shortValuesTakeOnlyTheBitsThatTheyUse(int bits) {
        // The sign takes the place of the significand's leading one, and an exponent takes less than 3 bits.
        MemorySegment message = encode(
                Samples.of(16, 1000, (_, _) -> shortened(random.nextGaussian(), bits)), null, MatrixCodec.Effort.TIGHT);
        assertThat(message.byteSize() * 8 / 16_000.0).isBetween(bits + 2.5, bits + 3.0);
    }

    @Test
    void tightActivationsTakeLittleMoreThanTheirEntropy() {
        // Half are zeros: 1 bit for that, and for the others 23 bits of mantissa and 2.5 of exponent.
        MemorySegment message = encode(Samples.of(16, 1000, kinds.get(1)), null, MatrixCodec.Effort.TIGHT);
        assertThat(message.byteSize() * 8 / 16_000.0).isBetween(13.5, 14.3);
    }

    private static MemorySegment encode(Matrix in, Matrix gate, MatrixCodec.Effort effort) {
        long room = MatrixCodec.maxBytes(in.rows(), in.cols());
        MemorySegment buffer = Samples.dirty(room + 4096);
        long length = MatrixCodec.encode(in, gate, effort, buffer.asSlice(0, room));
        assertThat(buffer.asSlice(room).mismatch(Samples.dirty(4096))).isEqualTo(-1);
        return Samples.dirty(length).copyFrom(buffer.asSlice(0, length));
    }
}
