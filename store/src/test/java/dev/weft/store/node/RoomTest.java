package dev.weft.store.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.DiskReserve;
import dev.weft.store.CopyPlacement;
import dev.weft.store.StoredFile;
import dev.weft.store.disk.DirectoryDisk;
import dev.weft.testkit.MemoryCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Saves and third copies on disks that have room for only a few more of them. */
final class RoomTest {
    private static final int FILE_BYTES = 5 << 20;
    private static final CopyPlacement THIRD_COPY = CopyPlacement.exactly(3).thatCanWait();

    private final MemoryCluster cluster = new MemoryCluster();
    private final List<StoreNode> stores = new ArrayList<>();
    private final List<FaultyDisk> disks = new ArrayList<>();

    @TempDir
    Path directory;

    @Test
    void savesKeepOffADiskThatIsShortOfRoomWhileOthersHaveSome() throws IOException {
        start("a", 2, 100, 100, 100);
        for (int version = 0; version < 5; version++) {
            for (int writer = 0; writer < 4; writer++) {
                assertThat(write(writer, CopyPlacement.modelVersion()).machines())
                        .hasSize(2)
                        .doesNotContain("machine-0");
            }
        }
    }

    @Test
    void savesShareOutTheLastRoomAndNeverWaitForMore() throws IOException {
        start("a", 3, 3, 3, 3);
        for (int version = 0; version < 4; version++) {
            assertThat(write(0, CopyPlacement.modelVersion()).machines()).hasSize(2);
        }
        assertThat(List.of(filesOn(0), filesOn(1), filesOn(2), filesOn(3))).containsOnly(2L);
    }

    @Test
    void roomNeverCostsASaveItsSecondRack() throws IOException {
        start("a", 100, 100);
        start("b", 2);
        assertThat(write(0, CopyPlacement.modelVersion()).machines()).contains("machine-2");
    }

    @Test
    void roomIsPromisedToOneFileAtATime() throws IOException {
        start("a", 100, 5, 100, 100);
        List<StoredFile> meanwhile = new ArrayList<>();
        disks.get(1).beforeOpening = () -> {
            disks.get(1).beforeOpening = () -> {};
            meanwhile.add(write(0, CopyPlacement.modelVersion()));
        };
        assertThat(write(0, CopyPlacement.modelVersion()).machines()).contains("machine-1");
        assertThat(meanwhile.getFirst().machines()).doesNotContain("machine-1");
    }

    @Test
    void aThirdCopyWaitsUntilThreeDisksAreAtEase() throws IOException {
        start("a", 100, 100, 3);
        assertThatThrownBy(() -> write(0, THIRD_COPY)).hasMessageContaining("too little room");
        assertThatThrownBy(() -> write(2, THIRD_COPY)).hasMessageContaining("too little room");
        assertThat(List.of(filesOn(0), filesOn(1), filesOn(2))).containsOnly(0L);

        start("a", 100);
        assertThat(write(0, THIRD_COPY).machines()).containsExactly("machine-0", "machine-1", "machine-3");
    }

    /** Starts a node for each number, with room for that many files and half of another. */
    private void start(String rack, int... rooms) throws IOException {
        for (int room : rooms) {
            int node = stores.size();
            var disk = new FaultyDisk(new DirectoryDisk(folderOf(node)));
            disk.room = () -> DiskReserve.BYTES
                    + DiskReserve.HEADROOM_BYTES
                    + (room - filesOn(node)) * FILE_BYTES
                    + FILE_BYTES / 2;
            disks.add(disk);
            stores.add(new StoreNode(cluster.addNode("machine-" + node, rack), disk, Runnable::run, new Random(node)));
        }
    }

    private Path folderOf(int node) {
        return directory.resolve("node-" + node);
    }

    private long filesOn(int node) throws IOException {
        try (Stream<Path> files = Files.list(folderOf(node))) {
            return files.filter(Files::isRegularFile).count();
        }
    }

    private StoredFile write(int node, CopyPlacement placement) {
        StoreNode writer = stores.get(node);
        return writer.write(writer.openLease("test").lease(), placement, ByteBuffer.allocate(FILE_BYTES));
    }
}
