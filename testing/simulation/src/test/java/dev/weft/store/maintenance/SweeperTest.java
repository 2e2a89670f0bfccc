package dev.weft.store.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.simulation.machine.SimulatedDisk;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.node.StoreNode;
import dev.weft.store.transfer.FileRefs;
import dev.weft.testkit.MemoryCluster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class SweeperTest {
    private final MemoryCluster cluster = new MemoryCluster();
    private final SimulatedDisk disk = new SimulatedDisk();
    private ClusterNode node = cluster.addNode();

    @Test
    void obeysNoOrderFromBeforeItsRestartOrBeforeTheLastOne() {
        StoreNode store = start();
        Lease lease = store.openLease("test").lease();
        FileRef file = store.write(lease, CopyPlacement.table(), ByteBuffer.allocate(1))
                .ref();
        long beforeRestart = advance();
        advance();

        node = cluster.start(node.self());
        start();
        assertThatThrownBy(() -> sweep(beforeRestart, Set.of())).hasMessage("The order to sweep is out of date");

        long overtaken = advance();
        sweep(advance(), Set.of(lease.number()));
        assertThatThrownBy(() -> sweep(overtaken, Set.of())).hasMessage("The order to sweep is out of date");
        assertThat(disk.names()).containsExactly(file.toString());

        sweep(advance(), Set.of());
        assertThat(disk.names()).isEmpty();
    }

    /**
     * An edit can fail for want of memory. The order may be a delayed one, or come from a leader that has been
     * replaced.
     */
    @Test
    void obeysNoOrderForAListThatAFailedEditHasChanged() {
        StoreNode store = start();
        FileRef file = store.write(store.openLease("test").lease(), CopyPlacement.table(), ByteBuffer.allocate(1))
                .ref();
        ByteBuffer files = ByteBuffer.allocate(100);
        FileRefs.write(List.of(file), files);
        FileRefs.write(List.of(), files);
        replaceList(1, files.flip());
        assertThatThrownBy(() -> replaceList(3, files.limit(10))).isInstanceOf(RemoteFailure.class);

        var sweepOrder = new SweepOrder(
                1,
                new CollectionHorizon(advance(), Set.of(), 0),
                0,
                List.of(),
                List.of(),
                groups(),
                Set.of(),
                Map.of(),
                RepairPace.Share.USUAL);
        assertThatThrownBy(() -> node.rpc().call(node.self(), SweepOrder.RUN, sweepOrder, Duration.ofMinutes(1)))
                .hasMessage("This node has another list of live files");
        assertThat(disk.names()).containsExactly(file.toString());
    }

    private void replaceList(long stamp, ByteBuffer files) {
        var edit = new RpcMessage<>(new SweepOrder.Edit(SweepOrder.EMPTY_LIST, stamp, List.of()), files);
        node.rpc().exchange(node.self(), SweepOrder.EDIT, edit, Duration.ofMinutes(1));
    }

    private Set<Integer> groups() {
        return Set.copyOf(cluster.catalog().snapshot().scan(CopyGroup.PREFIX, CopyGroup.class).stream()
                .map(CopyGroup::id)
                .toList());
    }

    private StoreNode start() {
        return new StoreNode(node, disk.mount(), Runnable::run, new Random(1));
    }

    private long advance() {
        Transaction tick =
                Transaction.on(cluster.catalog().snapshot()).put("tick", "").build();
        return cluster.catalog().commit(tick).revision();
    }

    /** An order that lists no file as alive. */
    private void sweep(long revision, Set<Long> openLeases) {
        var sweepOrder = new SweepOrder(
                SweepOrder.EMPTY_LIST,
                new CollectionHorizon(revision, openLeases, 0),
                0,
                List.of(),
                List.of(),
                groups(),
                Set.of(),
                Map.of(),
                RepairPace.Share.USUAL);
        node.rpc().call(node.self(), SweepOrder.RUN, sweepOrder, Duration.ofMinutes(1));
    }
}
