package dev.weft.training.job.control;

import dev.weft.training.job.protocol.NodeFailure.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Takes a job from attempt to attempt until it ends. Times are in milliseconds, on any clock that never goes back.
 *
 * <p>It knows one cure for every fault: close the attempt and open another from the last committed version. That is safe
 * whatever happened, even to a commit of unknown outcome, because the catalog fences the old attempt in the same
 * transaction that tells the new one where to start.
 *
 * <p>A stop and the end of the interval are looked at after every event, whatever the phase, in {@link #windDown}. No
 * command has to know of them, since the end of the job cancels all that is under way.
 */
public final class JobStateMachine {
    private static final long RETRY_MILLIS = 500;
    private static final long RETRY_MILLIS_MAX = 4_000;
    private static final long PAUSE_MILLIS = 3_000;
    private static final int UNEXPECTED_FAILURES_MAX = 3;
    private static final int FAILURES_THAT_ARE_A_STALL = 3;

    private sealed interface Phase {}

    private record BackingOff(long until) implements Phase {}

    private record Awaiting(List<NodeProcessId> offered, boolean makingUpChecks) implements Phase {}

    private record Running(Attempt attempt) implements Phase {}

    private record Ending(Finish finish) implements Phase {}

    private final JobGoal goal;
    private final Curfew curfew;
    private final Roster roster;

    private final FailureHistory failures = new FailureHistory();
    private Phase phase = new BackingOff(Long.MIN_VALUE);
    private Optional<String> setback;
    private long tickedAt;
    private boolean hasTrained;
    private boolean handoverIsNear;
    private boolean samplingCancelled;
    private boolean checksSkipped;
    private Optional<DriverEvent.LayoutOutdated> layoutOutdated = Optional.empty();
    private int failuresInARow;
    private int standstillsInARow;
    private int unexpectedInARow;
    private int suspectInARow;

    /** @param inherited whether another driver had the job before */
    public JobStateMachine(JobGoal goal, boolean inherited) {
        this.goal = goal;
        this.curfew = new Curfew(goal.deadline());
        this.roster = new Roster(inherited);
        this.setback = Optional.of("Recovering: another gateway has taken the job over")
                .filter(_ -> inherited);
    }

    /** Says that earlier drivers tried for long and committed nothing, so that changes of leader do not hide a stall. */
    public void inheritStall(String reason) {
        setback = Optional.of("Recovering: " + reason);
        failuresInARow = FAILURES_THAT_ARE_A_STALL;
    }

    public List<DriverCommand> handle(DriverEvent event, long now) {
        List<DriverCommand> commands = new ArrayList<>();
        learn(event, now, commands);
        if (curfew.hasBegun(now)) {
            windDown(now, commands);
        }
        if (phase instanceof Running(var attempt)) {
            run(attempt, now, commands);
        }
        if (phase instanceof BackingOff(long until)) {
            rest(until, now, commands);
        }
        if (phase instanceof Ending(var finish)) {
            finish.act(now, commands);
        }
        return commands;
    }

    private void learn(DriverEvent event, long now, List<DriverCommand> commands) {
        switch (event) {
            case DriverEvent.Tick tick -> tick(tick, now, commands);
            case DriverEvent.Watched work -> curfew.watch(work, now);
            case DriverEvent.Handover(boolean near) -> handoverIsNear = near;
            case DriverEvent.StopRequested _ -> curfew.stop();
            case DriverEvent.LayoutOutdated advice -> {
                if (phase instanceof Running(var attempt) && attempt.number() == advice.attempt()) {
                    layoutOutdated = Optional.of(advice);
                }
            }
            case DriverEvent.MakingUpChecks _ -> {
                if (phase instanceof Awaiting(var offered, var _)) {
                    phase = new Awaiting(offered, true);
                }
            }
            case DriverEvent.Opened(var opening) -> {
                if (phase instanceof Awaiting(var offered, var _)) {
                    begin(opening, offered, now, commands);
                }
            }
            case DriverEvent.NotOpened(var reason) -> {
                if (phase instanceof Awaiting) {
                    setback = Optional.of(reason);
                    phase = new BackingOff(now + RETRY_MILLIS);
                }
            }
            case DriverEvent.NotEnded failure -> {
                if (phase instanceof Ending(var finish)) {
                    finish.failed(failure, now);
                }
            }
            case DriverEvent.Judged _ -> {
                if (phase instanceof Ending(var finish)) {
                    finish.releaseNodes();
                }
            }
            case DriverEvent.Converged _ -> arrive();
            case DriverEvent.FailedForGood(var reason) -> fail(reason);
            case DriverEvent.Suspect(var cause, var reason) -> {
                if (!(cause instanceof DriverEvent.InAttempt news) || isCurrent(news)) {
                    learn(cause, now, commands);
                    if (++suspectInARow >= Diagnosis.RECURRENCES_MAX) {
                        fail(reason);
                    }
                }
            }
            case DriverEvent.InAttempt news -> {
                if (isCurrent(news)) {
                    ((Running) phase).attempt().learn(news, now, commands);
                    suspectInARow = news instanceof DriverEvent.Committed ? 0 : suspectInARow;
                }
            }
        }
    }

    private void tick(DriverEvent.Tick tick, long now, List<DriverCommand> commands) {
        roster.update(tick, now);
        if (phase instanceof Running(var attempt)) {
            if (now - tickedAt > PAUSE_MILLIS) {
                attempt.forgiveSilence(now);
            }
            attempt.watch(tick.alive(), now);
            roster.reconsider(attempt, now).ifPresent(commands::add);
        }
        tickedAt = now;
    }

    private boolean isCurrent(DriverEvent.InAttempt news) {
        return phase instanceof Running(var attempt) && attempt.number() == news.attempt();
    }

    private void begin(OpenedAttempt opening, List<NodeProcessId> offered, long now, List<DriverCommand> commands) {
        roster.opened(opening.workers(), offered, now);
        failures.begin(now);
        Attempt attempt =
                new Attempt(opening, goal, failuresInARow, standstillsInARow, failures::meanMillisBetween, now);
        phase = new Running(attempt);
        setback = setback.filter(_ -> failuresInARow >= FAILURES_THAT_ARE_A_STALL);
        if (!attempt.isOver()) {
            commands.add(attempt.start());
        }
    }

    /** Brings a job that was stopped, or whose time is up, to its end. It waits only for work that is getting on. */
    private void windDown(long now, List<DriverCommand> commands) {
        boolean mayStillStart = !hasTrained && setback.isEmpty() && curfew.allowsFirstIteration(now);
        switch (phase) {
            case Awaiting(var _, boolean makingUpChecks) when makingUpChecks && curfew.waitsForOwedChecks() -> {}
            case BackingOff _, Awaiting _ -> {
                if (!mayStillStart) {
                    end(Optional.empty(), false);
                }
            }
            case Running(var attempt) -> {
                if (!mayStillStart || attempt.cannotSample()) {
                    windDown(attempt, now, commands);
                }
            }
            case Ending(var finish) -> {
                if (curfew.cutsJudgingShort() || finish.failingMillis() > curfew.patienceWithFailures()) {
                    finish.giveUpJudging();
                }
            }
        }
    }

    private void windDown(Attempt attempt, long now, List<DriverCommand> commands) {
        attempt.endSoon();
        if (!samplingCancelled) {
            samplingCancelled = true;
            commands.add(new DriverCommand.CancelSampling());
            curfew.forgetWork();
        }
        if (attempt.isValidating()) {
            if (curfew.cutsJudgingShort()) {
                checksSkipped = true;
                attempt.skipChecks(now);
                commands.add(new DriverCommand.SkipChecks());
            }
        } else if (attempt.isRestoring() || attempt.isStuck(curfew.patienceWithNodes(), now)) {
            end(Optional.empty(), false);
        }
    }

    private void run(Attempt attempt, long now, List<DriverCommand> commands) {
        if (layoutOutdated.filter(DriverEvent.LayoutOutdated::forUntrustedNodes).isPresent()
                && roster.trustsAllOf(attempt)) {
            layoutOutdated = Optional.empty();
            roster.forgetLooks();
            commands.add(new DriverCommand.KeepLayout(attempt.number()));
        }
        Optional<String> givingWay = handoverIsNear
                ? Optional.of("another gateway is to take the job over")
                : layoutOutdated.map(DriverEvent.LayoutOutdated::reason);
        if (givingWay.isPresent()) {
            attempt.giveWay(roster::verdict, handoverIsNear, now);
        } else {
            attempt.carryOn();
        }
        attempt.act(now, commands);
        hasTrained |= attempt.hasTrained();
        if (attempt.hasProgressed()) {
            setback = Optional.empty();
            failuresInARow = 0;
            standstillsInARow = 0;
            unexpectedInARow = 0;
        }
        if (attempt.isOver()) {
            boolean arrived = curfew.hasBegun(now) || attempt.committed() >= goal.version();
            if (!attempt.isRestoring() && (arrived || givingWay.isEmpty())) {
                arrive();
            } else {
                close(attempt, givingWay.orElse("a committed version has been computed again"), now, commands);
            }
            return;
        }
        attempt.breakdown(now).ifPresent(breakdown -> recover(attempt, breakdown, now, commands));
    }

    private void recover(Attempt attempt, Attempt.Breakdown breakdown, long now, List<DriverCommand> commands) {
        if (breakdown.kind() == Kind.DIVERGED
                || (breakdown.kind() == Kind.UNEXPECTED && ++unexpectedInARow == UNEXPECTED_FAILURES_MAX)) {
            end(Optional.of(breakdown.reason()), false);
            return;
        }
        failures.record(now);
        standstillsInARow += attempt.stoodStill() ? 1 : 0;
        for (NodeProcessId culprit : breakdown.culprits()) {
            if (attempt.isExcused(culprit)) {
                roster.avoid(culprit, now);
            } else {
                roster.accuse(culprit, breakdown.reason(), now).ifPresent(commands::add);
            }
        }
        setback = Optional.of("Recovering: " + breakdown.reason());
        close(attempt, breakdown.reason(), now + Math.min(RETRY_MILLIS * failuresInARow++, RETRY_MILLIS_MAX), commands);
        if (breakdown.kind() == Kind.SPOOL) {
            commands.add(new DriverCommand.DiscardSpools(attempt.spools()));
        }
    }

    private void rest(long until, long now, List<DriverCommand> commands) {
        if (curfew.hasBegun(now)) {
            windDown(now, commands);
        }
        if (phase instanceof BackingOff && now >= until && roster.isKnown() && !handoverIsNear) {
            DriverCommand.Open open = roster.offer();
            phase = new Awaiting(open.trusted(), false);
            commands.add(open);
        }
    }

    private void close(Attempt attempt, String reason, long restUntil, List<DriverCommand> commands) {
        commands.add(new DriverCommand.Close(attempt.number(), reason));
        layoutOutdated = Optional.empty();
        phase = new BackingOff(restUntil);
    }

    /** Fails the job. If it has ended well, and only its result cannot be judged, that is left unpublished instead. */
    private void fail(String reason) {
        if (phase instanceof Ending(var finish)) {
            finish.giveUpJudging();
        } else {
            end(Optional.of(reason), false);
        }
    }

    /** Ends the job at a commit. If its nodes are well, they score the result. */
    private void arrive() {
        boolean whole = phase instanceof Running(var attempt) && attempt.isWhole();
        end(Optional.empty(), whole && goal.validateEvery() != JobGoal.NONE);
    }

    private void end(Optional<String> error, boolean needsNodes) {
        if (phase instanceof Ending) {
            return;
        }
        OptionalLong open =
                phase instanceof Running(var attempt) ? OptionalLong.of(attempt.number()) : OptionalLong.empty();
        Finish finish = new Finish(error, open, needsNodes);
        phase = new Ending(finish);
        suspectInARow = 0;
        curfew.forgetWork();
        if (checksSkipped) {
            finish.giveUpJudging();
        }
    }

    /** Whether another driver could take over without computing an iteration again. */
    public boolean isAtRest() {
        return phase instanceof BackingOff || phase instanceof Ending;
    }

    public JobStatus status(long now) {
        return switch (phase) {
            case Running(var attempt) -> attempt.status(now).orStalledBecause(setback);
            case BackingOff _, Awaiting _ ->
                setback.map(JobStatus::stalled).orElseGet(() -> JobStatus.busy("starting"));
            case Ending(var finish) -> finish.status(now);
        };
    }
}
