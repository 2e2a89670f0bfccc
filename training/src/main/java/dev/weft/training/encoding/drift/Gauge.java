package dev.weft.training.encoding.drift;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Distribution;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.Feature.Scaling;
import dev.weft.training.encoding.FeatureEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** One comparison of a column with its fitted rows. What it gathers are sums of whole numbers, so the rows' order does not show. */
sealed interface Gauge {
    int sums();

    /** @param size of the page, of which only some rows count */
    void add(Cells cells, int size, int[] rows, long[] sums);

    Drift driftOf(long[] sums);

    /**
     * Compares with a stored distribution.
     *
     * @param asFloats whether numbers and cuts are rounded first
     */
    record Buckets(Distribution fitted, boolean bags, boolean asFloats) implements Gauge {
        @Override
        public int sums() {
            return fitted.counts().size();
        }

        @Override
        public void add(Cells cells, int size, int[] rows, long[] sums) {
            if (!fitted.cuts().isEmpty()) {
                double[] numbers = new double[size];
                cells.numbers(numbers);
                if (asFloats) {
                    Arrays.setAll(numbers, row -> (float) numbers[row]);
                }
                Distribution.countNumbers(
                        numbers, rows, asFloats ? fitted.cutsAmongFloats() : Doubles.toArray(fitted.cuts()), sums);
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

    /** Compares the rows of each common category, and then those of all others together. */
    record Categories(Map<String, Integer> positions, List<Long> fitted) implements Gauge {
        static Categories of(Map<String, Long> common, long fittedRows) {
            List<Long> counts = new ArrayList<>(common.values());
            counts.add(fittedRows - counts.stream().mapToLong(Long::longValue).sum());
            return new Categories(FeatureEncoder.positionsOf(List.copyOf(common.keySet())), counts);
        }

        @Override
        public int sums() {
            return fitted.size();
        }

        @Override
        public void add(Cells cells, int size, int[] rows, long[] sums) {
            int others = positions.size();
            sums[others] += rows.length;
            cells.countTexts(rows, (text, count) -> {
                sums[others] -= count;
                sums[positions.getOrDefault(text, others)] += count;
            });
        }

        @Override
        public Drift driftOf(long[] sums) {
            return Drift.between(Longs.toArray(fitted), sums);
        }
    }

    /** Compares the mean amount of each of a map's common terms, where it is not 0, as {@link Means} does. */
    record Amounts(Map<String, Integer> positions, List<Distribution.Amounts> fitted) implements Gauge {
        static Amounts of(Map<String, Distribution.Amounts> byTerm) {
            return new Amounts(FeatureEncoder.positionsOf(List.copyOf(byTerm.keySet())), List.copyOf(byTerm.values()));
        }

        @Override
        public int sums() {
            return 3 * fitted.size();
        }

        @Override
        public void add(Cells cells, int size, int[] rows, long[] sums) {
            IntStream.of(rows)
                    .filter(row -> !cells.isNull(row))
                    .forEach(row -> cells.terms(row, (term, amount) -> {
                        Integer position = positions.get(term);
                        if (position != null && amount != 0) {
                            Means.add(fitted.get(position).standard(), (float) amount, position, sums);
                        }
                    }));
        }

        @Override
        public Drift driftOf(long[] sums) {
            return Means.worstOf(sums, term -> fitted.get(term).count());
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
                    add(scaling, values[element], element, sums);
                }
            }
        }

        private static void add(Scaling scaling, double value, int element, long[] sums) {
            double deviations =
                    Math.clamp(scaling.apply(value) - scaling.apply(scaling.fill()), -DEVIATIONS_MAX, DEVIATIONS_MAX);
            sums[3 * element]++;
            sums[3 * element + 1] += Math.round(deviations * UNIT);
            sums[3 * element + 2] += Math.round(deviations * deviations * UNIT);
        }

        @Override
        public Drift driftOf(long[] sums) {
            return worstOf(sums, _ -> fittedRows);
        }

        private static Drift worstOf(long[] sums, IntToLongFunction fittedCount) {
            Drift worst = new Drift(0, false);
            for (int at = 0; at < sums.length; at += 3) {
                long count = Math.max(1, sums[at]);
                double mean = sums[at + 1] / UNIT / count;
                double variance = Math.max(1, sums[at + 2] / UNIT / count - mean * mean);
                worst = worst.orWorse(Drift.of(
                        mean * mean,
                        mean * mean / (variance / count + 1.0 / fittedCount.applyAsLong(at / 3)),
                        1,
                        sums.length / 3));
            }
            return worst;
        }
    }
}
