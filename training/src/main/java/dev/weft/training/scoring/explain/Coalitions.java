package dev.weft.training.scoring.explain;

import com.google.common.math.IntMath;
import dev.weft.training.encoding.RowHashes;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/** The numbered sets of columns that are scored to find Shapley values. The first is empty, and the last has all columns. */
sealed interface Coalitions {
    int EXACT_COLUMNS_MAX = 8;
    int ORDERS = 32;

    static Coalitions of(int columns) {
        return columns <= EXACT_COLUMNS_MAX ? new All(columns) : new InOrders(columns);
    }

    int count();

    boolean has(int coalition, int column);

    /** What each column adds, given the score of each coalition. Together they add the last score less the first. */
    double[] contributions(double[] scores);

    /** Every set, which gives the exact values. */
    record All(int columns) implements Coalitions {
        @Override
        public int count() {
            return 1 << columns;
        }

        @Override
        public boolean has(int coalition, int column) {
            return ((coalition >> column) & 1) == 1;
        }

        @Override
        public double[] contributions(double[] scores) {
            double[] parts = new double[columns];
            for (int before = 0; before < count() - 1; before++) {
                double chance = 1.0 / columns / IntMath.binomial(columns - 1, Integer.bitCount(before));
                for (int column = 0; column < columns; column++) {
                    parts[column] += chance * (scores[before | (1 << column)] - scores[before]);
                }
            }
            return parts;
        }
    }

    /** The columns join one by one, in some fixed orders. Each order comes with its reverse, which makes the effects of pairs exact. */
    final class InOrders implements Coalitions {
        private final int columns;

        /** For each order and column, how many columns come before. */
        private final int[][] places = new int[ORDERS][];

        private InOrders(int columns) {
            this.columns = columns;
            for (int order = 0; order < ORDERS; order += 2) {
                int seed = order;
                places[order] = IntStream.range(0, columns)
                        .boxed()
                        .sorted(Comparator.comparingLong(place -> RowHashes.combine(seed, place)))
                        .mapToInt(Integer::intValue)
                        .toArray();
                places[order + 1] = Arrays.stream(places[order])
                        .map(place -> columns - 1 - place)
                        .toArray();
            }
        }

        @Override
        public int count() {
            return ORDERS * (columns + 1);
        }

        @Override
        public boolean has(int coalition, int column) {
            return places[coalition / (columns + 1)][column] < coalition % (columns + 1);
        }

        @Override
        public double[] contributions(double[] scores) {
            double[] parts = new double[columns];
            for (int order = 0; order < ORDERS; order++) {
                for (int column = 0; column < columns; column++) {
                    int before = order * (columns + 1) + places[order][column];
                    parts[column] += (scores[before + 1] - scores[before]) / ORDERS;
                }
            }
            return parts;
        }
    }
}
