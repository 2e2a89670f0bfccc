package dev.weft.sql.models.tables;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.TimestampWithTimeZoneType.TIMESTAMP_TZ_MILLIS;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.training.job.control.JobStatus;
import dev.weft.training.job.records.Job;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import io.trino.spi.connector.ColumnMetadata;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** A row of {@code system.jobs}. What is not known, or does not apply, is NULL. */
final class JobRow {
    private static final List<ColumnMetadata> OWN = List.of(
            new ColumnMetadata("job_id", BIGINT),
            new ColumnMetadata("model", VARCHAR),
            new ColumnMetadata("state", VARCHAR),
            new ColumnMetadata("progress", DOUBLE),
            new ColumnMetadata("iteration", BIGINT),
            new ColumnMetadata("loss", DOUBLE),
            new ColumnMetadata("samples_per_second", DOUBLE),
            new ColumnMetadata("seconds_left", DOUBLE),
            new ColumnMetadata("stalled_because", VARCHAR),
            new ColumnMetadata("activity", VARCHAR),
            new ColumnMetadata("error", VARCHAR),
            new ColumnMetadata("start_version", BIGINT),
            new ColumnMetadata("committed_version", BIGINT),
            new ColumnMetadata("target_version", BIGINT),
            new ColumnMetadata("nodes", BIGINT),
            new ColumnMetadata("attempt", BIGINT),
            new ColumnMetadata("user", VARCHAR),
            new ColumnMetadata("query_id", VARCHAR),
            new ColumnMetadata("started_at", TIMESTAMP_TZ_MILLIS),
            new ColumnMetadata("ended_at", TIMESTAMP_TZ_MILLIS),
            new ColumnMetadata("smoothed_loss", DOUBLE),
            new ColumnMetadata("holdout_loss", DOUBLE),
            new ColumnMetadata("published", BOOLEAN),
            new ColumnMetadata("not_published_because", VARCHAR),
            new ColumnMetadata("stopped_early", BOOLEAN),
            new ColumnMetadata("restored_from", BIGINT));

    static final List<ColumnMetadata> COLUMNS = SourceCounts.after(OWN);

    /** The columns whose text can quote the source's rows and query. */
    private static final Set<String> REASONS = Set.of("stalled_because", "error");

    static final String CENSORED = "Only those who may read the model's source are told why";

    private final Job job;
    private final Map<String, Object> values = new HashMap<>();

    private JobRow(Job job, Optional<Version> committed) {
        this.job = job;
        Job.Terms terms = job.terms();
        values.put("job_id", job.id());
        values.put("model", terms.model());
        values.put("attempt", job.attempt());
        values.put("user", terms.user());
        values.put("query_id", terms.queryId());
        values.put("started_at", terms.startedAt());
        values.put("start_version", Math.max(0, terms.startVersion()));
        terms.target().ifPresent(target -> values.put("target_version", target));
        committed.ifPresent(version -> {
            values.put("committed_version", version.number());
            values.put("iteration", version.number());
            version.loss().ifPresent(loss -> values.put("loss", loss.doubleValue()));
            values.put("smoothed_loss", version.smoothedLoss().orElse(null));
            values.put("holdout_loss", version.lastHeldOutLoss().orElse(null));
        });
    }

    static List<Object> active(Job job, Snapshot snapshot, JobStatus status, Instant now) {
        JobRow row = new JobRow(
                job, Versions.latest(snapshot, job.recipe().orElseThrow().model()));
        Map<String, Object> values = row.values;
        String busy = job.stopping() ? "stopping" : "running";
        values.put("state", status.stalledBecause().isPresent() ? "stalled" : busy);
        values.put("nodes", (long) status.nodes());
        status.iteration().ifPresent(iteration -> {
            // The committed version's loss goes only with its own iteration.
            if (!Objects.equals(values.put("iteration", iteration), iteration)) {
                values.remove("loss");
            }
        });
        status.loss().ifPresent(loss -> values.put("loss", loss));
        status.samplesPerSecond(job.terms().batchSize()).ifPresent(speed -> values.put("samples_per_second", speed));
        status.millisLeft().ifPresent(millis -> values.put("seconds_left", millis / 1e3));
        status.activity().ifPresent(activity -> values.put("activity", activity));
        status.stalledBecause().ifPresent(reason -> values.put("stalled_because", reason));
        values.put("progress", row.progress(now));
        return row.toList();
    }

    static List<Object> ended(Job job) {
        Job.Ending ending = job.ending().orElseThrow();
        JobRow row = new JobRow(job, ending.version());
        Map<String, Object> values = row.values;
        String unharmed = job.stopping() ? "stopped" : "finished";
        String state = ending.error().isPresent() ? "failed" : unharmed;
        values.put("state", state);
        values.put("ended_at", ending.at());
        values.put("published", ending.published());
        values.put("not_published_because", ending.unpublishedBecause().orElse(null));
        values.put(
                "stopped_early", ending.version().filter(Version::stoppedEarly).isPresent());
        values.put("restored_from", job.restoredFrom().orElse(null));
        ending.error().ifPresent(error -> values.put("error", error));
        values.put("progress", state.equals("finished") ? 1.0 : row.progress(ending.at()));
        values.put(
                "samples_per_second", job.iterations() * job.terms().batchSize() * 1e3 / row.millisUntil(ending.at()));
        return row.toList();
    }

    static List<Object> censored(List<Object> row, BooleanSupplier seesSource) {
        List<Object> shown = new ArrayList<>(row);
        for (int column = 0; column < row.size(); column++) {
            if (REASONS.contains(COLUMNS.get(column).getName())
                    && row.get(column) != null
                    && !seesSource.getAsBoolean()) {
                shown.set(column, CENSORED);
            }
        }
        return shown;
    }

    private double progress(Instant now) {
        double share = job.terms()
                .deadline()
                .map(deadline -> millisUntil(now) / millisUntil(deadline))
                .orElseGet(() -> (double) iterations()
                        / Math.max(1, job.iterationsUpTo(job.terms().target().orElseThrow())));
        return Math.clamp(share, 0, 1);
    }

    private long iterations() {
        return job.iterationsUpTo((Long) values.getOrDefault("iteration", 0L));
    }

    private double millisUntil(Instant moment) {
        return Math.max(1, Duration.between(job.terms().startedAt(), moment).toMillis());
    }

    private List<Object> toList() {
        return OWN.stream().map(column -> values.get(column.getName())).toList();
    }
}
