package dev.weft.training.job.control;

import dev.weft.training.input.Spool;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Keeps an attempt's spools ahead of its iterations. Times are in milliseconds. */
final class SpoolPrefetch {
    private static final long RETRY_MILLIS = 1_000;

    /** A scan that shares the cores with training takes longer than the first did, and may draw more rows. */
    private static final int SLOWDOWN_BESIDE_TRAINING = 5;

    private final List<Spool> spools = new ArrayList<>();
    private long fed;
    private boolean sampling;
    private long askedAt;
    private long scanMillis;
    private long retryAt;
    private Optional<String> trouble = Optional.empty();

    SpoolPrefetch(long from) {
        // Iteration 0 reads no batch.
        this.fed = Math.max(0, from);
    }

    /**
     * Asks for the next spool once the nodes are halfway through the last, since making one scans the whole source. It asks
     * sooner if that scan might otherwise not be done in time, but not before the nodes have reached the last spool.
     *
     * @param iterationMillis zero until it has been measured
     */
    Optional<DriverCommand> replenish(long attempt, long granted, long end, double iterationMillis, long now) {
        scanMillis = sampling ? now - askedAt : scanMillis;
        boolean urgent = spools.size() == 1
                && iterationMillis > 0
                && (fed - granted) * iterationMillis < SLOWDOWN_BESIDE_TRAINING * scanMillis;
        boolean plenty = !spools.isEmpty()
                && granted < Math.min(fed - 1, (spools.getLast().firstIteration() + fed) / 2)
                && !urgent;
        if (sampling || plenty || fed >= end || now < retryAt) {
            return Optional.empty();
        }
        sampling = true;
        askedAt = now;
        return Optional.of(new DriverCommand.Sample(attempt, fed + 1, end));
    }

    void add(Spool spool) {
        spools.add(spool);
        fed = spool.lastIteration();
        sampling = false;
        trouble = Optional.empty();
    }

    void failed(String reason, long now) {
        sampling = false;
        retryAt = now + RETRY_MILLIS;
        trouble = Optional.of(reason);
    }

    void consumed(long iteration) {
        spools.removeIf(spool -> spool.lastIteration() <= iteration);
    }

    long fed() {
        return fed;
    }

    List<Spool> spools() {
        return List.copyOf(spools);
    }

    Optional<String> trouble() {
        return trouble;
    }
}
