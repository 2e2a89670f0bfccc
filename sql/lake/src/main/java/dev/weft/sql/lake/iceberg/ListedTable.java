package dev.weft.sql.lake.iceberg;

import io.trino.plugin.iceberg.IcebergErrorCode;
import io.trino.plugin.iceberg.catalog.TrinoCatalog;
import io.trino.plugin.iceberg.catalog.rest.TrinoRestCatalog;
import io.trino.spi.TrinoException;
import io.trino.spi.classloader.ThreadContextClassLoader;
import io.trino.spi.connector.ConnectorSession;
import java.lang.reflect.Method;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.RESTException;

/**
 * One of all the Iceberg tables of a catalog service. A REST catalog is asked directly, since the connector knows neither names with
 * capitals nor nested namespaces, and the files of such tables must be spared like any others.
 */
record ListedTable(String name, Supplier<Table> loader) {
    /** @param catalogs makes a catalog that remembers no table */
    static List<ListedTable> all(Supplier<TrinoCatalog> catalogs, ConnectorSession session) {
        try (var _ = new ThreadContextClassLoader(ListedTable.class.getClassLoader())) {
            TrinoCatalog catalog = catalogs.get();
            return catalog instanceof TrinoRestCatalog rest
                    ? RestService.behind(rest, session).tables()
                    : catalog.listIcebergTables(session, List.of()).stream()
                            .map(name -> new ListedTable(
                                    name.toString(), () -> catalogs.get().loadTable(session, name)))
                            .toList();
        } catch (RESTException e) {
            throw new TrinoException(
                    IcebergErrorCode.ICEBERG_CATALOG_ERROR, "Cannot list the service's tables: " + e.getMessage(), e);
        }
    }

    TableMetadata currentVersion() {
        try (var _ = new ThreadContextClassLoader(getClass().getClassLoader())) {
            return ((BaseTable) loader.get()).operations().current();
        }
    }

    @Override
    public String toString() {
        return name;
    }

    private record RestService(SessionCatalog service, SessionCatalog.SessionContext user) {
        static RestService behind(TrinoRestCatalog catalog, ConnectorSession session) {
            try {
                Object service = PrivateFields.read(catalog, TrinoRestCatalog.class, "restSessionCatalog");
                Method user = TrinoRestCatalog.class.getDeclaredMethod("convert", ConnectorSession.class);
                user.setAccessible(true);
                return new RestService(
                        (SessionCatalog) service, (SessionCatalog.SessionContext) user.invoke(catalog, session));
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException(e);
            }
        }

        List<ListedTable> tables() {
            return service.listNamespaces(user, Namespace.empty()).stream()
                    .flatMap(this::tablesBelow)
                    .toList();
        }

        private Stream<ListedTable> tablesBelow(Namespace parent) {
            return Stream.concat(
                    listed(
                            parent,
                            () -> service.listTables(user, parent).stream()
                                    .map(table ->
                                            new ListedTable(table.toString(), () -> service.loadTable(user, table)))),
                    listed(parent, () -> childrenOf(parent).flatMap(this::tablesBelow)));
        }

        /** A service that has no nested namespaces may refuse the question, or answer with those at the top. */
        private Stream<Namespace> childrenOf(Namespace parent) {
            try {
                return service.listNamespaces(user, parent).stream().filter(child -> child.length() > parent.length());
            } catch (BadRequestException | IllegalArgumentException | UnsupportedOperationException _) {
                return Stream.of();
            }
        }

        /** A namespace that is closed to our keys counts as one table that is. */
        private static Stream<ListedTable> listed(Namespace namespace, Supplier<Stream<ListedTable>> listing) {
            try {
                return listing.get();
            } catch (NoSuchNamespaceException _) {
                return Stream.of();
            } catch (ForbiddenException e) {
                return Stream.of(new ListedTable(namespace.toString(), () -> {
                    throw e;
                }));
            }
        }
    }
}
