package dev.weft.trainer.job.steering;

import dev.weft.trainer.feed.Spool;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Keeps an epoch's spools ahead of its iterations. Times are in milliseconds. */
final class Supply {
    private static final long RETRY_MILLIS = 1_000;

    private final List<Spool> spools = new ArrayList<>();
    private long fed;
    private boolean sampling;
    private long retryAt;
    private Optional<String> trouble = Optional.empty();

    Supply(long from) {
        // Iteration 0 reads no batch.
        this.fed = Math.max(0, from);
    }

    /** Asks for the next spool once the nodes are halfway through the last, since making one scans the whole source. */
    Optional<Command> replenish(long epoch, long granted, long end, long now) {
        boolean plenty = !spools.isEmpty() && granted < (spools.getLast().firstIteration() + fed) / 2;
        if (sampling || plenty || fed >= end || now < retryAt) {
            return Optional.empty();
        }
        sampling = true;
        return Optional.of(new Command.Sample(epoch, fed + 1, end));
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
