package dev.weft.simulation.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogState;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.TransactionOutcome;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Observations;
import dev.weft.cluster.health.Verdict;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.membership.NodeReport;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Unreachable;
import dev.weft.simulation.machine.EncodingRpc;
import dev.weft.simulation.machine.SimulatedDisk;
import dev.weft.simulation.machine.SimulatedProcess;
import dev.weft.simulation.store.StoreWorld.Node;
import dev.weft.simulation.time.Life;
import dev.weft.simulation.time.Scheduler;
import dev.weft.store.FileRef;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.store.disk.KeptCopies;
import dev.weft.store.node.StoreNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One run of a node's process: the real store, on a cluster that is as slow and stale as its contract allows. */
final class StoreProcess extends SimulatedProcess {
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(5);

    final Node node;

    /** The snapshots that the gateways have sent while a pin is being taken, and which it may therefore get. */
    final List<Snapshot> awaitedByPins = new ArrayList<>();

    private final StoreWorld world;
    private final Scheduler scheduler;
    private final FakeRpc rpc = new FakeRpc();
    private Snapshot followed;
    private List<String> seenAlive;
    private int pinsUnderWay;

    StoreProcess(StoreWorld world, Node node) {
        super(world.scheduler, node.member.id(), world.newName("boot"));
        this.world = world;
        this.scheduler = world.scheduler;
        this.node = node;
        hearNews();
    }

    StoreNode startStore() {
        SimulatedDisk disk = node.disk;
        var observer = new SimulatedDisk.Observer() {
            @Override
            public void duringSync() {
                world.travel();
            }

            @Override
            public void deleted(String name) {
                boolean mustBeKept = name.startsWith("kept/")
                        || (!name.startsWith("draft-")
                                && FileRef.parse(name).id().isKept());
                assertThat(mustBeKept && !disk.full && world.wallClockSkip.compareTo(world.retention) < 0)
                        .as("%s deleted %s, with room and time left", node.member.id(), name)
                        .isFalse();
            }
        };
        KeptCopies kept;
        try {
            kept = new KeptCopies(disk.mount(observer), world.retention, world::wallClock);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        var store = new StoreNode(this, kept, Runnable::run, Runnable::run, StoreWorld.GROUP_SIZE, world.random);
        startPeriodicTasks(store);
        repeat(() -> {
            world.sleepUpTo(world.stragglers && world.random.nextInt(10) == 0 ? 30 : 3);
            if (world.inTouch(node)) {
                hearNews();
            }
        });
        return store;
    }

    PinnedSnapshot pin(Store store) {
        pinsUnderWay++;
        try {
            return store.pin();
        } finally {
            if (--pinsUnderWay == 0) {
                awaitedByPins.clear();
            }
        }
    }

    private void hearNews() {
        followed = world.truth();
        seenAlive = world.nodes.stream()
                .filter(other -> other == node || world.inTouch(other))
                .map(other -> other.member.id())
                .toList();
    }

    /** Waits for work that goes on elsewhere, and that may still happen after we have stopped waiting. */
    private <T> Optional<T> await(Life where, Duration timeout, Supplier<Optional<T>> work) {
        var answer = new CompletableFuture<T>();
        scheduler.spawn(where, () -> {
            world.travel();
            work.get().ifPresent(result -> {
                world.travel();
                answer.complete(result);
                scheduler.signal(answer);
            });
        });
        scheduler.awaitSignal(answer, world.now() + timeout.toNanos());
        return Optional.ofNullable(answer.getNow(null));
    }

    private <T> T askGateways(Supplier<T> question) {
        boolean connected = node.cutOffUntil <= world.now();
        return await(world.ether, CATALOG_TIMEOUT, () -> connected ? Optional.of(question.get()) : Optional.empty())
                .orElseThrow(() -> new CatalogUnavailable("No majority"));
    }

    @Override
    public Rpc rpc() {
        return rpc;
    }

    @Override
    public Catalog catalog() {
        return new FakeCatalog();
    }

    @Override
    public Membership membership() {
        return new FakeMembership();
    }

    @Override
    public void close() {
        scheduler.kill(life);
    }

    private final class FakeRpc extends EncodingRpc {
        @Override
        public <Q, R> RpcMessage<R> exchange(
                Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
            Node target = world.find(peer.id())
                    .filter(found -> found.running() && found.boot.rpc.handles(endpoint.name()))
                    .orElseThrow(() -> new Unreachable(peer, "refused", null));
            StoreProcess callee = target.boot;
            Message sent = Message.of(request);
            Supplier<Optional<Message>> delivery = () -> Optional.of(sent)
                    .filter(_ -> world.delivers(node, target))
                    .map(received -> callee.rpc.answer(endpoint.name(), received))
                    .filter(_ -> world.delivers(target, node));
            return await(callee.life, timeout, delivery)
                    .orElseThrow(() -> new Unreachable(peer, "timed out", null))
                    .as(endpoint.responseType());
        }
    }

    private final class FakeCatalog implements Catalog {
        @Override
        public Snapshot snapshot(String... prefixes) {
            return askGateways(() -> {
                if (pinsUnderWay > 0 && List.of(prefixes).contains("")) {
                    awaitedByPins.add(world.truth());
                }
                return world.truth();
            });
        }

        @Override
        public Snapshot latest() {
            return followed;
        }

        @Override
        public void follow(String prefix) {}

        @Override
        public TransactionOutcome commit(Transaction transaction) {
            return askGateways(() -> world.decide(transaction)).orElseThrow(CatalogState::forgotten);
        }

        @Override
        public boolean isLeader() {
            return world.leader == node || world.deposed == node;
        }

        @Override
        public Registration onChange(Consumer<Snapshot> listener) {
            throw new UnsupportedOperationException();
        }
    }

    private final class FakeMembership implements Membership {
        @Override
        public Verdict verdict(String id) {
            return isAlive(id) ? Verdict.WELL : Verdict.WELL.with(Ailment.DOWN);
        }

        @Override
        public Observations observations() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void doubt(String id) {
            throw new UnsupportedOperationException("Only a job's driver doubts a node");
        }

        @Override
        public Member self() {
            return node.member;
        }

        @Override
        public List<Member> members() {
            return Member.allIn(followed);
        }

        @Override
        public Optional<Member> member(String id) {
            return Member.in(followed, id);
        }

        @Override
        public boolean isAlive(String id) {
            return seenAlive.contains(id);
        }

        @Override
        public Optional<Member> leader() {
            return Optional.of(world.leader.member);
        }

        @Override
        public void removeIf(String id, Predicate<Snapshot> condition) {
            askGateways(() -> {
                if (condition.test(world.truth())) {
                    world.find(id).ifPresent(world::retire);
                }
                return true;
            });
        }

        @Override
        public Optional<NodeReport> lastReport(String id) {
            return Optional.empty();
        }

        @Override
        public void publish(String name, Supplier<?> report) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void probeMajority(Snapshot snapshot) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void setState(String id, Member.State state, Consumer<Snapshot> check) {
            throw new UnsupportedOperationException();
        }
    }
}
