package dev.weft.sql.models.statement;

import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.base.Stopwatch;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.planner.explain.Explanation;
import dev.weft.planner.layout.Machine;
import dev.weft.sql.models.syntax.ModelPrinter;
import dev.weft.sql.models.syntax.ModelStatement;
import dev.weft.sql.spi.statement.Command.Context;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.training.input.SamplingForecast;
import dev.weft.training.input.SamplingTally;
import dev.weft.training.input.SourceWay;
import dev.weft.training.job.TrainingService;
import dev.weft.training.job.layout.ClusterPlanner;
import dev.weft.training.job.layout.IterationSplit;
import dev.weft.training.job.layout.NodeProfile;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelRef;
import dev.weft.training.model.Models;
import dev.weft.training.model.OptionValues;
import dev.weft.training.version.Versions;
import io.trino.spi.connector.ColumnMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;

/** {@code EXPLAIN TRAIN}, which changes nothing, and {@code EXPLAIN ANALYZE TRAIN}, which trains. */
final class Explanations {
    static final List<ColumnMetadata> PLAN = List.of(new ColumnMetadata("query plan", VARCHAR));

    /** How many iterations to plan for a run that is given a time instead. */
    private static final long ITERATIONS_OF_A_TIMED_RUN = 1_000;

    private final TrainingService trainingService;
    private final TrainingStatements statements;
    private final PlanningLimits limits;
    private final ModelGuard guard;

    Explanations(
            TrainingService trainingService, TrainingStatements statements, PlanningLimits limits, ModelGuard guard) {
        this.guard = guard;
        this.trainingService = trainingService;
        this.statements = statements;
        this.limits = limits;
    }

    List<List<Object>> explain(ModelStatement.Explain explain, Context context) throws InterruptedException {
        Snapshot snapshot = context.scope().snapshot();
        Model model = Models.get(snapshot, explain.train().model());
        if (explain.logical()) {
            return List.of(List.of(logical(model, explain.train(), context)));
        }
        TrainRequest trainRequest = TrainingStatements.orderOf(explain.train(), context, trainingService.now());
        boolean seesSource = guard.seesTablesOf(model, context.scope());
        Permissions.require(
                seesSource || !(trainRequest.extent() instanceof TrainRequest.Epochs),
                "explain a number of epochs without the right to read the tables of the model's source; give ITERATIONS instead");
        List<Machine> machines = trainingService.layouts().machines(explain.analyze() ? 0 : trainRequest.nodes());
        // Even the time that sampling takes would give the number of rows under a view away.
        LongFunction<SamplingForecast> sampling = seesSource
                ? TrainingStatements.withSource(() -> trainingService.forecastSampling(model, snapshot, machines))
                : _ -> SamplingForecast.NONE;
        long latest = Math.max(0, Versions.latestNumber(snapshot, model));
        long iterations = switch (trainRequest.extent()) {
            case TrainRequest.Iterations(long count) -> count;
            case TrainRequest.ToVersion(long version) -> Math.max(0, version - latest);
            case TrainRequest.Epochs epochs ->
                epochs.over(sampling.apply(0).sourceRows(), model.options().batchSize())
                        .count();
            case TrainRequest.For _ -> ITERATIONS_OF_A_TIMED_RUN;
        };
        Stopwatch planning = Stopwatch.createStarted();
        double flopsPerByte = trainingService.layouts().costs().flopsPerByte();
        Explanation explanation = limits.plan(
                trainRequest.user(),
                () -> Explanation.of(
                        model.program(),
                        latest + 1,
                        iterations,
                        ClusterPlanner.geometryOf(model, trainRequest.nodes()),
                        machines,
                        trainingService.layouts().costs()));
        long planningMillis = planning.elapsed().toMillis();
        RunForecast forecast = trainRequest.extent() instanceof TrainRequest.For(var time)
                ? RunForecast.ofTime(time, explanation, planningMillis / 1e3, sampling)
                : RunForecast.ofIterations(iterations, explanation, planningMillis / 1e3, sampling);
        SourceWay way = seesSource
                ? TrainingStatements.withSource(() -> trainingService.wayOfSampling(
                        model, snapshot, latest + 1, forecast.iterations(), machines.size()))
                : SourceWay.WHOLE;
        Optional<Long> job = explain.analyze() ? run(model, trainRequest) : Optional.empty();
        List<NodeProfile> profiles = job.map(trainingService::profiles).orElse(List.of());
        List<IterationSplit> splits = job.map(trainingService::iterationTimes)
                .filter(attempts -> !attempts.isEmpty())
                .map(attempts -> IterationSplit.of(attempts.getLast().times()))
                .orElse(List.of());
        Optional<SamplingTally> sampled = job.filter(_ -> seesSource).map(trainingService::sampled);
        if (explain.json()) {
            Map<String, Object> figures = explanation.figures(planningMillis);
            figures.put("flops_per_byte", flopsPerByte);
            figures.putAll(forecast.figures(seesSource));
            if (way.bytes() > 0) {
                figures.put("source_way", way.words());
                figures.put("source_bytes", (long) way.bytes());
            }
            if (explain.analyze()) {
                figures.put("measured_network_bytes_per_iteration", MeasuredRun.bytesPerIteration(profiles));
                figures.put("measured_spilled_bytes_per_iteration", MeasuredRun.spilledBytesPerIteration(profiles));
                figures.put(
                        "measured_recomputed_flops_per_iteration", MeasuredRun.recomputedFlopsPerIteration(profiles));
                figures.put("measured_input_wait_share", MeasuredRun.inputWaitShare(profiles));
                sampled.ifPresent(tally -> figures.put("measured_sampling", tally));
                figures.put("profiles", profiles);
                figures.put("iteration_splits", splits);
                figures.put("critical_path", NodeProfile.criticalPath(profiles));
            }
            return List.of(List.of(Json.write(figures)));
        }
        return List.of(List.of(explanation.text()
                + (way.bytes() > 0
                        ? "Source: %s; a scan reads about %s of values\n"
                                .formatted(way.words(), Explanation.size((long) way.bytes()))
                        : "")
                + forecast.text(seesSource)
                + sampled.map(MeasuredRun::text).orElse("")
                + MeasuredRun.text(profiles, explanation.shortage())
                + MeasuredRun.text(splits)));
    }

    /**
     * Prints the model for {@code EXPLAIN (TYPE LOGICAL)}. With {@code derived = false} its program is left as it is
     * stored, with any MINIMIZE clause.
     */
    private String logical(Model model, ModelStatement.Train train, Context context) {
        List<String> known = new ArrayList<>(TrainingStatements.OPTIONS);
        known.add("derived");
        String program =
                new OptionValues(train.options(), known).flag("derived").orElse(true)
                        ? limits.plan(context.session().getUser(), model::derivedProgram)
                        : model.definition().program();
        return ModelPrinter.createModel(model.name(), model.definition().writtenAs(program));
    }

    /** Returns the id of the job, unless there was nothing to do. */
    private Optional<Long> run(Model model, TrainRequest trainRequest) throws InterruptedException {
        return statements.submit(ModelRef.to(model), trainRequest) instanceof TrainingService.Accepted(var job)
                ? Optional.of(statements.awaitSuccess(job).id())
                : Optional.empty();
    }
}
