package dev.weft.tensor;

import static dev.weft.tensor.Samples.assertBits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tensor.fold.Fingerprint;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.product.Transposes;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Transposes, folds and fingerprints. */
final class MatrixTest {
    @ParameterizedTest
    @CsvSource({"1,1", "1,70", "16,16", "64,128", "77,131", "300,5"})
    void transposesEveryBit(int rows, int cols) {
        Matrix in = Samples.normal(rows, cols, 1);
        in.set(0, 0, -0f);
        in.set(rows / 2, cols / 2, Float.MIN_VALUE);
        Matrix out = Samples.rubbish(cols, rows);
        Transposes.copy(in, out);
        assertBits(out, (row, col) -> in.get(col, row));
    }

    @ParameterizedTest
    @EnumSource
    void foldsInAscendingOrderAcrossCalls(Fold fold) {
        Matrix in = Samples.normal(50, 37, 1);
        in.set(7, 3, Float.intBitsToFloat(0xffc00001));
        Matrix expected = Samples.of(1, 37, (_, col) -> {
            float value = in.get(0, col);
            for (int row = 1; row < 50; row++) {
                value = fold == Fold.SUM ? value + in.get(row, col) : Math.max(value, in.get(row, col));
            }
            return Float.isNaN(value) ? Float.NaN : value;
        });
        Matrix line = Samples.rubbish(1, 37);
        Matrix column = Samples.rubbish(37, 1);
        for (Span rows : new Span[] {new Span(0, 21), new Span(21, 50)}) {
            Matrix part = in.window(new Rect(rows, Span.of(37)));
            Folds.rows(fold, part, line, rows.from() > 0);
            Folds.cols(fold, Samples.transpose(part), column, rows.from() > 0);
        }
        assertBits(line, expected::get);
        assertBits(column, (row, _) -> expected.get(0, row));
    }

    @Test
    void fingerprintsOfSingleElementsAddUpToTheWhole() {
        Matrix in = Samples.normal(9, 71, 1);
        in.set(1, 1, Float.intBitsToFloat(0xffc00001));
        long sum = 0;
        for (int row = 0; row < 9; row++) {
            for (int col = 0; col < 71; col++) {
                Rect one = new Rect(new Span(row, row + 1), new Span(col, col + 1));
                sum += Fingerprint.of(in.window(one), 5, 100 + row, 200 + col);
            }
        }
        assertThat(Fingerprint.of(in, 5, 100, 200)).isEqualTo(sum);
    }

    @Test
    void fingerprintsTellEveryBitAndPositionApart() {
        Set<Long> seen = new HashSet<>();
        for (int at = 0; at < 3 * 35; at++) {
            for (int bit = 0; bit < Integer.SIZE; bit++) {
                Matrix in = Matrix.zeros(3, 35);
                in.set(at / 35, at % 35, Float.intBitsToFloat(1 << bit));
                seen.add(Fingerprint.of(in, 1, 0, 0));
                seen.add(Fingerprint.of(in, 2, 0, 0));
            }
        }
        assertThat(seen).hasSize(3 * 35 * Integer.SIZE * 2);
    }

    @Test
    void findsAnyValueThatIsNotFinite() {
        Matrix in = Samples.normal(2, 35, 1);
        for (int at = 0; at < 70; at++) {
            assertThat(Folds.allFinite(in)).isTrue();
            in.set(at / 35, at % 35, at % 2 == 0 ? Float.NaN : Float.NEGATIVE_INFINITY);
            assertThat(Folds.allFinite(in)).isFalse();
            in.set(at / 35, at % 35, Float.MAX_VALUE);
        }
    }
}
