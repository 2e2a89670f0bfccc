package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.training.encoding.CalendarCycle;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Feature.Scaling;
import dev.weft.training.encoding.SourceColumn.Kind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/**
 * How often a column is NULL, how long its vectors are, and for moments, which parts of each cycle it has. Those of any parts of a source add up to the
 * same whole.
 */
final class ColumnCoverage {
    private static final int PARTS_OF_YEAR = 12;

    /** The parts of a day or a week. No whole minute lies on a border between two, where rounding would choose the part. */
    private static final int PARTS = 168;

    private static final double BORDER = 0.4999;

    @JsonProperty
    private long nulls;

    /** Which twelfths of the year occur, with one bit for each. */
    @JsonProperty
    private int partsOfYear;

    /** The moments in each part of the day, and then in each part of the week. There are none until the first moment. */
    @JsonProperty
    private long[] moments = {};

    @JsonProperty
    private int shortest = Integer.MAX_VALUE;

    @JsonProperty
    private int longest;

    @JsonProperty
    private Surplus surplus = new Surplus();

    void add(Kind kind, Cells cells, int[] rows, double[] weights) {
        boolean isMoment = kind == Kind.DATE || kind == Kind.TIMESTAMP || kind == Kind.TIME;
        if (!isMoment && !cells.mayHaveNull()) {
            return;
        }
        for (int row : rows) {
            if (cells.isNull(row)) {
                nulls++;
            } else if (isMoment) {
                addMoment(cells.number(row), weights[row]);
            }
        }
    }

    private void addMoment(double days, double weight) {
        if (!spansTheYear()) {
            partsOfYear |= 1 << CalendarCycle.YEAR.part(days, PARTS_OF_YEAR);
        }
        moments = moments.length == 0 ? new long[2 * PARTS] : moments;
        addToPart(partOf(days), weight);
        addToPart(PARTS + partOf(days / CalendarCycle.WEEK.days()), weight);
    }

    private void addToPart(int part, double weight) {
        moments[part]++;
        surplus.add(part, weight);
    }

    private static int partOf(double turns) {
        return (int) ((turns - Math.floor(turns)) * PARTS + BORDER) % PARTS;
    }

    void add(ColumnCoverage other) {
        nulls += other.nulls;
        shortest = Math.min(shortest, other.shortest);
        longest = Math.max(longest, other.longest);
        surplus.add(other.surplus);
        partsOfYear |= other.partsOfYear;
        moments = Arrays.copyOf(moments, Math.max(moments.length, other.moments.length));
        for (int part = 0; part < other.moments.length; part++) {
            moments[part] += other.moments[part];
        }
    }

    void addVector(int length) {
        shortest = Math.min(shortest, length);
        longest = Math.max(longest, length);
    }

    boolean lengthsVary() {
        return shortest < longest;
    }

    /** The length of vectors that have only one, unless there are none. */
    OptionalInt length() {
        return shortest == longest ? OptionalInt.of(longest) : OptionalInt.empty();
    }

    long nulls() {
        return nulls;
    }

    boolean spansTheYear() {
        return partsOfYear == (1 << PARTS_OF_YEAR) - 1;
    }

    /**
     * Bounds a cycle's sine and cosine to the values that they had, so that those of a cycle which never varied are constant. A
     * missing moment gets their means.
     *
     * @param rows with those that are NULL
     */
    List<Scaling> waves(CalendarCycle cycle, long rows) {
        if (!Rarity.isLearnable(rows - nulls, rows)) {
            return List.of(Scaling.constant(0), Scaling.constant(0));
        }
        if (cycle == CalendarCycle.YEAR) {
            return List.of(Scaling.NONE, Scaling.NONE);
        }
        int first = cycle == CalendarCycle.DAY ? 0 : PARTS;
        long[] counts = Arrays.copyOfRange(moments, first, first + PARTS);
        long all = rows - nulls;
        if (!Rarity.isLearnable(all - Arrays.stream(counts).max().orElseThrow(), all)) {
            return List.of(Scaling.constant(0), Scaling.constant(0));
        }
        List<BigDecimal> weights = IntStream.range(first, first + PARTS)
                .mapToObj(part -> surplus.at(part).add(BigDecimal.valueOf(moments[part])))
                .toList();
        BigDecimal usual = weights.stream()
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .divide(BigDecimal.valueOf(all), MathContext.DECIMAL128);
        double[] worth = weights.stream()
                .mapToDouble(
                        weight -> weight.divide(usual, MathContext.DECIMAL128).doubleValue())
                .toArray();
        return List.of(wave(worth, all, StrictMath::sin), wave(worth, all, StrictMath::cos));
    }

    /** @param counts how many rows of the mean weight each part is worth */
    private static Scaling wave(double[] counts, long all, DoubleUnaryOperator wave) {
        double step = 2 * Math.PI / PARTS;
        double mean = 0;
        for (int part = 0; part < PARTS; part++) {
            mean += wave.applyAsDouble(part * step) * counts[part] / all;
        }
        DoubleSummaryStatistics seen = IntStream.range(0, PARTS)
                .filter(part -> counts[part] > 0)
                .mapToDouble(part -> wave.applyAsDouble(part * step))
                .summaryStatistics();
        return new Scaling(0, 1, mean, seen.getMin() - step, seen.getMax() + step);
    }
}
