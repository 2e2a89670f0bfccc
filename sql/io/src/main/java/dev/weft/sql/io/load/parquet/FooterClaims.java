package dev.weft.sql.io.load.parquet;

import io.trino.parquet.metadata.ColumnChunkMetadata;
import java.io.IOException;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.statistics.Statistics;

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

    /** Such a file is still read, since its rows do not depend on its statistics. */
    static boolean statisticsContradictThemselves(ColumnChunkMetadata chunk, ColumnDescriptor column) {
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
