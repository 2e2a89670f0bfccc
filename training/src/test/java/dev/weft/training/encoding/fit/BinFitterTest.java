package dev.weft.training.encoding.fit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Lists;
import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.Bins;
import dev.weft.training.encoding.SourceColumn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

final class BinFitterTest {
    private static final int ROWS = 10_240;
    private static final int KNOTS_MAX = 128;

    @Test
    void knotsLieAtTheQuantilesWhateverTheOffsetOrTheTail() {
        List<IntToDoubleFunction> rising =
                List.of(row -> row - 5000.5, row -> 1.7e9 + row / 100.0, row -> Math.exp(row / 500.0));
        for (IntToDoubleFunction values : rising) {
            Bins bins = fit(ROWS, values).orElseThrow();
            assertThat(bins.knots()).hasSize(20);
            for (int knot = 0; knot < 20; knot++) {
                assertThat(bins.placeOf(values.applyAsDouble(256 + 512 * knot))).isCloseTo(knot, within(0.2f));
            }
        }
    }

    @Test
    void eachOfAFewValuesIsAKnotUnlessItIsScarce() {
        Bins bins = fit(ROWS, row -> row == 0 ? 1e12 : row % 10 < 7 ? -0.0 : row % 10)
                .orElseThrow();
        assertThat(bins.knots()).containsExactly(0.0, 7.0, 8.0, 9.0);
        assertThat(bins.placeOf(Double.MAX_VALUE)).isEqualTo(3);
        assertThat(bins.placeOf(-Double.MAX_VALUE)).isZero();
    }

    @Test
    void aCommonValueLeavesTheOtherKnotsToTheRest() {
        assertThat(fit(ROWS, row -> row % 10 > 0 ? 0 : row).orElseThrow().knots())
                .hasSize(20)
                .startsWith(0.0);
    }

    @Test
    void aCodeForMissingHasAKnotOfItsOwn() {
        Bins bins = fit(ROWS, row -> row % 50 == 0 ? Double.MAX_VALUE : row % 7).orElseThrow();
        assertThat(bins.placeOf(6)).isEqualTo(6);
        assertThat(bins.placeOf(Double.MAX_VALUE)).isEqualTo(7);
    }

    @Test
    void flagsConstantsAndSmallSourcesHaveNoBins() {
        assertThat(fit(ROWS, row -> row % 2)).isEmpty();
        assertThat(fit(ROWS, row -> row < 3 ? row : 5)).isEmpty();
        assertThat(fit(ROWS, _ -> Double.NaN)).isEmpty();
        assertThat(fit(400, row -> row)).isEmpty();
    }

    @Test
    void theHistogramDoesNotDependOnOrderOrOnHowTheRowsAreDivided() {
        var random = new Random(1);
        List<Double> numbers = new ArrayList<>(List.of(0.0, -0.0, Double.MIN_VALUE, -Double.MAX_VALUE));
        random.doubles(ROWS).forEach(uniform -> numbers.add(Math.tan(3 * uniform)));
        byte[] whole = histogramOf(numbers).toBytes();
        for (int partRows : List.of(7, 1000, 4000)) {
            Collections.shuffle(numbers, random);
            NumberHistogram sum = histogramOf(List.of());
            for (List<Double> part : Lists.partition(numbers, partRows)) {
                sum.add(Json.read(Json.toBytes(histogramOf(part)), NumberHistogram.class));
            }
            assertThat(sum.toBytes()).isEqualTo(whole);
        }
    }

    private static NumberHistogram histogramOf(List<Double> numbers) {
        NumberHistogram histogram = BinFitter.histogramFor(KNOTS_MAX);
        numbers.forEach(number -> histogram.add(number, 1));
        return histogram;
    }

    private static Optional<Bins> fit(int rows, IntToDoubleFunction values) {
        NumberSummary summary = NumberSummary.ofColumn();
        NumberHistogram histogram = histogramOf(List.of());
        for (int row = 0; row < rows; row++) {
            summary.add(values.applyAsDouble(row));
            histogram.add(values.applyAsDouble(row), 1);
        }
        var scalings = new ScalingFitter(new SourceColumn("x", "double", SourceColumn.Kind.NUMBER));
        return BinFitter.fit(histogram, scalings.standard(summary, rows), KNOTS_MAX, 1);
    }
}
