package dev.weft.sql.models.tables;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.training.encoding.RowCounts;
import dev.weft.training.job.records.Job;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.TypeOperators;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The last columns of {@code system.jobs} and of the result of {@code TRAIN}, which tell what a job found in its source. */
public final class SourceCounts {
    public static final ColumnMetadata UNKNOWN_SHARES =
            new ColumnMetadata("unknown_shares", new MapType(VARCHAR, DOUBLE, new TypeOperators()));

    private static final List<ColumnMetadata> COLUMNS = List.of(
            new ColumnMetadata("source_rows", BIGINT),
            new ColumnMetadata("skipped_rows", BIGINT),
            new ColumnMetadata("unknown_labels", BIGINT),
            UNKNOWN_SHARES,
            new ColumnMetadata("drifted_columns", new ArrayType(VARCHAR)));

    private SourceCounts() {}

    public static List<ColumnMetadata> after(List<ColumnMetadata> columns) {
        return Stream.concat(columns.stream(), COLUMNS.stream()).toList();
    }

    /** Completes a row. The counts are NULL until the job has committed an iteration, and for a user who may not see its model's inputs. */
    public static List<Object> after(List<Object> row, Optional<Job> job, Predicate<Job> seesInputs) {
        List<Object> counts = job.filter(found -> found.counts().isPresent() && seesInputs.test(found))
                .flatMap(Job::counts)
                .map(SourceCounts::values)
                .orElseGet(() -> Collections.nCopies(COLUMNS.size(), null));
        return Stream.concat(row.stream(), counts.stream()).toList();
    }

    private static List<Object> values(RowCounts counts) {
        return Arrays.asList(
                counts.rows(),
                counts.skipped(),
                counts.unknownLabels(),
                counts.unknownShares(),
                counts.drifted().orElse(null));
    }
}
