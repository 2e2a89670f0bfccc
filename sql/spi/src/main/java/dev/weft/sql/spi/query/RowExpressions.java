package dev.weft.sql.spi.query;

import io.trino.spi.Page;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.function.UnaryOperator;

/** Computes SQL expressions of one row at a time, on any node, with the same meaning as in the system's own queries. */
public interface RowExpressions {
    /**
     * Compiles some columns of {@code SELECT selectList FROM input}.
     *
     * @param wanted the names of those columns. The input needs only the columns that they are computed from
     * @throws TrinoException if a column is not found, or is no function of its own row alone
     */
    Projection compile(String selectList, List<String> wanted, List<ColumnMetadata> input, QuerySettings settings);

    /** Computes as a release of that {@code DataFormat} did, without the later mends of the engine's functions. */
    RowExpressions inFormat(int format);

    /**
     * @param types of the wanted columns
     * @param columnsRead the positions in the input of the columns that they use, in ascending order
     * @param untouched those of the wanted columns that are just the input's columns of the same names
     * @param withChangedValues those of the wanted columns whose values today's release computes otherwise
     * @param function from a page of all of the input's columns to one of the wanted columns, for one thread
     */
    record Projection(
            List<Type> types,
            List<Integer> columnsRead,
            List<String> untouched,
            List<String> withChangedValues,
            UnaryOperator<Page> function) {}
}
