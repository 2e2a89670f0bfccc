package dev.weft.training.job.records;

import static com.google.common.base.Preconditions.checkState;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.store.Lease;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ModelException.Reason;
import dev.weft.training.model.Models;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionEdit;
import dev.weft.training.version.Versions;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ToIntFunction;

/** How jobs begin, commit versions and end. */
public final class Jobs {
    public static final int MACHINES_PER_BLOCK_MIN = 2;

    public static final String PREFIX = "job/";

    private static final int ACTIVE_JOBS_MAX = 64;
    private static final int ACTIVE_JOBS_EACH_MAX = 16;
    private static final int ENDED_JOBS_KEPT = 200;

    private Jobs() {}

    /** All recorded jobs that users have ordered, oldest first. */
    public static List<Job> all(Snapshot snapshot) {
        return withTrials(snapshot).stream()
                .filter(job -> job.trial().isEmpty())
                .toList();
    }

    /** Those, and the jobs that searches have started for their trials. */
    public static List<Job> withTrials(Snapshot snapshot) {
        return snapshot.scan(PREFIX, Job.class);
    }

    public static Optional<Job> find(Snapshot snapshot, long id) {
        return snapshot.get(key(id), Job.class);
    }

    public static Optional<Job> activeOn(Snapshot snapshot, Model model) {
        return all(snapshot).stream()
                .filter(job -> job.isActive() && job.terms().model().equals(model.name()))
                .findFirst();
    }

    /** The job that a request would become now. Its id is unique because no two commits share a revision. */
    public static Job draft(Snapshot snapshot, Model model, TrainRequest trainRequest, FrozenQuery source) {
        long start = Versions.latestNumber(snapshot, model);
        OptionalLong target = switch (trainRequest.extent()) {
            case TrainRequest.Iterations(long count) -> OptionalLong.of(Math.max(0, start) + count);
            case TrainRequest.ToVersion(long version) -> OptionalLong.of(version);
            case TrainRequest.For _ -> OptionalLong.empty();
            case TrainRequest.Epochs _ -> throw new IllegalArgumentException("The source's rows have not been counted");
        };
        Optional<Instant> deadline = trainRequest.extent() instanceof TrainRequest.For(var time)
                ? Optional.of(trainRequest.receivedAt().plus(time))
                : Optional.empty();
        Job.Terms terms = new Job.Terms(
                model.name(),
                model.id(),
                model.options().batchSize(),
                start,
                target,
                deadline,
                trainRequest.commitEvery(),
                trainRequest.nodes(),
                trainRequest.unpublished(),
                trainRequest.user(),
                trainRequest.account(),
                trainRequest.queryId(),
                trainRequest.receivedAt());
        return new Job(
                nextId(snapshot),
                terms,
                0,
                false,
                Optional.of(TrainingRecipe.goingOnFrom(Versions.latest(snapshot, model), model, source)),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    /**
     * Records a job drafted from the same snapshot. It rewrites the model's record, so that whoever has seen the model
     * idle, and requires it unchanged, conflicts with it.
     */
    public static Transaction.Builder submit(Snapshot snapshot, Job job) {
        Model model = job.recipe().orElseThrow().model();
        if (!Models.get(snapshot, model.name()).equals(model)) {
            throw new ModelException(Reason.BUSY, "Model '%s' was changed just now; try again".formatted(model.name()));
        }
        Transaction.Builder transaction = requireIdle(Transaction.on(snapshot), model);
        requireRoom(snapshot, job.terms().user());
        return put(Models.put(transaction, model).requireAbsent(key(job.id())), job);
    }

    /** Refuses a job if too many run, unless its user has none. Each job costs every node some threads and memory. */
    private static void requireRoom(Snapshot snapshot, String user) {
        List<Job> active = all(snapshot).stream().filter(Job::isActive).toList();
        ToIntFunction<Job> jobsIn = job -> job.search()
                .map(search -> Math.min(search.trials().size(), Search.PLACES))
                .orElse(1);
        int running = active.stream().mapToInt(jobsIn).sum();
        int own = active.stream()
                .filter(job -> job.terms().user().equals(user))
                .mapToInt(jobsIn)
                .sum();
        if (own >= ACTIVE_JOBS_EACH_MAX || running >= (own == 0 ? ACTIVE_JOBS_MAX : ACTIVE_JOBS_MAX / 2)) {
            throw new ModelException(
                    Reason.BUSY,
                    "Too many jobs are running (%d, of which %d are yours); nothing was changed, and the statement can be retried"
                            .formatted(running, own));
        }
    }

    /** @throws ModelException if the model is being trained */
    public static Transaction.Builder requireIdle(Transaction.Builder transaction, Model model) {
        if (activeOn(transaction.snapshot(), model).isPresent()) {
            throw new ModelException(
                    Reason.BUSY,
                    "Model '%1$s' is being trained; wait for that to end, or STOP TRAINING %1$s"
                            .formatted(model.name()));
        }
        return transaction.requireUnchanged(Models.key(model.name()));
    }

    public static Transaction askToStop(Snapshot snapshot, long id) {
        Transaction.Builder transaction = Transaction.on(snapshot).requireUnchanged(key(id));
        find(snapshot, id)
                .filter(job -> job.isActive() && !job.stopping())
                .ifPresent(job -> put(transaction, job.askedToStop()));
        return transaction.build();
    }

    /**
     * Opens the next attempt. Once this commits, no earlier attempt can commit, and the model's versions are still
     * those of the snapshot.
     */
    public static Transaction openNextAttempt(Snapshot snapshot, Job job) {
        Transaction.Builder transaction = Transaction.on(snapshot).requireUnchanged(key(job.id()));
        Versions.requireUnchanged(transaction, job.recipe().orElseThrow().model());
        return put(transaction, job.inNextAttempt(snapshot)).build();
    }

    /**
     * Writes the one record that makes a version count. The caller must have heard from a majority of this snapshot's
     * members since the version's files were synced.
     *
     * @param counts of the job's source, if it has been scanned. Any scan finds the same, so the first are kept
     */
    public static Transaction commit(
            Snapshot snapshot, RunId run, long parent, Version version, Lease lease, Optional<RowCounts> counts) {
        Job job = current(snapshot, run);
        TrainingRecipe recipe = job.recipe().orElseThrow();
        long latest = Versions.latestNumber(snapshot, recipe.model());
        if (latest != parent || version.number() <= parent) {
            throw new FencedException("Version %d does not follow version %d".formatted(version.number(), latest));
        }
        Transaction.Builder transaction = guarded(snapshot, run, version, lease);
        counts.filter(_ -> job.counts().isEmpty() && version.number() > 0)
                .ifPresent(found -> put(transaction, job.counted(found)));
        Version checkpoint = Judgement.ofCheckpoint(
                job,
                Versions.latest(snapshot, recipe.model()),
                version,
                job.counts().or(() -> counts).filter(_ -> version.number() > 0));
        return new VersionEdit(transaction, recipe.model())
                .append(recipe, checkpoint)
                .apply()
                .build();
    }

    /** Records what later checks have found of some versions. */
    public static Transaction amend(Snapshot snapshot, Job job, List<Version> checked) {
        var edit = new VersionEdit(
                Transaction.on(snapshot).requireUnchanged(key(job.id())),
                job.recipe().orElseThrow().model());
        checked.forEach(edit::replace);
        return edit.apply().build();
    }

    /** Gives a version that lost its files new ones, which must hold the same bits. */
    public static Transaction replaceLost(Snapshot snapshot, RunId run, Version recomputed, Lease lease) {
        Model model = current(snapshot, run).recipe().orElseThrow().model();
        Version original = Versions.find(snapshot, model, recomputed.number())
                .orElseThrow(() -> new FencedException("Version %d is no longer kept".formatted(recomputed.number())));
        if (!original.fingerprint().equals(recomputed.fingerprint())) {
            throw new ModelException(
                    Reason.LOST,
                    "Version %d of model '%s' is lost, and computing it again gave other weights"
                            .formatted(original.number(), model.name()));
        }
        Transaction.Builder transaction = guarded(snapshot, run, recomputed, lease);
        Versions.put(transaction, model, original.withFiles(recomputed.manifest(), recomputed.minCopies()));
        return transaction.build();
    }

    private static Transaction.Builder guarded(Snapshot snapshot, RunId run, Version version, Lease lease) {
        checkState(version.minCopies() >= MACHINES_PER_BLOCK_MIN, "a file of the version has only one copy");
        return lease.guard(Transaction.on(snapshot))
                .requireUnchanged(key(run.job()))
                .requireUnchangedUnder(Member.PREFIX);
    }

    /** Ends a job that has failed, or whose model has no holdout to judge its result by. */
    public static Transaction end(Snapshot snapshot, RunId run, Optional<String> error, Instant now) {
        return end(Transaction.on(snapshot), run, error, HoldoutVerdict.NONE, now);
    }

    /**
     * One record ends the job, restores its best version and moves the tag {@code published}, so that no fault can come
     * between them.
     *
     * @param transaction guards the files that the verdict names, and the majority that a restored version needs
     */
    public static Transaction end(
            Transaction.Builder transaction, RunId run, Optional<String> error, HoldoutVerdict verdict, Instant now) {
        return end(transaction, current(transaction.snapshot(), run), error, verdict, Optional.empty(), now);
    }

    /** @param undoing follows a result that is objected to, and restores the version that was the latest before it */
    static Transaction end(
            Transaction.Builder transaction,
            Job job,
            Optional<String> error,
            HoldoutVerdict verdict,
            Optional<Version> undoing,
            Instant now) {
        Snapshot snapshot = transaction.snapshot();
        TrainingRecipe recipe = job.recipe().orElseThrow();
        VersionEdit edit = new VersionEdit(transaction.requireUnchanged(key(job.id())), recipe.model());
        Optional<Version> latest = Versions.latest(snapshot, recipe.model());
        Judgement judgement = Judgement.of(snapshot, job, error, verdict);
        Optional<Version> result = judgement.result();
        result.ifPresent(version -> {
            long parent = Versions.latestNumber(snapshot, recipe.model());
            if (version.number() > parent) {
                edit.append(recipe.following(parent), version.asOf(now));
            } else {
                edit.replace(version);
            }
        });
        Optional<String> objection = judgement.objection();
        if (undoing.isPresent()) {
            TrainingRecipe before = Versions.recipeOf(snapshot, recipe.model(), latest.orElseThrow());
            edit.append(
                    before.following(result.orElseThrow().number()),
                    undoing.get().asOf(now));
            objection = objection.map(reason -> "%s. The model keeps its options, and its weights as version %d"
                    .formatted(reason, undoing.get().number()));
        } else if (job.terms().unpublished()) {
            objection = objection.or(() -> Optional.of("The job was started with publish = false"));
        } else if (objection.isEmpty()) {
            edit.offer(result.orElseThrow().number());
        } else if (job.isMeantToPublish() && !judgement.repeatsItsStart()) {
            result.ifPresent(version -> edit.withhold(version.number()));
        }
        put(
                edit.apply(),
                job.ended(new Job.Ending(now, result.or(() -> latest), error, objection.isEmpty(), objection)));

        JobDrawings.delete(transaction, job.id());
        job.search().ifPresent(_ -> Searches.clear(transaction, job));
        List<Job> ended =
                all(snapshot).stream().filter(other -> !other.isActive()).toList();
        ended.stream()
                .sorted(Comparator.comparingLong(
                        other -> snapshot.get(key(other.id())).orElseThrow().revision()))
                .limit(Math.max(0, ended.size() + 1 - ENDED_JOBS_KEPT))
                .forEach(old -> transaction.delete(key(old.id())));
        return transaction.build();
    }

    /** The id of the job that made a version, unless there was none, or this cluster has given that id to another. */
    public static Optional<Long> idOfMaker(Snapshot snapshot, Model model, Version version) {
        return Optional.of(version.job())
                .filter(id -> id != Version.NO_JOB
                        && find(snapshot, id)
                                .filter(job -> !job.mayHaveMade(model, version))
                                .isEmpty());
    }

    static long nextId(Snapshot snapshot) {
        return snapshot.revision() + 1;
    }

    /** @throws FencedException unless this is the attempt of the job that may still act */
    public static Job current(Snapshot snapshot, RunId run) {
        return find(snapshot, run.job())
                .filter(job -> job.isActive() && job.attempt() == run.attempt())
                .orElseThrow(
                        () -> new FencedException("Attempt %d of job %d is over".formatted(run.attempt(), run.job())));
    }

    static Transaction.Builder put(Transaction.Builder transaction, Job job) {
        return transaction.put(key(job.id()), job, job.roots());
    }

    static String key(long id) {
        return PREFIX + "%019d".formatted(id);
    }
}
