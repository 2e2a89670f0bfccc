package dev.weft.training.job.protocol;

import java.util.Map;

/**
 * What a node's heartbeats say of its ability to train.
 *
 * @param flops of one core in a large product, or 0 until that has been measured
 * @param memoryBytes the budget that all its jobs share
 * @param bytesByJob how much of it they hold
 */
public record Capacity(double flops, int threads, long memoryBytes, Map<Long, Long> bytesByJob) {
    public static final String NAME = "training";

    public long bytesFreeFor(long job) {
        long taken = bytesByJob.entrySet().stream()
                .filter(entry -> entry.getKey() != job)
                .mapToLong(Map.Entry::getValue)
                .sum();
        return Math.max(0, memoryBytes - taken);
    }
}
