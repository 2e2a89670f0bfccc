package dev.weft.sql.spi.query;

import dev.weft.cluster.base.Json;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.SchemaTableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Holds the attached tables of one internal query still. A pin is what a connector needs to read the same rows again, such as a
 * snapshot's id or a list of files. A repeatable query takes its pins from its frozen tables, or else makes them as it is analysed.
 */
public final class AttachedPins {
    private static final ScopedValue<OfCatalog> CURRENT = ScopedValue.newInstance();

    /** A table's pin, which is stored as JSON. */
    public interface Pin {
        /** Tells people one state of the table from another. */
        long version();

        /** About how many rows the table has. */
        long rows();
    }

    private final boolean repeatable;
    private final Map<String, Map<String, String>> given;
    private final Map<String, Map<String, String>> used = new ConcurrentHashMap<>();
    private final Map<String, Pin> tables = new ConcurrentHashMap<>();
    private final Map<CatalogSchemaTableName, String> marks = new ConcurrentHashMap<>();
    private final Map<CatalogSchemaTableName, List<ConnectorTableHandle>> lookedUp = new ConcurrentHashMap<>();
    private final Map<String, Function<ConnectorTableHandle, Object>> versionsIn = new ConcurrentHashMap<>();
    private final List<Runnable> checks = new CopyOnWriteArrayList<>();

    public AttachedPins(InternalQuery query) {
        repeatable = query.properties().containsKey(InternalQuery.REPEATABLE);
        given = query.frozen().attached();
    }

    /** The pins of the catalog whose connector this thread is calling, if it does so for a repeatable query. */
    public static Optional<OfCatalog> current() {
        return CURRENT.isBound() ? Optional.of(CURRENT.get()) : Optional.empty();
    }

    /** Notes that the query uses a catalog, and gives its pins if the query is repeatable. */
    public Optional<OfCatalog> use(String catalog) {
        Map<String, String> pins = used.computeIfAbsent(catalog, _ -> new ConcurrentSkipListMap<>());
        return repeatable ? Optional.of(new OfCatalog(catalog, pins)) : Optional.empty();
    }

    /** Adds the attached tables that the query has looked up to its stored ones. */
    public FrozenTables addedTo(FrozenTables stored) {
        Map<String, Long> versions = new HashMap<>(stored.versions());
        tables.forEach((name, pin) -> versions.put(name, pin.version()));
        long rows = tables.values().stream().mapToLong(Pin::rows).sum();
        return new FrozenTables(stored.records(), versions, stored.rows() + rows, stored.roots(), used, stored.roles());
    }

    /** What {@link OfCatalog#identify} was told of a table or a view, or an empty text. */
    public String markOf(CatalogSchemaTableName name) {
        return marks.getOrDefault(name, "");
    }

    /** About how many rows an attached table has, whatever the query's conditions. */
    public Optional<Long> rowsOf(CatalogSchemaTableName name) {
        return Optional.ofNullable(tables.get(name.toString())).map(Pin::rows);
    }

    /** An attached table at the version that a scan reads, before any condition was applied. */
    public Optional<ConnectorTableHandle> whole(CatalogSchemaTableName name, ConnectorTableHandle scanned) {
        Function<ConnectorTableHandle, Object> version = versionsIn.getOrDefault(name.getCatalogName(), _ -> "");
        return lookedUp.getOrDefault(name, List.of()).stream()
                .filter(table -> version.apply(table).equals(version.apply(scanned)))
                .findFirst();
    }

    /** Throws if the query, which has ended, may have read something else than was pinned. */
    public void confirm() {
        checks.forEach(Runnable::run);
    }

    /** The pins of one catalog. */
    public final class OfCatalog {
        private final String catalog;
        private final Map<String, String> pins;

        private OfCatalog(String catalog, Map<String, String> pins) {
            this.catalog = catalog;
            this.pins = pins;
        }

        /** Calls the connector, which finds these pins as the {@link #current} ones. */
        public <T, X extends Throwable> T during(ScopedValue.CallableOp<T, X> call) throws X {
            return ScopedValue.where(CURRENT, this).call(call);
        }

        /** What was pinned under a key. The first analysis pins what is present. */
        public String hold(String key, Supplier<String> present) {
            return pins.computeIfAbsent(
                    key,
                    _ -> given.isEmpty()
                            ? present.get()
                            : Optional.ofNullable(given.getOrDefault(catalog, Map.of())
                                            .get(key))
                                    .orElseThrow(() -> new IllegalStateException("Nothing was pinned for " + key)));
        }

        /**
         * A table's pin.
         *
         * @param asOf the version that the query names, or an empty text
         */
        public <T extends Pin> T table(SchemaTableName name, String asOf, Class<T> type, Supplier<T> present) {
            T pin = Json.read(hold(keyOf(name) + asOf, () -> Json.write(present.get())), type);
            tables.put(catalog + "." + name, pin);
            return pin;
        }

        /** Notes what tells a table or a view from others that have had its name, whatever its rows. Only the first analysis asks. */
        public void identify(SchemaTableName name, Supplier<String> mark) {
            if (given.isEmpty()) {
                marks.computeIfAbsent(new CatalogSchemaTableName(catalog, name), _ -> mark.get());
            }
        }

        /** Notes a table for {@link #whole}. */
        public void found(SchemaTableName name, ConnectorTableHandle table) {
            lookedUp.computeIfAbsent(new CatalogSchemaTableName(catalog, name), _ -> new CopyOnWriteArrayList<>())
                    .add(table);
        }

        /** Notes how {@link #whole} tells apart the versions of a table, of which a query may read several. */
        public void tellVersionsBy(Function<ConnectorTableHandle, Object> version) {
            versionsIn.put(catalog, version);
        }

        /** Whether an earlier analysis has pinned the table. */
        public boolean expects(SchemaTableName name) {
            return given.getOrDefault(catalog, Map.of()).keySet().stream().anyMatch(key -> key.startsWith(keyOf(name)));
        }

        /** Adds a check to those of {@link #confirm}. */
        public void checkAfterwards(Runnable check) {
            checks.add(check);
        }

        /** The error for a table that can no longer be read as it was pinned. */
        public TrinoException broken(SchemaTableName name, String because) {
            return new TrinoException(
                    StandardErrorCode.GENERIC_USER_ERROR,
                    "%s.%s can no longer be read as it was when the job began: %s; a new job reads it as it is now"
                            .formatted(catalog, name, because));
        }

        private static String keyOf(SchemaTableName name) {
            return "table " + name + "@";
        }
    }
}
