package dev.weft.acceptance.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.weft.cluster.CatalogRecovery;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.Founder;
import dev.weft.cluster.NodeSettings;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Secret;
import dev.weft.cluster.rpc.Unreachable;
import dev.weft.harness.PortRange;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.node.StoreFolder;
import dev.weft.store.node.StoreNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three gateways and three workers, for tests of what a recovery does to files. The nodes have real sockets, disks and
 * replicas but share this process, so that a test can say when to collect.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class RecoverableCluster {
    static final byte[] BYTES = {1, 2, 3};
    private static final int WORKER = 3;

    record Node(ClusterNode cluster, StoreNode store) {}

    private final PortRange ports = PortRange.claim(6);
    private final List<Address> gateways = IntStream.range(0, 3)
            .mapToObj(number -> new Address("127.0.0.1", ports.first() + number))
            .toList();
    private final Map<Integer, CompletableFuture<Node>> nodes = new ConcurrentHashMap<>();
    private volatile Predicate<String> withheld = _ -> false;
    private Path root;

    @BeforeAll
    void start(@TempDir Path directory) throws InterruptedException {
        root = directory;
        launch(0, 1, 2, 3, 4, 5);
        try (var founder = new Founder(Secret.NONE, false, Duration.ofSeconds(90), _ -> {})) {
            founder.found(gateways, Duration.ZERO);
        }
        nodes.values().forEach(CompletableFuture::join);
    }

    void recoverFromTheThirdGateway() throws IOException {
        loseTheFirstTwoGateways();
        recover();
    }

    /** They lose their disks. The third is started if it is down. */
    void loseTheFirstTwoGateways() throws IOException {
        stop(0, 1);
        for (int lost = 0; lost < 2; lost++) {
            MoreFiles.deleteRecursively(directory(lost), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        withheld = _ -> false;
        launch(IntStream.range(0, 3)
                .filter(number -> !nodes.containsKey(number))
                .toArray());
    }

    /** The option with which {@code weft recover} names the gateways. */
    String gatewaysOption() {
        return "--gateways=" + gateways.stream().map(Address::toString).collect(Collectors.joining(","));
    }

    Optional<Snapshot> preview() {
        return CatalogRecovery.preview(gateways, Secret.NONE, false);
    }

    boolean isWaiting(int number) {
        return !nodes.get(number).isDone();
    }

    void recover() {
        await("the recovery", () -> {
            if (nodes.values().stream().allMatch(CompletableFuture::isDone)) {
                return true;
            }
            CatalogRecovery.force(gateways, Secret.NONE, false);
            return false;
        });
    }

    /** Goes on until a file that was written while the third gateway was down has been deleted. */
    void collectNewGarbage() {
        List<FileRef> garbage = new ArrayList<>();
        await("a collection", () -> {
            try (OpenLease open = store().openLease("garbage")) {
                garbage.add(write(open.lease()));
            }
            IntStream.range(0, 2).forEach(this::maintain);
            Map<FileRef, List<Member>> holders = store().locate(garbage);
            return garbage.stream()
                    .anyMatch(file -> holders.getOrDefault(file, List.of()).isEmpty());
        });
    }

    /** Drops a leader's messages of entries to the third gateway where the rule says, which gets the bytes as text. */
    void withholdFromTheThirdGateway(Predicate<String> rule) {
        withheld = rule;
    }

    /** Copies a stopped node's folder, and returns the copy. */
    Path backUp(int number) throws IOException {
        Path backup = root.resolve("backup-" + number);
        try (Stream<Path> paths = Files.walk(directory(number))) {
            for (Path path : paths.toList()) {
                Files.copy(path, backup.resolve(directory(number).relativize(path)));
            }
        }
        return backup;
    }

    boolean isGone(FileRef file) {
        return store().locate(List.of(file)).getOrDefault(file, List.of()).isEmpty();
    }

    Path directory(int number) {
        return root.resolve("node-" + number);
    }

    void maintain(int gateway) {
        node(gateway).store.periodicTasks().getFirst().step().run();
    }

    @AfterAll
    void stop() {
        stop(nodes.keySet().stream().mapToInt(Integer::intValue).toArray());
        ports.close();
    }

    FileRef write(Lease lease) {
        return store().write(lease, CopyPlacement.table(), ByteBuffer.wrap(BYTES))
                .ref();
    }

    /** Commits a file as a statement does, on a gateway. */
    void commit(Lease lease, String key, FileRef file) {
        node(0).cluster
                .catalog()
                .update(snapshot -> lease.guardAndEnd(Transaction.on(snapshot))
                        .put(key, file, FileRef.names(List.of(file)))
                        .build());
    }

    void launch(int... numbers) {
        for (int number : numbers) {
            nodes.put(number, CompletableFuture.supplyAsync(() -> start(number), Thread.ofPlatform()::start));
        }
    }

    private Node start(int number) {
        Path directory = directory(number);
        StoreFolder files = StoreFolder.open(directory, retention());
        ClusterNode cluster = ClusterNode.start(
                NodeSettings.builder(directory, gateways, ports.first() + number)
                        .machine("machine-" + number)
                        .computes(number >= WORKER)
                        .build(),
                Links::new,
                files::serve);
        return new Node(cluster, new StoreNode(cluster, files.kept(), Thread::startVirtualThread, new Random()));
    }

    /** Nothing is kept unless a test says so, since that would hide a file that was collected too soon. */
    Duration retention() {
        return Duration.ZERO;
    }

    void stop(int... numbers) {
        for (int number : numbers) {
            nodes.remove(number).thenAccept(node -> {
                node.store.close();
                node.cluster.close();
            });
        }
    }

    Node node(int number) {
        return nodes.get(number).join();
    }

    StoreNode store() {
        return node(WORKER).store;
    }

    Catalog catalog() {
        return node(WORKER).cluster.catalog();
    }

    static void await(String what, BooleanSupplier condition) {
        Deadline deadline = Deadline.after(Duration.ofSeconds(90));
        ClusterException setback = null;
        while (!deadline.passed()) {
            try {
                if (condition.getAsBoolean()) {
                    return;
                }
            } catch (ClusterException e) {
                setback = e;
            }
            LockSupport.parkNanos(100_000_000);
        }
        throw new AssertionError("Gave up waiting for " + what, setback);
    }

    private final class Links implements Rpc {
        private final Rpc real;

        Links(Rpc real) {
            this.real = real;
        }

        @Override
        public <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
            real.handleWithBytes(endpoint, handler);
        }

        @Override
        public <Q, R> RpcMessage<R> exchange(
                Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
            if (endpoint.name().equals("raft.append")
                    && peer.address().equals(gateways.getLast())
                    && withheld.test(new String(request.data().array(), ISO_8859_1))) {
                throw new Unreachable(peer, "the message is withheld", null);
            }
            return real.exchange(peer, endpoint, request, timeout);
        }
    }
}
