package dev.weft.sql.models.statement;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.sql.models.input.UserErrors;
import dev.weft.sql.models.syntax.ModelParser;
import dev.weft.sql.models.syntax.ModelStatement;
import dev.weft.sql.models.tables.InputColumnRow;
import dev.weft.sql.models.tables.JobTables;
import dev.weft.sql.models.tables.ModelRow;
import dev.weft.sql.models.tables.ModelTables;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.query.RowExpressions;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.spi.statement.Command.Context;
import dev.weft.sql.spi.table.TableProvider;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.store.Store;
import dev.weft.training.input.Feeds;
import dev.weft.training.input.holdout.PredictionCheck;
import dev.weft.training.job.TrainingService;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.Validator;
import io.trino.spi.connector.ColumnMetadata;
import java.util.List;
import java.util.Optional;

/** Adds models to the engine. */
public final class ModelExtension implements Extension {
    private interface Body {
        List<List<Object>> run(Command.Context context) throws InterruptedException;
    }

    private record ModelCommand(
            List<ColumnMetadata> columns, Weight weight, boolean isUpdate, boolean onlyReads, Body body)
            implements Command {
        ModelCommand(List<ColumnMetadata> columns, Body body) {
            this(columns, Weight.BRIEF, false, false, body);
        }

        @Override
        public List<List<Object>> run(Context context) throws InterruptedException {
            try {
                return body.run(context);
            } catch (CatalogUnavailable e) {
                throw WeftError.ofCommand(e);
            } catch (RuntimeException e) {
                if (e instanceof ModelException refusal && refusal.reason() == ModelException.Reason.LOST) {
                    throw WeftError.FILE_LOST.withoutRestart(e.getMessage(), e);
                }
                throw UserErrors.forClient(e);
            }
        }
    }

    private final DefiningStatements defining;
    private final ChangingStatements changing;
    private final Sources sources;
    private final TrainingStatements trainingStatements;
    private final ScheduleStatements schedules;
    private final Explanations explanations;
    private final List<TableProvider> tables;
    private final ModelGuard guard;

    public ModelExtension(
            ClusterNode cluster,
            Store store,
            Feeds feeds,
            Validator validator,
            PredictionCheck predictions,
            TrainingService trainingService,
            Access access) {
        this.guard = new ModelGuard(access);
        PlanningLimits limits = new PlanningLimits();
        this.sources = new Sources(store, feeds);
        this.defining =
                new DefiningStatements(cluster, store, sources, predictions, trainingService.layouts(), access, limits);
        this.changing = new ChangingStatements(
                cluster, store, sources, validator, predictions, trainingService.layouts(), limits, access);
        this.trainingStatements = new TrainingStatements(trainingService, limits, guard);
        this.schedules = new ScheduleStatements(cluster.catalog(), access);
        this.explanations = new Explanations(trainingService, this.trainingStatements, limits, guard);
        this.tables = List.of(new ModelTables(store), new JobTables(cluster.catalog(), store, trainingService, access));
    }

    @Override
    public Optional<Command> command(String sql) {
        return ModelParser.parse(sql).map(this::guarded);
    }

    private Command guarded(ModelStatement statement) {
        ModelCommand command = commandFor(statement);
        Command.Weight weight = switch (statement) {
            case ModelStatement.CreateModel _, ModelStatement.RefitModel _, ModelStatement.Explain _ ->
                Command.Weight.SCANNING;
            case ModelStatement.Train _ -> Command.Weight.WAITING;
            default -> Command.Weight.BRIEF;
        };
        boolean isUpdate = statement instanceof ModelStatement.CreateModel
                || (statement instanceof ModelStatement.CloneModel
                        && !command.columns().isEmpty())
                || statement instanceof ModelStatement.RefitModel
                || statement instanceof ModelStatement.PromoteModel
                || statement instanceof ModelStatement.RestoreVersion
                || statement instanceof ModelStatement.Train
                || statement instanceof ModelStatement.StopTraining;
        boolean onlyReads = switch (statement) {
            case ModelStatement.ShowModels _, ModelStatement.ShowCreateModel _, ModelStatement.ShowSchedules _ -> true;
            case ModelStatement.Explain explain -> !explain.analyze();
            default -> false;
        };
        return new ModelCommand(command.columns(), weight, isUpdate, onlyReads, context -> {
            guard.check(statement, context.scope());
            try {
                return command.body().run(context);
            } catch (RuntimeException e) {
                throw guard.censor(e, statement, context.scope());
            }
        });
    }

    private ModelCommand commandFor(ModelStatement statement) {
        return switch (statement) {
            case ModelStatement.CreateModel create ->
                new ModelCommand(InputColumnRow.COLUMNS, context -> defining.create(create, context));
            case ModelStatement.CloneModel clone ->
                new ModelCommand(
                        clone.ifExists() == ModelStatement.IfExists.REPLACE ? Replacement.NOTE : List.of(),
                        context -> defining.clone(clone, context));
            case ModelStatement.AlterVersions alter ->
                new ModelCommand(
                        alter instanceof ModelStatement.RestoreVersion ? ChangingStatements.RESULT : List.of(),
                        context -> defining.alterVersions(alter, context));
            case ModelStatement.AlterModel alter ->
                new ModelCommand(List.of(), context -> defining.alter(alter, context));
            case ModelStatement.RefitModel refit ->
                new ModelCommand(ChangingStatements.RESULT, context -> changing.refit(refit, context));
            case ModelStatement.PromoteModel promote ->
                new ModelCommand(ChangingStatements.RESULT, context -> changing.promote(promote, context));
            case ModelStatement.DropModel drop -> new ModelCommand(List.of(), context -> defining.drop(drop, context));
            case ModelStatement.SetSchedule set -> new ModelCommand(List.of(), context -> schedules.set(set, context));
            case ModelStatement.DropSchedule drop ->
                new ModelCommand(List.of(), context -> schedules.drop(drop, context));
            case ModelStatement.Comment comment ->
                new ModelCommand(List.of(), context -> defining.comment(comment, context));
            case ModelStatement.ShowSchedules _ -> new ModelCommand(ScheduleStatements.SCHEDULES, schedules::show);
            case ModelStatement.ShowModels _ -> new ModelCommand(ModelRow.SUMMARY, defining::showModels);
            case ModelStatement.ShowCreateModel show ->
                new ModelCommand(DefiningStatements.TEXT, context -> defining.showCreate(show, context));
            case ModelStatement.Train train ->
                new ModelCommand(TrainingStatements.RESULT, context -> trainingStatements.train(train, context));
            case ModelStatement.StopTraining stop ->
                new ModelCommand(TrainingStatements.RESULT, context -> trainingStatements.stop(stop, context));
            case ModelStatement.Explain explain ->
                new ModelCommand(Explanations.PLAN, context -> explanations.explain(explain, context));
        };
    }

    @Override
    public List<TableProvider> tableProviders() {
        return tables;
    }

    @Override
    public void nodeStarted(RowExpressions expressions) {
        sources.engine().connect(expressions);
    }

    @Override
    public void gatewayStarted(InternalQueries queries) {
        sources.engine().connect(queries);
    }
}
