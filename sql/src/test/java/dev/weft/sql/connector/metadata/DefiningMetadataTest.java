package dev.weft.sql.connector.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.sql.access.ledger.Rights;
import dev.weft.sql.connector.scope.Names;
import dev.weft.sql.connector.scope.Outcomes;
import dev.weft.sql.connector.scope.Scope;
import dev.weft.sql.table.Committer;
import dev.weft.sql.table.Relation;
import dev.weft.sql.table.TableRules;
import dev.weft.sql.table.Tables;
import dev.weft.sql.table.manifest.Manifests;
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
    private final Committer committer;
    private final Scope scope;
    private final ConnectorMetadata statement;

    DefiningMetadataTest(@TempDir Path directory) {
        store = StoreNode.start(node, directory);
        Manifests manifests = new Manifests(store, 1 << 20);
        committer = new Committer(node.catalog(), store, manifests);
        createAs("ann");
        scope = new Scope(store);
        scope.snapshot();
        statement =
                new WeftMetadata(scope, new Names(scope, List.of(), null), null, manifests, committer, new Outcomes());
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
