package dev.weft.sql.connector.scope;

import dev.weft.sql.extension.table.ProvidedTable;
import dev.weft.sql.table.Relation.Table;
import dev.weft.sql.table.TableVersion;
import io.trino.spi.connector.SchemaTableName;

/** What a table's name stands for in one statement. */
public sealed interface Source {
    record Stored(SchemaTableName name, Table table, TableVersion version) implements Source {}

    record Provided(String provider, ProvidedTable table) implements Source {}
}
