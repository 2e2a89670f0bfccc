package dev.weft.sql.connector;

import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.TupleDomain;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * A scan of a table, which the statement's scope resolves to the same {@link Source} every time.
 *
 * @param provider absent for a stored table
 * @param predicate only saves work; the engine applies it again
 */
public record ScanHandle(
        SchemaTableName name, OptionalLong version, Optional<String> provider, TupleDomain<WeftColumn> predicate)
        implements ConnectorTableHandle {
    /** The scan's own predicate together with one found later, by field. */
    TupleDomain<String> predicateWith(TupleDomain<ColumnHandle> other) {
        return predicate.intersect(other.transformKeys(WeftColumn.class::cast)).transformKeys(WeftColumn::field);
    }

    @Override
    public String toString() {
        String columns = predicate.getDomains().orElse(Map.of()).keySet().stream()
                .map(WeftColumn::name)
                .sorted()
                .collect(Collectors.joining(", "));
        return name
                + (version.isPresent() ? "@" + version.getAsLong() : "")
                + (columns.isEmpty() ? "" : " pruned by " + columns);
    }
}
