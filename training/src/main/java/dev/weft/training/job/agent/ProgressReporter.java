package dev.weft.training.job.agent;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.executor.RunProfile;
import dev.weft.executor.WorkCounters;
import dev.weft.training.job.protocol.AttemptAssignment;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.NodeFailure;
import dev.weft.training.job.protocol.ProgressReport;
import dev.weft.training.version.IterationLoss;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Gathers a node's progress and reports it to the driver: at once if the driver is waiting for it, and otherwise a few
 * times a second.
 */
final class ProgressReporter {
    private static final Duration GATHERING = Duration.ofMillis(100);
    private static final Duration HEARTBEAT = Duration.ofSeconds(2);
    private static final Duration PROFILE_GAP = Duration.ofMillis(500);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    /**
     * How long to go on without an answer. By then the driver has given up on this node, or another driver has taken
     * over.
     */
    private static final Duration ORPHANED_AFTER = Duration.ofSeconds(15);

    private final ClusterNode cluster;
    private final AttemptAssignment assignment;
    private final List<IterationLoss> losses = new ArrayList<>();
    private final List<ProgressReport.Saved> saved = new ArrayList<>();
    private Optional<NodeFailure> failure = Optional.empty();
    private long finished;
    /** The iteration of the last profile that the driver acknowledged. A profile changes only when an iteration ends. */
    private long profiled = Long.MIN_VALUE;

    private long finishedAtNanos;
    private Deadline due;
    private Deadline earliest;

    ProgressReporter(ClusterNode cluster, AttemptAssignment assignment) {
        this.cluster = cluster;
        this.assignment = assignment;
        this.finished = assignment.fromVersion();
        this.finishedAtNanos = cluster.clock().nanos();
        this.due = after(HEARTBEAT);
        this.earliest = after(Duration.ZERO);
    }

    /** @param idle whether the node may go no further for now */
    synchronized void finished(long iteration, OptionalDouble loss, boolean idle) {
        long now = cluster.clock().nanos();
        loss.ifPresent(
                value -> losses.add(new IterationLoss(iteration, (float) value, (now - finishedAtNanos) / 1e9f)));
        finished = iteration;
        finishedAtNanos = now;
        hasten(idle ? after(Duration.ZERO) : earliest);
    }

    synchronized void saved(ProgressReport.Saved share) {
        saved.add(share);
        hasten(after(Duration.ZERO));
    }

    synchronized void failed(NodeFailure cause) {
        failure = failure.or(() -> Optional.of(cause));
        hasten(after(Duration.ZERO));
    }

    /** Reports a failure that another node in this one's place might not have. */
    void failedHere(NodeFailure.Kind kind, String message) {
        failed(new NodeFailure(kind, message, Optional.of(cluster.self().id())));
    }

    /** Sends reports until the driver says that the run is over, or has not been heard from for too long. */
    void reportWhileWanted(
            Supplier<RunProfile> profiles, Supplier<WorkCounters> exertions, Supplier<OptionalLong> saveStandstills)
            throws InterruptedException {
        Deadline orphaned = after(ORPHANED_AFTER);
        Deadline profileDue = after(PROFILE_GAP);
        while (!orphaned.passed()) {
            awaitDue();
            ProgressReport report = compose(profiles, profileDue.passed(), exertions.get(), saveStandstills.get());
            if (report.profile().isPresent()) {
                profileDue = after(PROFILE_GAP);
            }
            try {
                if (!cluster.rpc().call(assignment.driver(), JobCalls.REPORT, report, CALL_TIMEOUT)) {
                    return;
                }
                acknowledge(report);
                orphaned = after(ORPHANED_AFTER);
            } catch (RpcException _) {
                cluster.clock().sleep(JobCalls.RETRY_DELAY);
                hasten(after(Duration.ZERO));
            }
        }
    }

    private synchronized void awaitDue() throws InterruptedException {
        while (!due.passed()) {
            TimeUnit.NANOSECONDS.timedWait(this, due.remaining().toNanos());
        }
    }

    /**
     * Composes the next report. A saved version may be the job's last, so a report of one always carries the profile.
     */
    private synchronized ProgressReport compose(
            Supplier<RunProfile> profiles, boolean profileDue, WorkCounters workCounters, OptionalLong saveStandstill) {
        due = after(HEARTBEAT);
        earliest = after(GATHERING);
        Optional<RunProfile> profile =
                profileDue && finished > profiled || !saved.isEmpty() ? Optional.of(profiles.get()) : Optional.empty();
        return new ProgressReport(
                assignment.run(),
                cluster.self().id(),
                finished,
                losses,
                saved,
                saveStandstill,
                failure,
                profile,
                workCounters);
    }

    private synchronized void acknowledge(ProgressReport report) {
        losses.subList(0, report.losses().size()).clear();
        saved.subList(0, report.saved().size()).clear();
        profiled = report.profile().isPresent() ? report.finished() : profiled;
    }

    private synchronized void hasten(Deadline to) {
        if (to.atNanos() - due.atNanos() < 0) {
            due = to;
            notifyAll();
        }
    }

    private Deadline after(Duration duration) {
        return Deadline.after(duration, cluster.clock());
    }
}
