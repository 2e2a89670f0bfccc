package dev.weft.sql.models.tables;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.models.syntax.ModelPrinter;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.Searches;
import dev.weft.training.job.records.Trial;
import io.trino.spi.connector.ColumnMetadata;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** {@code system.trials}, which has a row for each trial of the searches in {@code system.jobs}. */
final class TrialsTable {
    static final List<ColumnMetadata> COLUMNS = List.of(
            new ColumnMetadata("job_id", BIGINT),
            new ColumnMetadata("model", VARCHAR),
            new ColumnMetadata("trial", BIGINT),
            new ColumnMetadata("state", VARCHAR),
            new ColumnMetadata("holdout_loss", DOUBLE),
            new ColumnMetadata("options", VARCHAR),
            new ColumnMetadata("iterations", BIGINT),
            new ColumnMetadata("best_iteration", BIGINT),
            new ColumnMetadata("fingerprint", VARCHAR),
            new ColumnMetadata("error", VARCHAR));

    private TrialsTable() {}

    static List<List<Object>> rows(Permissions permissions) {
        Snapshot snapshot = permissions.snapshot();
        return Jobs.all(snapshot).stream()
                .filter(job -> job.search().isPresent() && permissions.sees(job))
                .flatMap(job -> job.search().orElseThrow().trials().stream()
                        .filter(trial -> trial.state() != Trial.State.RESERVE)
                        .map(trial -> row(
                                job,
                                trial.measuredBy(Searches.versionsOf(snapshot, job, trial)),
                                permissions.seesSourceOf(job))))
                .toList();
    }

    /** The options are a part of the model's definition, and an error can quote its source. */
    private static List<Object> row(Job job, Trial trial, boolean seesSource) {
        return Arrays.asList(
                job.id(),
                job.terms().model(),
                (long) trial.number(),
                stateOf(job, trial),
                trial.best().map(best -> (double) best.loss()).orElse(null),
                seesSource
                        ? trial.options().entrySet().stream()
                                .map(option -> option.getKey() + " = " + ModelPrinter.literal(option.getValue()))
                                .collect(Collectors.joining(", "))
                        : null,
                trial.iterations(),
                trial.best().map(Trial.Score::version).orElse(null),
                trial.best().map(Trial.Score::fingerprint).orElse(null),
                trial.error().map(error -> seesSource ? error : JobRow.CENSORED).orElse(null));
    }

    private static String stateOf(Job job, Trial trial) {
        return switch (trial.state()) {
            case RESERVE, WAITING -> job.isActive() ? "waiting" : "stopped";
            case RUNNING -> job.isActive() ? "running" : "stopped";
            case FINISHED -> trial.error().isPresent() ? "failed" : "finished";
            case DROPPED -> "dropped";
            case BEST -> "best";
        };
    }
}
