package dev.weft.training.job.control;

import dev.weft.training.version.IterationLoss;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;

/** The losses that an attempt's nodes have reported, until they are handed over to be stored. */
final class LossLedger {
    private final boolean computesLoss;
    private final NavigableMap<Long, IterationLoss> losses = new TreeMap<>();
    private Optional<IterationLoss> lastTaken = Optional.empty();
    private long handedOver;

    LossLedger(long fromVersion, boolean computesLoss) {
        this.computesLoss = computesLoss;
        this.handedOver = Math.max(0, fromVersion);
    }

    void add(IterationLoss loss) {
        if (loss.iteration() > handedOver) {
            losses.put(loss.iteration(), loss);
        }
    }

    /** Gives up the losses up to an iteration that all nodes have finished, unless one is missing. */
    Optional<List<IterationLoss>> take(long upTo) {
        List<IterationLoss> taken = List.copyOf(losses.headMap(upTo, true).values());
        if (computesLoss && taken.size() != upTo - handedOver) {
            return Optional.empty();
        }
        losses.headMap(upTo, true).clear();
        handedOver = upTo;
        lastTaken = taken.isEmpty() ? lastTaken : Optional.of(taken.getLast());
        return Optional.of(taken);
    }

    /** The last iteration whose loss was taken. */
    long handedOver() {
        return handedOver;
    }

    /** The loss of an iteration, unless it is yet to come or a later one has been handed over. */
    OptionalDouble of(long iteration) {
        return Optional.ofNullable(losses.get(iteration))
                .or(() -> lastTaken.filter(last -> last.iteration() == iteration))
                .stream()
                .mapToDouble(IterationLoss::value)
                .findFirst();
    }
}
