package dev.weft.sql.io.load.parquet;

import io.trino.parquet.metadata.ColumnChunkMetadata;
import java.io.IOException;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** Holds what a footer says of a column's chunk against the rest of the footer. A count or a filter may be answered from it alone. */
final class FooterClaims {
    private FooterClaims() {}

    static void requireValuesFor(long rows, ColumnChunkMetadata chunk, ColumnDescriptor column) throws IOException {
        long values = chunk.getValueCount();
        if (column.getMaxRepetitionLevel() == 0 && values != rows) {
            throw SizeInspection.damaged("column %s has %s values for %s rows"
                    .formatted(chunk.getPath().toDotString(), values, rows));
        }
    }

    /**
     * A file whose statistics are false is still read, since its rows do not depend on them. Polars leaves each page that has a NaN out of
     * its row group's bounds, and nothing in the footer shows that.
     */
    static boolean hasCredibleStatistics(String writer, ColumnChunkMetadata chunk, ColumnDescriptor column) {
        PrimitiveTypeName type = column.getPrimitiveType().getPrimitiveTypeName();
        boolean isFloating = type == PrimitiveTypeName.FLOAT || type == PrimitiveTypeName.DOUBLE;
        return !(isFloating && writer.startsWith("Polars")) && !statisticsContradictThemselves(chunk, column);
    }

    private static boolean statisticsContradictThemselves(ColumnChunkMetadata chunk, ColumnDescriptor column) {
        Statistics<?> statistics = chunk.getStatistics();
        if (statistics == null) {
            return false;
        }
        long valuesAtLeast =
                column.getMaxDefinitionLevel() == 0 ? chunk.getValueCount() : statistics.hasNonNullValue() ? 1 : 0;
        return statistics.getNumNulls() > chunk.getValueCount() - valuesAtLeast || hasCrossedBounds(statistics);
    }

    private static <T extends Comparable<T>> boolean hasCrossedBounds(Statistics<T> statistics) {
        return statistics.hasNonNullValue() && statistics.compareMinToValue(statistics.genericGetMax()) > 0;
    }
}
