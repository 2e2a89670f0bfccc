package dev.weft.sql.models.input;

import static java.util.Objects.requireNonNull;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.RowExpressions;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.input.SourceWay;
import dev.weft.training.input.order.IdRange;
import dev.weft.training.input.scan.SourceCut;
import dev.weft.training.input.scan.SourceEngine;
import dev.weft.training.input.scan.SourcePart;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.SourceStages;
import dev.weft.training.model.Model;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.source.TypeChange;
import dev.weft.training.version.TrainingRecipe;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What training asks of the SQL engine, which is to read its models' sources. */
final class SourceDatabase implements SourceEngine {
    private final Store store;
    private final SourceQueries queries;
    private final SourceScans scans;
    private final SourceVocabulary vocabulary;
    private final InstantSource catalogTime;
    private volatile @Nullable RowExpressions expressions;

    /** @param catalogTime a source's {@code now()}, which must not depend on the gateway that happens to start a job */
    SourceDatabase(Store store, InstantSource catalogTime) {
        this.catalogTime = catalogTime;
        this.store = store;
        queries = new SourceQueries(store);
        scans = new SourceScans(queries);
        vocabulary = new SourceVocabulary(queries);
    }

    void connect(InternalQueries engine) {
        queries.connect(engine);
    }

    void connect(RowExpressions compiler) {
        expressions = compiler;
    }

    InternalQueries queries() {
        return queries.engine();
    }

    Optional<ScanStep> runningStep(String id) {
        return scans.runningStep(id);
    }

    @Override
    public FrozenQuery freeze(SourceQuery query, Snapshot snapshot) {
        return SourceFreezer.freeze(queries, query, snapshot, catalogTime.instant());
    }

    @Override
    public FrozenQuery lasting(FrozenQuery source, SourceQuery written, Lease lease) {
        return queries.lasting(source, written, lease);
    }

    @Override
    public Optional<TypeChange> typeChangeSince(TrainingRecipe last, FrozenQuery today) {
        Model model = last.model();
        boolean splitsById = model.options().holdout().isPresent()
                && model.options().encoding().id().isPresent();
        boolean typesCount = splitsById || model.definition().transform().isPresent();
        return typesCount || !last.source().isOfThisRelease()
                ? new TypeChanges(queries, requireNonNull(expressions), last, model.encoding(store), today)
                        .find(typesCount)
                : Optional.empty();
    }

    @Override
    public List<SourceColumn> columns(FrozenQuery source) {
        return queries.columns(source);
    }

    @Override
    public long storedRows(FrozenQuery source) {
        return queries.storedRows(source);
    }

    @Override
    public SourceCut cut(FrozenQuery source, SourceScan.Task task, int partsWanted) {
        return scans.cut(source, task, partsWanted);
    }

    @Override
    public SourceWay wayOf(FrozenQuery source, SourceScan.Task task) {
        return scans.plan(source, task, 1).way();
    }

    @Override
    public long rowsBeforeJoins(FrozenQuery source, SourceScan.Task task) {
        return scans.rowsBeforeJoins(source, task);
    }

    @Override
    public Map<String, Long> stage(
            FrozenQuery source, SourceScan scan, SourceStages plan, SourceStages.Stage stage, int from, int to) {
        return scans.stage(source, scan, plan, stage, from, to);
    }

    @Override
    public double heldBytesMax() {
        return queries.engine().heldBytesMax();
    }

    @Override
    public Map<String, Long> scan(FrozenQuery source, SourceScan scan, SourcePart part) {
        return scans.scan(source, scan, part);
    }

    @Override
    public Map<String, Long> commonValues(
            FrozenQuery source,
            ColumnRoles roles,
            Optional<Holdout> holdout,
            Optional<IdRange> sample,
            SourceColumn column,
            int limit) {
        return vocabulary.commonValues(source, roles, holdout, sample, column, limit);
    }
}
