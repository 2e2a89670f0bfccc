package dev.weft.simulation.training;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.simulation.time.Jdk;
import dev.weft.simulation.training.world.Boot;
import dev.weft.simulation.training.world.ToyFeeds;
import dev.weft.simulation.training.world.World;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.job.TrainingService;
import dev.weft.training.job.publish.VersionCommands;
import dev.weft.training.job.records.ModelChanges;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.job.records.Trial;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.model.ModelRef;
import dev.weft.training.model.Models;
import dev.weft.training.model.Provenance;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** What the SQL layer does for a client, on one gateway. */
record Statements(World world, Boot gateway) {
    static final String MODEL = "m";
    static final String CLONE = "trial";

    private static final SourceQuery QUERY = new SourceQuery("SELECT * FROM source", "weft", "main", "ada");

    /** Gives the source table new contents, and so makes garbage of the old unless a job or a version needs them. */
    void rewriteSource() {
        try (OpenLease open = gateway.store.openLease("INSERT")) {
            long value = world.random.nextInt(1_000_000);
            FileRef file = gateway.store
                    .write(open.lease(), CopyPlacement.table(), ToyFeeds.encode(value))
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
            var encoding = new Encoding(
                    List.of(),
                    Optional.empty(),
                    Optional.empty(),
                    1,
                    0,
                    0,
                    Optional.empty(),
                    0,
                    List.of(),
                    Optional.empty(),
                    false,
                    List.of(),
                    0);
            FileRef file = gateway.store
                    .write(open.lease(), CopyPlacement.table(), ByteBuffer.wrap(Json.toBytes(encoding)))
                    .ref();
            Model model = new Model(
                    MODEL,
                    Long.toHexString(world.random.nextLong()),
                    Jdk.now(),
                    ModelDefinition.of(options, QUERY, Optional.empty()),
                    new Model.Inputs(file, features, classes, 1, 0));
            gateway.catalog()
                    .update(snapshot -> open.lease()
                            .guardAndEnd(ModelChanges.create(snapshot, model))
                            .build());
        }
    }

    void drop() {
        gateway.catalog()
                .update(snapshot ->
                        ModelChanges.drop(snapshot, Models.get(snapshot, MODEL)).build());
    }

    void dropEverything() {
        for (Model model : Models.all(gateway.catalog().snapshot())) {
            gateway.catalog()
                    .update(snapshot -> ModelChanges.drop(snapshot, model).build());
        }
        gateway.catalog()
                .update(snapshot ->
                        Transaction.on(snapshot).delete(ToyFeeds.TABLE).build());
    }

    TrainingService.Receipt train(TrainRequest.Extent extent, int commitEvery, int nodes) {
        return train(extent, commitEvery, nodes, true);
    }

    TrainingService.Receipt train(TrainRequest.Extent extent, int commitEvery, int nodes, boolean publish) {
        return gateway.training.submit(
                ModelRef.toAnyNamed(MODEL),
                new TrainRequest(extent, commitEvery, nodes, !publish, "ada", "query", Jdk.now()));
    }

    void search(TrainRequest.Extent extent, int trials) {
        gateway.training.search(
                Models.get(gateway.catalog().snapshot(), MODEL),
                new TrainRequest(extent, 0, 2, false, "ada", "query", Jdk.now()),
                IntStream.rangeClosed(1, trials)
                        .mapToObj(number ->
                                Trial.of(number, Map.of("hidden", List.of(8, 2 * number)), Trial.State.WAITING))
                        .toList());
    }

    void stop() {
        gateway.training.stop(ModelRef.toAnyNamed(MODEL));
    }

    VersionCommands versions() {
        return new VersionCommands(gateway, gateway.store);
    }

    void cloneOrReplace(String name, String original, VersionSelector version) {
        Snapshot snapshot = gateway.catalog().snapshot();
        Model model = Models.get(snapshot, original);
        Model base = version.equals(VersionSelector.LATEST)
                ? model
                : model.goingOnFrom(Versions.definedFor(snapshot, model, Versions.get(snapshot, model, version)));
        Model clone =
                new Model(name, Long.toHexString(world.random.nextLong()), Jdk.now(), base.definition(), base.inputs());
        versions().clone(model, version, clone, latest -> Provenance.of(latest, model), UnaryOperator.identity());
    }
}
