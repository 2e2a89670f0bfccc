package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * Estimates how many different keys a column has, within a few percent: HyperLogLog (Flajolet and others, 2007). Its state
 * does not depend on the order in which keys are added or estimates are merged.
 */
final class DistinctCount {
    private static final int INDEX_BITS = 10;
    private static final int REGISTERS = 1 << INDEX_BITS;

    /** HyperLogLog's registers. There are none until the first key. */
    @JsonProperty
    private byte[] registers = {};

    @JsonProperty
    private long total;

    /** @param key a hash */
    void add(long key) {
        total++;
        raise((int) key & (REGISTERS - 1), Long.numberOfLeadingZeros(key | (REGISTERS - 1)) + 1);
    }

    void add(DistinctCount other) {
        total += other.total;
        for (int index = 0; index < other.registers.length; index++) {
            raise(index, other.registers[index]);
        }
    }

    /** How many keys have been added, with their repeats. */
    long total() {
        return total;
    }

    long estimate() {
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
