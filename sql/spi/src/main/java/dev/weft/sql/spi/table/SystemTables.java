package dev.weft.sql.spi.table;

import dev.weft.sql.spi.statement.StatementScope;
import io.trino.spi.connector.SchemaTableName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/** A provider of a fixed set of tables in the schema {@code system}. */
public interface SystemTables extends TableProvider {
    String SCHEMA = "system";

    /** For each table's name, how to make the table that one statement sees. */
    Map<String, Function<StatementScope, ProvidedTable>> byName();

    @Override
    default List<String> schemas(StatementScope scope) {
        return List.of(SCHEMA);
    }

    @Override
    default List<String> tables(StatementScope scope, String schema) {
        return byName().keySet().stream().sorted().toList();
    }

    @Override
    default Optional<ProvidedTable> table(StatementScope scope, SchemaTableName name, OptionalLong version) {
        return Optional.ofNullable(byName().get(name.getTableName())).map(table -> table.apply(scope));
    }
}
