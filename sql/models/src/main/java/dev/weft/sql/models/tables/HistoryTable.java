package dev.weft.sql.models.tables;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.models.input.UserErrors;
import dev.weft.sql.spi.statement.WorkUnit;
import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.spi.table.RowSource;
import dev.weft.sql.spi.table.RowSource.Row;
import dev.weft.store.Store;
import dev.weft.training.model.ModelException;
import dev.weft.training.version.IterationLoss;
import dev.weft.training.version.LossHistory;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.predicate.TupleDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** {@code m.history}: one row for each iteration up to a version. */
final class HistoryTable {
    private static final List<ColumnMetadata> COLUMNS = List.of(
            new ColumnMetadata("iteration", BIGINT),
            new ColumnMetadata("loss", DOUBLE),
            new ColumnMetadata("seconds", DOUBLE),
            new ColumnMetadata("samples_per_second", DOUBLE),
            new ColumnMetadata("holdout_loss", DOUBLE));

    private static final int ROW_BYTES = 20;
    private static final int PAGE_ROWS = 4096;

    private HistoryTable() {}

    static ProvidedTable of(Store store, LossHistory history, long iterations, int batchSize) {
        return new ProvidedTable.Distributed(
                COLUMNS, iterations, iterations * ROW_BYTES, predicate -> parts(store, history, batchSize, predicate));
    }

    private static List<WorkUnit> parts(
            Store store, LossHistory history, int batchSize, TupleDomain<String> predicate) {
        List<WorkUnit> parts = new ArrayList<>();
        for (LossHistory.Segment segment : history.segments()) {
            if (Predicates.admits(predicate, "iteration", segment.firstIteration(), segment.lastIteration())) {
                parts.add(WorkUnit.near(
                        store.holders(segment.file()).stream().map(Member::id).toList(),
                        Json.write(new VersionScan.Losses(new LossHistory(List.of(segment), List.of()), batchSize))));
            }
        }
        parts.add(WorkUnit.anywhere(
                Json.write(new VersionScan.Losses(new LossHistory(List.of(), history.recent()), batchSize))));
        return parts;
    }

    static ConnectorPageSource read(Store store, VersionScan.Losses scan, List<ColumnMetadata> columns) {
        Stream<IterationLoss> sealed =
                scan.history().segments().stream().flatMap(segment -> read(store, segment).stream());
        Stream<Row> rows =
                Stream.concat(sealed, scan.history().recent().stream()).map(loss -> row(loss, scan.batchSize()));
        return new RowSource(columns, rows.iterator(), PAGE_ROWS);
    }

    private static List<IterationLoss> read(Store store, LossHistory.Segment segment) {
        try {
            return segment.read(store);
        } catch (ModelException e) {
            throw UserErrors.forClient(e);
        }
    }

    private static Row row(IterationLoss loss, int batchSize) {
        return column -> switch (column) {
            case "iteration" -> loss.iteration();
            case "loss" -> (double) loss.value();
            case "seconds" -> (double) loss.seconds();
            case "samples_per_second" -> batchSize / (double) loss.seconds();
            case "holdout_loss" -> loss.heldOut().map(Float::doubleValue).orElse(null);
            default -> throw new IllegalArgumentException(column);
        };
    }
}
