package dev.weft.sql.models.scoring;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;

import dev.weft.sql.models.input.cells.ScalarForm;
import dev.weft.sql.models.tables.SourceCounts;
import dev.weft.sql.spi.statement.ResultRows;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.scoring.Scorers.Subject;
import dev.weft.training.scoring.metrics.ClassifierMetrics;
import dev.weft.training.scoring.metrics.Metrics;
import dev.weft.training.scoring.metrics.RegressionMetrics;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The result of {@code evaluate}. */
record MetricsRow(Subject subject, PredictionTarget target, Type labelType) {
    private record Cell(String name, Type type, Object value) {}

    Descriptor descriptor() {
        List<Cell> cells = cells(Metrics.empty(target, subject.model().options().quantile()), RowCounts.NONE);
        return Descriptor.descriptor(
                cells.stream().map(Cell::name).toList(),
                cells.stream().map(Cell::type).toList());
    }

    Page page(Metrics metrics, RowCounts counts) {
        List<Cell> cells = cells(metrics, counts);
        return ResultRows.toPage(
                cells.stream().map(Cell::type).toList(),
                List.of(cells.stream().map(Cell::value).toList()));
    }

    private List<Cell> cells(Metrics metrics, RowCounts counts) {
        List<Cell> cells = new ArrayList<>(List.of(
                new Cell("model_version", BIGINT, subject.version().number()),
                new Cell("row_count", BIGINT, metrics.rows()),
                new Cell("skipped_rows", BIGINT, metrics.skippedRows())));
        cells.addAll(
                switch (metrics) {
                    case ClassifierMetrics classifier ->
                        List.of(
                                new Cell("unknown_labels", BIGINT, classifier.unknownLabels()),
                                measure("accuracy", classifier.accuracy()),
                                measure("log_loss", classifier.logLoss()),
                                measure("auc", classifier.areaUnderCurve()),
                                measure("precision", classifier.precision()),
                                measure("recall", classifier.recall()),
                                measure("f1", classifier.f1()),
                                new Cell("classes", new ArrayType(labelType), classes()),
                                new Cell(
                                        "confusion_matrix",
                                        new ArrayType(new ArrayType(BIGINT)),
                                        classifier
                                                .confusion()
                                                .map(MetricsRow::lists)
                                                .orElse(null)),
                                measure("pr_auc", classifier.averagePrecision()),
                                measure(
                                        "calibration_error",
                                        classifier.thresholds().calibrationError()));
                    case RegressionMetrics regression ->
                        List.of(
                                measure("mse", regression.meanSquaredError()),
                                measure("rmse", Math.sqrt(regression.meanSquaredError())),
                                measure("mae", regression.meanAbsoluteError()),
                                measure("max_error", regression.errorMax()),
                                measure("r2", regression.rSquared()));
                });
        if (metrics instanceof RegressionMetrics regression && regression.estimatesQuantile()) {
            cells.add(measure("quantile_loss", regression.quantileLoss()));
            cells.add(measure("coverage", regression.coverage()));
        }
        cells.add(new Cell(
                SourceCounts.UNKNOWN_SHARES.getName(), SourceCounts.UNKNOWN_SHARES.getType(), counts.unknownShares()));
        return cells;
    }

    private static Cell measure(String name, double value) {
        return new Cell(name, DOUBLE, Double.isNaN(value) ? null : value);
    }

    private Block classes() {
        BlockBuilder classes = labelType.createBlockBuilder(null, target.width());
        ((PredictionTarget.Classes) target)
                .values()
                .forEach(value -> ScalarForm.of(labelType).write(labelType, value, classes));
        return classes.build();
    }

    private static List<List<Long>> lists(long[][] matrix) {
        return Arrays.stream(matrix)
                .map(row -> Arrays.stream(row).boxed().toList())
                .toList();
    }
}
