package dev.weft.sql.tables.connector.merge;

import static io.trino.spi.StandardErrorCode.TRANSACTION_CONFLICT;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.sql.tables.connector.merge.MergePolicy.Urge;
import dev.weft.sql.tables.connector.merge.TableMerger.Round;
import dev.weft.store.FileRef;
import dev.weft.store.LostFileException;
import dev.weft.store.StoreException;
import dev.weft.store.UnreadableFileException;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.SchemaTableName;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** One {@code optimize}: it folds the deletions and merges the small files that a table had when the statement saw it, or fails. */
final class TableOptimization {
    /** How many rounds in a row may fail. */
    private static final int FAILED_ROUNDS_MAX = 6;

    /** How often in a row others may be quicker with the same files. */
    private static final int LOST_RACES_MAX = 100;

    private final TableMerger merger;
    private final MergePlanner planner;
    private final SchemaTableName name;
    private final Table seen;
    private long filesRead;
    private long filesWritten;

    TableOptimization(TableMerger merger, MergePlanner planner, SchemaTableName name, Table seen) {
        this.merger = merger;
        this.planner = planner;
        this.name = name;
        this.seen = seen;
    }

    /** Returns how many files it read and wrote. */
    Map<String, Long> run() {
        Set<FileRef> worn = planner.worn(seen.current(), _ -> true);
        List<MergePlanner.Slice> slices = planner.slices(seen.current(), worn.size());
        // Folding and dealing come first, since they add to the buckets' chains.
        fold(worn);
        merge(file -> file.origin().kind() != FileOrigin.Kind.DEALT);
        slices.forEach(slice -> merge(slice::has));
        return Map.of("files_read", filesRead, "files_written", filesWritten);
    }

    /** A merge that takes one of these files may have copied its rows before they were deleted, so then its outputs are folded too. */
    private void fold(Set<FileRef> worn) {
        Set<FileRef> left = new HashSet<>(worn);
        for (int races = 0; !left.isEmpty(); races++) {
            if (races == LOST_RACES_MAX) {
                throw overtaken();
            }
            repeat(table -> planner.folds(table, left), left::remove);
            if (!left.isEmpty()) {
                left.clear();
                left.addAll(merger.onCurrent(name, seen, now -> planner.wornSince(seen.current(), now.current())));
            }
        }
    }

    private void merge(Predicate<UnfinishedFile> among) {
        Predicate<UnfinishedFile> old =
                file -> file.origin().version() <= seen.current().number();
        repeat(table -> planner.steps(table, Urge.ASKED, old.and(among)), _ -> {});
    }

    /** Runs rounds until nothing is planned. */
    private void repeat(Function<TableVersion, List<MergeStep>> plan, Consumer<FileRef> replaced) {
        int failed = 0;
        int lost = 0;
        while (true) {
            Round round = merger.round(name, seen, plan, steps -> steps);
            if (round.planned() == 0) {
                return;
            }
            round.read().forEach(replaced);
            filesRead += round.read().size();
            filesWritten += round.filesWritten();
            boolean vain = round.read().isEmpty();
            failed = vain && round.failure().isPresent() ? failed + 1 : 0;
            lost = vain ? lost + 1 : 0;
            if (round.failure().isPresent()) {
                awaitRecovery(round.failure().get(), failed);
            }
            if (lost == LOST_RACES_MAX) {
                throw overtaken();
            }
        }
    }

    private TrinoException overtaken() {
        return new TrinoException(
                TRANSACTION_CONFLICT,
                "Others kept replacing the files of '%s', so it is not optimized yet; no row was changed, try again"
                        .formatted(name));
    }

    private static void awaitRecovery(ClusterException failure, int failedRounds) {
        String message = failure.getMessage() + "; no row was changed";
        if (is(failure, LostFileException.class)) {
            throw WeftError.FILE_LOST.withoutRestart(message, failure);
        }
        if (failedRounds == FAILED_ROUNDS_MAX) {
            WeftError unwritten =
                    is(failure, StoreException.class) ? WeftError.CANNOT_STORE_FILES : WeftError.NODE_FAILED;
            throw (is(failure, UnreadableFileException.class) ? WeftError.FILE_UNAVAILABLE : unwritten)
                    .withoutRestart(message, failure);
        }
        LockSupport.parkNanos(Duration.ofMillis(500L * failedRounds).toNanos());
    }

    private static boolean is(ClusterException failure, Class<? extends Throwable> type) {
        return failure instanceof RemoteFailure remote && remote.is(type);
    }
}
