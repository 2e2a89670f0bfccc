package dev.weft.training.input.scan;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.Lease;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.fit.ColumnRoles;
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

    /**
     * Runs the query for a part of the source, and hands every row to the {@link SourceScanner} of some node.
     *
     * @return how many rows each node was handed, by its id
     */
    Map<String, Long> scan(FrozenQuery source, SourceScan scan, SourcePart part);

    /** The most frequent values of a category, or terms of a bag, among labelled rows. Ties go to the smaller. */
    Map<String, Long> commonValues(
            FrozenQuery source, ColumnRoles roles, Optional<Holdout> holdout, SourceColumn column, int limit);
}
