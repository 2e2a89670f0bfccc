package dev.weft.trainer.job.steering;

import static java.util.function.Predicate.not;

import dev.weft.trainer.job.protocol.Failure.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Takes a job from epoch to epoch until it ends. Times are in milliseconds, on any clock that never goes back.
 *
 * <p>It knows one cure for every fault: close the epoch and open another from the last committed version. That is safe
 * whatever happened, even to a commit of unknown outcome, because the catalog fences the old epoch in the same
 * transaction that tells the new one where to start.
 */
public final class Steering {
    private static final long RETRY_MILLIS = 500;
    private static final long RETRY_MILLIS_MAX = 4_000;
    private static final long PAUSE_MILLIS = 3_000;
    private static final int UNEXPECTED_FAILURES_MAX = 3;
    private static final int FAILURES_THAT_ARE_A_STALL = 3;

    /** A new layout costs a commit and a reload, which a job that is about to end would not win back. */
    private static final long WORTH_A_LAYOUT_MILLIS = 10_000;

    private static final long FIRST_LOOK_MILLIS = 30_000;
    private static final long LOOK_GAP_MILLIS_MAX = 300_000;

    private sealed interface Phase {}

    private record Resting(long until) implements Phase {}

    private record Awaiting(List<Worker> offered) implements Phase {}

    private record Running(Epoch epoch) implements Phase {}

    private record Ended() implements Phase {}

    private final Goal goal;
    private final Suspects suspects = new Suspects();

    private Phase phase = new Resting(Long.MIN_VALUE);
    private Optional<List<Worker>> alive = Optional.empty();
    private Set<Worker> considered = Set.of();
    private Optional<String> setback;
    private long openedAt;
    private long consideredAt;
    private long tickedAt;
    private boolean stopping;
    private Optional<String> layoutOutdated = Optional.empty();
    private int failuresInARow;
    private int unexpectedInARow;

    /** @param inherited whether another driver had the job before */
    public Steering(Goal goal, boolean inherited) {
        this.goal = goal;
        this.setback = Optional.of("Recovering: another gateway has taken the job over")
                .filter(_ -> inherited);
    }

    public List<Command> handle(Event event, long now) {
        List<Command> commands = new ArrayList<>();
        if (phase instanceof Ended) {
            return commands;
        }
        learn(event, now, commands);
        if (phase instanceof Running(var epoch)) {
            run(epoch, now, commands);
        }
        if (phase instanceof Resting(long until)) {
            rest(until, now, commands);
        }
        return commands;
    }

    private void learn(Event event, long now, List<Command> commands) {
        switch (event) {
            case Event.Tick(var workers, var cold) -> {
                if (phase instanceof Running(var epoch)) {
                    if (now - tickedAt > PAUSE_MILLIS) {
                        epoch.forgiveSilence(now);
                    }
                    epoch.watch(workers, now);
                    reconsider(epoch, trusted(workers, now), cold, now, commands);
                }
                alive = Optional.of(workers);
                tickedAt = now;
            }
            case Event.StopRequested _ -> stopping = true;
            case Event.LayoutOutdated(long number, var reason) -> {
                if (phase instanceof Running(var epoch) && epoch.number() == number) {
                    layoutOutdated = Optional.of(reason);
                }
            }
            case Event.Opened(var opening) -> {
                considered = Set.copyOf(((Awaiting) phase).offered());
                openedAt = now;
                consideredAt = now;
                Epoch epoch = new Epoch(opening, goal, failuresInARow, now);
                phase = new Running(epoch);
                setback = setback.filter(_ -> failuresInARow >= FAILURES_THAT_ARE_A_STALL);
                if (!epoch.isOver()) {
                    commands.add(epoch.start());
                }
            }
            case Event.NotOpened(var reason) -> {
                setback = Optional.of(reason);
                phase = new Resting(now + RETRY_MILLIS);
            }
            case Event.Converged _ -> end(Optional.empty(), commands);
            case Event.Doomed(var reason) -> end(Optional.of(reason), commands);
            case Event.InEpoch news -> {
                if (phase instanceof Running(var epoch) && epoch.number() == news.epoch()) {
                    epoch.learn(news, now, commands);
                }
            }
        }
    }

    private void run(Epoch epoch, long now, List<Command> commands) {
        if (stopping && epoch.isRestoring()) {
            end(Optional.empty(), commands);
            return;
        }
        if (stopping) {
            epoch.endSoon();
        } else if (layoutOutdated.isPresent() && !epoch.isRestoring()) {
            epoch.endForNow();
        }
        epoch.act(now, commands);
        if (epoch.hasProgressed()) {
            setback = Optional.empty();
            failuresInARow = 0;
            unexpectedInARow = 0;
        }
        if (epoch.isOver()) {
            boolean arrived = stopping || epoch.committed() >= goal.version() || now >= goal.deadline();
            if (!epoch.isRestoring() && (arrived || layoutOutdated.isEmpty())) {
                end(Optional.empty(), commands);
            } else {
                close(epoch, layoutOutdated.orElse("a lost version is restored"), now, commands);
            }
            return;
        }
        epoch.breakdown(now).ifPresent(breakdown -> recover(epoch, breakdown, now, commands));
    }

    private void recover(Epoch epoch, Epoch.Breakdown breakdown, long now, List<Command> commands) {
        if (breakdown.kind() == Kind.DIVERGED
                || (breakdown.kind() == Kind.UNEXPECTED && ++unexpectedInARow == UNEXPECTED_FAILURES_MAX)) {
            end(Optional.of(breakdown.reason()), commands);
            return;
        }
        breakdown.culprits().forEach(worker -> suspects.ban(worker, now));
        setback = Optional.of("Recovering: " + breakdown.reason());
        close(epoch, breakdown.reason(), now + Math.min(RETRY_MILLIS * failuresInARow++, RETRY_MILLIS_MAX), commands);
        if (breakdown.kind() == Kind.SPOOL) {
            commands.add(new Command.DiscardSpools(epoch.spools()));
        }
    }

    private void rest(long until, long now, List<Command> commands) {
        if (stopping || (now >= goal.deadline() && setback.isPresent())) {
            end(Optional.empty(), commands);
        } else if (now >= until && alive.isPresent()) {
            List<Worker> trusted = trusted(alive.get(), now);
            List<Worker> banned = alive.get().stream()
                    .filter(worker -> suspects.isBanned(worker, now))
                    .toList();
            phase = new Awaiting(trusted);
            commands.add(new Command.Open(trusted, banned));
        }
    }

    /**
     * Gives the planner a look at each node that has joined, returned or served its ban since the epoch began. Spares get
     * further looks, ever more rarely: a laggard may have recovered, or another job have given back its memory.
     */
    private void reconsider(Epoch epoch, List<Worker> trusted, Set<Worker> cold, long now, List<Command> commands) {
        // All would wait for a node that is still compiling, which takes it ten seconds on a busy machine.
        List<Worker> warm = trusted.stream().filter(not(cold::contains)).toList();
        boolean sparesDue = warm.size() > epoch.size()
                && now - consideredAt >= Math.clamp(consideredAt - openedAt, FIRST_LOOK_MILLIS, LOOK_GAP_MILLIS_MAX);
        if (epoch.millisLeft(now).orElse(0) > WORTH_A_LAYOUT_MILLIS && (sparesDue || !considered.containsAll(warm))) {
            considered = Set.copyOf(trusted);
            consideredAt = now;
            commands.add(new Command.Reconsider(epoch.number(), trusted));
        }
    }

    private List<Worker> trusted(List<Worker> workers, long now) {
        return workers.stream()
                .filter(worker -> !suspects.isBanned(worker, now))
                .toList();
    }

    private void close(Epoch epoch, String reason, long restUntil, List<Command> commands) {
        commands.add(new Command.Close(epoch.number(), reason));
        layoutOutdated = Optional.empty();
        phase = new Resting(restUntil);
    }

    private void end(Optional<String> error, List<Command> commands) {
        if (phase instanceof Running(var epoch)) {
            commands.add(new Command.Close(epoch.number(), "the job is over"));
        }
        commands.add(new Command.End(error));
        phase = new Ended();
    }

    public Status status(long now) {
        return switch (phase) {
            case Running(var epoch) -> epoch.status(now).orStalledBecause(setback);
            case Resting _, Awaiting _ -> setback.map(Status::stalled).orElseGet(() -> Status.busy("starting"));
            case Ended _ -> Status.busy("ending");
        };
    }
}
