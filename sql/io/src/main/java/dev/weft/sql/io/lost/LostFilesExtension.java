package dev.weft.sql.io.lost;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.spi.table.SystemTables;
import dev.weft.sql.spi.table.TableProvider;
import dev.weft.sql.tables.access.Access;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.store.backup.Fan;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Gives administrators {@code system.lost_files}. */
public record LostFilesExtension(Catalog catalog, Store store, Access access) implements Extension, SystemTables {
    private static final Fan FAN = new Fan(Thread::startVirtualThread);

    @Override
    public List<TableProvider> tableProviders() {
        return List.of(this);
    }

    @Override
    public String name() {
        return "lost-files";
    }

    @Override
    public Map<String, Function<StatementScope, ProvidedTable>> byName() {
        return Map.of(
                "lost_files",
                scope -> new ProvidedTable.Computed(
                        LostFilesTable.COLUMNS, _ -> access.permissions(scope).isAdministrator() ? rows() : List.of()));
    }

    private List<List<Object>> rows() {
        try (PinnedSnapshot pin = store.pin()) {
            return new LostFilesTable(pin.snapshot(), store, FAN).rows();
        }
    }
}
