package dev.weft.trainer.job.agent;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.trainer.exec.Exertion;
import dev.weft.trainer.exec.Profile;
import dev.weft.trainer.job.protocol.Assignment;
import dev.weft.trainer.job.protocol.Calls;
import dev.weft.trainer.job.protocol.Failure;
import dev.weft.trainer.job.protocol.Report;
import dev.weft.trainer.version.Loss;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Gathers a node's news and tells the driver: at once if it is waiting for them, and otherwise a few times a second. */
final class Reporter {
    private static final Duration GATHERING = Duration.ofMillis(100);
    private static final Duration HEARTBEAT = Duration.ofSeconds(2);
    private static final Duration PROFILE_GAP = Duration.ofSeconds(1);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    /** By then the driver has given up on this node, or another driver has taken over. */
    private static final Duration ORPHANED_AFTER = Duration.ofSeconds(15);

    private final ClusterNode cluster;
    private final Assignment assignment;
    private final List<Loss> losses = new ArrayList<>();
    private final List<Report.Saved> saved = new ArrayList<>();
    private Optional<Failure> failure = Optional.empty();
    private long finished;
    private long finishedAtNanos;
    private Deadline due;
    private Deadline earliest;

    Reporter(ClusterNode cluster, Assignment assignment) {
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
        loss.ifPresent(value -> losses.add(new Loss(iteration, (float) value, (now - finishedAtNanos) / 1e9f)));
        finished = iteration;
        finishedAtNanos = now;
        hasten(idle ? after(Duration.ZERO) : earliest);
    }

    synchronized void saved(Report.Saved share) {
        saved.add(share);
        hasten(after(Duration.ZERO));
    }

    synchronized void failed(Failure cause) {
        failure = failure.or(() -> Optional.of(cause));
        hasten(after(Duration.ZERO));
    }

    /** A failure that another node in this one's place might not have. */
    void failedHere(Failure.Kind kind, String message) {
        failed(new Failure(kind, message, Optional.of(cluster.self().id())));
    }

    /** Returns when the driver says that the run is over, or has not been heard from for too long. */
    void reportWhileWanted(Supplier<Profile> profiles, Supplier<Exertion> exertions) throws InterruptedException {
        Deadline orphaned = after(ORPHANED_AFTER);
        Deadline profileDue = after(PROFILE_GAP);
        while (!orphaned.passed()) {
            awaitDue();
            Report report = compose(profiles, profileDue.passed(), exertions.get());
            profileDue = report.profile().isPresent() ? after(PROFILE_GAP) : profileDue;
            try {
                if (!cluster.rpc().call(assignment.driver(), Calls.REPORT, report, CALL_TIMEOUT)) {
                    return;
                }
                acknowledge(report);
                orphaned = after(ORPHANED_AFTER);
            } catch (RpcException _) {
                cluster.clock().sleep(RETRY_DELAY);
                hasten(after(Duration.ZERO));
            }
        }
    }

    private synchronized void awaitDue() throws InterruptedException {
        while (!due.passed()) {
            TimeUnit.NANOSECONDS.timedWait(this, due.remaining().toNanos());
        }
    }

    /** A saved version may be the job's last, so its news never goes without the profile. */
    private synchronized Report compose(Supplier<Profile> profiles, boolean profileDue, Exertion exertion) {
        due = after(HEARTBEAT);
        earliest = after(GATHERING);
        Optional<Profile> profile = profileDue || !saved.isEmpty() ? Optional.of(profiles.get()) : Optional.empty();
        return new Report(assignment.run(), cluster.self().id(), finished, losses, saved, failure, profile, exertion);
    }

    private synchronized void acknowledge(Report report) {
        losses.subList(0, report.losses().size()).clear();
        saved.subList(0, report.saved().size()).clear();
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
