package dev.weft.sql.tables.connector.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.catalog.RecentMerge;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MergeRecordExpiryTest {
    @Test
    void aRecordWaitsForAStatementThatIsStalledBetweenItsSnapshotAndItsAnalysis(@TempDir Path directory) {
        try (ClusterNode node = new MemoryCluster().addNode();
                Store store = StoreNode.start(node, directory)) {
            var scopes = new OpenScopes(store, null);
            var expiry = new MergeRecordExpiry(
                    node, new RunningChanges(node, scopes::oldestRevisionInAnalysis), Duration.ZERO);
            ConnectorScope stalled = scopes.begin(true);
            var _ = stalled.snapshot();
            node.catalog()
                    .update(snapshot -> Transaction.on(snapshot)
                            .put(RecentMerge.PREFIX + "id/1", new RecentMerge(1, List.of(), List.of(), null))
                            .build());
            ConnectorScope later = scopes.begin(true);
            var _ = later.snapshot();

            expiry.round();
            assertThat(node.catalog().snapshot().scan(RecentMerge.PREFIX)).hasSize(1);

            scopes.end(stalled);
            expiry.round();
            assertThat(node.catalog().snapshot().scan(RecentMerge.PREFIX)).isEmpty();
            scopes.end(later);
        }
    }
}
