package dev.weft.sql.model;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.sql.access.Access;
import dev.weft.sql.extension.Extension;
import dev.weft.sql.extension.statement.Command;
import dev.weft.sql.extension.table.TableProvider;
import dev.weft.sql.feed.UserErrors;
import dev.weft.sql.model.syntax.Parser;
import dev.weft.sql.model.syntax.Statement;
import dev.weft.sql.model.tables.JobTables;
import dev.weft.sql.model.tables.ModelTables;
import dev.weft.sql.table.WeftError;
import dev.weft.store.Store;
import dev.weft.trainer.feed.Feeds;
import dev.weft.trainer.job.Training;
import io.trino.spi.connector.ColumnMetadata;
import java.util.List;
import java.util.Optional;

/** Adds models to the engine. */
public final class ModelExtension implements Extension {
    private interface Body {
        List<List<Object>> run(Command.Context context) throws InterruptedException;
    }

    private record ModelCommand(List<ColumnMetadata> columns, Body body) implements Command {
        @Override
        public List<List<Object>> run(Context context) throws InterruptedException {
            try {
                return body.run(context);
            } catch (CatalogUnavailable e) {
                throw WeftError.ofCommand(e);
            } catch (RuntimeException e) {
                throw UserErrors.forClient(e);
            }
        }
    }

    private final DefiningStatements defining;
    private final TrainingStatements training;
    private final ScheduleStatements schedules;
    private final Explanations explanations;
    private final List<TableProvider> tables;
    private final ModelGuard guard;

    public ModelExtension(ClusterNode cluster, Store store, Feeds feeds, Training training, Access access) {
        this.guard = new ModelGuard(access);
        PlanningLimits limits = new PlanningLimits();
        this.defining = new DefiningStatements(cluster.catalog(), store, feeds, access, limits);
        this.training = new TrainingStatements(training, limits);
        this.schedules = new ScheduleStatements(cluster.catalog(), access);
        this.explanations = new Explanations(training, this.training, limits);
        this.tables = List.of(new ModelTables(store), new JobTables(cluster.catalog(), store, training, access));
    }

    @Override
    public Optional<Command> command(String sql) {
        return Parser.parse(sql).map(this::guarded);
    }

    private Command guarded(Statement statement) {
        ModelCommand command = commandFor(statement);
        return new ModelCommand(command.columns(), context -> {
            guard.check(statement, context.scope());
            try {
                return command.body().run(context);
            } catch (RuntimeException e) {
                throw guard.censor(e, statement, context.scope());
            }
        });
    }

    private ModelCommand commandFor(Statement statement) {
        return switch (statement) {
            case Statement.CreateModel create ->
                new ModelCommand(List.of(), context -> defining.create(create, context));
            case Statement.AlterModel alter -> new ModelCommand(List.of(), context -> defining.alter(alter, context));
            case Statement.DropModel drop -> new ModelCommand(List.of(), context -> defining.drop(drop, context));
            case Statement.SetSchedule set -> new ModelCommand(List.of(), context -> schedules.set(set, context));
            case Statement.DropSchedule drop -> new ModelCommand(List.of(), context -> schedules.drop(drop, context));
            case Statement.ShowSchedules _ -> new ModelCommand(ScheduleStatements.SCHEDULES, schedules::show);
            case Statement.ShowModels _ -> new ModelCommand(DefiningStatements.MODELS, defining::showModels);
            case Statement.ShowCreateModel show ->
                new ModelCommand(DefiningStatements.TEXT, context -> defining.showCreate(show, context));
            case Statement.Train train ->
                new ModelCommand(TrainingStatements.RESULT, context -> training.train(train, context));
            case Statement.StopTraining stop ->
                new ModelCommand(TrainingStatements.RESULT, context -> training.stop(stop, context));
            case Statement.Explain explain ->
                new ModelCommand(Explanations.PLAN, context -> explanations.explain(explain, context));
        };
    }

    @Override
    public List<TableProvider> tableProviders() {
        return tables;
    }
}
