package dev.weft.training.job.control;

import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.health.Verdict;
import dev.weft.training.input.Spool;
import dev.weft.training.job.protocol.Grant;
import dev.weft.training.job.protocol.NodeFailure;
import dev.weft.training.job.protocol.NodeFailure.Kind;
import dev.weft.training.job.protocol.ProgressReport;
import dev.weft.training.job.protocol.ProgressReport.Saved;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongToDoubleFunction;

/** One attempt at a job. Nodes may join it, but none leaves: it goes on until it is over or broken, and is never repaired. */
final class Attempt {
    /**
     * Why an attempt broke down.
     *
     * @param culprits the nodes to do without next time
     */
    record Breakdown(Kind kind, String reason, List<NodeProcessId> culprits) {}

    private final OpenedAttempt openedAttempt;
    private final JobGoal goal;
    private final GrantPolicy grantPolicy;
    private final SpoolPrefetch spoolPrefetch;
    private final Crew crew = new Crew();
    private final Inquest inquest = new Inquest();
    private final CommitQueue commits;
    private final Patience patience;
    private boolean stoodStill;
    private boolean checksSkipped;
    private OptionalLong leavingSickSince = OptionalLong.empty();

    /**
     * @param failuresBefore how many attempts in a row have broken down since the last commit
     * @param standstillsBefore how many of those {@link #stoodStill stood still}
     */
    Attempt(
            OpenedAttempt openedAttempt,
            JobGoal goal,
            int failuresBefore,
            int standstillsBefore,
            LongToDoubleFunction millisBetweenFailures,
            long now) {
        this.openedAttempt = openedAttempt;
        // A restored version is the only one to save: all those before it have their records already.
        this.goal = openedAttempt.restoring().isPresent()
                ? new JobGoal(openedAttempt.restoring().getAsLong(), JobGoal.NONE, JobGoal.NONE)
                : goal;
        this.grantPolicy = new GrantPolicy(
                openedAttempt.from(),
                this.goal,
                openedAttempt.bytesPerNode(),
                openedAttempt.iterationMillis(),
                openedAttempt.slack(),
                millisBetweenFailures,
                now);
        grantPolicy.holdAt(openedAttempt.earliestStop());
        this.spoolPrefetch = new SpoolPrefetch(openedAttempt.from());
        this.commits = new CommitQueue(openedAttempt, grantPolicy, crew, inquest);
        this.patience = new Patience(openedAttempt, grantPolicy, failuresBefore, standstillsBefore, now);
        if (failuresBefore > 1) {
            grantPolicy.commitEarly();
        }
        crew.add(openedAttempt.workers(), openedAttempt.from(), now);
    }

    DriverCommand start() {
        return sendGrant();
    }

    void learn(DriverEvent.InAttempt event, long now, List<DriverCommand> commands) {
        switch (event) {
            case DriverEvent.Reported(var report) -> hear(report, now, commands);
            case DriverEvent.NodesJoined(var _, var workers, long from) -> crew.add(workers, from - 1, now);
            case DriverEvent.NodeDroppedOut(var _, var node, var reason) -> {
                inquest.excuse(node);
                lose(node, reason, now);
            }
            case DriverEvent.NodeStarting(var _, var node) -> crew.heard(node, now);
            case DriverEvent.CallUnanswered(var _, var node) ->
                crew.missCall(node, now).ifPresent(commands::add);
            case DriverEvent.Fed(var _, var spool) -> spoolPrefetch.add(spool);
            case DriverEvent.NotFed(var _, var reason) -> spoolPrefetch.failed(reason, now);
            case DriverEvent.NotCommitted(var _, var reason) -> fail(reason, now);
            case DriverEvent.LossesWritten _ -> commits.lossesWritten();
            case DriverEvent.Committed(var _, var version, long earliestStop) -> {
                grantPolicy.holdAt(earliestStop);
                commits.committed(version, now);
                patience.progressed(now);
                commands.add(new DriverCommand.ReleaseSpools(version + 1));
            }
        }
    }

    private void hear(ProgressReport report, long now, List<DriverCommand> commands) {
        String node = report.node();
        crew.heard(node, now);
        report.losses().forEach(commits::addLoss);
        for (Saved share : report.saved()) {
            if (commits.addShare(node, share)) {
                patience.progressed(now);
            }
        }
        report.saveStandstillMillis().ifPresent(standstill -> {
            patience.saving(standstill, now);
            if (standstill > patience.saveStandstillMillisMax()) {
                lose(node, "makes no progress in saving a version", now);
            }
        });
        if (crew.advance(node, report.finished(), report.exertion().flops(), now)) {
            patience.progressed(now);
            grantPolicy.finished(crew.finished(), now);
            spoolPrefetch.consumed(grantPolicy.finished());
        }
        report.failure().ifPresent(reported -> hearOfFailure(node, reported, now, commands));
    }

    private void hearOfFailure(String node, NodeFailure reported, long now, List<DriverCommand> commands) {
        if (reported.kind() == Kind.DIVERGED) {
            commits.divergeOn(node);
            return;
        }
        if (inquest.cause().isEmpty()) {
            reported.blamed().map(DriverCommand.Doubt::new).ifPresent(commands::add);
        }
        String message = crew.worker(node).name() + ": " + reported.message();
        inquest.hear(node, new NodeFailure(reported.kind(), message, reported.blamed()), now);
    }

    /** Gives up on a node that is down, has restarted or no longer reports, and on work that has stopped without a word. */
    void watch(List<NodeProcessId> alive, long now) {
        crew.watch(new HashSet<>(alive), now);
        crew.silent(patience::graceMillis, now).forEach(node -> lose(node, "has fallen silent", now));
        crew.firstDownFor(patience::graceMillis, now)
                .ifPresent(worker -> fail(worker.name() + " is down or cut off", now));
        if (!isWaitingForSpool() && !isValidating() && patience.isExhausted(crew.workedAt(), now)) {
            stoodStill = true;
            fail(waitingFor(now), now);
        }
    }

    /**
     * Ends the attempt at a commit, for the sake of another that is laid out already. If a sick node holds that up, the unsaved
     * work is given up.
     */
    void giveWay(Function<NodeProcessId, Verdict> verdicts, boolean handoverIsNear, long now) {
        if (!isRestoring()) {
            grantPolicy.endForNow();
            if (handoverIsNear
                    || crew.workers().stream()
                            .anyMatch(worker -> verdicts.apply(worker).has(Ailment.AWAY))) {
                grantPolicy.endOnNotice(now);
            }
        }
        for (NodeProcessId worker : crew.workers()) {
            Verdict verdict = verdicts.apply(worker).without(Ailment.AWAY).without(Ailment.STARTING);
            if (!verdict.isFitFor(Duty.TRAINING) && !commits.isCommitting()) {
                leavingSickSince = OptionalLong.of(leavingSickSince.orElse(now));
                if (patience.isExhaustedBy(verdict, leavingSickSince.getAsLong(), now)) {
                    fail(
                            "%s is left out, because %s"
                                    .formatted(worker.name(), verdict.reason().orElseThrow()),
                            now);
                }
            }
        }
    }

    /** Takes back {@link #giveWay}. */
    void carryOn() {
        grantPolicy.carryOn();
        leavingSickSince = OptionalLong.empty();
    }

    /** Restarts the timers after the driver itself was held up, when the nodes' silence means nothing. */
    void forgiveSilence(long now) {
        crew.heardAll(now);
        patience.forgive(now);
    }

    private void lose(String node, String reason, long now) {
        String message = crew.worker(node).name() + " " + reason;
        inquest.hear(node, new NodeFailure(Kind.CLUSTER, message, Optional.of(node)), now);
    }

    private void fail(String reason, long now) {
        inquest.open(NodeFailure.of(Kind.CLUSTER, reason), now);
    }

    void act(long now, List<DriverCommand> commands) {
        if (inquest.cause().isPresent()) {
            return;
        }
        commits.poll(now).ifPresent(commands::add);
        if (commits.divergedAt().isPresent()) {
            return;
        }
        boolean idle = grantPolicy.granted() == grantPolicy.finished();
        if (grantPolicy.advance(spoolPrefetch.fed(), now)) {
            if (idle) {
                patience.progressed(now);
            }
            commands.add(sendGrant());
        }
        spoolPrefetch
                .replenish(
                        number(),
                        grantPolicy.granted(),
                        grantPolicy.lastNeeded(openedAttempt.iterationMillis(), now),
                        grantPolicy.iterationMillis(),
                        now)
                .ifPresent(commands::add);
    }

    private DriverCommand sendGrant() {
        return new DriverCommand.SendGrant(
                number(), new Grant(grantPolicy.granted(), grantPolicy.uncommitted(), spoolPrefetch.spools()));
    }

    Optional<Breakdown> breakdown(long now) {
        if (commits.divergedAt().isPresent() && commits.next().isEmpty()) {
            String reason = "Training diverged: the loss or a weight is NaN or infinite at iteration %d"
                    .formatted(commits.divergedAt().getAsLong());
            return Optional.of(new Breakdown(Kind.DIVERGED, reason, List.of()));
        }
        return inquest.cause()
                .flatMap(cause -> inquest.culprits(crew.down(), now)
                        .map(culprits -> new Breakdown(cause.kind(), cause.message(), unlessMost(culprits))));
    }

    /** When most nodes seem to fail at once, none is blamed, since it is the driver's own gateway that was out of touch. */
    private List<NodeProcessId> unlessMost(Set<String> culprits) {
        return culprits.size() > Math.max(1, crew.size() / 2)
                ? List.of()
                : culprits.stream().map(crew::worker).toList();
    }

    boolean isExcused(NodeProcessId culprit) {
        return inquest.isExcused(culprit.id());
    }

    /** Whether it was given up because its nodes finished nothing for too long. */
    boolean stoodStill() {
        return stoodStill;
    }

    /** Whether all its nodes are up, and nothing has failed. */
    boolean isWhole() {
        return crew.down().isEmpty() && inquest.cause().isEmpty();
    }

    /** The time that the check has taken says nothing of the nodes. */
    void skipChecks(long now) {
        checksSkipped = true;
        patience.forgive(now);
    }

    void endSoon() {
        grantPolicy.endSoon();
    }

    boolean isOver() {
        return grantPolicy.isOver();
    }

    private boolean isWaitingForSpool() {
        // The spool's last iteration may be held back.
        return grantPolicy.finished() == grantPolicy.granted()
                && grantPolicy.finished() >= spoolPrefetch.fed() - (grantPolicy.isHoldingBack() ? 1 : 0)
                && grantPolicy.finished() < grantPolicy.end();
    }

    /**
     * Whether the held-out rows are being scored. That takes a scan of the source, which may be long, and which fails
     * by itself if a node does.
     */
    boolean isValidating() {
        return !checksSkipped
                && commits.isCommitting()
                && goal.validates(commits.next().orElse(0));
    }

    /** Whether the nodes have made no progress for so long that a job which must end should not wait for them. */
    boolean isStuck(long patienceMillis, long now) {
        return !isWaitingForSpool()
                && patience.isExhaustedAtTheEnd(
                        patienceMillis, commits.savingMillis(commits.next().orElse(0)), now);
    }

    /** Whether the nodes have finished an iteration of the job's own that trains. */
    boolean hasTrained() {
        return !isRestoring() && grantPolicy.finished() > Math.max(0, openedAttempt.from());
    }

    boolean cannotSample() {
        return spoolPrefetch.trouble().isPresent();
    }

    boolean isRestoring() {
        return openedAttempt.restoring().isPresent();
    }

    boolean hasProgressed() {
        return grantPolicy.committed() > openedAttempt.from();
    }

    List<NodeProcessId> workers() {
        return crew.workers();
    }

    long number() {
        return openedAttempt.attempt();
    }

    long committed() {
        return grantPolicy.committed();
    }

    List<Spool> spools() {
        return spoolPrefetch.spools();
    }

    /** How long until the goal, if the speed is known. */
    OptionalLong millisLeft(long now) {
        long left = goal.deadline() == JobGoal.NONE ? JobGoal.NONE : Math.max(0, goal.deadline() - now);
        if (goal.version() != JobGoal.NONE && grantPolicy.iterationMillis() > 0) {
            return OptionalLong.of(
                    (long) Math.min(left, (goal.version() - grantPolicy.finished()) * grantPolicy.iterationMillis()));
        }
        return left == JobGoal.NONE ? OptionalLong.empty() : OptionalLong.of(left);
    }

    JobStatus status(long now) {
        Optional<String> activity = Optional.empty();
        Optional<String> stall = inquest.cause().map(NodeFailure::message);
        if (isWaitingForSpool()) {
            activity = Optional.of("sampling the source");
            stall = stall.or(() -> spoolPrefetch.trouble().map(reason -> "Cannot sample the source: " + reason));
        } else if (isValidating()) {
            activity = Optional.of("scoring the held-out rows");
        } else if (patience.isNoticeablyLate(crew.workedAt(), now)) {
            stall = stall.or(() -> Optional.of(waitingFor(now)));
        }
        if (isRestoring()) {
            stall = stall.or(() ->
                    Optional.of("Version %d has lost files, and is being computed again".formatted(goal.version())));
        }
        return new JobStatus(
                grantPolicy.finished() < 0 ? OptionalLong.empty() : OptionalLong.of(grantPolicy.finished()),
                commits.lossOf(grantPolicy.finished()),
                grantPolicy.iterationMillis() > 0
                        ? OptionalDouble.of(grantPolicy.iterationMillis())
                        : OptionalDouble.empty(),
                millisLeft(now),
                crew.size(),
                activity,
                stall);
    }

    private String waitingFor(long now) {
        long iteration = Math.min(grantPolicy.granted(), grantPolicy.finished() + 1);
        long version = commits.next().orElse(grantPolicy.granted());
        return crew.firstUncallable(now)
                .map(worker -> "Waiting for %s to answer".formatted(worker.name()))
                .or(() -> crew.firstBefore(iteration)
                        .map(worker -> "Waiting for %s to finish iteration %d".formatted(worker.name(), iteration)))
                .or(() -> commits.firstYetToSave(version)
                        .map(worker -> "Waiting for %s to save version %d".formatted(worker.name(), version)))
                .orElse("Waiting for the catalog to commit version " + version);
    }
}
