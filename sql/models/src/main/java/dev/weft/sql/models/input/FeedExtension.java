package dev.weft.sql.models.input;

import dev.weft.cluster.ClusterNode;
import dev.weft.sql.models.input.cells.SideFunctions;
import dev.weft.sql.models.input.exact.DoubleAggregates;
import dev.weft.sql.models.input.exact.IntervalAggregates;
import dev.weft.sql.models.input.exact.PairAggregates;
import dev.weft.sql.models.input.exact.RealAggregates;
import dev.weft.sql.models.input.exact.SpreadAggregates;
import dev.weft.sql.models.input.exact.TwinFunctions;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.PageCodec;
import dev.weft.sql.spi.query.RowExpressions;
import dev.weft.sql.tables.access.Access;
import dev.weft.store.Store;
import dev.weft.training.input.Feeds;
import dev.weft.training.input.holdout.ClusterValidator;
import dev.weft.training.input.holdout.PredictionCheck;
import dev.weft.training.input.spool.ClusterFeeds;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Validator;
import io.trino.spi.Plugin;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** Makes a node's {@link Feeds}, and joins it to the SQL engine. */
public final class FeedExtension implements Extension {
    private final SourceDatabase database;
    private final PredictionCheck predictionCheck;
    private final ClusterFeeds feeds;
    private final Validator validator;
    private final StageFunction stages;
    private final List<TableFunction<?>> functions;

    public FeedExtension(ClusterNode node, Store store, Access access, Scorers scorers, Path nodeDirectory) {
        database = new SourceDatabase(store, node.catalog()::now);
        feeds = new ClusterFeeds(node, store, scorers, nodeDirectory.resolve("feed"), database);
        validator = new ClusterValidator(node, store, scorers, feeds);
        predictionCheck = new PredictionCheck(feeds.scans(), store, scorers, database);
        stages = new StageFunction(node.self().id(), store, feeds.scanner(), database::runningStep);
        functions = List.of(
                stages,
                new ScanFunction(node.self().id(), store, feeds.scanner(), database::runningStep),
                new SealedSourceFunction(),
                new TrainingBatchFunction(
                        store, access, feeds, name -> database.queries().type(name)));
    }

    public Feeds feeds() {
        return feeds;
    }

    public boolean holdsScannedRows() {
        return feeds.scanner().holdsRows();
    }

    public PredictionCheck predictionCheck() {
        return predictionCheck;
    }

    public Validator validator() {
        return validator;
    }

    @Override
    public List<TableFunction<?>> tableFunctions() {
        return functions;
    }

    @Override
    public List<Plugin> plugins() {
        return List.of(new Plugin() {
            @Override
            public Set<Class<?>> getFunctions() {
                return Set.of(
                        DoubleAggregates.class,
                        RealAggregates.class,
                        IntervalAggregates.class,
                        SpreadAggregates.class,
                        PairAggregates.class,
                        SideFunctions.class,
                        TwinFunctions.class,
                        TwinFunctions.Bits.class,
                        TwinFunctions.Identity.class);
            }
        });
    }

    @Override
    public void nodeStarted(RowExpressions expressions) {
        database.connect(expressions);
    }

    @Override
    public void pagesAreWrittenBy(PageCodec codec) {
        stages.connect(codec);
    }

    @Override
    public void gatewayStarted(InternalQueries queries) {
        database.connect(queries);
    }
}
