package dev.weft.sql.model;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.TimestampWithTimeZoneType.TIMESTAMP_TZ_MILLIS;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.access.Access;
import dev.weft.sql.access.Viewer;
import dev.weft.sql.access.syntax.Securable;
import dev.weft.sql.extension.statement.Command.Context;
import dev.weft.sql.model.syntax.Statement;
import dev.weft.trainer.job.ledger.Order;
import dev.weft.trainer.job.ledger.Schedule;
import dev.weft.trainer.model.ModelException;
import dev.weft.trainer.model.ModelRef;
import io.trino.spi.connector.ColumnMetadata;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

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
            new ColumnMetadata("skipped_because", VARCHAR));

    List<List<Object>> set(Statement.SetSchedule set, Context context) {
        if (set.train().options().containsKey("wait")) {
            throw ModelException.invalid("Option 'wait' means nothing in a schedule");
        }
        Order order = TrainingStatements.orderOf(set.train(), context);
        ModelRef model = ModelGuard.checked(set.train().model(), context);
        catalog.update(snapshot -> Schedule.set(snapshot, model.get(snapshot), set.timetable(), order));
        return List.of();
    }

    List<List<Object>> drop(Statement.DropSchedule drop, Context context) {
        ModelRef model = ModelGuard.checked(drop.model(), context);
        catalog.update(snapshot ->
                Schedule.drop(Transaction.on(snapshot), model.get(snapshot)).build());
        return List.of();
    }

    List<List<Object>> show(Context context) {
        Viewer viewer = access.viewer(context.scope());
        return Schedule.all(context.scope().snapshot()).stream()
                .filter(schedule -> viewer.manages(new Securable.Model(schedule.model())))
                .map(ScheduleStatements::describe)
                .toList();
    }

    private static List<Object> describe(Schedule schedule) {
        return Arrays.asList(
                schedule.model(),
                schedule.timetable().cron(),
                schedule.timetable().timeZone(),
                describe(schedule.order().extent()),
                schedule.due(),
                schedule.last().map(Schedule.Firing::due).orElse(null),
                schedule.last().flatMap(Schedule.Firing::job).orElse(null),
                schedule.last().flatMap(Schedule.Firing::skippedBecause).orElse(null));
    }

    private static String describe(Order.Extent extent) {
        return switch (extent) {
            case Order.Iterations(long count) -> "FOR " + count + " ITERATIONS";
            case Order.ToVersion(long version) -> "TO VERSION " + version;
            case Order.For(var time)
            when time.equals(Duration.ofHours(time.toHours())) -> "FOR INTERVAL '" + time.toHours() + "' HOUR";
            case Order.For(var time) ->
                "FOR INTERVAL '"
                        + BigDecimal.valueOf(time.toMillis(), 3)
                                .stripTrailingZeros()
                                .toPlainString() + "' SECOND";
        };
    }
}
