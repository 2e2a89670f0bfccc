package dev.weft.training.job.driver;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.LostFileException;
import dev.weft.store.Store;
import dev.weft.store.StoredFile;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.job.control.DriverCommand.Commit;
import dev.weft.training.job.control.JobGoal;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.publish.VersionGate;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ValidationOptions;
import dev.weft.training.scoring.Validator;
import dev.weft.training.source.DrawnRows;
import dev.weft.training.version.CoverageCheck;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.IterationLoss;
import dev.weft.training.version.LossHistory;
import dev.weft.training.version.StoredTile;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.VersionPart;
import io.airlift.log.Logger;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** Commits an attempt's versions, one at a time, from parts that are already synced. */
final class VersionCommitter {
    private static final Logger LOG = Logger.get(VersionCommitter.class);

    /**
     * The placement of the manifest and the history. They get three copies, since they are small and all of the version
     * depends on them.
     */
    private static final CopyPlacement SMALL_FILES =
            new CopyPlacement(3, Jobs.MACHINES_PER_BLOCK_MIN, OptionalLong.empty());

    private static final int ROUNDS_MAX = 5;

    /** Makes a check, unless the job has no time for it. */
    interface CheckRunner {
        Optional<HoldoutCheck> run(Supplier<HoldoutCheck> check);
    }

    private final ClusterNode cluster;
    private final Store store;
    private final Validator validator;
    private final RunId run;
    private final ResumePoint resumePoint;
    private final List<Long> unchecked = new CopyOnWriteArrayList<>();
    private volatile LossHistory history;
    private volatile Optional<HoldoutTrend> trend;
    private volatile Optional<Double> smoothedLoss;
    /** The rows that this job has drawn, with the loss of the version that is being committed. */
    private volatile Optional<Version.HeldOut> heldOut;

    VersionCommitter(
            ClusterNode cluster,
            Store store,
            Validator validator,
            RunId run,
            ResumePoint resumePoint,
            Optional<HoldoutTrend> trend) {
        this.validator = validator;
        this.trend = trend;
        this.cluster = cluster;
        this.store = store;
        this.run = run;
        this.resumePoint = resumePoint;
        this.smoothedLoss = resumePoint.from().flatMap(Version::smoothedLoss);
        this.heldOut = resumePoint
                .from()
                .filter(version -> version.number() > resumePoint.recipe().after())
                .flatMap(Version::heldOut);
        this.history = resumePoint
                .from()
                .map(version -> VersionManifest.read(store, version.manifest()).history())
                .orElse(LossHistory.EMPTY);
    }

    /** Commits a version. If this throws, the version may or may not be committed, and the attempt must end. */
    void commit(
            Commit commit, Optional<RowCounts> counts, Optional<DrawnRows> drawnRows, Lease lease, CheckRunner runner) {
        if (resumePoint
                .restoring()
                .filter(lost -> lost.number() != commit.version())
                .isPresent()) {
            // A replay from nothing passes through version 0, which needs no second record.
            return;
        }
        List<StoredTile> tiles = VersionPart.tilesOf(commit.parts());
        CoverageCheck.check(resumePoint.recipe().model().program().step(commit.version()), tiles);
        CoverageCheck.checkKeyed(
                resumePoint.recipe().model().program().keyedTables(),
                VersionManifest.of(tiles, VersionPart.shardsOf(commit.parts()), history));

        Optional<Float> heldOutLoss = resumePoint.restoring().isPresent()
                ? resumePoint
                        .restoring()
                        .get()
                        .trend()
                        .filter(known -> known.checkedVersion() == commit.version())
                        .map(HoldoutTrend::loss)
                : validate(commit, tiles, lease, runner);
        heldOut = heldOut.map(drawn -> new Version.HeldOut(drawn.rows(), heldOutLoss));
        smoothedLoss = IterationLoss.smoothed(smoothedLoss, commit.losses());
        List<IterationLoss> losses = commit.losses().stream()
                .map(loss -> loss.iteration() == commit.version() ? loss.withHeldOut(heldOutLoss) : loss)
                .toList();
        history = resumePoint
                .restoring()
                .flatMap(this::wholeHistoryOf)
                .orElseGet(() -> history.append(losses, store, lease, SMALL_FILES));
        StoredFile manifest = store.writeManifest(
                lease,
                SMALL_FILES,
                VersionManifest.of(tiles, VersionPart.shardsOf(commit.parts()), history)
                        .toManifest());

        // The conditions make up for a stale snapshot, so the first try can do without a round trip.
        Snapshot snapshot = cluster.catalog().latest();
        for (int round = 1; round <= ROUNDS_MAX; round++) {
            new VersionGate(cluster, store).admit(snapshot, record(commit, manifest));
            // The record is dated after the wait for the majority.
            Version version = record(commit, manifest)
                    .measured(smoothedLoss, trend, heldOut)
                    .owing(unchecked)
                    .having(drawnRows);
            if (cluster.catalog()
                    .commit(transactionFor(snapshot, commit, version, counts, lease))
                    .committed()) {
                return;
            }
            snapshot = cluster.catalog().snapshot();
        }
        throw new ClusterException(
                "The catalog kept changing while version %d was committed".formatted(commit.version()));
    }

    /** The history of a version that is computed again, unless it is lost too. A replay makes no checks, and has other timings. */
    private Optional<LossHistory> wholeHistoryOf(Version lost) {
        try {
            LossHistory own = VersionManifest.read(store, lost.manifest()).history();
            long replayedFrom = resumePoint.from().map(Version::number).orElse(0L);
            own.segments().stream()
                    .filter(segment -> segment.lastIteration() > replayedFrom)
                    .forEach(segment -> segment.read(store));
            return Optional.of(own);
        } catch (LostFileException | ModelException _) {
            return Optional.empty();
        }
    }

    /** Adds losses to the history of the version that is being computed again, under that version's lease. */
    void write(List<IterationLoss> losses, Lease lease) {
        smoothedLoss = IterationLoss.smoothed(smoothedLoss, losses);
        history = history.append(losses, store, lease, SMALL_FILES);
    }

    private Transaction transactionFor(
            Snapshot snapshot, Commit commit, Version version, Optional<RowCounts> counts, Lease lease) {
        if (resumePoint.restoring().isEmpty()) {
            return Jobs.commit(snapshot, run, commit.parent(), version, lease, counts);
        }
        try {
            return Jobs.replaceLost(snapshot, run, version, lease);
        } catch (ModelException e) {
            throw new ModelException(
                    e.reason(), "%s. %s".formatted(resumePoint.loss().orElseThrow(), e.getMessage()));
        }
    }

    /** No iteration beyond this one may be computed yet, since it could not be committed if training stops there. */
    long earliestStop(long committed) {
        return resumePoint
                .recipe()
                .model()
                .options()
                .validation()
                .filter(_ -> resumePoint.restoring().isEmpty())
                .map(rules -> HoldoutTrend.earliestStop(trend, committed, unchecked.size(), rules))
                .orElse(JobGoal.NONE);
    }

    /** Those that the job has drawn, once it has made a check. */
    Optional<FileRef> heldOutRows() {
        return heldOut.map(Version.HeldOut::rows);
    }

    /** Whether the last commit was the one at which training stops early. */
    boolean hasConverged() {
        return trend.filter(HoldoutTrend::stopped).isPresent();
    }

    /**
     * Scores the held-out rows, if that is due. A version is scored before it is committed, so that its record can hold
     * the verdict. A check that a job must skip in order to end is noted there instead, if early stopping depends on it.
     */
    private Optional<Float> validate(Commit commit, List<StoredTile> tiles, Lease lease, CheckRunner runner) {
        Optional<ValidationOptions> rules =
                resumePoint.recipe().model().options().validation().filter(checks -> checks.isDueAt(commit.version()));
        if (rules.isEmpty()) {
            return Optional.empty();
        }
        StoredFile draft = store.writeManifest(
                lease,
                SMALL_FILES,
                VersionManifest.of(tiles, VersionPart.shardsOf(commit.parts()), LossHistory.EMPTY)
                        .toManifest());
        Version version = record(commit, draft);
        Optional<HoldoutCheck> check =
                runner.run(() -> HoldoutCheck.of(version, resumePoint.recipe(), heldOut, validator, lease));
        if (check.isPresent()) {
            heldOut = check.get().drawn();
            trend = Optional.of(
                    HoldoutTrend.after(trend, commit.version(), check.get().loss(), rules.get()));
            LOG.info(
                    "Job %d has a held-out loss of %s at version %d",
                    run.job(), check.get().loss(), commit.version());
        } else if (rules.get().patience() > 0) {
            unchecked.add(commit.version());
        }
        return check.map(HoldoutCheck::loss);
    }

    private Version record(Commit commit, StoredFile manifest) {
        Optional<Float> loss = commit.losses().isEmpty()
                ? Optional.empty()
                : Optional.of(commit.losses().getLast().value());
        return Version.of(commit.version(), commit.parts(), manifest, loss, run.job());
    }
}
