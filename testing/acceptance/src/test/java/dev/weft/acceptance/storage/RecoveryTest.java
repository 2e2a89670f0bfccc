package dev.weft.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.weft.cluster.CatalogRecovery;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.NodeSettings;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Secret;
import dev.weft.harness.PortRange;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.disk.DirectoryDisk;
import dev.weft.store.node.StoreNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three workers run on while two gateways lose their disks and the catalog is recovered from the third, which is behind.
 * The nodes have real sockets, disks and replicas but share this process, so that the test can say when to collect.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class RecoveryTest {
    private static final byte[] BYTES = {1, 2, 3};
    private static final int WORKER = 3;

    private record Node(ClusterNode cluster, StoreNode store) {}

    private final PortRange ports = PortRange.claim(6);
    private final List<Address> gateways = IntStream.range(0, 3)
            .mapToObj(number -> new Address("127.0.0.1", ports.first() + number))
            .toList();
    private final Map<Integer, CompletableFuture<Node>> nodes = new ConcurrentHashMap<>();
    private Path root;
    private Lease survivingLease;
    private FileRef freedByLostChange;
    private FileRef inLostGroup;
    private Transaction fromLostHistory;

    @BeforeAll
    void loseChangesThatTheWorkersHaveSeen(@TempDir Path directory) throws IOException {
        root = directory;
        launch(0, 1, 2, 3, 4, 5);
        nodes.values().forEach(CompletableFuture::join);
        try (OpenLease open = store().openLease("known to all")) {
            freedByLostChange = write(open.lease());
            commit(open.lease(), "freed", freedByLostChange);
        }
        survivingLease = store().openLease("begun before the loss").lease();
        await("the third gateway", () -> node(2).cluster.catalog().snapshot().revision() >= survivingLease.number());
        stop(2);

        for (int change = 0; change < 100; change++) {
            await(
                    "a commit",
                    () -> catalog()
                            .commit(Transaction.on(catalog().snapshot())
                                    .put("lost", "yes")
                                    .build())
                            .committed());
        }
        catalog().update(snapshot -> Transaction.on(snapshot).delete("freed").build());
        collectNewGarbage();
        inLostGroup = write(survivingLease);
        fromLostHistory = Transaction.on(catalog().snapshot()).put("late", 1).build();

        stop(0, 1);
        for (int lost = 0; lost < 2; lost++) {
            MoreFiles.deleteRecursively(root.resolve("node-" + lost), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        launch(0, 1, 2);
        await("the recovery", () -> {
            if (nodes.values().stream().allMatch(CompletableFuture::isDone)) {
                return true;
            }
            CatalogRecovery.force(gateways, Secret.NONE, false);
            return false;
        });
        await("a read", () -> node(0).cluster.catalog().snapshot().get("lost").isEmpty());
    }

    /** Goes on until a file that was written while the third gateway was down has been deleted. */
    private void collectNewGarbage() {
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

    private void maintain(int gateway) {
        node(gateway).store.periodicTasks().getFirst().step().run();
    }

    @AfterAll
    void stop() {
        stop(nodes.keySet().stream().mapToInt(Integer::intValue).toArray());
        ports.close();
    }

    @Test
    void whatTheWorkersWriteAfterwardsIsKept() {
        FileRef kept;
        FileRef garbage;
        try (OpenLease open = store().openLease("afterwards")) {
            kept = write(open.lease());
            garbage = write(open.lease());
            commit(open.lease(), "kept", kept);
        }
        assertThat(node(0).store.readAll(kept)).isEqualTo(BYTES);

        await("a collection", () -> {
            IntStream.range(0, 3).forEach(this::maintain);
            return store().locate(List.of(garbage))
                    .getOrDefault(garbage, List.of())
                    .isEmpty();
        });
        assertThat(store().locate(List.of(kept)).get(kept)).hasSize(3);
        assertThat(node(0).store.readAll(kept)).isEqualTo(BYTES);
    }

    @Test
    void theFilesThatTheSurvivorNamesAreStillThere() {
        assertThat(catalog().snapshot().get("freed")).isPresent();
        assertThat(node(0).store.readAll(freedByLostChange)).isEqualTo(BYTES);
    }

    @Test
    void aWriteThatWasUnderWayIsRefused() {
        assertThat(catalog().snapshot().get(survivingLease.key())).isPresent();
        assertThatThrownBy(() -> commit(survivingLease, "doomed", inLostGroup))
                .hasMessageStartingWith("Nothing was committed");
    }

    @Test
    void aTransactionMadeFromTheLostHistoryIsRefused() {
        assertThatThrownBy(() -> catalog().commit(fromLostHistory)).isInstanceOf(CatalogUnavailable.class);
        assertThat(catalog().snapshot().get("late")).isEmpty();
    }

    @Test
    void aWorkerReadsWhatTheGatewaysHold() {
        assertThat(catalog().snapshot().get("lost")).isEmpty();
    }

    @Test
    void noRevisionIsUsedTwice() {
        assertThat(node(0).cluster.catalog().snapshot().revision()).isGreaterThan(fromLostHistory.baseRevision());
    }

    private FileRef write(Lease lease) {
        return store().write(lease, CopyPlacement.table(), ByteBuffer.wrap(BYTES))
                .ref();
    }

    /** Commits a file as a statement does, on a gateway. */
    private void commit(Lease lease, String key, FileRef file) {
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
        Path directory = root.resolve("node-" + number);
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

    private void stop(int... numbers) {
        for (int number : numbers) {
            nodes.remove(number).thenAccept(node -> {
                node.store.close();
                node.cluster.close();
            });
        }
    }

    private Node node(int number) {
        return nodes.get(number).join();
    }

    private StoreNode store() {
        return node(WORKER).store;
    }

    private Catalog catalog() {
        return node(WORKER).cluster.catalog();
    }

    private static void await(String what, BooleanSupplier condition) {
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
