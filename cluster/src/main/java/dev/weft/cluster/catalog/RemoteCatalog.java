package dev.weft.cluster.catalog;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.Unreachable;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The catalog on a worker: calls go to any gateway, and the followed prefixes arrive with heartbeats. */
public final class RemoteCatalog implements Catalog {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);

    /** How long a gateway that is late has to say why, if there are others to turn to. */
    private static final Duration GLANCE = Duration.ofMillis(200);

    private final Rpc rpc;
    private final Supplier<List<Address>> gateways;
    private final SnapshotPublisher publisher;
    /** The gateway that is asked first. It stays the same for as long as that gateway answers. */
    private volatile int gatewayIndex;

    private volatile Snapshot lastRead = Snapshot.EMPTY;

    /** @param spread picks the first gateway to try, so that workers do not all pick the same */
    public RemoteCatalog(Rpc rpc, Supplier<List<Address>> gateways, int spread, Executor listenerThread) {
        this.rpc = rpc;
        this.gateways = gateways;
        this.gatewayIndex = spread;
        this.publisher = new SnapshotPublisher(Snapshot.empty(List.of()), listenerThread);
    }

    @Override
    public Snapshot snapshot(String... prefixes) {
        Set<String> wanted = Set.copyOf(List.of(prefixes));
        Snapshot held = Stream.of(latest(), lastRead)
                .filter(known -> Set.copyOf(known.prefixes()).equals(wanted))
                .max(Comparator.comparingLong(Snapshot::revision))
                .orElseGet(() -> Snapshot.empty(List.of(prefixes)));
        Snapshot read = refresh(held, since -> call(CatalogService.READ, since));
        lastRead = read;
        return read;
    }

    @Override
    public Snapshot latest() {
        return publisher.latest();
    }

    @Override
    public synchronized void follow(String prefix) {
        TreeSet<String> prefixes = new TreeSet<>(latest().prefixes());
        prefixes.add(prefix);
        // A heartbeat may bring a newer snapshot of the old prefixes while we fetch the new ones.
        while (!latest().covers(prefix)) {
            publisher.offer(snapshot(prefixes.toArray(String[]::new)));
        }
    }

    /**
     * Brings the followed prefixes up to date. That takes one call to a gateway, or two after a deletion that the
     * gateway no longer remembers.
     */
    public void catchUp(Function<Delta.Since, Delta> ask) {
        publisher.offer(refresh(latest(), ask));
    }

    private static Snapshot refresh(Snapshot held, Function<Delta.Since, Delta> ask) {
        return ask.apply(Delta.Since.of(held))
                .applyTo(held)
                .orElseGet(() -> refresh(Snapshot.empty(held.prefixes()), ask));
    }

    @Override
    public TransactionOutcome commit(Transaction transaction) {
        transaction.encode(); // Encoding refuses a transaction that is too large, which no resending would cure.
        return call(CatalogService.COMMIT, transaction);
    }

    @Override
    public Instant settleUpTo(Instant moment) {
        return call(CatalogService.SETTLE, moment);
    }

    private <Q, R> R call(Endpoint<Q, R> endpoint, Q request) {
        return CatalogRetries.repeat(deadline -> {
            List<Address> candidates = gateways.get();
            int index = gatewayIndex;
            Peer gateway = Peer.at(candidates.get(Math.floorMod(index, candidates.size())));
            try {
                return rpc.call(gateway, endpoint, request, deadline.remainingUpTo(ATTEMPT_TIMEOUT));
            } catch (ClusterException e) {
                // A call that begins afresh would wait for a later revision each time.
                if (e instanceof Unreachable
                        && !deadline.passed()
                        && isSlow(gateway, deadline.remainingUpTo(candidates.size() == 1 ? ATTEMPT_TIMEOUT : GLANCE))) {
                    return rpc.call(gateway, endpoint, request, CatalogRetries.SLOW_DISK_PATIENCE);
                }
                gatewayIndex = index + 1;
                throw e;
            }
        });
    }

    private boolean isSlow(Peer gateway, Duration timeout) {
        try {
            return rpc.call(gateway, CatalogService.IS_SLOW, null, timeout);
        } catch (ClusterException _) {
            return false;
        }
    }

    @Override
    public Registration onChange(Consumer<Snapshot> listener) {
        return publisher.onChange(listener);
    }

    @Override
    public boolean isLeader() {
        return false;
    }
}
