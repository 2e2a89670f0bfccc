package dev.weft.sql.model;

import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.base.Stopwatch;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.planner.explain.Explanation;
import dev.weft.sql.extension.statement.Command.Context;
import dev.weft.sql.model.syntax.Printer;
import dev.weft.sql.model.syntax.Statement;
import dev.weft.trainer.job.Training;
import dev.weft.trainer.job.ledger.Order;
import dev.weft.trainer.job.seating.Layouts;
import dev.weft.trainer.job.seating.NodeProfile;
import dev.weft.trainer.model.Model;
import dev.weft.trainer.model.ModelRef;
import dev.weft.trainer.model.Models;
import dev.weft.trainer.version.Versions;
import io.trino.spi.connector.ColumnMetadata;
import java.util.List;
import java.util.Map;

/** {@code EXPLAIN TRAIN}, which changes nothing, and {@code EXPLAIN ANALYZE TRAIN}, which trains. */
final class Explanations {
    static final List<ColumnMetadata> PLAN = List.of(new ColumnMetadata("query plan", VARCHAR));

    /** How many iterations to plan for a run that is given a time instead. */
    private static final long ITERATIONS_OF_A_TIMED_RUN = 1_000;

    private final Training training;
    private final TrainingStatements statements;
    private final PlanningLimits limits;

    Explanations(Training training, TrainingStatements statements, PlanningLimits limits) {
        this.training = training;
        this.statements = statements;
        this.limits = limits;
    }

    List<List<Object>> explain(Statement.Explain explain, Context context) throws InterruptedException {
        Snapshot snapshot = context.scope().snapshot();
        Model model = Models.get(snapshot, explain.train().model());
        Order order = TrainingStatements.orderOf(explain.train(), context);
        if (explain.logical()) {
            return List.of(
                    List.of(Printer.createModel(model.name(), model.definition().expanded())));
        }
        Stopwatch planning = Stopwatch.createStarted();
        double flopsPerByte = training.layouts().costs().flopsPerByte();
        Explanation explanation = limits.plan(
                order.user(), () -> plan(model, Math.max(0, Versions.latestNumber(snapshot, model)), order, explain));
        long planningMillis = planning.elapsed().toMillis();
        List<NodeProfile> profiles = explain.analyze() ? run(model, order) : List.of();
        if (explain.json()) {
            Map<String, Object> figures = explanation.figures(planningMillis);
            figures.put("flops_per_byte", flopsPerByte);
            if (explain.analyze()) {
                figures.put("measured_network_bytes_per_iteration", Measurements.bytesPerIteration(profiles));
                figures.put("measured_spilled_bytes_per_iteration", Measurements.spilledBytesPerIteration(profiles));
                figures.put(
                        "measured_recomputed_flops_per_iteration", Measurements.recomputedFlopsPerIteration(profiles));
                figures.put("profiles", profiles);
            }
            return List.of(List.of(Json.write(figures)));
        }
        return List.of(List.of(explanation.text() + Measurements.text(profiles, explanation.shortage())));
    }

    private Explanation plan(Model model, long latest, Order order, Statement.Explain explain) {
        long iterations = switch (order.extent()) {
            case Order.Iterations(long count) -> count;
            case Order.ToVersion(long version) -> Math.max(0, version - latest);
            case Order.For _ -> ITERATIONS_OF_A_TIMED_RUN;
        };
        Layouts layouts = training.layouts();
        return Explanation.of(
                model.program(),
                latest + 1,
                iterations,
                Layouts.geometryOf(model, order.nodes()),
                layouts.machines(explain.analyze() ? 0 : order.nodes()),
                layouts.costs());
    }

    private List<NodeProfile> run(Model model, Order order) throws InterruptedException {
        return statements.submit(ModelRef.to(model), order) instanceof Training.Accepted(var job)
                ? training.profiles(statements.awaitSuccess(job).id())
                : List.of();
    }
}
