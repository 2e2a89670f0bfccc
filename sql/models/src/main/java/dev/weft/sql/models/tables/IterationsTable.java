package dev.weft.sql.models.tables;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.training.job.TrainingService;
import dev.weft.training.job.layout.AttemptTimes;
import dev.weft.training.job.layout.IterationSplit;
import dev.weft.training.job.layout.IterationTime;
import dev.weft.training.job.records.Job;
import io.trino.spi.connector.ColumnMetadata;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** {@code system.iterations}: where each node's time went, in the latest iterations of each model's latest job. */
final class IterationsTable {
    private static final List<ColumnMetadata> COLUMNS = List.of(
            new ColumnMetadata("job_id", BIGINT),
            new ColumnMetadata("model", VARCHAR),
            new ColumnMetadata("iteration", BIGINT),
            new ColumnMetadata("iterations", BIGINT),
            new ColumnMetadata("place", BIGINT),
            new ColumnMetadata("node", VARCHAR),
            new ColumnMetadata("seconds", DOUBLE),
            new ColumnMetadata("arithmetic", DOUBLE),
            new ColumnMetadata("links", DOUBLE),
            new ColumnMetadata("waiting", DOUBLE),
            new ColumnMetadata("slowest_node", DOUBLE),
            new ColumnMetadata("round_trip", DOUBLE),
            new ColumnMetadata("products", DOUBLE),
            new ColumnMetadata("gigaflops", DOUBLE),
            new ColumnMetadata("megabytes_sent", DOUBLE),
            new ColumnMetadata("attempt", BIGINT),
            new ColumnMetadata("shifts", DOUBLE));

    private IterationsTable() {}

    static ProvidedTable of(TrainingService trainingService, Supplier<Permissions> permissions) {
        return new ProvidedTable.Computed(
                COLUMNS,
                predicate -> JobTables.latestJobs(permissions.get(), predicate).stream()
                        .flatMap(job -> trainingService.iterationTimes(job.id()).stream()
                                .flatMap(attempt -> rows(job, attempt)))
                        .toList());
    }

    private static Stream<List<Object>> rows(Job job, AttemptTimes attempt) {
        List<IterationTime> times = attempt.times();
        NavigableMap<Long, IterationSplit> splits = new TreeMap<>();
        IterationSplit.of(times).forEach(split -> splits.put(split.iteration(), split));
        return times.stream().map(time -> {
            Optional<IterationSplit> whole = Optional.ofNullable(splits.floorEntry(time.iteration()))
                    .filter(split -> split.getKey() > time.iteration() - time.iterations())
                    .map(Map.Entry::getValue);
            return Arrays.asList(
                    job.id(),
                    job.terms().model(),
                    time.iteration(),
                    time.iterations(),
                    time.place(),
                    attempt.nodes().get(time.place()),
                    time.seconds(),
                    time.arithmetic(),
                    time.links(),
                    time.waiting(),
                    whole.map(split -> time.waiting() - split.roundTrip() - split.shifts())
                            .orElse(null),
                    whole.map(IterationSplit::roundTrip).orElse(null),
                    time.products(),
                    time.gigaflops(),
                    time.megabytesSent(),
                    attempt.attempt(),
                    whole.map(IterationSplit::shifts).orElse(null));
        });
    }
}
