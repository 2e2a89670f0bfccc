package dev.weft.training.input.order;

import java.util.List;

/**
 * Takes examples from some {@link Strata} in turn, as evenly as their shares allow. Whose turn it is depends on the position alone.
 *
 * @param parts for each stratum but the last, its part of the turns that those before it leave, in units of 2^-62
 */
public record Rota(List<Long> parts) {
    public static Rota inProportionTo(double[] sizes) {
        Long[] parts = new Long[sizes.length - 1];
        double left = sizes[parts.length];
        for (int stratum = parts.length - 1; stratum >= 0; stratum--) {
            left += sizes[stratum];
            parts[stratum] = left == 0 ? 0 : (long) (sizes[stratum] / left * 0x1p62);
        }
        return new Rota(List.of(parts));
    }

    int stratumAt(long position) {
        long left = position;
        for (int stratum = 0; stratum < parts.size(); stratum++) {
            long before = turnsOf(stratum, left);
            if (turnsOf(stratum, left + 1) > before) {
                return stratum;
            }
            left -= before;
        }
        return parts.size();
    }

    /** Adds each stratum's turns between two positions. */
    void count(long from, long to, long[] into) {
        long start = from;
        long end = to;
        for (int stratum = 0; stratum < parts.size(); stratum++) {
            long before = turnsOf(stratum, start);
            long after = turnsOf(stratum, end);
            into[stratum] += after - before;
            start -= before;
            end -= after;
        }
        into[parts.size()] += end - start;
    }

    private long turnsOf(int stratum, long among) {
        return Math.multiplyHigh(among << 2, parts.get(stratum));
    }
}
