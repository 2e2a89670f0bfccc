package dev.weft.sql.io.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.DataFormat;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Migration;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.testkit.MemoryCatalog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class MigrationTest {
    private final Catalog catalog = new MemoryCatalog();
    private final Migration migration = new Migration(List.of(MigrationTest::addNextToTheSum));

    /** A step that would count a record twice if two gateways both made it. */
    private static void addNextToTheSum(Transaction.Builder change) {
        int sum = change.snapshot().get("sum", Integer.class).orElse(0);
        change.snapshot()
                .last("old/")
                .ifPresent(old -> change.delete(old.key()).put("sum", sum + old.as(Integer.class), old.roots()));
    }

    @Test
    void aCatalogIsMigratedOnce() {
        put("old/a", 1);
        put("old/b", 2);
        migration.bringUpToDate(catalog);
        put("old/c", 4);
        long revision = catalog.snapshot().revision();
        migration.bringUpToDate(catalog);

        assertThat(catalog.snapshot().get("sum", Integer.class)).hasValue(3);
        assertThat(catalog.snapshot().revision()).isEqualTo(revision);
    }

    @Test
    void aRecordAtItsLimitMayGrow() {
        String full = "x".repeat((1 << 20) - 500);
        catalog.update(snapshot -> Transaction.on(snapshot).put("old/a", full).build());

        new Migration(List.of(change -> change.snapshot()
                        .last("old/")
                        .ifPresent(old -> change.delete(old.key()).put("new", full + "x".repeat(5000)))))
                .bringUpToDate(catalog);

        assertThat(catalog.snapshot().get("new")).isPresent();
    }

    @Test
    void aMigrationThatBrokeOffGoesOn() {
        put("old/a", 1);
        put("old/b", 2);
        var pieces = new AtomicInteger();
        var dying = new Migration(List.of(change -> {
            if (pieces.incrementAndGet() == 2) {
                throw new IllegalStateException("The gateway died");
            }
            addNextToTheSum(change);
        }));
        assertThatThrownBy(() -> dying.bringUpToDate(catalog)).hasMessage("The gateway died");

        migration.bringUpToDate(catalog);
        assertThat(catalog.snapshot().get("sum", Integer.class)).hasValue(3);
    }

    @Test
    void aGatewayThatIsOvertakenUndoesNothing() {
        put("old/a", 1);
        put("old/b", 2);
        var overtaken = new Migration(List.of(change -> {
            addNextToTheSum(change);
            migration.bringUpToDate(catalog);
        }));
        overtaken.bringUpToDate(catalog);

        assertThat(catalog.snapshot().get("sum", Integer.class)).hasValue(3);
    }

    @Test
    void aStepOfAnEarlierFormatIsNotMadeAgain() {
        catalog.update(snapshot -> Transaction.on(snapshot)
                .put("cluster/format", Map.of("format", 3))
                .build());
        put("old/a", 1);
        put("old/b", 2);
        Migration.Step forbidden = _ -> {
            throw new IllegalStateException("It was made again");
        };
        var steps = new Migration(
                List.of(Migration.toFormat(3, forbidden), Migration.toFormat(4, MigrationTest::addNextToTheSum)));
        List<Put> records = List.of(new Put("old/a", "1", List.of()));

        steps.bringUpToDate(catalog);

        assertThat(catalog.snapshot().get("sum", Integer.class)).hasValue(3);
        assertThat(steps.upToDate(3, records)).containsExactly(new Put("sum", "1", List.of()));
        assertThatThrownBy(() -> steps.upToDate(2, records)).hasMessage("It was made again");
    }

    @Test
    void onlyABackupOfAnEarlierFormatIsMigrated() {
        List<Put> records = List.of(new Put("old/a", "1", List.of("file")), new Put("old/b", "2", List.of("file")));

        assertThat(migration.upToDate(1, records)).containsExactly(new Put("sum", "3", List.of("file")));
        assertThat(migration.upToDate(DataFormat.CURRENT, records)).isEqualTo(records);
    }

    @Test
    void whatABrokenRestoreLeftInAnEmptyClusterGoes() {
        List.of("restore/origin", "version/orphan", "account/ann").forEach(key -> put(key, 0));
        new Migration(List.of(BrokenRestore::discard)).bringUpToDate(catalog);

        assertThat(catalog.snapshot().scan("")).extracting(Entry::key).containsExactly("account/ann", "cluster/format");
    }

    @Test
    void aClusterThatWasUsedAfterABrokenRestoreLosesOnlyTheMark() {
        List.of("restore/origin", "model/m", "version/m").forEach(key -> put(key, 0));
        new Migration(List.of(BrokenRestore::discard)).bringUpToDate(catalog);

        assertThat(catalog.snapshot().scan(""))
                .extracting(Entry::key)
                .containsExactly("cluster/format", "model/m", "version/m");
    }

    private void put(String key, int value) {
        catalog.update(snapshot -> Transaction.on(snapshot).put(key, value).build());
    }
}
