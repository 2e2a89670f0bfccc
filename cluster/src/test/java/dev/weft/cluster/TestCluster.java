package dev.weft.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.raft.RaftCatalog;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Secret;
import dev.weft.cluster.rpc.SocketRpc;
import dev.weft.cluster.rpc.Unreachable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/** Real nodes, with real sockets, disks and Ratis servers, in the test's process. Nodes are numbered, gateways first. */
public final class TestCluster implements AutoCloseable {
    static final Secret SECRET = Secret.of("the secret of a cluster under test");

    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private final Path root;
    private final TestPorts ports = TestPorts.claim();
    private final Map<Integer, Launch> launches = new ConcurrentHashMap<>();
    private final Map<Integer, Supplier<StartNotice.Reason>> notices = new ConcurrentHashMap<>();
    private volatile List<Address> gateways;
    private volatile BiPredicate<Integer, Integer> blocked = (_, _) -> false;
    private volatile BiPredicate<Integer, String> withheld = (_, _) -> false;
    private volatile boolean orderly;
    private volatile Duration voteDelay = Duration.ZERO;

    private record Launch(Thread thread, CompletableFuture<ClusterNode> node) {}

    TestCluster(Path root, int gatewayCount, int workerCount) {
        this(root, gatewayCount);
        int[] all = IntStream.range(0, gatewayCount + workerCount).toArray();
        launch(all);
        found(Duration.ZERO);
        IntStream.of(all).forEach(this::node);
    }

    /** Starts no node. */
    TestCluster(Path root, int gatewayCount) {
        this.root = root;
        nameGateways(IntStream.range(0, gatewayCount).toArray());
    }

    /** Runs {@code weft found}, and returns the cluster's id. */
    String found(Duration hearing) {
        try (var founder = new Founder(SECRET, true, PATIENCE, _ -> {})) {
            return founder.found(gateways, hearing);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    void nameGateways(int... numbers) {
        gateways = IntStream.of(numbers).mapToObj(this::address).toList();
    }

    List<Address> gateways() {
        return gateways;
    }

    Address address(int number) {
        return ports.address(number);
    }

    Path directory(int number) {
        return root.resolve("node-" + number);
    }

    NodeSettings.Builder settings(int number) {
        return NodeSettings.builder(directory(number), gateways, address(number).port())
                .secret(SECRET)
                .encrypt(true)
                .startNotice((_, _, reason) -> {
                    notices.put(number, reason);
                    return () -> notices.remove(number);
                });
    }

    /** What a gateway that has not joined yet tells its clients. */
    Optional<StartNotice.Reason> noticeOf(int number) {
        return Optional.ofNullable(notices.get(number)).map(Supplier::get);
    }

    /** Begins to start nodes, which may have to wait for others. */
    void launch(int... numbers) {
        for (int number : numbers) {
            NodeSettings settings = settings(number).build();
            CompletableFuture<ClusterNode> node = new CompletableFuture<>();
            Thread thread = Thread.ofPlatform().start(() -> {
                try {
                    node.complete(ClusterNode.start(settings, links -> new CuttableLinks(number, links), _ -> {}));
                } catch (RuntimeException e) {
                    node.completeExceptionally(e);
                }
            });
            launches.put(number, new Launch(thread, node));
        }
    }

    void start(int... numbers) {
        launch(numbers);
        IntStream.of(numbers).forEach(this::node);
    }

    ClusterNode node(int number) {
        return launches.get(number)
                .node()
                .copy()
                .orTimeout(PATIENCE.toSeconds(), SECONDS)
                .join();
    }

    Optional<ClusterNode> nodeIfStarted(int number) {
        return Optional.ofNullable(launches.get(number))
                .map(Launch::node)
                .filter(node -> node.isDone() && !node.isCompletedExceptionally())
                .map(CompletableFuture::join);
    }

    Catalog catalog(int number) {
        return node(number).catalog();
    }

    /** The gateway may say farewell, which one that is stopped otherwise does not, as if it were killed. */
    void stopInOrder(int number) {
        orderly = true;
        stop(number);
        orderly = false;
    }

    void stop(int... numbers) {
        for (int number : numbers) {
            Launch launch = launches.remove(number);
            launch.thread().interrupt();
            launch.node()
                    .thenAccept(ClusterNode::close)
                    .exceptionally(_ -> null)
                    .join();
        }
    }

    /** Drops the gateways' messages from one to another wherever the rule says. */
    void block(BiPredicate<Integer, Integer> rule) {
        blocked = rule;
    }

    /** Drops a leader's messages of entries wherever the rule says, which gets the receiver and the bytes as text. */
    void withhold(BiPredicate<Integer, String> rule) {
        withheld = rule;
    }

    /** Makes the answer to every request for a binding vote so much later. */
    void delayVotes(Duration delay) {
        voteDelay = delay;
    }

    void isolate(int number) {
        block((from, to) -> (from == number) != (to == number));
    }

    void heal() {
        block((_, _) -> false);
    }

    int awaitLeaderAmong(int... numbers) {
        int[] leader = new int[1];
        await(
                "a leader",
                () -> IntStream.of(numbers)
                        .anyMatch(number -> catalog(leader[0] = number).isLeader()));
        return leader[0];
    }

    /** Writes through a node, however many elections that takes. */
    void put(int number, String key, String value) {
        await(
                "a commit",
                () -> succeeds(() -> catalog(number)
                        .update(snapshot ->
                                Transaction.on(snapshot).put(key, value).build())));
    }

    /** Makes so many small changes. */
    void count(int number, int changes) {
        IntStream.range(0, changes).forEach(change -> put(number, "count", String.valueOf(change)));
    }

    /**
     * Runs {@code weft recover} until the gateways that were launched have started, since it may come too early for some.
     *
     * @return what it printed when it changed something
     */
    List<String> recover() {
        return recover(gateways);
    }

    /** @param reached the gateways that the operator is not cut off from */
    List<String> recover(List<Address> reached) {
        List<String> lines = new ArrayList<>();
        await("a recovery", () -> {
            try {
                lines.addAll(CatalogRecovery.force(reached, SECRET, true));
            } catch (ClusterException _) {
                // No gateway was waiting, or too few answered.
            }
            return !lines.isEmpty()
                    && launches.values().stream()
                            .allMatch(launch -> launch.node().isDone());
        });
        return lines;
    }

    /** Runs {@code weft recover} where it must change nothing, and returns its error. */
    String recoveryFailure() {
        try {
            throw new AssertionError("The recovery went ahead: " + CatalogRecovery.force(gateways, SECRET, true));
        } catch (ClusterException e) {
            return e.getMessage();
        }
    }

    /** Asks with the first half of {@code weft recover}, which changes nothing on a gateway that has no log. */
    String whyEmptyGatewayWaits(int number) {
        try (var rpc = new SocketRpc(new Handshake(SECRET, "operator", true), Address::raftPort)) {
            return String.valueOf(rpc.call(Peer.at(address(number)), RaftCatalog.PREPARE_RECOVERY, false, PATIENCE));
        } catch (ClusterException e) {
            return e.getMessage();
        }
    }

    Optional<String> get(int number, String key) {
        await("a read", () -> succeeds(() -> catalog(number).snapshot()));
        return catalog(number).snapshot(key).get(key, String.class);
    }

    JsonNode panelAt(int gateway) {
        return catalog(gateway)
                .latest()
                .get("cluster/witnesses")
                .map(entry -> Json.read(entry.json(), JsonNode.class))
                .orElseGet(() -> Json.read("{\"seats\": [], \"core\": []}", JsonNode.class));
    }

    void wipe(int number) throws IOException {
        MoreFiles.deleteRecursively(directory(number), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    void backUp(int number) throws IOException {
        copy(directory(number), root.resolve("backup-" + number));
    }

    void restore(int number) throws IOException {
        wipe(number);
        copy(root.resolve("backup-" + number), directory(number));
    }

    public static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }

    public static boolean succeeds(Runnable call) {
        try {
            call.run();
            return true;
        } catch (CatalogUnavailable _) {
            return false;
        }
    }

    public static void await(String what, BooleanSupplier condition) {
        Deadline deadline = Deadline.after(PATIENCE);
        while (!condition.getAsBoolean()) {
            if (deadline.passed()) {
                throw new AssertionError("Gave up waiting for " + what);
            }
            LockSupport.parkNanos(10_000_000);
        }
    }

    @Override
    public void close() {
        List.copyOf(launches.keySet()).forEach(this::stop);
        ports.close();
    }

    private static boolean isPreVote(RpcMessage<?> request) {
        try {
            return RequestVoteRequestProto.parseFrom(request.data().array()).getPreVote();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private final class CuttableLinks implements Rpc {
        private final int self;
        private final Rpc real;

        CuttableLinks(int self, Rpc real) {
            this.self = self;
            this.real = real;
        }

        @Override
        public <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
            real.handleWithBytes(endpoint, handler);
        }

        @Override
        public <Q, R> RpcMessage<R> exchange(
                Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
            int other = peer.address().port() - ports.first();
            boolean dropped = endpoint.name().equals("raft.append")
                    && withheld.test(other, new String(request.data().array(), ISO_8859_1));
            dropped |= endpoint.name().equals("raft.takes-part") && !orderly;
            if (!dropped && !blocked.test(self, other)) {
                RpcMessage<R> response = real.exchange(peer, endpoint, request, timeout);
                if (endpoint.name().equals("raft.vote") && !isPreVote(request)) {
                    Uninterruptibles.sleepUninterruptibly(voteDelay);
                }
                if (!blocked.test(other, self)) {
                    return response;
                }
            }
            throw new Unreachable(peer, "the network is cut", null);
        }
    }
}
