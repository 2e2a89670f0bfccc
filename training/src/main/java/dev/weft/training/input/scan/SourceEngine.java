package dev.weft.training.input.scan;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.Lease;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.input.SourceWay;
import dev.weft.training.input.order.IdRange;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.source.TypeChange;
import dev.weft.training.version.TrainingRecipe;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What sampling needs from a gateway's SQL engine. It has no way to write. */
public interface SourceEngine {
    FrozenQuery freeze(SourceQuery query, Snapshot snapshot);

    /** See {@link dev.weft.training.input.Feeds#lasting}. */
    default FrozenQuery lasting(FrozenQuery source, SourceQuery written, Lease lease) {
        return source;
    }

    /** See {@link dev.weft.training.input.Feeds#typeChangeSince}. */
    default Optional<TypeChange> typeChangeSince(TrainingRecipe last, FrozenQuery today) {
        return Optional.empty();
    }

    List<SourceColumn> columns(FrozenQuery source);

    /** The rows of the stored tables that a source reads, which are known without reading them. */
    long storedRows(FrozenQuery source);

    /** Divides a source as far as its joins need to fit in memory, and into about so many parts if that reads little more. */
    SourceCut cut(FrozenQuery source, SourceScan.Task task, int partsWanted);

    default SourceWay wayOf(FrozenQuery source, SourceScan.Task task) {
        return SourceWay.WHOLE;
    }

    /** The rows of the table that the id of the task's {@link WantedRows} comes from, or 0 unless it has their weights, and choosing among them spares a large join or grouping. */
    default long rowsBeforeJoins(FrozenQuery source, SourceScan.Task task) {
        return 0;
    }

    /** Reads a range of a stage's shares for a scan whose task is a {@link SourceScan.Stage}, and returns how many chunks each node was handed. */
    default Map<String, Long> stage(
            FrozenQuery source, SourceScan scan, SourceStages plan, SourceStages.Stage stage, int from, int to) {
        throw new IllegalStateException("This engine plans no stages");
    }

    /** How much a query may hold on all nodes together. */
    double heldBytesMax();

    /**
     * Runs the query for a part of the source, and hands every row to the {@link SourceScanner} of some node.
     *
     * @return how many rows each node was handed, by its id
     */
    Map<String, Long> scan(FrozenQuery source, SourceScan scan, SourcePart part);

    /** The most frequent values of a category, or terms of a bag, among labelled rows. Ties go to the smaller. */
    Map<String, Long> commonValues(
            FrozenQuery source,
            ColumnRoles roles,
            Optional<Holdout> holdout,
            Optional<IdRange> sample,
            SourceColumn column,
            int limit);
}
