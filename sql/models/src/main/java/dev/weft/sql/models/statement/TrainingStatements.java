package dev.weft.sql.models.statement;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.sql.models.syntax.ModelStatement;
import dev.weft.sql.models.tables.SourceCounts;
import dev.weft.sql.spi.statement.Command.Context;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.training.job.TrainingService;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.job.records.Trial;
import dev.weft.training.job.search.SearchSpace;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ModelRef;
import dev.weft.training.model.Models;
import dev.weft.training.model.OptionValues;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** {@code TRAIN MODEL} and {@code STOP TRAINING}. */
final class TrainingStatements {
    static final List<ColumnMetadata> RESULT = SourceCounts.after(List.of(
            new ColumnMetadata("model", VARCHAR),
            new ColumnMetadata("version", BIGINT),
            new ColumnMetadata("iterations", BIGINT),
            new ColumnMetadata("loss", DOUBLE),
            new ColumnMetadata("seconds", DOUBLE),
            new ColumnMetadata("samples_per_second", DOUBLE),
            new ColumnMetadata("fingerprint", VARCHAR),
            new ColumnMetadata("job_id", BIGINT),
            new ColumnMetadata("smoothed_loss", DOUBLE),
            new ColumnMetadata("holdout_loss", DOUBLE),
            new ColumnMetadata("published", BOOLEAN),
            new ColumnMetadata("not_published_because", VARCHAR),
            new ColumnMetadata("stopped_early", BOOLEAN),
            new ColumnMetadata("restored_from", BIGINT)));

    static final List<String> OPTIONS = List.of("commit_every", "nodes", "publish", "wait", "trials");
    private static final int NODES_MAX = 10_000;

    private final TrainingService trainingService;
    private final PlanningLimits limits;
    private final ModelGuard guard;

    TrainingStatements(TrainingService trainingService, PlanningLimits limits, ModelGuard guard) {
        this.guard = guard;
        this.limits = limits;
        this.trainingService = trainingService;
    }

    List<List<Object>> train(ModelStatement.Train train, Context context) throws InterruptedException {
        boolean wait = new OptionValues(train.options(), OPTIONS).flag("wait").orElse(true);
        boolean seesInputs = guard.seesInputsOf(train.model(), context.scope());
        TrainingService.Receipt receipt = train.search().isPresent()
                ? search(train, context)
                : submit(ModelGuard.checked(train.model(), context), orderOf(train, context, trainingService.now()));
        return List.of(
                switch (receipt) {
                    case TrainingService.AlreadyThere(var latest) -> nothingDone(train.model(), Optional.of(latest));
                    case TrainingService.Accepted(var job) ->
                        wait ? outcomeOf(awaitSuccess(job), seesInputs) : underWay(job);
                });
    }

    TrainingService.Receipt submit(ModelRef model, TrainRequest trainRequest) {
        return withSource(() -> limits.plan(trainRequest.user(), () -> trainingService.submit(model, trainRequest)));
    }

    private TrainingService.Receipt search(ModelStatement.Train train, Context context) {
        boolean hasBudget = switch (train.extent()) {
            case TrainRequest.Iterations(long count) -> count > 0;
            case TrainRequest.Epochs(var count) -> count.signum() > 0;
            case TrainRequest.For _ -> true;
            case TrainRequest.ToVersion _ -> false;
        };
        if (!hasBudget) {
            throw ModelException.invalid(
                    "A search needs a budget above 0: FOR n ITERATIONS, FOR n EPOCHS or FOR INTERVAL");
        }
        Model model = Models.get(context.scope().snapshot(), train.model());
        List<Trial> trials = SearchSpace.trials(
                model,
                train.search().orElseThrow(),
                new OptionValues(train.options(), OPTIONS).count("trials", SearchSpace.TRIALS_MAX),
                train.extent() instanceof TrainRequest.For);
        TrainRequest request = requestOf(train, context, trainingService.now());
        return withSource(() -> limits.plan(request.user(), () -> trainingService.search(model, request, trials)));
    }

    /** Runs work that analyses a model's query. */
    static <T> T withSource(Supplier<T> work) {
        try {
            return work.get();
        } catch (PlanningLimits.Exceeded e) {
            throw e;
        } catch (TrinoException e) {
            // The error's position, if it has one, is not in the statement that the user is looking at.
            throw new TrinoException(
                    e::getErrorCode, Optional.empty(), "Cannot run the model's query: " + e.getRawMessage(), e);
        }
    }

    /** Stopping a model that is not being trained does nothing, since its job may have ended a moment ago. */
    List<List<Object>> stop(ModelStatement.StopTraining stop, Context context) throws InterruptedException {
        Model model = Models.get(context.scope().snapshot(), stop.model());
        boolean seesInputs = guard.seesInputsOf(stop.model(), context.scope());
        Optional<Job> job = trainingService.stop(ModelRef.to(model));
        if (job.isPresent()) {
            return List.of(outcomeOf(awaitSuccess(job.get()), seesInputs));
        }
        return List.of(nothingDone(model.name(), Versions.latest(context.scope().snapshot(), model)));
    }

    /** What a statement asks for that is no search. */
    static TrainRequest orderOf(ModelStatement.Train train, Context context, Instant catalogTime) {
        if (train.search().isPresent()) {
            throw ModelException.invalid("A search can be neither explained nor scheduled");
        }
        if (train.options().containsKey("trials")) {
            throw ModelException.invalid(
                    "Option 'trials' needs a search, as in TRAIN MODEL %s FOR 2 EPOCHS SEARCH WITH (trials = 12)",
                    train.model());
        }
        return requestOf(train, context, catalogTime);
    }

    private static TrainRequest requestOf(ModelStatement.Train train, Context context, Instant catalogTime) {
        OptionValues options = new OptionValues(train.options(), OPTIONS);
        return new TrainRequest(
                train.extent(),
                options.count("commit_every", Integer.MAX_VALUE).orElse(0),
                options.count("nodes", NODES_MAX).orElse(0),
                !options.flag("publish").orElse(true),
                context.session().getUser(),
                Accounts.idOf(context.scope().snapshot(), context.session().getUser()),
                context.session().getQueryId(),
                catalogTime.minus(Duration.between(context.session().getStart(), Instant.now())));
    }

    Job awaitSuccess(Job started) throws InterruptedException {
        Job job = trainingService.awaitEnd(started);
        Job.Ending ending = job.ending().orElseThrow();
        if (ending.error().isPresent()) {
            String left = ending.version()
                    .map(version -> "stays at version " + version.number())
                    .orElse("has no version");
            throw new TrinoException(
                    GENERIC_USER_ERROR,
                    "%s. Model '%s' %s"
                            .formatted(ending.error().get(), job.terms().model(), left));
        }
        return job;
    }

    private static List<Object> outcomeOf(Job job, boolean seesInputs) {
        Job.Ending ending = job.ending().orElseThrow();
        long iterations = job.iterations();
        double seconds = Math.max(
                        1,
                        Duration.between(job.terms().startedAt(), ending.at()).toMillis())
                / 1e3;
        double rate = iterations * job.terms().batchSize() / seconds;
        return row(job.terms().model(), ending.version(), iterations, seconds, rate, Optional.of(job), seesInputs);
    }

    private static List<Object> underWay(Job job) {
        return row(job.terms().model(), Optional.empty(), null, null, null, Optional.of(job), false);
    }

    private static List<Object> nothingDone(String model, Optional<Version> latest) {
        return row(model, latest, 0L, 0.0, null, Optional.empty(), false);
    }

    private static List<Object> row(
            String model,
            Optional<Version> version,
            Long iterations,
            Double seconds,
            Double rate,
            Optional<Job> job,
            boolean seesInputs) {
        Optional<Job.Ending> ending = job.flatMap(Job::ending);
        List<Object> row = Arrays.asList(
                model,
                version.map(Version::number).orElse(null),
                iterations,
                version.flatMap(Version::loss).map(Float::doubleValue).orElse(null),
                seconds,
                rate,
                version.map(Version::fingerprint).orElse(null),
                job.map(Job::id).orElse(null),
                version.flatMap(Version::smoothedLoss).orElse(null),
                version.flatMap(Version::heldOutLoss).orElse(null),
                ending.map(Job.Ending::published).orElse(null),
                ending.flatMap(Job.Ending::unpublishedBecause).orElse(null),
                version.map(Version::stoppedEarly).orElse(null),
                version.flatMap(last -> last.madeFrom(model, Version.Origin.Kind.COPIED))
                        .orElse(null));
        return SourceCounts.after(row, job, _ -> seesInputs);
    }
}
