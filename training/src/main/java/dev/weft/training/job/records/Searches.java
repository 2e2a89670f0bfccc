package dev.weft.training.job.records;

import com.google.common.collect.Comparators;
import com.google.common.math.LongMath;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.language.ProgramException;
import dev.weft.store.FileRef;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.job.records.Trial.State;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.Models;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How a search changes in the catalog. It is a job that computes nothing itself. In each round, each of its trials has an ordinary job, on a
 * model that has versions but no record, so that no statement can name it. Every change rewrites the search's record and requires it
 * unchanged, so it does no harm if two gateways drive a search for a moment.
 */
public final class Searches {
    /** What the ids of trials' models begin with. */
    private static final String TRIALS = "trial";

    /** Where all trials' versions are. They end with their search, and are in no backup. */
    public static final List<String> TRIAL_PREFIXES = Versions.prefixesUnder(TRIALS);

    /** The reserve is called on while at least this part of the time is left. */
    private static final int SPARE_PART = 5;

    private Searches() {}

    /** The model as it would be if it had been created with a trial's options. */
    public static Model withOptionsOf(Model model, Encoding encoding, Trial trial) {
        return model.withDefinition(model.definition().reshaped(trial.options()).startingAfresh(encoding))
                .withPrecisionForItsWidth();
    }

    /** The searched model, under the id by which a trial's versions are kept. */
    private static Model keeperOf(Job job, Trial trial) {
        Model model = job.recipe().orElseThrow().model();
        return new Model(
                model.name(), idOf(job) + "/" + trial.number(), model.createdAt(), model.definition(), model.inputs());
    }

    private static String idOf(Job job) {
        return TRIALS + "/" + job.id();
    }

    /** How many rows the last trial is to have read, unless the budget is a time. */
    public static OptionalLong rowsOf(Job job) {
        return job.terms().target().stream()
                .map(target -> Math.min(
                        Long.MAX_VALUE / 8,
                        LongMath.saturatedMultiply(
                                job.iterationsUpTo(target), job.terms().batchSize())))
                .findFirst();
    }

    /** The jobs of a search's trials, also those that have ended and are still to be noted. */
    public static List<Job> jobsOf(Snapshot snapshot, Job job) {
        return Jobs.withTrials(snapshot).stream()
                .filter(other -> other.trial()
                        .filter(trial -> trial.search() == job.id())
                        .isPresent())
                .toList();
    }

    /** How many rows no trial will read again. A reserve that is called on later samples those once more. */
    public static long rowsOfSlowest(Snapshot snapshot, Job job) {
        Search search = job.search().orElseThrow();
        return Stream.concat(search.thatAre(State.RUNNING).stream(), search.thatAre(State.WAITING).stream())
                .mapToLong(trial ->
                        Math.max(0, Versions.latestNumber(snapshot, keeperOf(job, trial))) * batchSizeOf(job, trial))
                .min()
                .orElse(0);
    }

    public static long batchSizeOf(Job job, Trial trial) {
        return trial.options().get("batch_size") instanceof Long size
                ? size
                : job.terms().batchSize();
    }

    /** The versions that a trial has now. */
    public static List<Version> versionsOf(Snapshot snapshot, Job job, Trial trial) {
        return job.isActive() ? Versions.all(snapshot, keeperOf(job, trial)) : List.of();
    }

    public static Transaction.Builder noteHeldOut(Snapshot snapshot, Job job, FileRef rows) {
        return rewrite(Transaction.on(snapshot), job, job.search().orElseThrow().scoringOn(rows));
    }

    /**
     * The next change to a search whose held-out rows are drawn. There is none while it waits for its trials' jobs, or once no more are to run.
     *
     * @param prepare gives a trial's model its rules for checks, or throws a {@link ModelException} if the cluster cannot train it
     */
    public static Optional<Transaction> next(
            Snapshot snapshot, Job job, Supplier<Encoding> encoding, Instant now, UnaryOperator<Model> prepare) {
        Search search = job.search().orElseThrow();
        List<Job> jobs = jobsOf(snapshot, job);
        Optional<Job> replay =
                jobs.stream().filter(other -> !other.trainsTrial()).findFirst();
        if (replay.isPresent() && !replay.get().isActive()) {
            return Optional.of(noteReplayed(snapshot, job, replay.get(), now));
        }
        if (!jobs.stream().allMatch(Job::isActive)) {
            return Optional.of(noteEnded(snapshot, job, jobs));
        }
        if (job.stopping()) {
            return jobs.stream()
                    .filter(other -> !other.stopping())
                    .findFirst()
                    .map(other -> Jobs.askToStop(snapshot, other.id()));
        }
        if (replay.isPresent()) {
            return Optional.empty();
        }
        Optional<Duration> left = job.terms().deadline().map(deadline -> Duration.between(now, deadline));
        boolean late = left.filter(time -> !time.isPositive()).isPresent();
        Set<Integer> busy =
                jobs.stream().map(other -> other.trial().orElseThrow().number()).collect(Collectors.toSet());
        // Like any job, a search that is late from its start still trains a little.
        Optional<Trial> due = search.thatAre(State.RUNNING).stream()
                .filter(trial -> !busy.contains(trial.number()) && jobs.size() < Search.PLACES)
                .filter(trial -> !late || (trial.iterations() == 0 && trial.number() <= Search.PLACES))
                .findFirst();
        if (due.isPresent() || !jobs.isEmpty()) {
            return due.map(trial -> start(snapshot, job, encoding.get(), trial, now, prepare));
        }
        if (!search.thatAre(State.WAITING).isEmpty() && (!late || search.entrants() == 0)) {
            return Optional.of(rewrite(Transaction.on(snapshot), job, search.inNextRound(left))
                    .build());
        }
        Duration spent = Duration.between(job.terms().startedAt(), now);
        return left.filter(time -> time.multipliedBy(SPARE_PART - 1).compareTo(spent) > 0
                        && search.leader().isPresent()
                        && !search.thatAre(State.RESERVE).isEmpty())
                .map(_ -> rewrite(Transaction.on(snapshot), job, search.reinforced())
                        .build());
    }

    private static Transaction start(
            Snapshot snapshot, Job job, Encoding encoding, Trial trial, Instant now, UnaryOperator<Model> prepare) {
        Search search = job.search().orElseThrow();
        Model model;
        try {
            model = prepare.apply(withOptionsOf(keeperOf(job, trial), encoding, trial));
        } catch (ModelException | ProgramException e) {
            return rewrite(Transaction.on(snapshot), job, search.with(trial.failed(String.valueOf(e.getMessage()))))
                    .build();
        }
        int batchSize = model.options().batchSize();
        OptionalLong target = trial.repeatsUpTo()
                .map(OptionalLong::of)
                .orElseGet(() -> rowsOf(job).stream()
                        .map(rows -> Math.ceilDiv(search.rowsOfRound(rows), batchSize))
                        .findFirst());
        Optional<Instant> deadline = job.terms()
                .deadline()
                .map(end -> trial.repeatsUpTo().isPresent()
                        ? end
                        : Comparators.min(now.plus(search.turn().orElseThrow()), end))
                .map(end -> Comparators.max(now, end));
        var place = new Job.TrialOf(
                job.id(), trial.number(), freePlace(snapshot, job), Math.min(search.entrants(), Search.PLACES));
        return withJob(snapshot, job, model, target, deadline, place, now);
    }

    private static Transaction withJob(
            Snapshot snapshot,
            Job job,
            Model model,
            OptionalLong target,
            Optional<Instant> deadline,
            Job.TrialOf place,
            Instant now) {
        Job.Terms whole = job.terms();
        long start = Versions.latestNumber(snapshot, model);
        var terms = new Job.Terms(
                whole.model(),
                whole.modelId(),
                model.options().batchSize(),
                start,
                target,
                deadline,
                whole.commitEvery(),
                whole.nodes(),
                true,
                whole.user(),
                whole.account(),
                whole.queryId(),
                now);
        var started = new Job(
                Jobs.nextId(snapshot),
                terms,
                0,
                false,
                Optional.of(job.recipe().orElseThrow().following(start).withModel(model)),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.of(place));
        Transaction.Builder change =
                rewrite(Transaction.on(snapshot), job, job.search().orElseThrow());
        return Jobs.put(change.requireAbsent(Jobs.key(started.id())), started).build();
    }

    private static int freePlace(Snapshot snapshot, Job job) {
        BitSet taken = new BitSet();
        jobsOf(snapshot, job)
                .forEach(other -> taken.set(other.trial().orElseThrow().place()));
        return taken.nextClearBit(0);
    }

    private static Transaction noteEnded(Snapshot snapshot, Job job, List<Job> jobs) {
        Transaction.Builder change = Transaction.on(snapshot);
        Search search = job.search().orElseThrow();
        for (Job ended : jobs.stream().filter(other -> !other.isActive()).toList()) {
            Job.Ending ending = ended.ending().orElseThrow();
            Trial trial = search.trials().get(ended.trial().orElseThrow().number() - 1);
            boolean done = search.entrants() == 1
                    || trial.repeatsUpTo().isPresent()
                    || ending.version().filter(Version::stoppedEarly).isPresent();
            trial = trial.measuredBy(versionsOf(snapshot, job, trial));
            search = search.with(
                    ending.error().map(trial::failed).orElse(trial.in(done ? State.FINISHED : State.WAITING)));
            change.delete(Jobs.key(ended.id()));
        }
        Job counted = jobs.stream()
                .flatMap(other -> other.counts().stream())
                .findFirst()
                .map(job::counted)
                .orElse(job);
        return rewrite(change, counted, search).build();
    }

    /** The model's own latest version, if it is trained. The best trial must beat it. */
    public static Optional<Version> rivalOf(Snapshot snapshot, Job job) {
        Model model = job.recipe().orElseThrow().model();
        return Versions.latest(snapshot, model)
                .map(_ -> Versions.get(snapshot, model, VersionSelector.LATEST))
                .filter(version -> !version.isUntrained());
    }

    /** Starts a job of no iterations on the model itself, which computes its lost version again. No trial may be running. */
    public static Transaction replayRival(Snapshot snapshot, Job job, Instant now) {
        Job.Terms whole = job.terms();
        return withJob(
                snapshot,
                job,
                job.recipe().orElseThrow().model(),
                OptionalLong.of(whole.startVersion()),
                whole.deadline(),
                new Job.TrialOf(job.id(), Job.TrialOf.RIVAL, 0, 1),
                now);
    }

    private static Transaction noteReplayed(Snapshot snapshot, Job job, Job replay, Instant now) {
        Optional<String> error = replay.ending().orElseThrow().error();
        return error.isPresent()
                ? Jobs.end(Transaction.on(snapshot), job, error, HoldoutVerdict.NONE, Optional.empty(), now)
                : rewrite(Transaction.on(snapshot), job, job.search().orElseThrow())
                        .delete(Jobs.key(replay.id()))
                        .build();
    }

    /** Has the leader compute its best version again, whose files are lost. */
    public static Transaction repeatLeader(Snapshot snapshot, Job job) {
        Search search = job.search().orElseThrow();
        Trial leader = search.leader().orElseThrow();
        Transaction.Builder change = Transaction.on(snapshot);
        Versions.deleteAll(change, keeperOf(job, leader));
        return rewrite(change, job, search.with(leader.repeating())).build();
    }

    /** The search as it is to end: its leader is the best trial, and its recipe has that trial's options. */
    public static Job decided(Job job, Encoding encoding) {
        Search search = job.search().orElseThrow();
        Trial best = search.leader().orElseThrow();
        TrainingRecipe recipe = job.recipe().orElseThrow();
        return job.searching(
                search.with(best.in(State.BEST)), recipe.withModel(withOptionsOf(recipe.model(), encoding, best)));
    }

    /** Whether anything speaks against the best trial, other than a wish not to publish. */
    public static boolean isObjectedTo(Snapshot snapshot, Job decided, HoldoutVerdict verdict) {
        return Judgement.of(snapshot, decided, Optional.empty(), verdict)
                .objection()
                .isPresent();
    }

    /**
     * Ends a search with one record, which commits the best trial as the model's next version and gives the model its options.
     * The caller must have heard from a majority of this snapshot's members since the new versions' manifests were synced.
     *
     * @param undoing present if the model is to keep its options, and go on from this copy of the version that it had
     */
    public static Transaction end(
            Transaction.Builder change, Job decided, HoldoutVerdict verdict, Optional<Version> undoing, Instant now) {
        if (undoing.isEmpty()) {
            Models.put(change, decided.recipe().orElseThrow().model());
        }
        return Jobs.end(change.requireUnchangedUnder(Member.PREFIX), decided, Optional.empty(), verdict, undoing, now);
    }

    /** Deletes all that a search's trials have, as it ends. Without their records, their jobs can commit nothing more. */
    static void clear(Transaction.Builder change, Job job) {
        jobsOf(change.snapshot(), job)
                .forEach(other -> JobDrawings.delete(change, other.id()).delete(Jobs.key(other.id())));
        Versions.prefixesUnder(idOf(job)).forEach(change::deleteUnder);
    }

    private static Transaction.Builder rewrite(Transaction.Builder change, Job job, Search after) {
        Search before = job.search().orElseThrow();
        for (Trial trial : before.trials()) {
            if (before.needs(trial) && !after.needs(after.trials().get(trial.number() - 1))) {
                Versions.prefixesUnder(idOf(job) + "/" + trial.number()).forEach(change::deleteUnder);
            }
        }
        return Jobs.put(
                change.requireUnchanged(Jobs.key(job.id())),
                job.searching(after, job.recipe().orElseThrow()));
    }
}
