package dev.weft.simulation.training.world;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.catalog.CatalogState;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.SnapshotPublisher;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.TransactionOutcome;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Stands in for Raft, around the catalog's real state machine. Whoever is in touch with a majority of the gateways can
 * be elected, and a gateway may go on believing that it leads long after it has been deposed.
 */
public final class Consensus {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);

    /** While positive, each commit is held up for so long that its sender gives up, and only then decided. */
    public int commitsHeldUp;

    private final World world;
    private final CatalogState state = new CatalogState();
    private final List<Replica> replicas = new ArrayList<>();
    private Replica leader;

    Consensus(World world) {
        this.world = world;
    }

    public Snapshot truth() {
        return state.snapshot();
    }

    public Optional<Server> leader() {
        return Optional.ofNullable(leader).map(replica -> replica.server);
    }

    /** Calls an election, of which the present leader hears only after a while. */
    public void depose(long unawareNanos) {
        if (leader != null) {
            leader.unawareUntil = world.now() + unawareNanos;
            leader = null;
        }
    }

    Replica newReplica(Boot boot, Executor listenerThread) {
        var replica = new Replica(boot, listenerThread);
        replicas.add(replica);
        return replica;
    }

    void forgetTheDead() {
        replicas.removeIf(replica -> replica.boot.life.ended);
        leader = replicas.contains(leader) ? leader : null;
    }

    void holdElections() {
        while (true) {
            world.scheduler.pass(world.upTo(Duration.ofMillis(600)));
            forgetTheDead();
            if (leader != null && !hasQuorum(leader)) {
                depose(world.upTo(Duration.ofSeconds(3)));
            } else if (leader == null) {
                List<Replica> candidates =
                        replicas.stream().filter(this::hasQuorum).toList();
                leader = candidates.isEmpty() ? null : world.any(candidates);
                leader().ifPresent(server -> world.log("%s is elected", server));
            }
            replicas.forEach(Replica::hearNews);
        }
    }

    private boolean hasQuorum(Replica candidate) {
        long votes = replicas.stream().filter(candidate::reaches).count();
        return votes > world.gateways().size() / 2;
    }

    /** The catalog on one gateway. */
    final class Replica implements Catalog {
        private final Boot boot;
        private final Server server;
        private final SnapshotPublisher publisher;
        private long unawareUntil;
        private boolean leadsAsTold;

        private Replica(Boot boot, Executor listenerThread) {
            this.boot = boot;
            this.server = boot.server;
            this.publisher = new SnapshotPublisher(Snapshot.EMPTY, listenerThread);
        }

        Optional<Address> leader() {
            return Consensus.this.leader().filter(_ -> isServed()).map(found -> found.address);
        }

        private boolean reaches(Replica other) {
            return isAwake() && other.isAwake() && world.network.connects(server, other.server);
        }

        private boolean isAwake() {
            return !boot.life.ended && server.isAwake();
        }

        private boolean isServed() {
            return leader != null && reaches(leader) && hasQuorum(leader);
        }

        private void hearNews() {
            Snapshot news = isServed() ? truth() : latest();
            if (isAwake() && (news != latest() || isLeader() != believesItLeads())) {
                world.scheduler.spawn(boot.life, () -> {
                    leadsAsTold = believesItLeads();
                    world.network.travel();
                    publisher.offer(news);
                });
            }
        }

        private boolean believesItLeads() {
            return leader == this || world.now() < unawareUntil;
        }

        @Override
        public Snapshot snapshot(String... prefixes) {
            if (Plant.STALE_READ.isIn(world) && latest().revision() > 0) {
                return latest();
            }
            return askLeader(0, Consensus.this::truth);
        }

        @Override
        public TransactionOutcome commit(Transaction transaction) {
            transaction.encode();
            long delay = commitsHeldUp > 0 ? CatalogRetries.PATIENCE.toNanos() + world.upTo(Duration.ofSeconds(15)) : 0;
            return askLeader(delay, () -> {
                Snapshot before = truth();
                TransactionOutcome outcome = state.apply(transaction).orElseThrow();
                if (truth() != before) {
                    world.witness.decided(boot, before, truth());
                }
                replicas.forEach(Replica::hearNews);
                return outcome;
            });
        }

        /** A request may be decided long after its sender has given up on it, or has died. */
        private <T> T askLeader(long delayNanos, Supplier<T> request) {
            return CatalogRetries.repeat(deadline -> {
                List<Map.Entry<T, Snapshot>> answer = new ArrayList<>();
                if (isServed()) {
                    world.scheduler.spawn(world.ether, () -> {
                        world.scheduler.pass(delayNanos);
                        if (world.network.travel() && leader != null && hasQuorum(leader)) {
                            var decided = Map.entry(request.get(), truth());
                            if (world.network.travel() && isServed()) {
                                answer.add(decided);
                                world.scheduler.signal(answer);
                            }
                        }
                    });
                    world.scheduler.await(
                            answer, deadline.remainingUpTo(ATTEMPT_TIMEOUT).toNanos(), () -> !answer.isEmpty());
                }
                if (answer.isEmpty()) {
                    throw new ClusterException("No leader answers");
                }
                publisher.offer(answer.getFirst().getValue());
                return answer.getFirst().getKey();
            });
        }

        @Override
        public Snapshot latest() {
            return publisher.latest();
        }

        @Override
        public void follow(String prefix) {}

        @Override
        public Registration onChange(Consumer<Snapshot> listener) {
            return publisher.onChange(listener);
        }

        @Override
        public boolean isLeader() {
            return leadsAsTold;
        }
    }
}
