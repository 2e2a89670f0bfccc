package dev.weft.training.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.ClusterNode;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DamageProbeTest {
    @Test
    void aVersionThatIsOutOfReachSaysThatThisCanBeRetried(@TempDir Path directory) {
        var cluster = new MemoryCluster();
        ClusterNode holder = cluster.addNode();
        try (Store itsStore = StoreNode.start(holder, directory.resolve("holder"));
                OpenLease open = itsStore.openLease("test")) {
            FileRef manifest = itsStore.writeManifest(
                            open.lease(),
                            CopyPlacement.table(),
                            VersionManifest.of(List.of(), LossHistory.EMPTY).toManifest())
                    .ref();
            var version = new Version(1, Instant.EPOCH, "bits", 1, 0, Optional.empty(), 1, manifest);
            holder.close();

            try (ClusterNode reader = cluster.addNode();
                    Store store = StoreNode.start(reader, directory.resolve("reader"))) {
                assertThatThrownBy(() -> DamageProbe.whatIsLost(version, store))
                        .hasMessageContaining("cannot be read until")
                        .hasMessageEndingWith("this can be retried");
            }
        }
    }

    @Test
    void aManifestThatSurvivesOnlyInACacheIsLost(@TempDir Path directory) {
        try (ClusterNode node = new MemoryCluster().addNode();
                Store store = StoreNode.start(node, directory);
                OpenLease open = store.openLease("test")) {
            VersionManifest versionManifest = VersionManifest.of(List.of(), LossHistory.EMPTY);
            FileRef manifest = store.writeManifest(open.lease(), CopyPlacement.table(), versionManifest.toManifest())
                    .ref();
            var version = new Version(1, Instant.EPOCH, "bits", 1, 0, Optional.empty(), 1, manifest);
            assertThat(DamageProbe.whatIsLost(version, store)).isEmpty();

            store.discard(manifest);
            assertThat(DamageProbe.whatIsLost(version, store)).get().asString().contains("every copy of the manifest");
        }
    }
}
