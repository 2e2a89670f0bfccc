package dev.weft.sql.spi.table;

import dev.weft.sql.spi.statement.StatementScope;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.TupleDomain;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Adds read-only tables to the catalog {@code weft}, such as the system tables and the tables of a model. Several
 * providers may share a schema. Users cannot create a schema that a provider lists, nor tables in it.
 */
public interface TableProvider {
    /** A name that tells this provider from the others, and is the same on every node. */
    String name();

    List<String> schemas(StatementScope scope);

    /**
     * Whether this provider has tables in the schema. For the schema {@code system} it must not look at the snapshot,
     * since those tables must work while the catalog is down.
     */
    default boolean lists(StatementScope scope, String schema) {
        return schemas(scope).contains(schema);
    }

    /** The names of the provider's tables in a schema. It is called only for a schema that this provider lists. */
    List<String> tables(StatementScope scope, String schema);

    /**
     * Looks up a table. It is called only for a schema that this provider lists, and once per statement for each name
     * and version.
     *
     * @param version from {@code FOR VERSION AS OF}; throw a {@link TrinoException} if it is not kept. A table
     *     in the schema {@code system} is never asked for a version
     */
    Optional<ProvidedTable> table(StatementScope scope, SchemaTableName name, OptionalLong version);

    /** The version that {@code FOR VERSION AS OF 'tag'} means in a schema that this provider lists, or empty if it has no tags. */
    default OptionalLong versionTagged(StatementScope scope, String schema, String tag) {
        return OptionalLong.empty();
    }

    /**
     * Reads one part of a {@link ProvidedTable.Distributed} table, on any node.
     *
     * @param columns the columns that the pages must have, in order; perhaps none
     * @param predicate rows outside it may be left out, but need not be
     */
    default ConnectorPageSource read(String payload, List<ColumnMetadata> columns, TupleDomain<String> predicate) {
        throw new UnsupportedOperationException(name() + " has no distributed tables");
    }
}
