package dev.weft.training.input.spool;

import dev.weft.cluster.ClusterNode;
import dev.weft.executor.NodeMemory;
import dev.weft.language.Operator.BatchPart;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.testkit.MemoryCluster;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingOptions;
import dev.weft.training.encoding.InputOptions;
import dev.weft.training.input.BatchReader;
import dev.weft.training.input.Feed;
import dev.weft.training.input.Spool;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.source.Drawings;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.source.Thinning;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Three nodes in one process, with real scanners, stores and readers, over a source that needs no SQL. */
final class FeedCluster implements AutoCloseable {
    final MemoryCluster cluster = new MemoryCluster();
    final List<ClusterNode> nodes = new ArrayList<>();
    final List<Store> stores = new ArrayList<>();
    final List<ClusterFeeds> feeds = new ArrayList<>();
    private final NumberTable table;

    FeedCluster(Path directory, NumberTable table) {
        this.table = table;
        IntStream.range(0, 3).forEach(_ -> nodes.add(cluster.addNode()));
        for (ClusterNode node : nodes) {
            Path home = directory.resolve(node.self().id());
            stores.add(StoreNode.start(node, home));
            feeds.add(new ClusterFeeds(
                    node,
                    stores.getLast(),
                    new Scorers(node, stores.getLast(), 1, 0, new NodeMemory(0)),
                    home.resolve("feed"),
                    table));
            table.scanners.put(node.self().id(), feeds.getLast().scanner());
        }
    }

    FeedSpec fit(Optional<String> id, int batchSize) {
        return fit(id, Optional.empty(), batchSize);
    }

    FeedSpec fit(Optional<String> id, Optional<String> weight, int batchSize) {
        FrozenQuery source = table.freeze(new SourceQuery("", "", "", ""), null);
        var options = new EncodingOptions(
                table.label.map(_ -> "y"),
                id,
                false,
                false,
                false,
                false,
                Map.of(),
                InputOptions.NONE,
                false,
                weight,
                0);
        Encoding encoding = feeds.getFirst()
                .fit(source, Optional.empty(), options, Optional.empty())
                .encoding();
        table.scans = 0;
        return new FeedSpec(source, encoding, 7, batchSize);
    }

    static FeedSpec thinning(FeedSpec spec, Thinning thinning) {
        return new FeedSpec(
                spec.source(),
                spec.encoding(),
                spec.seed(),
                spec.batchSize(),
                spec.marked(),
                spec.heldOut(),
                spec.inPortions(),
                thinning,
                spec.skippedShareMax());
    }

    /** Reads batches as one job would, which asks for so many iterations at a time. */
    int[] read(FeedSpec spec, int first, int iterations, int atATime) {
        int size = spec.batchSize();
        int[] values = new int[iterations * size];
        try (Feed feed = feeds.getFirst().open(spec, Drawings.NONE);
                BatchReader reader = feeds.get(1).reader()) {
            Spool spool = null;
            for (int iteration = first; iteration < first + iterations; iteration++) {
                if (spool == null || !spool.covers(iteration)) {
                    feed.releaseBefore(iteration);
                    spool = feed.spool(iteration, iteration + atATime - 1L);
                    reader.add(spool);
                }
                System.arraycopy(batch(reader, iteration, size), 0, values, (iteration - first) * size, size);
            }
        }
        return values;
    }

    static int[] batch(BatchReader reader, int iteration, int size) {
        Matrix features = Matrix.zeros(size, 1);
        reader.read(iteration, BatchPart.FEATURES, Rect.of(size, 1), features);
        return IntStream.range(0, size).map(row -> (int) features.get(row, 0)).toArray();
    }

    @Override
    public void close() {
        stores.forEach(Store::close);
        nodes.forEach(ClusterNode::close);
    }
}
