package dev.weft.training.job.records;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.Models;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * A model's schedule, as the catalog records it. The transaction that starts a run also moves {@code due} on, and
 * requires that nobody else has; so each time that comes starts one job at most, however many gateways think that they
 * lead.
 *
 * @param order as of when the schedule was set
 * @param due the next time, or one that has come and has not been dealt with
 * @param lateBecause why a time that has come has no job yet, once that has lasted some seconds
 */
public record TrainingSchedule(
        String model,
        CronTimetable timetable,
        TrainRequest order,
        Instant due,
        Optional<Occurrence> last,
        Optional<String> lateBecause) {
    private static final String PREFIX = "schedule/";

    /** The start of what a scheduled job has in place of a query's id. */
    private static final String RUN_OF = "schedule ";

    /** A clock that is set back by less repeats no run. One that is set back by more was wrong, and its runs do not count. */
    private static final Duration CORRECTION_MIN = Duration.ofHours(3);

    /** After such a correction, a time is noticed for this long, which outlasts a change of leader. */
    private static final Duration NOTICED_FOR = Duration.ofMinutes(1);

    public TrainingSchedule {
        lateBecause = lateBecause == null ? Optional.empty() : lateBecause;
    }

    /** What became of a time that came: a job, or the reason why there is none. */
    public record Occurrence(Instant due, Optional<Long> job, Optional<String> skippedBecause) {}

    public static List<TrainingSchedule> all(Snapshot snapshot) {
        return snapshot.scan(PREFIX, TrainingSchedule.class);
    }

    public static boolean exists(Snapshot snapshot, Model model) {
        return snapshot.get(key(model.name())).isPresent();
    }

    public static boolean hasStarted(Job job) {
        return job.terms().queryId().startsWith(RUN_OF);
    }

    /** Sets a model's schedule, in place of any that it has. */
    public static Transaction set(Snapshot snapshot, Model model, CronTimetable timetable, TrainRequest order) {
        if (order.extent() instanceof TrainRequest.ToVersion) {
            throw ModelException.invalid(
                    "A schedule trains FOR n ITERATIONS, FOR n EPOCHS or FOR INTERVAL; a version is reached only once");
        }
        var schedule = new TrainingSchedule(
                model.name(),
                timetable,
                order,
                timetable.after(order.receivedAt()),
                Optional.empty(),
                Optional.empty());
        return Transaction.on(snapshot)
                .requireUnchanged(Models.key(model.name()))
                .put(key(model.name()), schedule)
                .build();
    }

    public static Transaction.Builder drop(Transaction.Builder transaction, Model model) {
        return transaction.requireUnchanged(Models.key(model.name())).delete(key(model.name()));
    }

    /**
     * The request for a run that starts now. An interval counts from when it was due, so that a late start does not run
     * into the day; if the interval is over, the result is empty.
     */
    public Optional<TrainRequest> orderAt(Instant now) {
        TrainRequest.Extent extent = order.extent();
        if (extent instanceof TrainRequest.For(var time)) {
            Duration left = Duration.between(now, due.plus(time));
            if (!left.isPositive()) {
                return Optional.empty();
            }
            extent = new TrainRequest.For(left);
        }
        return Optional.of(new TrainRequest(
                extent,
                order.commitEvery(),
                order.nodes(),
                order.unpublished(),
                order.user(),
                order.account(),
                RUN_OF + due,
                now));
    }

    /** Whether this is still the model's schedule, and its time has not been dealt with. */
    public boolean standsIn(Snapshot snapshot) {
        return snapshot.get(key(model), TrainingSchedule.class)
                .filter(recorded -> isSameOrderAs(recorded) && recorded.due.equals(due))
                .isPresent();
    }

    /** Whether both come from one {@code SET SCHEDULE}, whatever has become of their times. */
    public boolean isSameOrderAs(TrainingSchedule other) {
        return model.equals(other.model) && timetable.equals(other.timetable) && order.equals(other.order);
    }

    /** Notes why the run has not started yet. Its time stays due. */
    public Transaction delayed(Snapshot snapshot, String reason) {
        return replace(
                        Transaction.on(snapshot),
                        new TrainingSchedule(model, timetable, order, due, last, Optional.of(reason)))
                .build();
    }

    /**
     * Makes a time due that has just come, if a clock that was far ahead has moved the schedule past it. That is not done any sooner,
     * since it may be the present clock that is wrong, and mending it would then start a run at once.
     */
    public Optional<Transaction> broughtBack(Snapshot snapshot, Instant now) {
        Instant horizon = now.plus(CORRECTION_MIN);
        if (!due.isAfter(horizon) || !due.isAfter(timetable.after(horizon))) {
            return Optional.empty();
        }
        return Optional.of(timetable.after(now.minus(NOTICED_FOR)))
                .filter(time -> !time.isAfter(now))
                .map(time -> new TrainingSchedule(model, timetable, order, time, last, Optional.empty()))
                .map(successor -> replace(Transaction.on(snapshot), successor).build());
    }

    /** Notes that the run has started, in the transaction that records its job. */
    public Transaction.Builder started(Transaction.Builder transaction, Instant now) {
        return advance(
                transaction,
                new Occurrence(due, Optional.of(Jobs.nextId(transaction.snapshot())), Optional.empty()),
                now);
    }

    public Transaction skipped(Snapshot snapshot, String reason, Instant now) {
        return advance(Transaction.on(snapshot), new Occurrence(due, Optional.empty(), Optional.of(reason)), now)
                .build();
    }

    /** Moves the schedule on to its next time. Times that have passed meanwhile are not made up for. */
    private Transaction.Builder advance(Transaction.Builder transaction, Occurrence occurrence, Instant now) {
        Instant next = timetable.after(now.isAfter(due) ? now : due);
        return replace(
                transaction,
                new TrainingSchedule(model, timetable, order, next, Optional.of(occurrence), Optional.empty()));
    }

    private Transaction.Builder replace(Transaction.Builder transaction, TrainingSchedule successor) {
        if (!standsIn(transaction.snapshot())) {
            throw new FencedException("The schedule of model '%s' has moved on".formatted(model));
        }
        return transaction.requireUnchanged(key(model)).put(key(model), successor);
    }

    static String key(String model) {
        return PREFIX + model.toLowerCase(Locale.ROOT);
    }
}
