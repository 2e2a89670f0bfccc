package dev.weft.bench.estate;

import java.util.random.RandomGenerator;

/** A cheap hash of a row's number, from 0 to below a bound, which SQL and Java compute alike. Numbers must be under 2^40. */
record Noise(long first, long second, long bound) {
    private static final long FIRST_PRIME = 2_147_483_647;
    private static final long SECOND_PRIME = 2_147_483_629;
    private static final long THIRD_PRIME = 2_147_483_587;

    Noise(RandomGenerator random, long bound) {
        this(random.nextLong(1 << 22, 1 << 23), random.nextLong(1 << 22, 1 << 23), bound);
    }

    long of(long number) {
        return (number * first % FIRST_PRIME) * (number * second % SECOND_PRIME) % THIRD_PRIME % bound;
    }

    String sql(String number) {
        return "((%s * %d %% %d) * (%s * %d %% %d) %% %d %% %d)"
                .formatted(number, first, FIRST_PRIME, number, second, SECOND_PRIME, THIRD_PRIME, bound);
    }
}
