package dev.weft.sql.tables.connector.merge;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Heap;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.TableCommitter;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableRules;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.merge.MergePolicy.Urge;
import dev.weft.sql.tables.connector.write.Sinks;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import io.trino.spi.connector.SchemaTableName;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Merges a table's small files, and folds deletions into its files, in rounds. A round is a bounded number of steps that run side by side, and one commit. */
public final class TableMerger implements AutoCloseable {
    private static final int ROUND_STEPS_MAX = 256;
    private static final int ROUND_OUTPUTS_MAX = 1024;

    /** The heap for each file that is planned at once, which takes about a twentieth of it. */
    private static final int HEAP_BYTES_PER_FILE = 8 << 10;

    private final Store store;
    private final TableCommitter committer;
    private final MergePlanner planner;
    private final MergeWorkers workers;
    private final FailedFiles failed;

    /** Every node needs one, since it also serves the steps that gateways send. */
    public TableMerger(
            ClusterNode node,
            Sinks sinks,
            TableCommitter committer,
            Function<TableDefinition, List<WeftColumn>> columns) {
        this.store = sinks.store();
        this.committer = committer;
        int filesMax = (int) Math.min(Heap.BYTES / HEAP_BYTES_PER_FILE, 250_000);
        this.planner = new MergePlanner(sinks.manifests(), filesMax);
        this.failed = new FailedFiles(node.clock(), filesMax);
        this.workers = new MergeWorkers(node, sinks, columns);
    }

    /**
     * @param planned how many steps the table was due, also those that this round left for later
     * @param read the files that it has replaced
     * @param failure why a step could not be carried out. One that merely lost a file to a user's statement has not failed
     * @param failedAnew whether one failed whose files had not before, so that the next round takes others
     */
    record Round(
            int planned,
            List<FileRef> read,
            long filesWritten,
            Optional<ClusterException> failure,
            boolean failedAnew) {}

    /** Folds the deletions and merges the small files that a table had when a statement saw it, and returns how many files it read and wrote. */
    public Map<String, Long> optimize(SchemaTableName name, Table seen) {
        return new TableOptimization(this, planner, name, seen).run();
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
        return round(name, seen, table -> planner.folds(table, files), failed::due);
    }

    Round round(SchemaTableName name, Table seen, Urge urge, Predicate<UnfinishedFile> among) {
        return round(name, seen, table -> planner.steps(table, urge, among), failed::due);
    }

    /**
     * Plans and carries out one round, on the table as it is now.
     *
     * @param choice says which of the planned steps may run, and in what order
     */
    Round round(
            SchemaTableName name,
            Table seen,
            Function<TableVersion, List<MergeStep>> plan,
            UnaryOperator<List<MergeStep>> choice) {
        return onCurrent(name, seen, table -> {
            List<MergeStep> planned = plan.apply(table.current());
            List<MergeStep> steps =
                    firstOf(choice.apply(planned), table.current().definition());
            return steps.isEmpty()
                    ? new Round(planned.size(), List.of(), 0, Optional.empty(), false)
                    : run(name, table, steps, planned.size());
        });
    }

    /** Does some work on the table as it is now, whose files stay meanwhile. */
    <T> T onCurrent(SchemaTableName name, Table seen, Function<Table, T> work) {
        try (PinnedSnapshot pin = store.pin()) {
            pin.keepOnly(Set.of(Tables.key(name)));
            return work.apply(TableRules.stillThere(pin.snapshot(), name, seen));
        }
    }

    private Round run(SchemaTableName name, Table table, List<MergeStep> steps, int planned) {
        try (OpenLease open = store.openLease("merging files of " + name)) {
            Queue<FileChanges> done = new ConcurrentLinkedQueue<>();
            Queue<ClusterException> failures = new ConcurrentLinkedQueue<>();
            var failedAnew = new AtomicBoolean();
            FanOut.run(steps, step -> {
                try {
                    done.add(workers.run(name, table, open.lease(), step));
                } catch (ClusterException e) {
                    failures.add(e);
                    if (failed.note(step)) {
                        failedAnew.set(true);
                    }
                }
            });
            Predicate<ManifestEntry> among = steps.getFirst().folds() ? _ -> true : entry -> entry.unfinished() > 0;
            List<FileChanges> merged = committer.merge(name, table, open.lease(), List.copyOf(done), among);
            return new Round(
                    planned,
                    merged.stream().flatMap(step -> step.removed().stream()).toList(),
                    merged.stream()
                            .flatMap(step -> step.added().stream())
                            .mapToLong(entry -> entry.tree().files())
                            .sum(),
                    Optional.ofNullable(failures.peek()),
                    failedAnew.get());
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
