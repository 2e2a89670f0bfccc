package dev.weft.sql.tables.connector.scope;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Ages;
import dev.weft.cluster.catalog.CommitDate;
import dev.weft.cluster.catalog.SetBack;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.knownbugs.KnownBug;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.TableRules;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.TupleDomain;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads by time of a table whose versions the test has dated. */
final class TimeTravelTest {
    private static final SchemaTableName NAME = new SchemaTableName("main", "t");
    private static final Duration RETENTION = Duration.ofDays(1);
    private static final TableDefinition DEFINITION =
            new TableDefinition(List.of(), List.of(), List.of(), 1, Optional.of("t"));

    private final ClusterNode node = new MemoryCluster().addNode();
    private final Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    private final Store store;

    TimeTravelTest(@TempDir Path directory) {
        store = StoreNode.start(node, directory);
    }

    @AfterEach
    void stop() {
        store.close();
        node.close();
    }

    @Test
    void aDateFromTheFutureDoesNotHideLaterCommits() {
        IntStream.of(-50, -40, 600, -20, -10).forEach(this::commitAt);
        NameResolver statement = begin();

        assertThat(IntStream.of(-45, -15, -5, 0).mapToObj(minute -> versionAt(statement, minute)))
                .containsExactly(1L, 4L, 5L, 5L);
        assertThatThrownBy(() -> versionAt(statement, -30)).hasMessageContaining("the clock was set back");
    }

    @Test
    void aDateFromThePastDoesNotPassForEarlierVersions() {
        IntStream.of(-50, -40, -600, -20).forEach(this::commitAt);
        NameResolver statement = begin();

        assertThat(versionAt(statement, -15)).isEqualTo(4);
        assertThatThrownBy(() -> versionAt(statement, -45)).hasMessageContaining("the clock was set back");
    }

    @Test
    void aDateFromThePastCountsOnlyFromWhenItsVersionIsKnownToHaveExisted() {
        IntStream.of(-50, -40, -600, -590).forEach(this::commitAt);

        assertThat(versionAt(begin(), 30)).isEqualTo(4);
        assertThatThrownBy(() -> versionAt(begin(), -5)).hasMessageContaining("the clock was set back");

        node.catalog().update(snapshot -> Ages.advance(snapshot, Duration.ZERO));
        node.catalog().update(snapshot -> Ages.advance(snapshot, Duration.ofMinutes(20)));

        assertThat(versionAt(begin(), -5)).isEqualTo(4);
        assertThatThrownBy(() -> versionAt(begin(), -35)).hasMessageContaining("the clock was set back");
    }

    @Test
    void aCommitThatWasUnderWayAtTheSnapshotCountsFromItsDateButALaterOneDoesNot() {
        commitAt(-50);
        NameResolver statement = begin();
        commitAt(-10);
        commitAt(30);

        assertThat(IntStream.of(-15, -5, 40).mapToObj(minute -> versionAt(statement, minute)))
                .containsExactly(1L, 2L, 2L);
        assertThat(statement.find(NAME, OptionalLong.of(2))).isPresent();
    }

    @Test
    void aTransactionReadsNothingBeyondItsSnapshot() {
        commitAt(-50);
        var scope = new ConnectorScope(store);
        scope.allowManyStatements();
        NameResolver transaction = begin(scope);
        commitAt(-10);

        assertThat(IntStream.of(-15, 40).mapToObj(minute -> versionAt(transaction, minute)))
                .containsExactly(1L, 1L);
        assertThatThrownBy(() -> versionAt(transaction, -5)).hasMessageContaining("still under way");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soItDoesIfTheTableHasSinceBeenRenamedOrDropped(boolean isDropped) {
        node.catalog().update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            TableRules.createSchema(change, "other", "ann");
            return change.build();
        });
        commitAt(-50);
        NameResolver statement = begin();
        commitAt(-10);
        node.catalog().update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            if (isDropped) {
                TableRules.dropTable(change, NAME);
            } else {
                TableRules.rename(change, NAME, new SchemaTableName("other", "u"));
            }
            return change.build();
        });

        assertThat(versionAt(statement, -5)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "t$versions", "t$files"})
    void aStatementDoesNotReadAPastThatIsAheadOfItsPresent(String read) {
        commitAt(-50);
        NameResolver statement = begin();
        commitAt(-10);
        var name = new SchemaTableName("main", read);
        ScanHandle present = scanOf(name, OptionalLong.empty());

        assertThat(versionAt(statement, -15)).isEqualTo(1);
        assertThatCode(() -> statement.beginScan(present)).doesNotThrowAnyException();

        assertThat(versionAt(statement, -5)).isEqualTo(2);
        assertThatCode(() -> statement.beginScan(scanOf(NAME, OptionalLong.of(2))))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> statement.beginScan(present)).hasMessageContaining("still under way");
    }

    @Test
    void aTransactionKeepsTheVersionsThatItsSnapshotHad() {
        IntStream.of(-50, -40).forEach(this::commitAt);
        NameResolver transaction = begin();

        node.catalog().update(snapshot -> Ages.advance(snapshot, Duration.ZERO));
        node.catalog().update(snapshot -> Ages.advance(snapshot, RETENTION));

        assertThat(versionAt(transaction, -45)).isEqualTo(1);
        assertThatThrownBy(() -> versionAt(begin(), -45)).hasMessageContaining("no version of that time");
    }

    /** The record is added as the restore of another cluster's table adds it. */
    @Test
    @KnownBug(value = "restored-clock-step-refuses-other-tables", failsWith = "the clock was set back")
    void aStepBackThatCameWithAnotherTableLeavesThisOneReadable() {
        commitAt(-50);
        var step = new SetBack(at(-40).toEpochMilli(), at(-60).toEpochMilli(), List.of());
        node.catalog()
                .update(snapshot -> Transaction.on(snapshot)
                        .put(SetBack.PREFIX + "restored", step)
                        .build());

        assertThatCode(() -> versionAt(begin(), -45)).doesNotThrowAnyException();
    }

    private void commitAt(int minute) {
        Transaction.Builder change = Transaction.on(node.catalog().snapshot());
        var version = new TableVersion(1, now, TableOperation.CREATE, DEFINITION, List.of());
        TableRules.createTable(change, NAME, new Table("id", 1, 0, 1, version), true);
        Transaction undated = change.build();
        byte[] dated = new CommitDate(undated.requestId()).fillIn(undated.encode(), at(minute));
        assertThat(node.catalog().commit(Json.read(dated, Transaction.class)).committed())
                .isTrue();
    }

    private NameResolver begin() {
        return begin(new ConnectorScope(store));
    }

    private NameResolver begin(ConnectorScope scope) {
        var _ = scope.snapshot();
        return new NameResolver(
                scope, List.of(), new TableListings(node.catalog(), store, new ManifestTree(store, 0), RETENTION));
    }

    private long versionAt(NameResolver statement, int minute) {
        return statement.versionAt(NAME, at(minute).toEpochMilli()).orElseThrow();
    }

    private static ScanHandle scanOf(SchemaTableName name, OptionalLong version) {
        return new ScanHandle(
                name,
                version,
                Optional.empty(),
                TupleDomain.all(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                false);
    }

    private Instant at(int minute) {
        return now.plus(Duration.ofMinutes(minute));
    }
}
