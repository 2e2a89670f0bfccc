package dev.weft.sql.tables.connector.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableCommitter;
import dev.weft.sql.tables.catalog.TableRules;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import dev.weft.sql.tables.connector.scope.NameResolver;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.SchemaTableName;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ann's statement has been judged on a snapshot in which the schema and its view are hers. */
final class DefiningMetadataTest {
    private static final SchemaTableName VIEW = new SchemaTableName("sales", "v");
    private static final ConnectorSession ANN = Reflection.newProxy(ConnectorSession.class, (_, _, _) -> "ann");

    private final ClusterNode node = new MemoryCluster().addNode();
    private final Store store;
    private final TableCommitter committer;
    private final ConnectorScope scope;
    private final ConnectorMetadata statement;

    DefiningMetadataTest(@TempDir Path directory) {
        store = StoreNode.start(node, directory);
        ManifestTree manifestTree = new ManifestTree(store, 1 << 20);
        committer = new TableCommitter(node.catalog(), store, manifestTree);
        createAs("ann");
        scope = new ConnectorScope(store);
        scope.snapshot();
        statement = new WeftMetadata(
                scope, new NameResolver(scope, List.of(), null), null, manifestTree, committer, null, null, null, null);
    }

    @AfterEach
    void stop() {
        scope.close();
        store.close();
        node.close();
    }

    @Test
    void dropsWhatItWasJudgedOn() {
        statement.dropView(ANN, VIEW);
        statement.dropSchema(ANN, "sales", false);

        assertThat(Tables.schemaExists(node.catalog().snapshot(), "sales")).isFalse();
    }

    @Test
    void leavesAloneWhatAnotherUserHasSinceMadeUnderTheSameName() {
        committer.apply(change -> TableRules.dropSchema(change, "sales", true));
        createAs("bob");

        List<Runnable> changes = List.of(
                () -> statement.dropView(ANN, VIEW),
                () -> statement.renameView(ANN, VIEW, new SchemaTableName("main", "mine")),
                () -> statement.dropSchema(ANN, "sales", true),
                () -> statement.renameSchema(ANN, "sales", "mine"));
        for (Runnable change : changes) {
            assertThatThrownBy(change::run).hasMessageContaining("meanwhile; nothing was changed");
        }
        assertThat(Tables.view(node.catalog().snapshot(), VIEW)).isPresent();
    }

    private void createAs(String owner) {
        committer.apply(change -> TableRules.createSchema(change, "sales", owner));
        committer.apply(change -> {
            TableRules.createView(change, VIEW, new Relation.View("{}"), false);
            Rights.claim(change, Tables.key(VIEW), owner, change.snapshot());
        });
    }
}
