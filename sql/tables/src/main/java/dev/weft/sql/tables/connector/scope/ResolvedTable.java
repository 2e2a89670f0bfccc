package dev.weft.sql.tables.connector.scope;

import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.TableVersion;
import io.trino.spi.connector.SchemaTableName;

/** What a table's name stands for in one statement. */
public sealed interface ResolvedTable {
    record Stored(SchemaTableName name, Table table, TableVersion version) implements ResolvedTable {}

    record Provided(String provider, ProvidedTable table) implements ResolvedTable {}
}
