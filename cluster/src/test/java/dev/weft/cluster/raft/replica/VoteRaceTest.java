package dev.weft.cluster.raft.replica;

import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.TestCluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.raft.RaftCatalog;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.raft.panel.Witnessed;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Dispatcher;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Unreachable;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three gateways, whose election crosses an entry or a witness's answer. Calls are passed in memory. */
final class VoteRaceTest {
    private static final List<Address> GATEWAYS =
            List.of(new Address("g0", 1), new Address("g1", 1), new Address("g2", 1));

    private final Map<Address, Dispatcher> dispatchers = new ConcurrentHashMap<>();
    private final Map<Address, RaftCatalog> catalogs = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> entryIsTaken = new CompletableFuture<>();
    private final CompletableFuture<Void> entryMayBeWritten = new CompletableFuture<>();
    private volatile Predicate<Set<Address>> isCut = _ -> false;

    @AfterEach
    void stop() {
        entryMayBeWritten.complete(null);
        catalogs.values().forEach(RaftCatalog::close);
    }

    @Test
    void aFollowerDoesNotBothAcknowledgeAnEntryAndElectACandidateThatLacksIt(@TempDir Path root) throws Exception {
        Address leader = start(root);
        Address follower = GATEWAYS.get((GATEWAYS.indexOf(leader) + 1) % 3);
        Address candidate = GATEWAYS.get((GATEWAYS.indexOf(leader) + 2) % 3);

        isCut = Set.of(leader, candidate)::equals;
        holdWritesOf(replicaOf(follower));
        var confirmed = CompletableFuture.runAsync(() -> put(leader, "new"), Thread::startVirtualThread);
        entryIsTaken.join();
        var turn = (ReentrantLock) fieldOf(replicaOf(follower).follower(), "receiving");
        stand(replicaOf(candidate), leader);
        await(
                "the vote to be given, or to wait",
                () -> replicaOf(candidate).leadsIn(replicaOf(candidate).term()) || turn.hasQueuedThreads());
        entryMayBeWritten.complete(null);
        confirmed.join();

        isCut = ends -> ends.contains(leader);
        assertThat(read(candidate)).as("the confirmed change").isEqualTo("new");
    }

    @Test
    void aWitnessesAnswerThatArrivesAfterTheTermHasEndedChangesNothing(@TempDir Path root) throws Exception {
        Address leader = start(root);
        Replica former = replicaOf(leader);
        long ended = former.term();
        stand(replicaOf(GATEWAYS.get((GATEWAYS.indexOf(leader) + 1) % 3)), leader);
        await("the next term", () -> former.term() > ended);

        former.heardAsLeader(ended, Answer.ofSeat(Witnessed.NOTHING.promise(ended + 1), true));

        assertThat(read(leader)).isEqualTo("old");
    }

    /** Returns the leader, once all have the first change. */
    private Address start(Path root) {
        for (Address gateway : GATEWAYS) {
            Node node = new Node(gateway);
            Path folder = root.resolve(gateway.host()).resolve("raft");
            catalogs.put(
                    gateway,
                    new RaftCatalog(folder, gateway, GATEWAYS, () -> "", Optional::empty, node, node, Runnable::run));
        }
        GATEWAYS.forEach(gateway -> put(gateway, "old"));
        GATEWAYS.forEach(this::read);
        return catalogs.get(GATEWAYS.getFirst()).leader().orElse(GATEWAYS.getFirst());
    }

    /** Ratis writes a leader's entries on these threads, after it has let go of its lock. */
    private void holdWritesOf(Replica replica) throws ReflectiveOperationException {
        Object division = fieldOf(replica, "division");
        Field threads = division.getClass().getDeclaredField("serverExecutor");
        threads.setAccessible(true);
        var turn = (ReentrantLock) fieldOf(replica.follower(), "receiving");
        threads.set(division, new ThreadPoolExecutor(0, 99, 1, TimeUnit.SECONDS, new SynchronousQueue<>()) {
            @Override
            protected void beforeExecute(Thread thread, Runnable task) {
                if (turn.isLocked()) {
                    entryIsTaken.complete(null);
                    entryMayBeWritten.join();
                }
            }
        });
    }

    /** Starts an election at once, as when a leader hands over. */
    private static void stand(Replica candidate, Address leader) throws IOException, InterruptedException {
        LogPosition last = candidate.log().last();
        candidate
                .voter()
                .takeLead(StartLeaderElectionRequestProto.newBuilder()
                        .setServerRequest(RaftRpcRequestProto.newBuilder()
                                .setRequestorId(Voters.id(leader).toByteString())
                                .setReplyId(Voters.id(candidate.address()).toByteString())
                                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(Replica.GROUP.toByteString())))
                        .setLeaderLastEntry(
                                TermIndexProto.newBuilder().setTerm(last.term()).setIndex(last.index()))
                        .build());
    }

    private Replica replicaOf(Address gateway) {
        return ((ReplicaSupervisor) fieldOf(catalogs.get(gateway), "supervisor")).replica();
    }

    private static Object fieldOf(Object holder, String name) {
        try {
            Field field = holder.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(holder);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(name, e);
        }
    }

    private void put(Address gateway, String value) {
        await(
                "a commit",
                () -> succeeds(() -> catalogs.get(gateway)
                        .commit(Transaction.on(catalogs.get(gateway).latest())
                                .put("key", value)
                                .build())));
    }

    private String read(Address gateway) {
        await("a read", () -> succeeds(catalogs.get(gateway)::snapshot));
        return catalogs.get(gateway).latest().get("key", String.class).orElseThrow();
    }

    private final class Node implements Rpc {
        private final Address address;

        Node(Address address) {
            this.address = address;
            dispatchers.put(address, new Dispatcher());
        }

        @Override
        public <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
            dispatchers.get(address).register(endpoint, handler);
        }

        @Override
        public <Q, R> RpcMessage<R> exchange(
                Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
            Dispatcher callee = dispatchers.get(peer.address());
            if (callee == null || isCut.test(Set.copyOf(List.of(address, peer.address())))) {
                throw new Unreachable(peer, "the network is cut", null);
            }
            return Dispatcher.result(peer, endpoint, callee.answer(Dispatcher.request(endpoint, request)));
        }
    }
}
