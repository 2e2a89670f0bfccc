package dev.weft.acceptance.storage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.weft.cluster.CatalogRecovery;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.NodeSettings;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Secret;
import dev.weft.harness.PortRange;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.disk.DirectoryDisk;
import dev.weft.store.node.StoreNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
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
    private Path root;

    @BeforeAll
    void start(@TempDir Path directory) {
        root = directory;
        launch(0, 1, 2, 3, 4, 5);
        nodes.values().forEach(CompletableFuture::join);
    }

    /** The first two gateways lose their disks. The third must be down. */
    void recoverFromTheThirdGateway() throws IOException {
        stop(0, 1);
        for (int lost = 0; lost < 2; lost++) {
            MoreFiles.deleteRecursively(directory(lost), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        launch(0, 1, 2);
        await("the recovery", () -> {
            if (nodes.values().stream().allMatch(CompletableFuture::isDone)) {
                return true;
            }
            CatalogRecovery.force(gateways, Secret.NONE, false);
            return false;
        });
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

    private void launch(int... numbers) {
        for (int number : numbers) {
            nodes.put(number, CompletableFuture.supplyAsync(() -> start(number), Thread.ofPlatform()::start));
        }
    }

    private Node start(int number) {
        Path directory = directory(number);
        ClusterNode cluster = ClusterNode.start(NodeSettings.builder(directory, gateways, ports.first() + number)
                .machine("machine-" + number)
                .computes(number >= WORKER)
                .build());
        try {
            var disk = new DirectoryDisk(directory.resolve("store"));
            return new Node(cluster, new StoreNode(cluster, disk, Thread::startVirtualThread, new Random()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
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
}
