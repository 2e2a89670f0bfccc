package dev.weft.sql.tables.history;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.spi.syntax.Tokens;
import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.spi.table.SystemTables;
import dev.weft.sql.spi.table.TableProvider;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.store.Store;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.TimestampWithTimeZoneType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** The tables {@code system.dropped_tables} and {@code system.given_up_history}, and the statement {@code UNDROP TABLE}. */
public record DroppedTables(Catalog catalog, Store store, Access access, Duration retention)
        implements Extension, SystemTables {
    private static final List<ColumnMetadata> COLUMNS = List.of(
            new ColumnMetadata("table_schema", VARCHAR),
            new ColumnMetadata("table_name", VARCHAR),
            new ColumnMetadata("dropped_at", TimestampWithTimeZoneType.TIMESTAMP_TZ_MILLIS),
            new ColumnMetadata("row_count", BIGINT),
            new ColumnMetadata("bytes", BIGINT));

    @Override
    public String name() {
        return "dropped-tables";
    }

    @Override
    public List<TableProvider> tableProviders() {
        return List.of(this);
    }

    @Override
    public Map<String, Function<StatementScope, ProvidedTable>> byName() {
        return Map.of(
                "given_up_history",
                _ -> GivenUpHistory.table(catalog),
                "dropped_tables",
                scope -> new ProvidedTable.Computed(
                        COLUMNS,
                        _ -> restorableBy(access.permissions(scope)).stream()
                                .map(DroppedTables::row)
                                .toList()));
    }

    @Override
    public Optional<Command> command(String sql) {
        Tokens tokens = new Tokens(sql);
        if (!tokens.accept("UNDROP")) {
            return Optional.empty();
        }
        tokens.expect("TABLE");
        List<String> name = path(tokens);
        List<String> newName = tokens.accept("AS") ? path(tokens) : name;
        tokens.expectEnd();
        return Optional.of(new UndropTable(this, name, newName));
    }

    /** The dropped tables that a user manages, oldest first. */
    List<DroppedTable> restorableBy(Permissions permissions) {
        Snapshot snapshot = permissions.snapshot();
        return DroppedTable.tablesIn(snapshot).stream()
                .filter(dropped -> !dropped.hasOutlived(snapshot, retention))
                .filter(dropped -> permissions.isAdministrator()
                        || dropped.managers(snapshot).anyMatch(permissions::ownsAs))
                .toList();
    }

    private static List<Object> row(DroppedTable dropped) {
        TableVersion last = dropped.table().current();
        return List.of(
                dropped.name().getSchemaName(),
                dropped.name().getTableName(),
                dropped.droppedAt(),
                last.rows(),
                last.bytes());
    }

    private static List<String> path(Tokens tokens) {
        List<String> path = new ArrayList<>();
        do {
            path.add(tokens.name("a table's name"));
        } while (path.size() < 3 && tokens.accept("."));
        return path;
    }
}
