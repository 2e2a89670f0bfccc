package dev.weft.trainer.job.driver;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.Lease;
import dev.weft.store.Placement;
import dev.weft.store.Store;
import dev.weft.store.StoredFile;
import dev.weft.trainer.job.ledger.Jobs;
import dev.weft.trainer.job.protocol.RunId;
import dev.weft.trainer.job.steering.Command.Commit;
import dev.weft.trainer.model.ModelException;
import dev.weft.trainer.model.Validation;
import dev.weft.trainer.score.Validator;
import dev.weft.trainer.version.Contents;
import dev.weft.trainer.version.Coverage;
import dev.weft.trainer.version.History;
import dev.weft.trainer.version.Loss;
import dev.weft.trainer.version.Part;
import dev.weft.trainer.version.Tile;
import dev.weft.trainer.version.Trend;
import dev.weft.trainer.version.Version;
import io.airlift.log.Logger;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Commits an epoch's versions, one at a time, from parts that are already synced. */
final class Committer {
    private static final Logger LOG = Logger.get(Committer.class);

    /** The manifest and the history are small, and all of the version hangs on them. */
    private static final Placement SMALL_FILES = new Placement(3, Jobs.MACHINES_PER_BLOCK_MIN, OptionalLong.empty());

    private static final int ATTEMPTS_MAX = 5;

    private final ClusterNode cluster;
    private final Store store;
    private final Validator validator;
    private final RunId run;
    private final Footing footing;
    private volatile History history;
    private volatile Optional<Trend> trend;

    Committer(
            ClusterNode cluster, Store store, Validator validator, RunId run, Footing footing, Optional<Trend> trend) {
        this.validator = validator;
        this.trend = trend;
        this.cluster = cluster;
        this.store = store;
        this.run = run;
        this.footing = footing;
        this.history = footing.from()
                .map(version ->
                        Contents.read(store, version.manifest()).history().markingLost(store))
                .orElse(History.EMPTY);
    }

    /** If this throws, the version may or may not be committed, and the epoch must end. */
    void commit(Commit commit, Lease lease) {
        if (footing.restoring()
                .filter(lost -> lost.number() != commit.version())
                .isPresent()) {
            // A replay from nothing passes through version 0, which needs no second record.
            return;
        }
        List<Tile> tiles = Part.tilesOf(commit.parts());
        Coverage.check(footing.recipe().model().program().step(commit.version()), tiles);
        Optional<Float> heldOut = footing.restoring().isPresent()
                ? footing.restoring().get().heldOutLoss()
                : validate(commit, tiles, lease);
        List<Loss> losses = commit.losses().stream()
                .map(loss -> loss.iteration() == commit.version() ? loss.withHeldOut(heldOut) : loss)
                .toList();
        history = history.append(losses, store, lease, SMALL_FILES);
        StoredFile manifest = store.writeManifest(
                lease, SMALL_FILES, Contents.of(tiles, history).toManifest());

        // The conditions make up for a stale snapshot, so the first attempt can do without a round trip.
        Snapshot snapshot = cluster.catalog().latest();
        for (int attempt = 1; attempt <= ATTEMPTS_MAX; attempt++) {
            cluster.membership().probeMajority(snapshot);
            Version version = record(commit, manifest).withTrend(trend);
            Transaction transaction = footing.restoring().isPresent()
                    ? Jobs.restore(snapshot, run, version, lease)
                    : Jobs.commit(snapshot, run, commit.parent(), version, lease);
            if (cluster.catalog().commit(transaction).committed()) {
                return;
            }
            snapshot = cluster.catalog().snapshot();
        }
        throw new ClusterException(
                "The catalog kept changing while version %d was committed".formatted(commit.version()));
    }

    /** Whether the last commit was the one at which training stops early. */
    boolean hasConverged() {
        return trend.filter(Trend::stopped).isPresent();
    }

    /**
     * A version is scored before it is committed, so that its record can hold the verdict. No fault can then leave a
     * version unscored, or let a later one be committed after the one that should have been the last.
     */
    private Optional<Float> validate(Commit commit, List<Tile> tiles, Lease lease) {
        Optional<Validation> rules =
                footing.recipe().model().options().validation().filter(checks -> checks.isDueAt(commit.version()));
        if (rules.isEmpty()) {
            return Optional.empty();
        }
        StoredFile draft = store.writeManifest(
                lease, SMALL_FILES, Contents.of(tiles, History.EMPTY).toManifest());
        float loss = validator.heldOutLoss(footing.recipe(), record(commit, draft));
        if (!Float.isFinite(loss)) {
            throw ModelException.invalid(
                    "Training diverged: the held-out loss is NaN or infinite at iteration %d", commit.version());
        }
        trend = Optional.of(Trend.after(trend, commit.version(), loss, rules.get()));
        LOG.info("Job %d has a held-out loss of %s at version %d", run.job(), loss, commit.version());
        return Optional.of(loss);
    }

    private Version record(Commit commit, StoredFile manifest) {
        Optional<Float> loss = commit.losses().isEmpty()
                ? Optional.empty()
                : Optional.of(commit.losses().getLast().value());
        return Version.of(commit.version(), commit.parts(), manifest, loss, run.job());
    }
}
