package dev.weft.sql.trino.mend;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.math.BigDecimal;

/**
 * A sum of doubles that loses nothing. It keeps the rounding error of each addition as a further, smaller part, as in
 * Shewchuk's expansions. Ordinary data needs one to three parts.
 */
final class MovingSum {
    /** In rising order of magnitude, and no two share the place of a bit. */
    private final DoubleArrayList parts = new DoubleArrayList();

    /** Zero until an infinity or a NaN has come about, and from then on the sum. */
    private double beyond;

    void add(double value) {
        if (!isFinite()) {
            beyond += value;
            return;
        }
        double carried = value;
        int kept = 0;
        for (int index = 0; index < parts.size(); index++) {
            double part = parts.getDouble(index);
            double total = carried + part;
            double error = errorOf(carried, part, total);
            if (error != 0) {
                parts.set(kept++, error);
            }
            carried = total;
        }
        parts.size(kept);
        parts.add(carried);
        if (!Double.isFinite(carried)) {
            beyond = carried;
        }
    }

    boolean isFinite() {
        return beyond == 0;
    }

    /** The nearest double, which does not depend on the order of the additions. */
    double rounded() {
        if (!isFinite()) {
            return beyond;
        }
        double total = 0;
        for (int index = parts.size() - 1; index >= 0; index--) {
            double part = parts.getDouble(index);
            double next = total + part;
            double error = errorOf(total, part, next);
            if (error != 0) {
                // The smaller parts matter only if this addition fell exactly between two doubles.
                boolean tipped = index > 0
                        && (parts.getDouble(index - 1) > 0) == (error > 0)
                        && (next + 2 * error) - next == 2 * error;
                return tipped ? next + 2 * error : next;
            }
            total = next;
        }
        return total;
    }

    /**
     * The sum, if only whole numbers were added.
     *
     * @throws ArithmeticException if it does not fit
     */
    long whole() {
        if (parts.size() == 1 && Math.abs(parts.getDouble(0)) < 0x1p63) {
            return (long) parts.getDouble(0);
        }
        return parts.doubleStream()
                .mapToObj(BigDecimal::new)
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .longValueExact();
    }

    MovingSum copy() {
        MovingSum copy = new MovingSum();
        copy.parts.addAll(parts);
        copy.beyond = beyond;
        return copy;
    }

    long bytes() {
        return (long) Double.BYTES * (parts.elements().length + 1);
    }

    private static double errorOf(double one, double other, double total) {
        return Math.abs(one) < Math.abs(other) ? one - (total - other) : other - (total - one);
    }
}
