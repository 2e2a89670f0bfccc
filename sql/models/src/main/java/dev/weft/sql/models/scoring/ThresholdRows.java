package dev.weft.sql.models.scoring;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;

import dev.weft.sql.spi.statement.ResultRows;
import dev.weft.training.scoring.metrics.Thresholds;
import io.trino.spi.Page;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.DoubleStream;

/** The result of {@code thresholds}. */
final class ThresholdRows {
    private static final List<Type> TYPES = List.of(BIGINT, DOUBLE, DOUBLE, DOUBLE, DOUBLE, DOUBLE, DOUBLE);

    static final Descriptor DESCRIPTOR = Descriptor.descriptor(
            List.of(
                    "model_version",
                    "threshold",
                    "share",
                    "mean_probability",
                    "precision",
                    "recall",
                    "false_positive_rate"),
            TYPES);

    private ThresholdRows() {}

    static Page page(long version, Thresholds thresholds) {
        return ResultRows.toPage(
                TYPES,
                thresholds.rows().stream().map(row -> cells(version, row)).toList());
    }

    private static List<Object> cells(long version, Thresholds.Row row) {
        List<Object> cells = new ArrayList<>(List.of(version));
        DoubleStream.of(
                        row.threshold(),
                        row.share(),
                        row.meanProbability(),
                        row.precision(),
                        row.recall(),
                        row.falsePositiveRate())
                .forEach(value -> cells.add(Double.isNaN(value) ? null : value));
        return cells;
    }
}
