package dev.weft.sql.tables.connector.scope;

import static io.trino.spi.StandardErrorCode.INVALID_ARGUMENTS;
import static io.trino.spi.StandardErrorCode.TRANSACTION_CONFLICT;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import dev.weft.cluster.catalog.Ages;
import dev.weft.cluster.catalog.ReadMoments;
import dev.weft.cluster.catalog.SetBack;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.HistoryHorizon;
import dev.weft.sql.tables.catalog.PastVersion;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.TableHistory;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.store.PinnedSnapshot;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.SchemaTableName;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Finds the version that a table had at a moment. Where a wrong clock has left that in doubt, it refuses rather than guess. */
record TimeTravel(ConnectorScope scope, TableListings listings, SchemaTableName name, Table table) {
    /** A date that is further ahead of the catalog's time was given by a clock that has since been set back. */
    private static final Duration AHEAD_MAX = Duration.ofSeconds(1);

    private static final Duration QUICK_ANSWER = Duration.ofMillis(20);
    private static final int TRIES_MAX = 5;

    TableVersion versionAt(Instant moment) {
        TableHistory history = listings.history(scope, table);
        List<PastVersion> around = history.around(moment);
        if (isFrozen(Tables.key(name))) {
            return asFrozen(around);
        }
        Duration snapshotAge = scope.snapshotAge();
        Instant now = scope.reachingCatalog(() -> ReadMoments.settle(listings.catalog(), moment));
        TableVersion found = onlyCredible(around, moment, now.plus(AHEAD_MAX));
        if (history.wasSetBackBetween(found.committedAt().plus(AHEAD_MAX), moment)
                && !hasExistedFor(history, found, Duration.between(moment.plus(AHEAD_MAX), now.minus(snapshotAge)))) {
            throw inDoubt();
        }
        checkNotBackdated(history, found, moment, now);
        if (found.number() < table.current().number() || scope.isInternal()) {
            return found;
        }
        Instant asked = notAfterTheSnapshot(moment, now);
        if (scope.spansStatements() && asked.isBefore(moment)) {
            return found;
        }
        Optional<TableVersion> later =
                committedMeanwhile(asked, (newer, version) -> checkNotBackdated(newer, version, moment, now));
        if (scope.spansStatements() && later.isPresent()) {
            throw underWay();
        }
        return later.orElse(found);
    }

    /** @param earlier any time that the catalog has shown */
    private Instant notAfterTheSnapshot(Instant moment, Instant earlier) {
        return moment.isAfter(earlier.minus(scope.snapshotAge()))
                ? Comparators.min(moment, scope.snapshotTime(this::estimateSnapshotTime))
                : moment;
    }

    /** This is late by at most as long as the leader takes to answer, so a slow answer is asked for again. */
    private Instant estimateSnapshotTime() {
        Instant estimate = Instant.MAX;
        for (int tries = 0; tries < TRIES_MAX; tries++) {
            Duration age = scope.snapshotAge();
            Instant now = scope.reachingCatalog(() -> listings.catalog().settleUpTo(Instant.EPOCH));
            estimate = Comparators.min(estimate, now.minus(age));
            if (scope.snapshotAge().minus(age).compareTo(QUICK_ANSWER) < 0) {
                break;
            }
        }
        return estimate;
    }

    /** A table's own dates stay in order if its last version is older than the clock's step is long. */
    private void checkNotBackdated(TableHistory history, TableVersion version, Instant moment, Instant now) {
        LongPredicate inDoubt =
                revision -> SetBack.leavesInDoubt(history.snapshot(), revision, version.committedAt(), moment, now);
        // The version's own revision may take the reading of a page, so it is looked up only if it matters.
        if (inDoubt.test(Long.MAX_VALUE)
                && history.numbered(version.number() - 1).stream()
                        .mapToLong(PastVersion::replacedIn)
                        .allMatch(inDoubt)) {
            throw inDoubt();
        }
    }

    /** A job reads what it read when it began, whatever the clocks have done since. */
    private TableVersion asFrozen(List<PastVersion> around) {
        return around.stream()
                .filter(past -> isFrozen(Tables.historyKey(table, past.number())))
                .findFirst()
                .or(() -> Streams.findLast(around.stream()))
                .orElseThrow(this::noVersion)
                .version();
    }

    private boolean isFrozen(String key) {
        return scope.snapshot()
                .get(key)
                .filter(record -> record.revision() == 0)
                .isPresent();
    }

    private TableVersion onlyCredible(List<PastVersion> around, Instant moment, Instant future) {
        if (around.isEmpty()) {
            throw noVersion();
        }
        List<PastVersion> credible = around.stream()
                .filter(past -> moment.isAfter(future)
                        || past.number() == table.current().number()
                        || !past.replacedAt().isAfter(future))
                .toList();
        // A later version may have been this moment's answer before its own end was misdated.
        if (!credible.equals(List.of(around.getLast()))) {
            throw inDoubt();
        }
        return credible.getFirst().version();
    }

    /** A version that a slow clock may have dated is known to be only as old as it has been seen to be. */
    private boolean hasExistedFor(TableHistory history, TableVersion version, Duration age) {
        long aged = Ages.in(scope.snapshot()).lastRevisionAged(Comparators.max(age, Duration.ZERO));
        return history.numbered(version.number() - 1)
                .filter(previous -> previous.replacedIn() <= aged)
                .isPresent();
    }

    /** The last version that was dated by the moment, if its commit was still under way when the snapshot was taken. */
    private Optional<TableVersion> committedMeanwhile(Instant moment, BiConsumer<TableHistory, TableVersion> check) {
        PinnedSnapshot pin = scope.reachingCatalog(listings.store()::pin);
        scope.hold(pin::close);
        Optional<TableHistory> history = sameTableIn(pin.snapshot())
                .map(later -> new TableHistory(listings.store(), pin.snapshot(), later, HistoryHorizon.ALL));
        Optional<TableVersion> found = history.stream()
                .flatMap(later -> later.around(moment).stream())
                .filter(past -> past.number() > table.current().number())
                .findFirst()
                .map(PastVersion::version);
        found.ifPresent(version -> check.accept(history.orElseThrow(), version));
        if (found.isEmpty()) {
            pin.close();
        }
        return found;
    }

    /** Its name may have changed, and a dropped one may come back with its history. */
    private Optional<Table> sameTableIn(Snapshot later) {
        Predicate<Table> isSame = other -> other.id().equals(table.id());
        return Tables.table(later, name)
                .filter(isSame)
                .or(() -> Tables.all(later).values().stream().filter(isSame).findAny())
                .or(() -> DroppedTable.tablesIn(later).stream()
                        .filter(dropped -> isSame.test(dropped.table()))
                        .findAny()
                        .map(dropped -> dropped.whole(later, listings.store())));
    }

    /** The one answer would be another than that moment has elsewhere, and the other would pass the transaction's snapshot. */
    private TrinoException underWay() {
        return new TrinoException(
                TRANSACTION_CONFLICT,
                "A commit to '%s' of that time was still under way when this transaction began; read it in a new transaction"
                        .formatted(name));
    }

    private TrinoException inDoubt() {
        return new TrinoException(
                INVALID_ARGUMENTS,
                "It is not known which version table '%s' had at that time, since the clock was set back; name one of \"%s$versions\" with FOR VERSION AS OF"
                        .formatted(name, name.getTableName()));
    }

    private TrinoException noVersion() {
        return new TrinoException(
                INVALID_ARGUMENTS,
                "Table '%s' has no version of that time; \"%s$versions\" lists those that it keeps"
                        .formatted(name, name.getTableName()));
    }
}
