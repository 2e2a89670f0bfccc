package dev.weft.trainer.simulation;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.Placement;
import dev.weft.trainer.feed.SourceQuery;
import dev.weft.trainer.feed.encoding.Encoding;
import dev.weft.trainer.job.Training;
import dev.weft.trainer.job.ledger.Definitions;
import dev.weft.trainer.job.ledger.Order;
import dev.weft.trainer.model.Definition;
import dev.weft.trainer.model.Model;
import dev.weft.trainer.model.ModelRef;
import dev.weft.trainer.model.Models;
import dev.weft.trainer.simulation.time.Jdk;
import dev.weft.trainer.simulation.world.Boot;
import dev.weft.trainer.simulation.world.ToyFeeds;
import dev.weft.trainer.simulation.world.World;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What the SQL layer does for a client, on one gateway. */
record Statements(World world, Boot gateway) {
    static final String MODEL = "m";

    private static final SourceQuery QUERY = new SourceQuery("SELECT * FROM source", "weft", "main", "ada");

    /** Gives the source table new contents, and so makes garbage of the old unless a job or a version needs them. */
    void rewriteSource() {
        try (OpenLease open = gateway.store.openLease("INSERT")) {
            long value = world.random.nextInt(1_000_000);
            FileRef file = gateway.store
                    .write(open.lease(), Placement.table(), ToyFeeds.encode(value))
                    .ref();
            gateway.catalog()
                    .update(snapshot -> open.lease()
                            .guardAndEnd(Transaction.on(snapshot))
                            .put(ToyFeeds.TABLE, value, List.of(file.toString()))
                            .build());
        }
    }

    void createOrReplace(Map<String, Object> options, int features, int classes) {
        try (OpenLease open = gateway.store.openLease("CREATE MODEL")) {
            var encoding = new Encoding(List.of(), Optional.empty(), Optional.empty(), 1, 0, 0, Optional.empty());
            FileRef file = gateway.store
                    .write(open.lease(), Placement.table(), ByteBuffer.wrap(Json.toBytes(encoding)))
                    .ref();
            Model model = new Model(
                    MODEL,
                    Long.toHexString(world.random.nextLong()),
                    Jdk.now(),
                    Definition.of(options, QUERY, Optional.empty()),
                    new Model.Inputs(file, features, classes, 1, 0));
            gateway.catalog()
                    .update(snapshot -> open.lease()
                            .guardAndEnd(Definitions.create(snapshot, model))
                            .build());
        }
    }

    void drop() {
        gateway.catalog()
                .update(snapshot ->
                        Definitions.drop(snapshot, Models.get(snapshot, MODEL)).build());
    }

    Training.Receipt train(Order.Extent extent, int commitEvery, int nodes) {
        return gateway.training.submit(
                ModelRef.toAnyNamed(MODEL), new Order(extent, commitEvery, nodes, "ada", "query", Jdk.now()));
    }

    void stop() {
        gateway.training.stop(ModelRef.toAnyNamed(MODEL));
    }
}
