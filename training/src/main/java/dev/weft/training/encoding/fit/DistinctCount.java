package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.training.encoding.Distribution;

/**
 * Estimates how many different keys a column has, within a few percent: HyperLogLog (Flajolet and others, 2007). Its state
 * does not depend on the order in which keys are added or estimates are merged.
 */
final class DistinctCount {
    private static final int INDEX_BITS = 10;
    private static final int REGISTERS = 1 << INDEX_BITS;

    /** From fewer first-time keys, a network cannot learn how they differ. */
    private static final int NEWCOMERS_MIN = 100;

    /** In a long tail, two or three times as many keys occur once as twice. */
    private static final int ONCE_FOR_TWICE_IN_A_TAIL = 5;

    /** HyperLogLog's registers. There are none until the first key. */
    @JsonProperty
    private byte[] registers = {};

    @JsonProperty
    private long total;

    @JsonProperty
    private KeySample sample = new KeySample();

    /** For how many of the source's rows each of those stands whose keys are added. It does not travel. */
    private long oneIn = 1;

    /** @param key a hash */
    void add(long key) {
        total++;
        sample.add(key, 1);
        raise((int) key & (REGISTERS - 1), Long.numberOfLeadingZeros(key | (REGISTERS - 1)) + 1);
    }

    void add(DistinctCount other) {
        total += other.total;
        sample.add(other.sample);
        oneIn = Math.max(oneIn, other.oneIn);
        for (int index = 0; index < other.registers.length; index++) {
            raise(index, other.registers[index]);
        }
    }

    /** How many keys have been added, with their repeats. */
    long total() {
        return total;
    }

    /** Takes the keys for those of a sample, so that the estimates are of its whole source. */
    void standFor(long rows) {
        oneIn = rows;
    }

    /** How many keys the source has, with their repeats. */
    long totalInSource() {
        return total * oneIn;
    }

    /** From a sample it is the fewest keys that fit those seen once and twice (Chao and Lin, 2012). Uneven ones are more. */
    long estimate() {
        long seen = amongThoseAdded();
        if (!mayMissKeys()) {
            return seen;
        }
        double once = sample.shareWith(1);
        return Math.round(seen * (1 + once * once / (2 * sample.shareWith(2) + once / (oneIn - 1.0))));
    }

    boolean mayMissKeys() {
        return oneIn > 1 && sample.shareWith(1) > 0;
    }

    Distribution.KeySlice slice() {
        return sample.slice();
    }

    /** How often the source has a usual key, whatever a few very common ones do. */
    double usualRepeats() {
        double seen = sample.usualCount();
        double fewest = 1;
        double most = seen * oneIn;
        while (most - fewest > 0.01 * most) {
            double repeats = (fewest + most) / 2;
            if (repeats / oneIn / (1 - StrictMath.pow(1 - 1.0 / oneIn, repeats)) < seen) {
                fewest = repeats;
            } else {
                most = repeats;
            }
        }
        return fewest;
    }

    /** Whether most rows have regular keys, and beside those are keys that occur only once, as new customers do. */
    boolean hasNewcomers() {
        // A key that a sample has once may have more rows in the source, and those that it has twice show how many such
        // there are.
        double ofTheTail = Math.max(ONCE_FOR_TWICE_IN_A_TAIL, 2 * (oneIn - 1)) * sample.shareWith(2);
        double once = (sample.shareWith(1) - ofTheTail) * (double) amongThoseAdded();
        return once * (double) oneIn >= NEWCOMERS_MIN && 2 * once < total;
    }

    private long amongThoseAdded() {
        double sum = 0;
        int empty = 0;
        for (byte register : registers) {
            sum += Math.scalb(1.0, -register);
            empty += register == 0 ? 1 : 0;
        }
        double estimate = total == 0 ? 0 : 0.7213 * REGISTERS * REGISTERS / sum;
        return Math.round(
                estimate < 2.5 * REGISTERS && empty > 0
                        ? REGISTERS * StrictMath.log((double) REGISTERS / empty)
                        : estimate);
    }

    private void raise(int index, int rank) {
        registers = registers.length == 0 ? new byte[REGISTERS] : registers;
        registers[index] = (byte) Math.max(registers[index], rank);
    }
}
