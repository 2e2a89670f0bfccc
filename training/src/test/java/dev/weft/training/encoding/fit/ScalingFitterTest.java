package dev.weft.training.encoding.fit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Lists;
import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.Feature.Scaling;
import dev.weft.training.encoding.SourceColumn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ScalingFitterTest {
    private static final int ROWS = 10_000;
    private static final ScalingFitter DOUBLES =
            new ScalingFitter(new SourceColumn("x", "double", SourceColumn.Kind.NUMBER));

    @Test
    void wildValuesLeaveTheScaleAsItWas() {
        Scaling scaling = fit(row -> switch (row) {
            case 1 -> 1e6;
            case 2 -> Double.MAX_VALUE;
            case 3 -> -5e3;
            default -> row % 101;
        });
        assertThat(scaling.mean()).isCloseTo(50, within(0.1));
        assertThat(scaling.scale()).isCloseTo(29.1, within(0.1));
        assertThat(scaling.apply(1e300)).isBetween(3f, 4f);
    }

    @Test
    void aCodeForMissingIsWildEvenInManyRows() {
        assertThat(fit(row -> row % 5 == 0 ? 999_999 : row % 101).scale()).isCloseTo(29.1, within(0.2));
    }

    @Test
    void aWeightCountsAsCopiesInAnyPartsAndAnyUnits() {
        var random = new Random(1);
        NumberSummary copies = NumberSummary.ofColumn();
        List<double[]> rows = new ArrayList<>();
        for (int row = 0; row < 2000; row++) {
            double value = row < 2 ? 1e9 : random.nextInt(300);
            int weight = value > 0 ? 1 + random.nextInt(3) : 100_000;
            IntStream.range(0, weight).forEach(_ -> copies.add(value));
            rows.add(new double[] {value, weight});
        }
        Scaling expected = DOUBLES.standard(copies, copies.count());
        assertThat(expected.covers(1e9)).isFalse();
        for (int exponent : new int[] {0, -1040, 1000}) {
            Collections.shuffle(rows, random);
            NumberSummary whole = NumberSummary.ofColumn();
            for (List<double[]> some : Lists.partition(rows, 300)) {
                NumberSummary part = NumberSummary.ofColumn();
                some.forEach(row -> part.add(row[0], Math.scalb(row[1], exponent)));
                whole.add(Json.read(Json.toBytes(part), NumberSummary.class));
            }
            Scaling weighted = DOUBLES.standard(whole, rows.size());
            assertThat(weighted.mean()).isEqualTo(expected.mean());
            assertThat(weighted.scale()).isEqualTo(expected.scale());
        }
    }

    @Test
    void oneRowThatHoldsMuchOfTheWeightIsNotWild() {
        NumberSummary labels = summary(ROWS, row -> 1e6 + row % 10);
        labels.add(0, ROWS);
        assertThat(DOUBLES.ofLabel(labels).covers(0)).isTrue();
        assertThat(DOUBLES.standard(labels, ROWS + 1).mean()).isCloseTo(5e5, within(5.0));
    }

    @Test
    void honestMinoritiesAreKept() {
        assertThat(fit(row -> row % 2 == 0 ? 1000 : row % 5).covers(1000)).isTrue();
        assertThat(fit(row -> row < 8 ? 1 : 0).isConstant()).isFalse();
        Scaling label = DOUBLES.ofLabel(summary(ROWS, row -> row < 6 ? 2e5 + row : row % 100));
        assertThat(label.covers(2e5)).isTrue();
    }

    @Test
    void oneSmallAmountAmongZerosDoesNotMakeTheLargeOnesWild() {
        Scaling label = DOUBLES.ofLabel(summary(ROWS, row -> row == 0 ? 15 : row <= 3 ? 4e4 * row : 0));
        assertThat(label.covers(12e4)).isTrue();
        assertThat(label.mean()).isCloseTo(24, within(0.01));
        assertThat(fit(row -> row == 0 ? 15 : row <= 9 ? 4e4 + row : 0).covers(4e4))
                .isTrue();
        assertThat(fit(row -> row < 3 ? row + 1 : row < 500 ? 5000 : 0).covers(5000))
                .isTrue();
    }

    @Test
    void aCodeInAFewLabelsIsWild() {
        Scaling label = DOUBLES.ofLabel(summary(ROWS, row -> row < 8 ? 999_999 : row % 101));
        assertThat(label.covers(999_999)).isFalse();
        assertThat(label.scale()).isCloseTo(29.1, within(0.2));
    }

    @Test
    void severalDifferentAbsurdLabelsAreWild() {
        for (int absurd : new int[] {4, 10}) {
            Scaling label = DOUBLES.ofLabel(summary(ROWS, row -> row < absurd ? 1e9 * (row + 1) : row % 101));
            assertThat(label.covers(1e9)).isFalse();
            assertThat(label.scale()).isCloseTo(29.1, within(0.2));
        }
    }

    @Test
    void aHeavyTailIsHardlyEverTakenForWild() {
        long cut = IntStream.range(0, 100)
                .filter(seed -> {
                    Random random = new Random(seed);
                    NumberSummary numbers = summary(ROWS, _ -> Math.exp(2 * random.nextGaussian()));
                    return TameNumbers.ofFeature(numbers).count() < ROWS;
                })
                .count();
        assertThat(cut).isLessThanOrEqualTo(2);
    }

    @Test
    void oneRowInAMillionIsNoVariation() {
        Scaling scaling = DOUBLES.standard(summary(1_000_000, row -> row == 7 ? 3 : 2), 1_000_000);
        assertThat(scaling).isEqualTo(Scaling.constant(2));
    }

    @Test
    void aRareFlagIsKeptAtAModestSize() {
        assertThat(fit(row -> row % 500 == 0 ? 1 : 0).apply(1)).isCloseTo(5, within(0.1f));
    }

    @Test
    void roundingIsNoVariationButATinyMeasurementIs() {
        assertThat(fit(row -> (Math.sin(row) + 0.1) - Math.sin(row)).apply(7)).isCloseTo(0, within(1e-9f));
        assertThat(fit(row -> 1e-18 * Math.sin(row)).apply(1e-18)).isGreaterThan(1);
    }

    @Test
    void aLabelThatIsNearlyAlwaysZeroKeepsItsOtherRows() {
        Scaling scaling = DOUBLES.ofLabel(summary(ROWS, row -> row == 5 ? 1e6 : 0));
        assertThat(scaling.covers(1e6)).isTrue();
    }

    @Test
    void theOrderAndThePartsOfTheNumbersChangeNothing() {
        Random random = new Random(1);
        List<Double> numbers = new ArrayList<>(List.of(1e9, 0.0, -0.0));
        random.ints(ROWS, 0, 300).forEach(number -> numbers.add(number / 7.0));
        NumberSummary whole = summary(numbers.size(), numbers::get);

        Collections.shuffle(numbers, random);
        NumberSummary merged = NumberSummary.ofColumn();
        for (int from = 0; from < numbers.size(); from += 700) {
            List<Double> part = numbers.subList(from, Math.min(numbers.size(), from + 700));
            merged.add(Json.read(Json.write(summary(part.size(), part::get)), NumberSummary.class));
        }
        assertThat(merged.lowest().toBytes()).isEqualTo(whole.lowest().toBytes());
        assertThat(merged.highest().toBytes()).isEqualTo(whole.highest().toBytes());
        assertThat(DOUBLES.standard(merged, ROWS)).isEqualTo(DOUBLES.standard(whole, ROWS));
    }

    private static Scaling fit(IntToDoubleFunction values) {
        return DOUBLES.standard(summary(ROWS, values), ROWS);
    }

    private static NumberSummary summary(int rows, IntToDoubleFunction values) {
        NumberSummary numbers = NumberSummary.ofColumn();
        IntStream.range(0, rows).mapToDouble(values).forEach(numbers::add);
        return numbers;
    }
}
