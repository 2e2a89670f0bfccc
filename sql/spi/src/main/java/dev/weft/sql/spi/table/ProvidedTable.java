package dev.weft.sql.spi.table;

import dev.weft.sql.spi.statement.WorkUnit;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.predicate.TupleDomain;
import java.util.List;
import java.util.function.Function;

/**
 * A provider's table as one statement sees it. It never leaves the gateway. Predicates are keyed by column name, and
 * are hints: the engine applies them again.
 */
public sealed interface ProvidedTable {
    List<ColumnMetadata> columns();

    /** A small table, whose rows the gateway computes. They hold the values that {@code ResultRows} accepts. */
    record Computed(List<ColumnMetadata> columns, Function<TupleDomain<String>, List<List<Object>>> rows)
            implements ProvidedTable {}

    /** A table whose parts are read by {@link TableProvider#read}, on the nodes that hold them. */
    record Distributed(
            List<ColumnMetadata> columns,
            long estimatedRows,
            long bytes,
            Function<TupleDomain<String>, List<WorkUnit>> parts)
            implements ProvidedTable {}
}
