package dev.weft.cluster;

import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.TestCluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gateway takes part in the catalog before its {@link JoinCondition} can refuse it, as for a disk that is not mounted. */
final class RefusedGatewayTest {
    @Test
    void itVotesNoMoreAndItsOwnDiskUndoesNothing(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, 3, 0)) {
            cluster.stop(2);
            cluster.backUp(2);
            cluster.wipe(2);
            NodeSettings unmounted = cluster.settings(2)
                    .joinCondition((_, _) -> {
                        cluster.put(0, "key", "new");
                        throw new IllegalStateException("not mounted");
                    })
                    .build();
            assertThatThrownBy(() -> ClusterNode.start(unmounted)).hasMessageContaining("not mounted");

            cluster.stop(1);
            await("the majority to be gone", () -> !succeeds(cluster.catalog(0)::snapshot));

            cluster.restore(2);
            cluster.start(1, 2);
            assertThat(cluster.get(2, "key")).contains("new");
        }
    }
}
