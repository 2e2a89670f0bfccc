package dev.weft.sql.io.lost;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.spi.syntax.Tokens;
import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.spi.table.SystemTables;
import dev.weft.sql.spi.table.TableProvider;
import dev.weft.sql.tables.access.Access;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.store.backup.Fan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Gives administrators {@code system.lost_files} and {@code WRITE OFF LOST FILES}. */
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

    @Override
    public Optional<Command> command(String sql) {
        var tokens = new Tokens(sql);
        if (!tokens.accept("WRITE")) {
            return Optional.empty();
        }
        List.of("OFF", "LOST", "FILES").forEach(tokens::expect);
        List<String> table = new ArrayList<>();
        while (table.size() < 2 && tokens.accept(table.isEmpty() ? "FROM" : ".")) {
            table.add(tokens.name("a table's name"));
        }
        tokens.expectEnd();
        return Optional.of(new WriteOff(catalog, store, FAN, access, table));
    }

    private List<List<Object>> rows() {
        try (PinnedSnapshot pin = store.pin()) {
            return new LostFilesTable(pin.snapshot(), store, FAN).rows();
        }
    }
}
