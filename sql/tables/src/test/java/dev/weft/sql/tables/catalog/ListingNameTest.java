package dev.weft.sql.tables.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import io.trino.spi.connector.SchemaTableName;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class ListingNameTest {
    private static final Relation.Table TABLE = new Relation.Table(
            "id",
            1,
            0,
            1,
            new TableVersion(
                    1,
                    Instant.EPOCH,
                    TableOperation.CREATE,
                    new TableDefinition(List.of(), List.of(), List.of(), 1, Optional.empty()),
                    List.of()));

    private Snapshot snapshot = Snapshot.EMPTY;

    @Test
    void aPairThatAnEarlierReleaseStoredCanBeReplacedMovedAndParted() {
        apply(change -> TableRules.createSchema(change, "old", "ann"));
        apply(change -> change.put(Tables.key(new SchemaTableName("old", "t")), TABLE)
                .put(Tables.key(new SchemaTableName("old", "t$files")), TABLE));

        apply(change -> TableRules.renameSchema(change, "old", "s", "ann"));
        apply(change -> TableRules.createTable(change, name("t"), TABLE, true));
        apply(change -> TableRules.createTable(change, name("t$files"), TABLE, true));
        apply(change -> TableRules.rename(change, name("t$files"), name("u")));

        assertThat(Tables.relations(snapshot, "s")).containsOnlyKeys(name("t"), name("u"));
    }

    private void apply(Consumer<Transaction.Builder> rule) {
        Transaction.Builder change = Transaction.on(snapshot);
        rule.accept(change);
        snapshot = change.build().applyTo(snapshot, snapshot.revision() + 1);
    }

    private static SchemaTableName name(String table) {
        return new SchemaTableName("s", table);
    }
}
