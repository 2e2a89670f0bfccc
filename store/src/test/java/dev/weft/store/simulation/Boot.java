package dev.weft.store.simulation;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.TransactionOutcome;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.membership.NodeReport;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Secret;
import dev.weft.cluster.rpc.Unreachable;
import dev.weft.store.node.PeriodicTask;
import dev.weft.store.node.StoreNode;
import dev.weft.store.simulation.World.Node;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One run of a node's process: the real store, on a cluster that is as slow and stale as its contract allows. */
final class Boot implements ClusterNode {
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(5);

    final Scheduler.Life life = new Scheduler.Life();
    final Node node;

    private final World world;
    private final Scheduler scheduler;
    private final String bootId;
    private final Map<String, Rpc.Handler<RpcMessage<String>, RpcMessage<String>>> handlers = new HashMap<>();
    private Snapshot followed;
    private List<String> seenAlive;

    Boot(World world, Node node) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.node = node;
        this.bootId = world.newName("boot");
        hearNews();
    }

    StoreNode startStore() {
        var store =
                new StoreNode(this, node.disk.mount(scheduler::checkAlive, world::travel), Runnable::run, world.random);
        for (PeriodicTask periodicTask : store.periodicTasks()) {
            repeat(() -> {
                scheduler.sleep(periodicTask.pause());
                periodicTask.step().run();
            });
        }
        repeat(() -> {
            world.sleepUpTo(world.stragglers && world.random.nextInt(10) == 0 ? 30 : 3);
            if (world.inTouch(node)) {
                hearNews();
            }
        });
        return store;
    }

    /** Carries on after the failures that callers of the store must expect. */
    void repeat(Runnable step) {
        scheduler.spawn(life, () -> {
            while (true) {
                try {
                    step.run();
                } catch (ClusterException _) {
                    scheduler.checkAlive();
                }
            }
        });
    }

    private void hearNews() {
        followed = world.truth();
        seenAlive = world.nodes.stream()
                .filter(other -> other == node || world.inTouch(other))
                .map(other -> other.member.id())
                .toList();
    }

    /** Waits for work that goes on elsewhere, and that may still happen after we have stopped waiting. */
    private <T> Optional<T> await(Scheduler.Life where, Duration timeout, Supplier<Optional<T>> work) {
        scheduler.checkAlive();
        var answer = new CompletableFuture<T>();
        Scheduler.Strand caller = scheduler.current();
        scheduler.spawn(where, () -> {
            world.travel();
            work.get().ifPresent(result -> {
                world.travel();
                if (answer.complete(result)) {
                    scheduler.wake(caller);
                }
            });
        });
        try {
            scheduler.sleep(timeout);
            return Optional.ofNullable(answer.getNow(null));
        } finally {
            answer.complete(null);
        }
    }

    private <T> T askGateways(Supplier<T> question) {
        boolean connected = node.cutOffUntil <= scheduler.now();
        return await(world.network, CATALOG_TIMEOUT, () -> connected ? Optional.of(question.get()) : Optional.empty())
                .orElseThrow(() -> new CatalogUnavailable("No majority"));
    }

    @Override
    public Rpc rpc() {
        return new FakeRpc();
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
    public Clock clock() {
        return new Clock() {
            @Override
            public long nanos() {
                return scheduler.now();
            }

            @Override
            public void sleep(Duration duration) {
                scheduler.sleep(duration);
            }
        };
    }

    @Override
    public String clusterId() {
        return "simulated";
    }

    @Override
    public String bootId() {
        return bootId;
    }

    @Override
    public Secret secret() {
        return Secret.NONE;
    }

    @Override
    public InetAddress bindAddress() {
        return InetAddress.getLoopbackAddress();
    }

    @Override
    public void close() {
        life.ended = true;
    }

    private final class FakeRpc implements Rpc {
        @Override
        public <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
            handlers.put(endpoint.name(), request -> encode(handler.handle(decode(request, endpoint.requestType()))));
        }

        @Override
        public <Q, R> RpcMessage<R> exchange(
                Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
            Node target = world.find(peer.id())
                    .filter(found -> found.running() && found.boot.handlers.containsKey(endpoint.name()))
                    .orElseThrow(() -> new Unreachable(peer, "refused", null));
            RpcMessage<String> sent = encode(request);
            var handler = target.boot.handlers.get(endpoint.name());
            Supplier<Optional<Supplier<RpcMessage<String>>>> delivery = () -> Optional.of(sent)
                    .filter(_ -> world.delivers(node, target))
                    .map(received -> answer(handler, received))
                    .filter(_ -> world.delivers(target, node));
            var answer = await(target.boot.life, timeout, delivery)
                    .orElseThrow(() -> new Unreachable(peer, "timed out", null));
            return decode(answer.get(), endpoint.responseType());
        }

        private static Supplier<RpcMessage<String>> answer(
                Handler<RpcMessage<String>, RpcMessage<String>> handler, RpcMessage<String> request) {
            try {
                RpcMessage<String> response = handler.handle(request);
                return () -> response;
            } catch (ClusterException e) {
                return () -> {
                    throw RemoteFailure.of(e);
                };
            } catch (Exception e) {
                throw new AssertionError("A handler failed", e);
            }
        }

        private static RpcMessage<String> encode(RpcMessage<?> message) {
            ByteBuffer copy = ByteBuffer.allocate(message.data().remaining())
                    .put(message.data().slice());
            return new RpcMessage<>(Json.write(message.value()), copy.flip());
        }

        private static <T> RpcMessage<T> decode(RpcMessage<String> message, Class<T> type) {
            return new RpcMessage<>(Json.read(message.value(), type), message.data());
        }
    }

    private final class FakeCatalog implements Catalog {
        @Override
        public Snapshot snapshot(String... prefixes) {
            return askGateways(world::truth);
        }

        @Override
        public Snapshot latest() {
            return followed;
        }

        @Override
        public void follow(String prefix) {}

        @Override
        public TransactionOutcome commit(Transaction transaction) {
            return askGateways(() -> world.apply(transaction));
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
                    world.find(id).ifPresent(world::remove);
                }
                return true;
            });
        }

        @Override
        public Optional<NodeReport> lastReport(String id) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void publish(String name, Supplier<?> report) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Registration onChange(Consumer<Change> listener) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void probeMajority(Snapshot snapshot) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void setState(String id, Member.State state) {
            throw new UnsupportedOperationException();
        }
    }
}
