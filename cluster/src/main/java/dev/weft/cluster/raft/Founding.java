package dev.weft.cluster.raft;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps empty gateways from founding a cluster where there is one already. Only its workers can tell them, so they listen
 * first. Only a {@link Witness} that has belonged to a cluster counts.
 */
final class Founding {
    /** A worker may have just begun a call that will time out. */
    private static final Duration HEARING = Witness.TIMEOUT.plus(Witness.PERIOD.multipliedBy(2));

    private final BooleanSupplier founded;
    private final Set<Address> workers = new HashSet<>();
    private @Nullable Deadline hearingEnds;

    /** @param founded whether this gateway knows its cluster */
    Founding(BooleanSupplier founded) {
        this.founded = founded;
    }

    /** What a worker has said stands until this process ends, since its silence may be a fault too. */
    synchronized void heard(Address worker) {
        if (!founded.getAsBoolean()) {
            workers.add(worker);
        }
    }

    /** Why no cluster may be founded now. It continues a sentence after "because". The first call begins the hearing. */
    synchronized Optional<String> obstacle() {
        if (founded.getAsBoolean()) {
            return Optional.empty();
        }
        if (!workers.isEmpty()) {
            return Optional.of(
                    "the gateways' folders are empty, but the workers at %s belong to a cluster that had its gateways here. Put the gateways' folders back. To begin a new cluster instead, stop those workers and restart the gateways"
                            .formatted(HoldUp.names(workers.stream())));
        }
        if (hearingEnds == null) {
            hearingEnds = Deadline.after(HEARING);
        }
        return hearingEnds.passed()
                ? Optional.empty()
                : Optional.of("it listens for the workers of an existing cluster before it founds one");
    }
}
