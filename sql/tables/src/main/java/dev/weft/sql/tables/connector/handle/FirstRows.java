package dev.weft.sql.tables.connector.handle;

import dev.weft.store.FileRef;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.SourcePage;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The handle by which the planner asks where some rows of a scan lie that meet a condition. Without an order the answer is an {@link End}. With one
 * it is a domain of the key: so many rows lie within it, and no row outside it comes before any of them. Both hold for one version only.
 *
 * @param matches takes a page that begins with these columns, and gives the positions of the rows that meet the condition
 */
public record FirstRows(
        ScanHandle scan,
        long count,
        Optional<Order> order,
        List<WeftColumn> columns,
        Function<SourcePage, int[]> matches)
        implements ConnectorTableHandle {

    public record Order(WeftColumn key, boolean descending) {}

    /** A scan needs no file after this one, and of this one only the row groups that start in its first bytes. */
    public record End(FileRef file, long bytes) {}
}
