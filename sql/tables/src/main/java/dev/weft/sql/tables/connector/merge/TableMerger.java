package dev.weft.sql.tables.connector.merge;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.TableCommitter;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableRules;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.merge.MergePolicy.Urge;
import dev.weft.sql.tables.connector.write.Sinks;
import dev.weft.store.FileRef;
import dev.weft.store.LostFileException;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import dev.weft.store.UnreadableFileException;
import io.trino.spi.connector.SchemaTableName;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Merges a table's small files, and folds deletions into its files, in rounds. A round is a bounded number of steps that run side by side, and one commit. */
public final class TableMerger implements AutoCloseable {
    private static final int ROUND_STEPS_MAX = 256;
    private static final int ROUND_OUTPUTS_MAX = 1024;

    /** The heap for each file that is planned at once, which takes about a twentieth of it. */
    private static final int HEAP_BYTES_PER_FILE = 8 << 10;

    /** How many rounds in a row may come to nothing before {@code optimize} gives up. */
    private static final int VAIN_ROUNDS_MAX = 6;

    private final Store store;
    private final TableCommitter committer;
    private final MergePlanner planner;
    private final MergeWorkers workers;

    /** Every node needs one, since it also serves the steps that gateways send. */
    public TableMerger(
            ClusterNode node,
            Sinks sinks,
            TableCommitter committer,
            Function<TableDefinition, List<WeftColumn>> columns) {
        this.store = sinks.store();
        this.committer = committer;
        this.planner = new MergePlanner(sinks.manifests(), (int) Math.min(Heap.BYTES / HEAP_BYTES_PER_FILE, 250_000));
        this.workers = new MergeWorkers(node, sinks, columns);
    }

    /** @param failure why a step could not be carried out. One that merely lost a file to a user's statement has not failed */
    record Round(int planned, long filesRead, long filesWritten, Optional<ClusterException> failure) {}

    /** Folds the deletions and merges the small files that a table had when a statement saw it, and returns how many files it read and wrote. */
    public Map<String, Long> optimize(SchemaTableName name, Table seen) {
        long read = 0;
        long written = 0;
        Predicate<UnfinishedFile> old =
                file -> file.origin().version() <= seen.current().number();
        Set<FileRef> worn = planner.worn(seen.current(), _ -> true);
        List<Supplier<Round>> parts = new ArrayList<>();
        // Folding and dealing come first, since they add to the buckets' chains.
        parts.add(() -> fold(name, seen, worn));
        parts.add(() ->
                round(name, seen, Urge.ASKED, old.and(file -> file.origin().kind() != FileOrigin.Kind.DEALT)));
        planner.slices(seen.current(), worn.size())
                .forEach(slice -> parts.add(() -> round(name, seen, Urge.ASKED, old.and(slice::has))));
        for (Supplier<Round> part : parts) {
            for (int vain = 0; vain < VAIN_ROUNDS_MAX; ) {
                Round round = part.get();
                if (round.planned() == 0) {
                    break;
                }
                read += round.filesRead();
                written += round.filesWritten();
                vain = round.filesRead() == 0 ? vain + 1 : 0;
                if (round.failure().isPresent()) {
                    awaitRecovery(round.failure().get(), vain);
                }
            }
        }
        return Map.of("files_read", read, "files_written", written);
    }

    private static void awaitRecovery(ClusterException failure, int vainRounds) {
        String message = failure.getMessage() + "; no row was changed";
        if (is(failure, LostFileException.class)) {
            throw WeftError.FILE_LOST.withoutRestart(message, failure);
        }
        if (vainRounds == VAIN_ROUNDS_MAX) {
            WeftError unwritten =
                    is(failure, StoreException.class) ? WeftError.CANNOT_STORE_FILES : WeftError.NODE_FAILED;
            throw (is(failure, UnreadableFileException.class) ? WeftError.FILE_UNAVAILABLE : unwritten)
                    .withoutRestart(message, failure);
        }
        LockSupport.parkNanos(Duration.ofMillis(500L * vainRounds).toNanos());
    }

    private static boolean is(ClusterException failure, Class<? extends Throwable> type) {
        return failure instanceof RemoteFailure remote && remote.is(type);
    }

    List<MergePlanner.Slice> slices(Table table) {
        return planner.slices(table.current(), 0);
    }

    /** The files in which it is time to fold deletions. */
    Set<FileRef> dueForFolding(Table table) {
        Instant now = Instant.now();
        return planner.worn(table.current(), file -> Folding.isDue(file, now));
    }

    Round fold(SchemaTableName name, Table seen, Set<FileRef> files) {
        return round(name, seen, table -> planner.folds(table, files));
    }

    Round round(SchemaTableName name, Table seen, Urge urge, Predicate<UnfinishedFile> among) {
        return round(name, seen, table -> planner.steps(table, urge, among));
    }

    /** Plans and carries out one round, on the table as it is now. */
    private Round round(SchemaTableName name, Table seen, Function<TableVersion, List<MergeStep>> plan) {
        try (PinnedSnapshot pin = store.pin()) {
            pin.keepOnly(Set.of(Tables.key(name)));
            Table table = TableRules.stillThere(pin.snapshot(), name, seen);
            List<MergeStep> steps =
                    firstOf(plan.apply(table.current()), table.current().definition());
            return steps.isEmpty() ? new Round(0, 0, 0, Optional.empty()) : run(name, table, steps);
        }
    }

    private Round run(SchemaTableName name, Table table, List<MergeStep> steps) {
        try (OpenLease open = store.openLease("merging files of " + name)) {
            Queue<FileChanges> done = new ConcurrentLinkedQueue<>();
            Queue<ClusterException> failures = new ConcurrentLinkedQueue<>();
            FanOut.run(steps, step -> {
                try {
                    done.add(workers.run(name, table, open.lease(), step));
                } catch (ClusterException e) {
                    failures.add(e);
                }
            });
            Predicate<ManifestEntry> among = steps.getFirst().folds() ? _ -> true : entry -> entry.unfinished() > 0;
            List<FileChanges> merged = committer.merge(name, table, open.lease(), List.copyOf(done), among);
            return new Round(
                    steps.size(),
                    merged.stream().mapToLong(step -> step.removed().size()).sum(),
                    merged.stream()
                            .flatMap(step -> step.added().stream())
                            .mapToLong(entry -> entry.tree().files())
                            .sum(),
                    Optional.ofNullable(failures.peek()));
        }
    }

    /** As many steps as one round takes. Their results must fit in memory. */
    private List<MergeStep> firstOf(List<MergeStep> steps, TableDefinition definition) {
        long bytesLeft =
                MergePolicy.STEP_BYTES_MAX * Math.max(1, workers.available().size());
        long outputsLeft = ROUND_OUTPUTS_MAX;
        // A step's result has a summary and a sketch of each column.
        long stepsMax = Math.clamp(Heap.BYTES / 32 / 2048 / definition.columns().size(), 1, ROUND_STEPS_MAX);
        int count = 0;
        while (count < Math.min(steps.size(), stepsMax) && bytesLeft > 0 && outputsLeft > 0) {
            MergeStep step = steps.get(count++);
            bytesLeft -= step.bytes();
            outputsLeft -= step.deals() ? definition.bucketCount() : 1;
        }
        return List.copyOf(steps.subList(0, count));
    }

    @Override
    public void close() {
        workers.close();
    }
}
