package dev.weft.sql.io.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.sql.tables.accounts.Account;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.TableRules;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.store.Lease;
import dev.weft.testkit.MemoryCatalog;
import io.trino.spi.connector.SchemaTableName;
import java.lang.reflect.InvocationTargetException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RestoreRulesTest {
    private static final String NOT_EMPTY = "no schemas, tables or models";

    private final Catalog catalog = new MemoryCatalog();
    private final BackupListing monday = listing(7, 3000);
    private final BackupListing tuesday = listing(8, 2000);

    @Test
    void aRestoreAppearsWholeOrNotAtAll() {
        restore(monday, () -> assertThat(contents().size()).isZero());
        assertThat(contents()).isEqualTo(Set.copyOf(monday.records()));
        assertThat(catalog.snapshot().scan("restore/")).isEmpty();
        assertThatThrownBy(() -> restore(monday, () -> {})).hasMessageContaining(NOT_EMPTY);
    }

    @Test
    void neitherTheHistoryNorAWriteOfADroppedTableJoinsARestoredOneOfItsId() {
        var name = new SchemaTableName("main", "orders");
        var definition = new TableDefinition(List.of(), List.of(), List.of(), 1, Optional.of("orders"));
        var table = new Relation.Table(
                "id", 1, 0, 10, new TableVersion(1, Instant.EPOCH, TableOperation.CREATE, definition, List.of()));
        catalog.update(snapshot -> Transaction.on(snapshot)
                .put("dropped/1-1/" + Tables.key(name), table)
                .build());
        put("table-version/id/7", "from after the backup");

        var saved = new Put(Tables.key(name), Json.write(table), List.of());
        restore(new BackupListing("old", 7, Instant.EPOCH, List.of(saved), Map.of()), () -> {});

        assertThat(catalog.snapshot().scan("table-version/id/")).isEmpty();
        assertThatThrownBy(() -> TableRules.stillThere(catalog.snapshot(), name, table), "a write from before goes on")
                .hasMessageContaining("dropped, renamed or replaced");
        String newId =
                DroppedTable.tablesIn(catalog.snapshot()).getFirst().table().id();
        assertThat(catalog.snapshot().get("table-version/%s/7".formatted(newId), String.class))
                .hasValue("from after the backup");
    }

    /** Such a character takes twelve bytes in a transaction. */
    @Test
    void recordsFullOfCharactersBeyondTheBasicPlaneAreRestored() {
        String comment = Json.write(Character.toString(0x1F600).repeat(2_000));
        assertIsRestored(IntStream.range(0, 60)
                .mapToObj(table -> new Put("schema/" + table, comment, List.of()))
                .toList());
    }

    @Test
    void theLargestRecordThatCanBeWrittenIsRestored() {
        Snapshot empty = catalog.snapshot();
        IntFunction<Transaction> writing = length ->
                Transaction.on(empty).put("schema/1", "x".repeat(length)).build();
        Transaction largest = writing.apply((1 << 20) - writing.apply(0).encode().length);
        assertThat(largest.encode()).hasSize(1 << 20);
        assertIsRestored(largest.puts());
    }

    private void assertIsRestored(List<Put> records) {
        restore(new BackupListing("old", 7, Instant.EPOCH, records, Map.of()), () -> {});
        assertThat(contents().equals(Set.copyOf(records))).isTrue();
    }

    @Test
    void whatIsWrittenAfterARestoreBrokeOffIsNeverOverwritten() {
        breakOff(monday);
        put("model/2998", "confirmed");

        assertThatThrownBy(() -> restore(monday, () -> {})).hasMessageContaining(NOT_EMPTY);
        assertThat(catalog.snapshot().get("model/2998", String.class)).hasValue("confirmed");
    }

    @Test
    void whatIsWrittenDuringARestoreIsNeverOverwritten() {
        var commits = new AtomicInteger();
        assertThatThrownBy(() -> restore(monday, () -> {
                    if (commits.incrementAndGet() == 3) {
                        put("model/2998", "confirmed");
                    }
                }))
                .hasMessageContaining(NOT_EMPTY);
        assertThat(contents()).containsExactly(new Put("model/2998", Json.write("confirmed"), List.of()));
    }

    @Test
    void anyBackupCanFollowARestoreThatBrokeOff() {
        breakOff(monday);
        restore(tuesday, () -> {});
        assertThat(contents()).isEqualTo(Set.copyOf(tuesday.records()));
    }

    @Test
    void whatIsStagedGoesWithItsLease() {
        breakOff(monday);
        RestoreRules.discardAbandoned(catalog);
        assertThat(catalog.snapshot().scan("restore/staged/")).isNotEmpty();

        catalog.update(
                snapshot -> Transaction.on(snapshot).deleteUnder("store/lease/").build());
        RestoreRules.discardAbandoned(catalog);
        assertThat(catalog.snapshot().scan("")).isEmpty();
    }

    @Test
    void ofTwoRestoresAtOnceTheEarlierGivesWay() {
        var commits = new AtomicInteger();
        assertThatThrownBy(() -> restore(monday, () -> {
                    if (commits.incrementAndGet() == 3) {
                        breakOff(tuesday);
                    }
                }))
                .hasMessageContaining("Another restore has begun");
        assertThat(contents()).isEmpty();
    }

    @Test
    void aRestoreThatGaveWayGoesOnOnceTheOtherHasEnded() {
        var commits = new AtomicInteger();
        var pauses = new AtomicInteger();
        Lease lease = openLease();
        Lease rival = openLease();
        Catalog contested = watched(() -> {
            if (commits.incrementAndGet() == 2) {
                RestoreRules.install(
                        catalog, rival, change -> change, tuesday.records().subList(0, 1));
            }
        });

        RestoreRules.installInTurn(
                contested, lease, change -> change, tuesday.records().subList(1, 2), pauses::incrementAndGet);

        assertThat(pauses).hasValue(1);
        assertThat(contents()).isEqualTo(Set.copyOf(tuesday.records().subList(0, 2)));
    }

    @Test
    void theClustersOwnUsersGrantsAndCatalogsGo() {
        List.of("account/tester", "rights/schema/main", "attached/trial").forEach(key -> put(key, "of the trial"));
        restore(tuesday, () -> {});
        assertThat(catalog.snapshot().scan("account/")).isEmpty();
        assertThat(contents()).isEqualTo(Set.copyOf(tuesday.records()));
    }

    @Test
    void aUserKeepsHerIdentityThroughARestore() {
        Account ann = Account.bare("ann", Account.Kind.USER).identified("the second ann", true);
        var record = new Put("account/ann", Json.write(ann), List.of());
        restore(new BackupListing("old", 6000, Instant.EPOCH, List.of(record), Map.of()), () -> {});

        assertThat(Accounts.find(catalog.snapshot(), "ann")).contains(ann);
    }

    private static BackupListing listing(long revision, int records) {
        return new BackupListing(
                "old",
                revision,
                Instant.EPOCH,
                IntStream.range(0, records)
                        .mapToObj(n -> new Put(
                                (n % 2 == 0 ? "model/" : "version/") + n, Json.write("\"".repeat(200)), List.of()))
                        .toList(),
                Map.of());
    }

    private void breakOff(BackupListing listing) {
        var commits = new AtomicInteger();
        assertThatThrownBy(() -> restore(listing, () -> {
                    if (commits.incrementAndGet() == 7) {
                        throw new IllegalStateException("The gateway died");
                    }
                }))
                .hasMessage("The gateway died");
    }

    private void restore(BackupListing listing, Runnable beforeEachCommit) {
        RestoreRules.install(watched(beforeEachCommit), openLease(), RestoreRules.WHOLE, RestoreRules.adapted(listing));
    }

    private Lease openLease() {
        long revision = catalog.snapshot().revision();
        var lease = new Lease("store/lease/" + revision, revision);
        put(lease.key(), "open");
        return lease;
    }

    private Catalog watched(Runnable beforeEachCommit) {
        return Reflection.newProxy(Catalog.class, (_, method, arguments) -> {
            beforeEachCommit.run();
            try {
                return method.invoke(catalog, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    /** All but the name of the original cluster, which every restore adds. */
    private Set<Put> contents() {
        return Set.copyOf(BackupListing.of("new", null, catalog.snapshot(), Instant.EPOCH)
                .without("lake/family")
                .records());
    }

    private void put(String key, String value) {
        catalog.update(snapshot -> Transaction.on(snapshot).put(key, value).build());
    }
}
