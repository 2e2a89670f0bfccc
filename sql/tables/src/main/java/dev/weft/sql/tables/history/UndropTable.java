package dev.weft.sql.tables.history;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;

import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.spi.statement.Command.Context;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.TableRules;
import dev.weft.sql.tables.catalog.WeftError;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.SchemaTableName;
import java.util.List;

/** Brings back the table that was last dropped under a name. Both names are as they were typed, in one to three parts. */
record UndropTable(DroppedTables tables, List<String> name, List<String> newName) implements Command {
    @Override
    public List<ColumnMetadata> columns() {
        return List.of();
    }

    @Override
    public List<List<Object>> run(Context context) {
        SchemaTableName from = resolve(name, context.catalog(), context.schema());
        SchemaTableName to = resolve(newName, "weft", from.getSchemaName());
        try {
            tables.catalog()
                    .update(snapshot ->
                            undrop(tables.access().permissions(context.scope().user(), snapshot), from, to));
        } catch (CatalogUnavailable e) {
            throw WeftError.ofCommand(e);
        }
        return List.of();
    }

    private Transaction undrop(Permissions permissions, SchemaTableName from, SchemaTableName to) {
        DroppedTable dropped = tables.restorableBy(permissions).reversed().stream()
                .filter(table -> table.name().equals(from))
                .findFirst()
                .orElseThrow(() -> new TrinoException(
                        StandardErrorCode.TABLE_NOT_FOUND,
                        "No dropped table '%s' can be brought back; see system.dropped_tables".formatted(from)));
        var schema = new Securable.Schema(to.getSchemaName());
        Permissions.require(permissions.may(Privilege.CREATE, schema), "create tables or views in " + schema);
        Transaction.Builder change = Transaction.on(permissions.snapshot());
        TableRules.undrop(
                change, dropped, dropped.whole(permissions.snapshot(), tables.store()), to, permissions.user());
        return change.build();
    }

    private static SchemaTableName resolve(List<String> path, String catalog, String schema) {
        if (!"weft".equals(path.size() == 3 ? path.getFirst() : catalog)) {
            throw new TrinoException(NOT_SUPPORTED, "Only tables of the catalog weft can be brought back");
        }
        return new SchemaTableName(path.size() == 1 ? schema : path.get(path.size() - 2), path.getLast());
    }
}
