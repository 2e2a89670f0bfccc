package dev.weft.training.job.driver;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.training.job.layout.AttemptLayout;
import dev.weft.training.job.layout.LayoutController;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.publish.JobFinisher;
import dev.weft.training.job.records.FencedException;
import dev.weft.training.job.records.Job;
import dev.weft.training.model.Model;
import dev.weft.training.model.ValidationOptions;
import dev.weft.training.scoring.Validator;
import dev.weft.training.version.Versions;
import io.airlift.log.Logger;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;

/** Records a job's end, which may take several tries. */
final class JobEnder {
    private static final Logger LOG = Logger.get(JobEnder.class);

    private final ClusterNode cluster;
    private final Store store;
    private final Validator validator;
    private final LayoutController layoutController;
    private final Job job;
    private final AtomicBoolean noted = new AtomicBoolean();

    JobEnder(ClusterNode cluster, Store store, Validator validator, LayoutController layoutController, Job job) {
        this.cluster = cluster;
        this.store = store;
        this.validator = validator;
        this.layoutController = layoutController;
        this.job = job;
    }

    /** Logs the end, and lets later plans learn from the job's last layout. */
    void noteOnce(Optional<String> error, Optional<AttemptLayout> lastLayout) {
        if (noted.getAndSet(true)) {
            return;
        }
        error.ifPresentOrElse(
                reason -> LOG.warn(
                        "Job %d of model '%s' fails: %s", job.id(), job.terms().model(), reason),
                () -> LOG.info(
                        "Job %d of model '%s' ends", job.id(), job.terms().model()));
        lastLayout.ifPresent(layoutController::calibrate);
    }

    /** Scores the published version on the job's rows ahead of its end, for which the validator remembers that. */
    void scorePublished(Optional<FileRef> drawn) {
        Snapshot snapshot = cluster.catalog().latest();
        Model model = job.recipe().orElseThrow().model();
        if (job.trainsTrial() || model.options().validation().stream().allMatch(ValidationOptions::scansForEachCheck)) {
            return;
        }
        Versions.published(snapshot, model)
                .filter(version -> !job.hasMade(version))
                .ifPresent(version -> validator.loss(
                        Versions.definedFor(snapshot, model, version), version, drawn.orElseGet(this::heldOutRows)));
    }

    /** The job keeps them from then on, so its checks and its end get the same. */
    private FileRef heldOutRows() {
        try (OpenLease open = store.openLease("the held-out rows of job " + job.id())) {
            return validator.heldOutRows(job.recipe().orElseThrow(), Optional.empty(), open.lease());
        }
    }

    /** Returns whether the job's driver has nothing more to do. */
    boolean tryToEnd(long attempt, BiFunction<JobFinisher, RunId, JobFinisher.Outcome> finish) {
        try {
            var finisher = new JobFinisher(cluster, store, validator);
            return finish.apply(finisher, new RunId(job.id(), attempt)) != JobFinisher.Outcome.OVERTAKEN;
        } catch (FencedException _) {
            // The job has ended or moved on.
            return true;
        }
    }
}
