package dev.weft.training.encoding.exact;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Random;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

final class ExactSumTest {
    @Test
    void agreesWithBigDecimalOnAnyDoublesHoweverTheyAreDivided() {
        Random random = new Random(1);
        for (int trial = 0; trial < 200; trial++) {
            ExactSum[] parts = {new ExactSum(), new ExactSum(), new ExactSum()};
            BigDecimal expected = BigDecimal.ZERO;
            for (int count = random.nextInt(60); count > 0; count--) {
                double value = trial % 2 == 0 ? Double.longBitsToDouble(random.nextLong()) : random.nextGaussian();
                if (Double.isFinite(value)) {
                    parts[random.nextInt(parts.length)].add(value);
                    expected = expected.add(new BigDecimal(value));
                }
            }
            ExactSum total = new ExactSum();
            total.add(parts[0]);
            total.add(ExactSum.fromBytes(parts[1].toBytes()));
            total.add(ExactSum.fromBytes(parts[2].toBytes()));
            assertThat(total.exact()).isEqualByComparingTo(expected);
        }
    }

    /** Means of two, four or eight values often lie exactly between two doubles. */
    @Test
    void aSumInTwoDoublesIsDividedAsItsDecimalIs() {
        Random random = new Random(2);
        int undecided = 0;
        for (int trial = 0; trial < 200_000; trial++) {
            int count = 1 + random.nextInt(trial % 3 == 0 ? 1000 : 8);
            double scale = Math.pow(10, random.nextInt(-12, 30));
            double left = scale * random.nextGaussian();
            double right =
                    scale * (trial % 2 == 0 ? random.nextGaussian() : Math.rint(100 * random.nextGaussian()) / 100);
            double quick = TwoDoubles.dividedBy(left + right, TwoDoubles.error(left, right, left + right), count);
            double expected = new BigDecimal(left)
                    .add(new BigDecimal(right))
                    .divide(BigDecimal.valueOf(count), MathContext.DECIMAL128)
                    .doubleValue();
            undecided += Double.isNaN(quick) ? 1 : 0;
            if (!Double.isNaN(quick)) {
                assertThat(quick).as("(%s + %s) / %d", left, right, count).isEqualTo(expected);
            }
        }
        assertThat(undecided).isLessThan(500);
    }

    @Test
    void keepsWhatPlainAdditionLoses() {
        assertThat(sum(1e300, 1, -1e300).value()).isEqualTo(1);
        assertThat(sum(Double.MAX_VALUE, Double.MAX_VALUE, Double.MIN_VALUE, -Double.MAX_VALUE)
                        .value())
                .isEqualTo(Double.MAX_VALUE);
        assertThat(sum(-Double.MIN_VALUE, -Double.MIN_VALUE).value()).isEqualTo(-2 * Double.MIN_VALUE);
    }

    @Test
    void passesOnInfinitiesAndNaN() {
        assertThat(ExactSum.fromBytes(sum(1, Double.NEGATIVE_INFINITY).toBytes())
                        .value())
                .isEqualTo(Double.NEGATIVE_INFINITY);
        assertThat(sum(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY).value())
                .isNaN();
    }

    @Test
    void varianceSurvivesAHugeMean() {
        Moments moments = new Moments();
        DoubleStream.of(1, 2, 3, 6).forEach(value -> moments.add(1e15 + value));
        assertThat(moments.sum().dividedBy(4)).isEqualTo(1e15 + 3);
        assertThat(moments.variance(4)).isEqualTo(3.5);
    }

    @Test
    void aDeviationSurvivesSquaresThatNoDoubleHolds() {
        for (double value : new double[] {Double.MIN_VALUE, 1.1e-310, 1.1e-200, 1.1e200, Double.MAX_VALUE}) {
            Moments part = new Moments();
            part.add(value);
            Moments all =
                    new Moments(1, part.sum(), ExactSum.fromBytes(part.squares().toBytes()));
            assertThat(all.deviation(1)).isZero();
            all.add(-value);
            assertThat(all.deviation(2)).isEqualTo(value);
        }
    }

    private static ExactSum sum(double... values) {
        ExactSum sum = new ExactSum();
        DoubleStream.of(values).forEach(sum::add);
        return sum;
    }
}
