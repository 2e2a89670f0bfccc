package dev.weft.training.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.ClusterNode;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LossHistoryTest {
    /** The store collects whatever no live manifest lists. */
    @Test
    void aVersionKeepsAliveWhatWouldFillTheGapInItsHistory(@TempDir Path directory) {
        try (ClusterNode node = new MemoryCluster().addNode();
                Store store = StoreNode.start(node, directory);
                OpenLease open = store.openLease("test")) {
            FileRef mislaid = store.writeManifest(
                            open.lease(),
                            CopyPlacement.table(),
                            VersionManifest.of(List.of(), LossHistory.EMPTY).toManifest())
                    .ref();

            LossHistory history =
                    LossHistory.EMPTY.followedByGap(mislaid, 1, 10, store, open.lease(), CopyPlacement.table());

            assertThat(VersionManifest.of(List.of(), history).toManifest().children())
                    .as("the files that it keeps alive")
                    .contains(mislaid);
        }
    }
}
