package dev.weft.sql.tables.connector.scope;

import static io.trino.spi.StandardErrorCode.INVALID_ARGUMENTS;
import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.spi.StandardErrorCode.TRANSACTION_CONFLICT;

import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.table.TableProvider;
import dev.weft.sql.tables.catalog.ListingName;
import dev.weft.sql.tables.catalog.PastVersion;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Relation.Table;
import dev.weft.sql.tables.catalog.TableHistory;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.connector.TableNotFoundException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Resolves the names in one statement: to stored tables and views, to providers' tables, or to a table's own listings. */
public final class NameResolver {
    private final ConnectorScope scope;
    private final List<TableProvider> providers;
    private final TableListings listings;

    public NameResolver(ConnectorScope scope, List<TableProvider> providers, TableListings listings) {
        this.scope = scope;
        this.providers = providers;
        this.listings = listings;
    }

    private record Lookup(SchemaTableName name, OptionalLong version) {}

    private record Moment(SchemaTableName name, Instant moment) {}

    private record SchemasOf(String provider) {}

    public List<String> schemas() {
        return Stream.concat(
                        Tables.schemas(scope.snapshot()).stream(),
                        providers.stream().flatMap(provider -> schemasOf(provider).stream()))
                .distinct()
                .toList();
    }

    public List<SchemaTableName> tablesAndViews(String schema) {
        Stream<SchemaTableName> provided = providersOf(schema).stream()
                .flatMap(provider -> provider.tables(scope, schema).stream())
                .map(table -> new SchemaTableName(schema, table));
        return Stream.concat(Tables.relations(scope.snapshot(), schema).keySet().stream(), provided)
                .toList();
    }

    public Optional<Relation.View> view(SchemaTableName name) {
        if (isSystem(name)) {
            return Optional.empty();
        }
        scope.noteRead(Tables.key(name));
        return Tables.view(scope.snapshot(), name);
    }

    public Optional<ResolvedTable> find(SchemaTableName name, OptionalLong version) {
        if (isSystem(name)
                && version.isPresent()
                && find(name, OptionalLong.empty()).isPresent()) {
            throw new TrinoException(
                    NOT_SUPPORTED, "Table '%s' has no versions; leave out FOR VERSION AS OF".formatted(name));
        }
        return scope.remember(
                new Lookup(name, version),
                () -> findStored(name, version)
                        .or(() -> findProvided(name, version))
                        .or(() -> findListing(name, version)));
    }

    /**
     * The version that a tag names. It is empty unless the tables of the schema are versioned together, as those of a
     * model are.
     */
    public OptionalLong versionTagged(String schema, String tag) {
        return providersOf(schema).stream()
                .flatMapToLong(provider -> provider.versionTagged(scope, schema, tag).stream())
                .findFirst();
    }

    /** The version that a stored table had at a moment. It is empty if there is no such table. */
    public OptionalLong versionAt(SchemaTableName name, long epochMillis) {
        if (!(findStored(name, OptionalLong.empty()).orElse(null) instanceof ResolvedTable.Stored stored)) {
            return OptionalLong.empty();
        }
        Instant moment = Instant.ofEpochMilli(epochMillis);
        TableVersion version = scope.remember(
                new Moment(name, moment),
                () -> new TimeTravel(scope, listings, name, stored.table()).versionAt(moment));
        OptionalLong number = OptionalLong.of(version.number());
        if (version.number() > stored.table().current().number()) {
            scope.noteReadAhead(name);
            // The snapshot lacks it, so it could not be found by its number.
            scope.remember(
                    new Lookup(name, number),
                    () -> Optional.of(new ResolvedTable.Stored(name, stored.table(), version)));
        }
        return number;
    }

    public ResolvedTable source(ConnectorTableHandle handle) {
        ScanHandle scan = (ScanHandle) handle;
        return find(scan.name(), scan.version()).orElseThrow(() -> new TableNotFoundException(scan.name()));
    }

    /** Resolves a scan that is about to run, as {@link #source} does, and notes that the statement reads the table. */
    public ResolvedTable beginScan(ScanHandle scan) {
        scope.noteScan(scan.name(), scan.version().isEmpty());
        if (scan.version().isEmpty()) {
            checkNotOvertaken(scan.name());
            ListingName.parse(scan.name()).map(ListingName::table).ifPresent(this::checkNotOvertaken);
        }
        return source(scan);
    }

    /** A table's present must not lack rows that its past has. All reads by time are resolved before any scan begins. */
    private void checkNotOvertaken(SchemaTableName table) {
        if (scope.hasReadAhead(table)) {
            throw new TrinoException(
                    TRANSACTION_CONFLICT,
                    "A commit to '%s' of that time was still under way when this statement began; nothing was changed, try again"
                            .formatted(table));
        }
    }

    /** The table as the statement saw it, if the statement has read its current rows. */
    public Optional<Relation.Table> scanned(SchemaTableName name) {
        return scope.hasScanned(name) ? Tables.table(scope.snapshot(), name) : Optional.empty();
    }

    public ResolvedTable.Stored writable(ConnectorTableHandle handle) {
        if (source(handle) instanceof ResolvedTable.Stored stored) {
            return stored;
        }
        throw new TrinoException(NOT_SUPPORTED, "Table '%s' is read-only".formatted(((ScanHandle) handle).name()));
    }

    public void checkWritable(String schema) {
        if (!providersOf(Tables.canonical(schema)).isEmpty()) {
            throw new TrinoException(NOT_SUPPORTED, "Schema '%s' is read-only".formatted(schema));
        }
    }

    /**
     * Whether the name is in the schema {@code system}. Nothing is stored there, so its tables can be found while the
     * catalog cannot be read.
     */
    private static boolean isSystem(SchemaTableName name) {
        return name.getSchemaName().equals(TableFunction.SCHEMA);
    }

    private Optional<ResolvedTable> findStored(SchemaTableName name, OptionalLong version) {
        if (isSystem(name)) {
            return Optional.empty();
        }
        scope.noteRead(Tables.key(name));
        return Tables.table(scope.snapshot(), name)
                .map(table -> new ResolvedTable.Stored(
                        name, table, version.isEmpty() ? table.current() : version(name, table, version.getAsLong())));
    }

    private TableVersion version(SchemaTableName name, Table table, long number) {
        if (number == table.current().number()) {
            return table.current();
        }
        TableHistory history = listings.history(scope, table);
        PastVersion past = history.numbered(number)
                .orElseThrow(() -> new TrinoException(
                        INVALID_ARGUMENTS,
                        "Table '%s' has no version %d; %s".formatted(name, number, whyMissing(history, number))));
        scope.noteRead(past.standingAlone(table));
        return past.version();
    }

    private static String whyMissing(TableHistory history, long number) {
        long oldest = history.oldest().number();
        long current = history.table().current().number();
        return number > oldest && number < current
                ? "it was written off with lost files"
                : "it keeps versions %d to %d".formatted(oldest, current);
    }

    private Optional<ResolvedTable> findProvided(SchemaTableName name, OptionalLong version) {
        return providersOf(name.getSchemaName()).stream()
                .<ResolvedTable>flatMap(provider -> provider.table(scope, name, version).stream()
                        .map(table -> new ResolvedTable.Provided(provider.name(), table)))
                .findFirst();
    }

    private Optional<ResolvedTable> findListing(SchemaTableName name, OptionalLong version) {
        return ListingName.parse(name)
                .flatMap(parts -> findStored(parts.table(), version)
                        .flatMap(stored -> listings.find(scope, (ResolvedTable.Stored) stored, parts.listing())))
                .map(table -> new ResolvedTable.Provided("listings", table));
    }

    private List<TableProvider> providersOf(String schema) {
        return providers.stream()
                .filter(provider -> provider.lists(scope, schema))
                .toList();
    }

    private List<String> schemasOf(TableProvider provider) {
        return scope.remember(new SchemasOf(provider.name()), () -> provider.schemas(scope));
    }
}
