package dev.weft.sql.models.statement;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.TimestampWithTimeZoneType.TIMESTAMP_TZ_MILLIS;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.models.syntax.ModelStatement;
import dev.weft.sql.spi.statement.Command.Context;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.job.records.TrainingSchedule;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ModelRef;
import dev.weft.training.model.Models;
import io.trino.spi.connector.ColumnMetadata;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** {@code SET SCHEDULE}, {@code DROP SCHEDULE} and {@code SHOW SCHEDULES}. */
record ScheduleStatements(Catalog catalog, Access access) {
    static final List<ColumnMetadata> SCHEDULES = List.of(
            new ColumnMetadata("model", VARCHAR),
            new ColumnMetadata("schedule", VARCHAR),
            new ColumnMetadata("time_zone", VARCHAR),
            new ColumnMetadata("trains", VARCHAR),
            new ColumnMetadata("next_run", TIMESTAMP_TZ_MILLIS),
            new ColumnMetadata("last_run", TIMESTAMP_TZ_MILLIS),
            new ColumnMetadata("last_job_id", BIGINT),
            new ColumnMetadata("skipped_because", VARCHAR),
            new ColumnMetadata("late_because", VARCHAR));

    List<List<Object>> set(ModelStatement.SetSchedule set, Context context) {
        if (set.train().options().containsKey("wait")) {
            throw ModelException.invalid("Option 'wait' means nothing in a schedule");
        }
        TrainRequest trainRequest = TrainingStatements.orderOf(set.train(), context, catalog.now());
        ModelRef model = ModelGuard.checked(set.train().model(), context);
        catalog.update(snapshot -> TrainingSchedule.set(snapshot, model.get(snapshot), set.timetable(), trainRequest));
        return List.of();
    }

    List<List<Object>> drop(ModelStatement.DropSchedule drop, Context context) {
        ModelRef model = ModelGuard.checked(drop.model(), context);
        catalog.update(snapshot -> TrainingSchedule.drop(Transaction.on(snapshot), model.get(snapshot))
                .build());
        return List.of();
    }

    List<List<Object>> show(Context context) {
        Permissions permissions = access.permissions(context.scope());
        return TrainingSchedule.all(context.scope().snapshot()).stream()
                .filter(schedule -> permissions.manages(new Securable.Model(schedule.model())))
                .map(schedule -> describe(
                        schedule, permissions.isLeftOutOf(Models.get(permissions.snapshot(), schedule.model()))))
                .toList();
    }

    /** @param censored whether to hide the reasons, which can quote the source's rows */
    private static List<Object> describe(TrainingSchedule schedule, boolean censored) {
        UnaryOperator<String> told = reason -> censored ? "Only those who may read its source are told why" : reason;
        return Arrays.asList(
                schedule.model(),
                schedule.timetable().cron(),
                schedule.timetable().timeZone(),
                describe(schedule.order().extent()),
                schedule.due(),
                schedule.last().map(TrainingSchedule.Occurrence::due).orElse(null),
                schedule.last().flatMap(TrainingSchedule.Occurrence::job).orElse(null),
                schedule.last()
                        .flatMap(TrainingSchedule.Occurrence::skippedBecause)
                        .map(told)
                        .orElse(null),
                schedule.lateBecause().map(told).orElse(null));
    }

    private static String describe(TrainRequest.Extent extent) {
        return switch (extent) {
            case TrainRequest.Iterations(long count) -> "FOR " + count + " ITERATIONS";
            case TrainRequest.Epochs(var count) -> "FOR " + count.toPlainString() + " EPOCHS";
            case TrainRequest.ToVersion(long version) -> "TO VERSION " + version;
            case TrainRequest.For(var time)
            when time.equals(Duration.ofHours(time.toHours())) -> "FOR INTERVAL '" + time.toHours() + "' HOUR";
            case TrainRequest.For(var time) ->
                "FOR INTERVAL '"
                        + BigDecimal.valueOf(time.toMillis(), 3)
                                .stripTrailingZeros()
                                .toPlainString() + "' SECOND";
        };
    }
}
