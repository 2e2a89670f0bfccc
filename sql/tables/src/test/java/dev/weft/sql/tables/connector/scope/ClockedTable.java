package dev.weft.sql.tables.connector.scope;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Ages;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CommitDate;
import dev.weft.cluster.catalog.CommitDater;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.TableRules;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.connector.SchemaTableName;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** A table whose catalog goes by a simulated clock. Its dating, its history and its reads by time are the product's. */
final class ClockedTable implements AutoCloseable {
    static final Duration RETENTION = Duration.ofDays(1);

    private static final SchemaTableName NAME = new SchemaTableName("main", "t");
    private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
    private static final TableDefinition DEFINITION =
            new TableDefinition(List.of(), List.of(), List.of(), 1, Optional.of("t"));

    private final ClusterNode node = new MemoryCluster().addNode();
    private final Store store;
    private Duration passed = Duration.ZERO;
    private Duration error = Duration.ZERO;
    private CommitDater dater;

    ClockedTable(Path directory) {
        store = StoreNode.start(node, directory);
        changeLeader();
    }

    /** The new one knows only what the catalog holds. */
    void changeLeader() {
        Clock monotonic = new Clock() {
            @Override
            public long nanos() {
                return passed.toNanos();
            }

            @Override
            public void sleep(Duration duration) {
                pass(duration);
            }
        };
        dater = new CommitDater(this::shownTime, monotonic, node.catalog()::latest);
    }

    Instant shownTime() {
        return START.plus(passed).plus(error);
    }

    void setClockOffBy(Duration offset) {
        error = offset;
    }

    void pass(Duration time) {
        node.catalog().update(snapshot -> Ages.advance(snapshot, Duration.ZERO));
        passed = passed.plus(time);
        node.catalog().update(snapshot -> Ages.advance(snapshot, time));
    }

    /** Returns the number of the new version. */
    long write() {
        var version = new TableVersion(1, START, TableOperation.CREATE, DEFINITION, List.of());
        commit(change -> TableRules.createTable(change, NAME, new Table("id", 1, 0, 1, version), true));
        return Tables.table(node.catalog().snapshot(), NAME)
                .orElseThrow()
                .current()
                .number();
    }

    void drop() {
        commit(change -> TableRules.dropTable(change, NAME));
    }

    /** Brings the table back unless its retention has ended, and says whether it did. */
    boolean undrop() {
        var snapshot = node.catalog().snapshot();
        DroppedTable dropped = DroppedTable.tablesIn(snapshot).getLast();
        boolean kept = !dropped.hasOutlived(snapshot, RETENTION);
        if (kept) {
            commit(change -> TableRules.undrop(change, dropped, dropped.table(), NAME, "user"));
        }
        return kept;
    }

    private void commit(Consumer<Transaction.Builder> rule) {
        Transaction.Builder change = Transaction.on(node.catalog().snapshot());
        rule.accept(change);
        Transaction undated = change.build();
        byte[] dated = dater.stamp().putOn(new CommitDate(undated.requestId()), undated.encode());
        assertThat(node.catalog().commit(Json.read(dated, Transaction.class)).committed())
                .isTrue();
    }

    long versionAt(Instant moment) {
        return versionAt(moment, () -> {});
    }

    /** @param meanwhile what happens after the read has taken its snapshot, while it first waits for the leader */
    long versionAt(Instant moment, Runnable meanwhile) {
        var isFirst = new AtomicBoolean(true);
        Catalog catalog = Reflection.newProxy(Catalog.class, (_, method, arguments) -> {
            if (!method.getName().equals("settleUpTo")) {
                return method.invoke(node.catalog(), arguments);
            }
            if (isFirst.getAndSet(false)) {
                meanwhile.run();
            }
            return dater.now();
        });
        var listings = new TableListings(catalog, store, new ManifestTree(store, 0), RETENTION);
        return new NameResolver(new ConnectorScope(store), List.of(), listings)
                .versionAt(NAME, moment.toEpochMilli())
                .orElseThrow();
    }

    @Override
    public void close() {
        store.close();
        node.close();
    }
}
