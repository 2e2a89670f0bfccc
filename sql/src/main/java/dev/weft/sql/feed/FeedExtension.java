package dev.weft.sql.feed;

import dev.weft.cluster.ClusterNode;
import dev.weft.sql.extension.Extension;
import dev.weft.sql.extension.function.TableFunction;
import dev.weft.sql.extension.query.Queries;
import dev.weft.sql.feed.exact.DoubleAggregates;
import dev.weft.sql.feed.exact.RealAggregates;
import dev.weft.store.Store;
import dev.weft.trainer.feed.Feeds;
import dev.weft.trainer.feed.spool.ClusterFeeds;
import dev.weft.trainer.score.Scorers;
import dev.weft.trainer.score.Validator;
import io.trino.spi.Plugin;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** Makes a node's {@link Feeds}, and joins it to the SQL engine. */
public final class FeedExtension implements Extension {
    private final SourceDatabase database = new SourceDatabase();
    private final ClusterFeeds feeds;
    private final List<TableFunction> functions;

    public FeedExtension(ClusterNode node, Store store, Scorers scorers, Path nodeDirectory) {
        feeds = new ClusterFeeds(node, store, scorers, nodeDirectory.resolve("feed"), database);
        functions = List.of(
                new ScanFunction(node.self().id(), store, feeds.scanner(), database::runningScan),
                new TrainingBatchFunction(
                        store, feeds, name -> database.queries().type(name)));
    }

    public Feeds feeds() {
        return feeds;
    }

    public Validator validator() {
        return feeds;
    }

    @Override
    public List<TableFunction> tableFunctions() {
        return functions;
    }

    @Override
    public List<Plugin> plugins() {
        return List.of(new Plugin() {
            @Override
            public Set<Class<?>> getFunctions() {
                return Set.of(DoubleAggregates.class, RealAggregates.class);
            }
        });
    }

    @Override
    public void gatewayStarted(Queries queries) {
        database.connect(queries);
    }
}
