package dev.weft.sql.models.tables;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.training.encoding.Encoding;
import io.trino.spi.connector.ColumnMetadata;
import java.util.Arrays;
import java.util.List;

/** A row of {@code m.input_columns}, and of the answer to {@code CREATE MODEL}. */
public final class InputColumnRow {
    public static final List<ColumnMetadata> COLUMNS = List.of(
            new ColumnMetadata("column_name", VARCHAR),
            new ColumnMetadata("type", VARCHAR),
            new ColumnMetadata("role", VARCHAR),
            new ColumnMetadata("encoding", VARCHAR),
            new ColumnMetadata("inputs", BIGINT),
            new ColumnMetadata("null_share", DOUBLE),
            new ColumnMetadata("other_share", DOUBLE),
            new ColumnMetadata("warning", VARCHAR));

    private InputColumnRow() {}

    /** The last row of the answer to {@code CREATE OR REPLACE MODEL}. It is about no column, and so is no column's warning. */
    public static List<Object> replaced(String note) {
        return Arrays.asList(null, null, "replaced", note, null, null, null, null);
    }

    public static List<List<Object>> rows(Encoding encoding) {
        return encoding.reports().stream()
                .map(report -> Arrays.<Object>asList(
                        report.column().name(),
                        report.column().type(),
                        report.role(),
                        report.encoding(),
                        report.inputs(),
                        report.nullShare(),
                        report.otherShare().orElse(null),
                        report.warning().orElse(null)))
                .toList();
    }
}
