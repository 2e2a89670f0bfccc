package dev.weft.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.membership.Member;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.StoredFile;
import dev.weft.store.disk.DirectoryDisk;
import dev.weft.store.disk.KeptCopies;
import dev.weft.store.group.GroupSize;
import dev.weft.testkit.MemoryCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Stores with real threads, some of whose disks stand still. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SickNodesTest {
    private final MemoryCluster cluster = new MemoryCluster();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<StoreNode> stores = new ArrayList<>();
    private final List<FaultyDisk> disks = new ArrayList<>();
    private final CountDownLatch healed = new CountDownLatch(1);

    private final byte[] bytes = new byte[3_500_000];

    @TempDir
    Path directory;

    SickNodesTest() {
        new Random(1).nextBytes(bytes);
    }

    @AfterEach
    void heal() {
        healed.countDown();
        threads.close();
    }

    @Test
    void aReadTurnsToAnotherCopyWhenOneIsLateEvenItsOwn() throws IOException {
        start(3);
        FileRef file = write(CopyPlacement.table()).ref();
        disks.get(0).beforeOpening = this::standStill;
        disks.get(1).beforeOpening = this::standStill;
        start(1);
        for (StoreNode store : stores) {
            assertThat(store.readAll(file)).isEqualTo(bytes);
        }
    }

    /** This is how threads that wait for a long read are told from those that are stuck. */
    @Test
    void aLongReadShowsProgressWithEachPiece() throws IOException {
        start(1);
        FileRef file = write(CopyPlacement.table()).ref();
        var clock = new SkippingClock();
        var watch = new ProgressWatch(clock);
        List<Duration> standstills = new CopyOnWriteArrayList<>();
        disks.get(0).beforeOpening = () -> {
            clock.sleep(Duration.ofMinutes(10));
            standstills.add(watch.look().duration());
        };
        assertThat(watch.during(() -> stores.get(0).readAll(file))).isEqualTo(bytes);
        assertThat(standstills).hasSize(4).allMatch(one -> one.toMinutes() < 20);
    }

    @Test
    void aReadThatWasOvertakenLeavesTheCallersMemoryAlone() throws IOException {
        start(2);
        FileRef file = write(CopyPlacement.table()).ref();
        disks.get(0).beforeOpening = this::standStill;
        var into = ByteBuffer.allocate(1 << 20);
        stores.get(0).read(file, 0, into);
        into.put(0, new byte[into.capacity()]);
        heal();
        assertThat(into.array()).isEqualTo(new byte[into.capacity()]);
    }

    @Test
    void aLateCopyIsAwaitedIfNoOtherIsGood() throws IOException {
        start(2);
        FileRef file = write(CopyPlacement.table()).ref();
        disks.get(0).beforeOpening = this::standStill;
        cluster.network().deliverIf((_, _) -> {
            healed.countDown();
            return false;
        });
        assertThat(stores.get(0).readAll(file)).isEqualTo(bytes);
    }

    @Test
    void workAndNewFilesKeepOffASickNodeUntilItIsWell() throws IOException {
        start(4);
        FileRef old = write(CopyPlacement.table()).ref();
        cluster.declare("n000", Ailment.SLOW_SYNCS);
        assertThat(write(CopyPlacement.table()).machines()).hasSize(3).doesNotContain("machine-0");
        assertThat(stores.get(1).holders(old)).map(Member::id).hasSize(2).doesNotContain("n000");
        cluster.declare("n000");
        assertThat(write(CopyPlacement.table()).machines()).contains("machine-0");
    }

    @Test
    void noVerdictCostsAFileACopy() throws IOException {
        start(3);
        cluster.declare("n001", Ailment.SLOW_SYNCS);
        cluster.declare("n002", Ailment.AWAY);
        assertThat(write(CopyPlacement.table()).machines()).hasSize(3);
    }

    @Test
    void aWriteGoesOnWithAnotherHolderOnceTheOneThatItAwaitsIsSick() throws IOException {
        start(3);
        disks.get(1).beforeOpening = () -> {
            cluster.declare("n001", Ailment.SLOW_SYNCS);
            standStill();
        };
        assertThat(write(CopyPlacement.modelVersion()).machines()).containsExactly("machine-0", "machine-2");
    }

    private void standStill() {
        Uninterruptibles.awaitUninterruptibly(healed);
    }

    private void start(int count) throws IOException {
        for (int index = 0; index < count; index++) {
            var disk = new FaultyDisk(new DirectoryDisk(directory.resolve("node-" + stores.size())));
            disks.add(disk);
            stores.add(new StoreNode(
                    cluster.addNode(), KeptCopies.none(disk), threads, threads, GroupSize.USUAL, new Random(1)));
        }
    }

    private StoredFile write(CopyPlacement placement) {
        StoreNode writer = stores.getFirst();
        return writer.write(writer.openLease("test").lease(), placement, ByteBuffer.wrap(bytes));
    }
}
