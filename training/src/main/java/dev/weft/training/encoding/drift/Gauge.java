package dev.weft.training.encoding.drift;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Distribution;
import dev.weft.training.encoding.ElementSpread;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.Feature.Scaling;
import dev.weft.training.encoding.FeatureEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** One comparison of a column with its fitted rows. What it gathers are sums of whole numbers, so the rows' order does not show. */
interface Gauge {
    int sums();

    /** @param size of the page, of which only some rows count */
    void add(Cells cells, int size, int[] rows, long[] sums);

    Drift driftOf(long[] sums);

    /** Whether it has compared the column's values. One that has not can find a drift, but cannot show that there is none. */
    default boolean hasMeasured(long[] sums) {
        return true;
    }

    /**
     * Compares with a stored distribution.
     *
     * @param asFloats whether numbers and cuts are rounded first
     * @param blurred whether the buckets have too many keys to show that those are others
     */
    record Buckets(Distribution fitted, boolean bags, boolean asFloats, boolean blurred) implements Gauge {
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

        @Override
        public boolean hasMeasured(long[] sums) {
            return !blurred;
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
            return IntStream.range(0, fitted.size())
                    .mapToObj(term -> Means.driftOf(sums, term, fitted.get(term).count()))
                    .reduce(new Drift(0, false), Drift::orWorse);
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

        @Override
        public boolean hasMeasured(long[] sums) {
            return false;
        }
    }

    /**
     * Compares each element of the vectors that are not NULL, by its {@linkplain Means mean}, its variance and how often it is missing. The last sum counts those vectors.
     *
     * @param known the elements for which the fitted rows are on record
     */
    record Elements(List<Scaling> standards, ElementSpread fitted, IntPredicate known) implements Gauge {
        /** Without a record of its own, a feature still tells of the elements that vary and have no flag: they were hardly ever missing. */
        static Elements of(Feature.Vector vector, Optional<ElementSpread> recorded, long vectors) {
            List<Scaling> own = vector.elements();
            if (recorded.isPresent()) {
                List<Scaling> standards = recorded.get().standards();
                return new Elements(standards.size() == own.size() ? standards : own, recorded.get(), _ -> true);
            }
            Set<Integer> flagged = Set.copyOf(vector.flagged());
            return new Elements(
                    own,
                    new ElementSpread(vectors, List.of(), List.of(), List.of()),
                    element -> !flagged.contains(element)
                            && !own.get(element).isConstant()
                            && own.get(element).low() > -Double.MAX_VALUE);
        }

        @Override
        public int sums() {
            return 3 * standards.size() + 1;
        }

        @Override
        public void add(Cells cells, int size, int[] rows, long[] sums) {
            double[] values = new double[standards.size()];
            for (int row : rows) {
                if (cells.isNull(row)) {
                    continue;
                }
                if (cells.length(row) != values.length) {
                    throw new EncodingException("The model needs vectors of %d elements, but one has %d"
                            .formatted(values.length, cells.length(row)));
                }
                cells.vector(row, values);
                sums[sums.length - 1]++;
                for (int element = 0; element < values.length; element++) {
                    Means.add(standards.get(element), values[element], element, sums);
                }
            }
        }

        @Override
        public Drift driftOf(long[] sums) {
            long vectors = sums[sums.length - 1];
            Drift worst = new Drift(0, false);
            for (int element = 0; element < standards.size() && vectors > 0; element++) {
                long missing = fitted.missingAt(element);
                long present = fitted.vectors() - missing;
                Scaling standard = standards.get(element);
                if (known.test(element)) {
                    worst = worst.orWorse(Drift.between(
                            new long[] {present, missing},
                            new long[] {sums[3 * element], vectors - sums[3 * element]},
                            standards.size()));
                }
                if (present > 0 && !standard.isRaw() && (known.test(element) || !standard.isConstant())) {
                    worst = worst.orWorse(Means.driftOf(sums, element, present));
                }
                if (present > 0
                        && sums[3 * element] > 0
                        && !standard.isConstant()
                        && element < fitted.variances().size()) {
                    worst = worst.orWorse(Means.driftOfSpread(
                            sums, element, standard, fitted.variances().get(element), present));
                }
            }
            return worst;
        }

        @Override
        public boolean hasMeasured(long[] sums) {
            return sums[sums.length - 1] > 0
                    && !fitted.variances().isEmpty()
                    && IntStream.range(0, standards.size())
                            .allMatch(element -> known.test(element)
                                    && !standards.get(element).isRaw());
        }
    }

    /**
     * Compares the mean of a number. A normal distribution that moves by d deviations has the
     * index d squared. It has a count, a sum and a sum of squares.
     */
    record Means(Scaling standard, long fittedRows) implements Gauge {
        private static final double DEVIATIONS_MAX = 64;
        private static final double UNIT = 256;

        /** A smaller one is lost in the rounding of the sums. */
        private static final double VARIANCE_MIN = 0.02;

        /** A bound lies at least so many times as far out as the fitted numbers do. */
        private static final double BOUND_IN_EXTREMES = 1.5;

        @Override
        public int sums() {
            return 3;
        }

        @Override
        public void add(Cells cells, int size, int[] rows, long[] sums) {
            IntStream.of(rows).forEach(row -> add(standard, cells.numberOrNaN(row), 0, sums));
        }

        /** A number that never varied has no deviation, so any other value counts as one. */
        private static void add(Scaling standard, double value, int element, long[] sums) {
            if (!Double.isFinite(value)) {
                return;
            }
            double deviations = standard.isConstant()
                    ? ((float) value == (float) standard.fill() ? 0 : 1)
                    : Math.clamp(
                            standard.apply(value) - standard.apply(standard.fill()), -DEVIATIONS_MAX, DEVIATIONS_MAX);
            sums[3 * element]++;
            sums[3 * element + 1] += Math.round(deviations * UNIT);
            sums[3 * element + 2] += Math.round(deviations * deviations * UNIT);
        }

        @Override
        public Drift driftOf(long[] sums) {
            return driftOf(sums, 0, fittedRows);
        }

        @Override
        public boolean hasMeasured(long[] sums) {
            return sums[0] > 0;
        }

        private static Drift driftOf(long[] sums, int element, long fittedCount) {
            long count = Math.max(1, sums[3 * element]);
            double mean = sums[3 * element + 1] / UNIT / count;
            double variance = Math.max(1, sums[3 * element + 2] / UNIT / count - mean * mean);
            return Drift.of(mean * mean, mean * mean / (variance / count + 1.0 / fittedCount), 1, sums.length / 3);
        }

        /** The index is that of two normal distributions. No tail makes a square vary by more than its mean times the largest square. */
        private static Drift driftOfSpread(
                long[] sums, int element, Scaling standard, double fittedVariance, long fittedCount) {
            long count = sums[3 * element];
            double mean = sums[3 * element + 1] / UNIT / count;
            double now = Math.max(VARIANCE_MIN, sums[3 * element + 2] / UNIT / count - mean * mean);
            double before = Math.max(VARIANCE_MIN, fittedVariance);
            double extreme = Math.min(
                    DEVIATIONS_MAX, Math.max(-standard.apply(standard.low()), standard.apply(standard.high())));
            double noise = Math.pow(extreme / BOUND_IN_EXTREMES, 2)
                    * Math.max(now, before)
                    * (1.0 / count + 1.0 / fittedCount);
            return Drift.of(
                    (now / before + before / now) / 2 - 1, (now - before) * (now - before) / noise, 1, sums.length / 3);
        }
    }
}
