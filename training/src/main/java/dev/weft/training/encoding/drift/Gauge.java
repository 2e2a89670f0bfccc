package dev.weft.training.encoding.drift;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Distribution;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.Feature.Scaling;
import java.util.List;

/** One comparison of a column with its fitted rows. What it gathers are sums of whole numbers, so the rows' order does not show. */
sealed interface Gauge {
    int sums();

    /** @param size of the page, of which only some rows count */
    void add(Cells cells, int size, int[] rows, long[] sums);

    Drift driftOf(long[] sums);

    /** Compares with a stored distribution. */
    record Buckets(Distribution fitted, boolean bags) implements Gauge {
        @Override
        public int sums() {
            return fitted.counts().size();
        }

        @Override
        public void add(Cells cells, int size, int[] rows, long[] sums) {
            if (!fitted.cuts().isEmpty()) {
                double[] numbers = new double[size];
                cells.numbers(numbers);
                Distribution.countNumbers(numbers, rows, Doubles.toArray(fitted.cuts()), sums);
            } else if (bags) {
                Distribution.countBags(cells, rows, sums);
            } else {
                long[] hashes = new long[size];
                cells.hashes(hashes);
                Distribution.countKeys(cells, hashes, rows, sums);
            }
        }

        @Override
        public Drift driftOf(long[] sums) {
            return Drift.between(Longs.toArray(fitted.counts()), sums);
        }
    }

    interface RowTest {
        long passing(Cells cells, int[] rows);
    }

    /** Compares the share of the rows that pass a test. */
    record Share(RowTest test, double fittedShare, long fittedRows) implements Gauge {
        @Override
        public int sums() {
            return 2;
        }

        @Override
        public void add(Cells cells, int size, int[] rows, long[] sums) {
            long passed = test.passing(cells, rows);
            sums[0] += passed;
            sums[1] += rows.length - passed;
        }

        @Override
        public Drift driftOf(long[] sums) {
            long passed = Math.round(fittedShare * fittedRows);
            return Drift.between(new long[] {passed, fittedRows - passed}, sums);
        }
    }

    /**
     * Compares the mean of a number, or of each element of a vector. A normal distribution that moves by d deviations has the
     * index d squared. Each element has a count, a sum and a sum of squares.
     */
    record Means(List<Scaling> elements, boolean vectors, long fittedRows) implements Gauge {
        private static final double DEVIATIONS_MAX = 64;
        private static final double UNIT = 256;

        @Override
        public int sums() {
            return 3 * elements.size();
        }

        @Override
        public void add(Cells cells, int size, int[] rows, long[] sums) {
            double[] values = new double[elements.size()];
            for (int row : rows) {
                if (cells.isNull(row)) {
                    continue;
                }
                if (!vectors) {
                    values[0] = cells.number(row);
                } else if (cells.length(row) == values.length) {
                    cells.vector(row, values);
                } else {
                    throw new EncodingException("The model needs vectors of %d elements, but one has %d"
                            .formatted(values.length, cells.length(row)));
                }
                add(values, sums);
            }
        }

        private void add(double[] values, long[] sums) {
            for (int element = 0; element < values.length; element++) {
                Scaling scaling = elements.get(element);
                // A model that does not standardize has not recorded the deviation.
                if (Double.isFinite(values[element]) && (scaling.mean() != 0 || scaling.scale() != 1)) {
                    double deviations = Math.clamp(
                            scaling.apply(values[element]) - scaling.apply(scaling.fill()),
                            -DEVIATIONS_MAX,
                            DEVIATIONS_MAX);
                    sums[3 * element]++;
                    sums[3 * element + 1] += Math.round(deviations * UNIT);
                    sums[3 * element + 2] += Math.round(deviations * deviations * UNIT);
                }
            }
        }

        @Override
        public Drift driftOf(long[] sums) {
            Drift worst = new Drift(0, false);
            for (int at = 0; at < sums.length; at += 3) {
                long count = Math.max(1, sums[at]);
                double mean = sums[at + 1] / UNIT / count;
                double variance = Math.max(1, sums[at + 2] / UNIT / count - mean * mean);
                worst = worst.orWorse(
                        Drift.of(mean * mean, mean * mean / (variance / count + 1.0 / fittedRows), 1, elements.size()));
            }
            return worst;
        }
    }
}
