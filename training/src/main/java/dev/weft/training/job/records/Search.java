package dev.weft.training.job.records;

import com.google.common.collect.Iterables;
import dev.weft.store.FileRef;
import dev.weft.training.job.records.Trial.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * How far a search has come. It goes in rounds, by successive halving (Jamieson and Talwalkar, 2016): the best third of the trials
 * goes on, until one is left. With a budget of rows each round doubles the rows that they have read, so the outcome depends on no
 * clock. A budget of time is shared equally among the rounds.
 *
 * @param entrants how many trials this round began with, or 0 before the first
 * @param turn for how long each of them trains, if the budget is a time
 * @param heldOut the rows that all trials are scored on, once they are drawn
 */
public record Search(List<Trial> trials, int entrants, Optional<Duration> turn, Optional<FileRef> heldOut) {
    /** How many of a search's trials run side by side. */
    public static final int PLACES = 12;

    private static final int ONE_IN = 3;

    /** Ties go to the earlier trial. */
    private static final Comparator<Trial> BEST_FIRST = Comparator.comparingDouble(
                    (Trial trial) -> trial.best().map(Trial.Score::loss).orElse(Float.POSITIVE_INFINITY))
            .thenComparingInt(Trial::number);

    public Search {
        trials = List.copyOf(trials);
    }

    public static Search of(List<Trial> trials) {
        return new Search(trials, 0, Optional.empty(), Optional.empty());
    }

    public List<Trial> thatAre(State state) {
        return trials.stream().filter(trial -> trial.state() == state).toList();
    }

    /** The trial with the lowest held-out loss so far. It is never dropped. */
    public Optional<Trial> leader() {
        return trials.stream()
                .filter(trial -> trial.best().isPresent() && trial.state() != State.DROPPED)
                .min(BEST_FIRST);
    }

    public Optional<Trial> winner() {
        return thatAre(State.BEST).stream().findFirst();
    }

    /** Whether a trial's versions may still be wanted. */
    boolean needs(Trial trial) {
        return trial.state() == State.RUNNING
                || trial.state() == State.WAITING
                || leader().filter(trial::equals).isPresent();
    }

    /** How many rows each trial has read at the end of this round. */
    long rowsOfRound(long budget) {
        return Math.max(1, budget >> (roundsFor(entrants) - 1));
    }

    private static int roundsFor(int trials) {
        return trials <= 1 ? 1 : 1 + roundsFor(Math.ceilDiv(trials, ONE_IN));
    }

    /** Drops the weak among the trials that wait, and lets the others run. */
    Search inNextRound(Optional<Duration> timeLeft) {
        List<Trial> ranked = thatAre(State.WAITING).stream().sorted(BEST_FIRST).toList();
        int going = entrants == 0 ? ranked.size() : Math.min(ranked.size(), Math.ceilDiv(entrants, ONE_IN));
        Search next = new Search(
                trials,
                going,
                timeLeft.map(time -> time.dividedBy((long) roundsFor(going) * Math.ceilDiv(going, PLACES))),
                heldOut);
        for (int rank = 0; rank < ranked.size(); rank++) {
            next = next.with(ranked.get(rank).in(rank < going ? State.RUNNING : State.DROPPED));
        }
        return next;
    }

    /** Begins the rounds again, with trials from the reserve. */
    Search reinforced() {
        Search next = new Search(trials, 0, turn, heldOut);
        for (Trial trial : Iterables.limit(thatAre(State.RESERVE), PLACES)) {
            next = next.with(trial.in(State.WAITING));
        }
        return next;
    }

    Search with(Trial changed) {
        List<Trial> all = new ArrayList<>(trials);
        all.set(changed.number() - 1, changed);
        return new Search(all, entrants, turn, heldOut);
    }

    Search scoringOn(FileRef rows) {
        return new Search(trials, entrants, turn, Optional.of(rows));
    }
}
