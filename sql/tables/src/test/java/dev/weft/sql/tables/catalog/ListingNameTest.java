package dev.weft.sql.tables.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.accounts.Rights;
import io.trino.spi.connector.SchemaTableName;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
    void theUpgradePartsThePairsThatAnEarlierReleaseStored() {
        apply(change -> TableRules.createSchema(change, "s", "ann"));
        for (String table : List.of("t", "t$files", "t$versions", "t_versions", "t$other", "alone$files")) {
            apply(change -> change.put(Tables.key(name(table)), TABLE));
        }
        apply(change -> Rights.begin(change, Tables.key(name("t$versions")), "bob", snapshot));

        IntStream.range(0, 3).forEach(_ -> apply(ListingName::freeNext));

        assertThat(Tables.relations(snapshot, "s").keySet())
                .map(SchemaTableName::getTableName)
                .containsExactlyInAnyOrder("t", "t_files", "t_versions_2", "t_versions", "t$other", "alone$files");
        assertThat(Rights.of(snapshot, Tables.key(name("t_versions_2"))).owner())
                .contains("bob");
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
