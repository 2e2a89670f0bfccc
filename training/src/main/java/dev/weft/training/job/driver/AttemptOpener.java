package dev.weft.training.job.driver;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.rpc.Peer;
import dev.weft.store.Store;
import dev.weft.training.job.control.DriverCommand;
import dev.weft.training.job.control.DriverEvent;
import dev.weft.training.job.control.OpenedAttempt;
import dev.weft.training.job.layout.AttemptLayout;
import dev.weft.training.job.layout.LayoutController;
import dev.weft.training.job.layout.NodeAssignment;
import dev.weft.training.job.protocol.AttemptAssignment;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
import dev.weft.training.scoring.Validator;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.Version;
import io.airlift.log.Logger;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Opens and lays out a job's attempts. All that may refuse comes before the transaction, so that a stalled job does not fill
 * the log with attempts.
 */
final class AttemptOpener {
    private static final Logger LOG = Logger.get(AttemptOpener.class);

    /** Where the next attempt would begin, as one snapshot has it. */
    record Start(Snapshot snapshot, Job recorded, ResumePoint resumePoint, Optional<HoldoutTrend> trend) {
        Model model() {
            return resumePoint.recipe().model();
        }

        boolean hasConverged() {
            return trend.filter(HoldoutTrend::stopped).isPresent();
        }
    }

    /** Says whether an attempt's nodes should have other shares from some iteration on. */
    interface ShareReview {
        Optional<NodeAssignment> newShares(RunId run, AttemptLayout attemptLayout, long from);
    }

    private final ClusterNode cluster;
    private final Store store;
    private final Validator validator;
    private final LayoutController layoutController;
    private final Job job;

    AttemptOpener(ClusterNode cluster, Store store, Validator validator, LayoutController layoutController, Job job) {
        this.cluster = cluster;
        this.store = store;
        this.validator = validator;
        this.layoutController = layoutController;
        this.job = job;
    }

    Start findStart(Consumer<DriverEvent> events) {
        Snapshot snapshot = cluster.catalog().snapshot();
        Job recorded = Jobs.find(snapshot, job.id())
                .filter(Job::isActive)
                .orElseThrow(() -> new ClusterException("The job has ended"));
        cluster.membership().probeMajority(snapshot);
        ResumePoint resumePoint =
                ResumePoint.find(cluster.catalog(), snapshot, recorded.recipe().orElseThrow(), store);
        if (resumePoint.owesChecks(snapshot)) {
            events.accept(new DriverEvent.MakingUpChecks());
            new OwedChecks(cluster, store, validator).makeUp(snapshot, recorded);
            return findStart(events);
        }
        return new Start(snapshot, recorded, resumePoint, resumePoint.trend(snapshot));
    }

    /** Once this returns, no earlier attempt can commit. */
    RunningAttempt open(
            Start start,
            DriverCommand.Open open,
            Optional<AttemptLayout> previous,
            Consumer<DriverEvent> events,
            ShareReview review) {
        ResumePoint resumePoint = start.resumePoint;
        Model model = start.model();
        AttemptLayout attemptLayout = layoutController.assign(
                model, resumePoint.from().map(Version::number).orElse(-1L), open.trusted(), open.suspects(), previous);
        NodeAssignment nodes = attemptLayout.assignment();
        RunId run = new RunId(job.id(), start.recorded.nextAttempt(start.snapshot));
        var committer = new VersionCommitter(cluster, store, validator, run, resumePoint, start.trend);
        if (!cluster.catalog()
                .commit(Jobs.openNextAttempt(start.snapshot, start.recorded))
                .committed()) {
            throw new ClusterException("The job's record changed while an attempt was being opened");
        }

        var self = new Peer.Named(cluster.self().id(), cluster.self().address());
        var assignment =
                new AttemptAssignment(run, self, model, nodes.plan().layout(), nodes.seats(), resumePoint.from());
        var leases = new VersionLeases(store, cluster.clock(), "TRAIN MODEL " + model.name());
        var grantSender = new GrantSender(
                cluster, assignment, attemptLayout, leases, events, from -> review.newShares(run, attemptLayout, from));
        return new RunningAttempt(assignment, nodes, resumePoint, attemptLayout, leases, grantSender, committer);
    }

    /** Logs an attempt that is now the driver's own, and describes it for the state machine. */
    OpenedAttempt announce(RunningAttempt opened) {
        AttemptAssignment assignment = opened.assignment();
        NodeAssignment nodes = opened.nodes();
        LOG.info(
                "Job %d of model '%s' opens attempt %d from version %d, as a %s layout; nodes: %d",
                job.id(),
                job.terms().model(),
                opened.run().attempt(),
                assignment.fromVersion(),
                assignment.layout().strategy(),
                nodes.workers().size());
        Model model = opened.resumePoint().recipe().model();
        return new OpenedAttempt(
                opened.run().attempt(),
                assignment.fromVersion(),
                opened.resumePoint().restoring().stream()
                        .mapToLong(Version::number)
                        .findFirst(),
                nodes.workers(),
                nodes.stateBytesPerNode(),
                nodes.iterationMillis(),
                assignment.layout().slack(),
                model.program().step(model.program().steadyFrom()).result().isPresent(),
                opened.committer().earliestStop(assignment.fromVersion()));
    }
}
