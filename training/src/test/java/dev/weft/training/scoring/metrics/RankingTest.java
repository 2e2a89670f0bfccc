package dev.weft.training.scoring.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class RankingTest {
    private record Example(float probability, boolean positive, double weight) {}

    private final Random random = new Random(3);
    private final List<Example> examples = new ArrayList<>();

    RankingTest() {
        for (int count = 0; count < 6000; count++) {
            boolean positive = random.nextInt(4) == 0;
            double logit = 4 * random.nextGaussian() + (positive ? 12 : 6);
            examples.add(new Example(
                    (float) (1 / (1 + Math.exp(-logit))), positive, random.nextBoolean() ? 1 : Math.exp(logit / 4)));
        }
    }

    @Test
    void isExactWhileItHasRoom() {
        assertThat(areaInParts(1 << 16, 1)).isCloseTo(areaByPairs(), within(1e-12));
    }

    @Test
    void staysCloseAndIgnoresOrderWhenItRunsOutOfRoom() {
        double area = areaInParts(256, 1);
        assertThat(area).isCloseTo(areaByPairs(), within(1e-3));
        Collections.shuffle(examples, random);
        assertThat(areaInParts(256, 40)).isEqualTo(area);
    }

    @Test
    void tellsApartProbabilitiesThatAFloatWouldNot() {
        for (double lower : new double[] {1 - 2e-12, 1e-80, 0.3}) {
            Ranking ranking = new Ranking(16);
            ranking.add(lower, false, 1);
            ranking.add(Math.nextUp(lower), true, 0.5);
            assertThat(Ranking.fromBytes(ranking.toBytes()).area()).hasValue(1);
        }
    }

    private double areaInParts(int bins, int parts) {
        Ranking total = new Ranking(bins);
        for (int part = 0; part < parts; part++) {
            Ranking ranking = new Ranking(bins);
            for (int index = part; index < examples.size(); index += parts) {
                ranking.add(
                        examples.get(index).probability(),
                        examples.get(index).positive(),
                        examples.get(index).weight());
            }
            total.add(Ranking.fromBytes(ranking.toBytes()));
        }
        return total.area().orElseThrow();
    }

    private double areaByPairs() {
        List<Example> negatives =
                examples.stream().filter(example -> !example.positive()).toList();
        double inOrder = 0;
        double all = 0;
        for (Example positive : examples.stream().filter(Example::positive).toList()) {
            for (Example negative : negatives) {
                double weight = positive.weight() * negative.weight();
                inOrder += weight * (Float.compare(positive.probability(), negative.probability()) + 1) / 2;
                all += weight;
            }
        }
        return inOrder / all;
    }
}
