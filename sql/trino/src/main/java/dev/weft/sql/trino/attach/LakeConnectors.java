package dev.weft.sql.trino.attach;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import com.google.inject.Injector;
import dev.weft.sql.spi.Overlay;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.sql.tables.attached.AttachedCatalog;
import dev.weft.sql.tables.attached.TablePointers;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import io.trino.connector.CatalogConnector;
import io.trino.connector.CatalogFactory;
import io.trino.connector.CatalogHandle;
import io.trino.metadata.HandleResolver;
import io.trino.server.PluginInstaller;
import io.trino.spi.ErrorType;
import io.trino.spi.Plugin;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.catalog.CatalogName;
import io.trino.spi.catalog.CatalogProperties;
import io.trino.spi.classloader.ThreadContextClassLoader;
import io.trino.spi.connector.CatalogVersion;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorContext;
import io.trino.spi.connector.ConnectorFactory;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorName;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.SaveMode;
import io.trino.spi.connector.WriterScalingOptions;
import io.trino.spi.procedure.Procedure;
import io.trino.spi.transaction.IsolationLevel;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Makes the connectors of attached catalogs, and puts them under Weft's rules for access and for retries. */
public final class LakeConnectors implements Plugin {
    static final Set<String> NAMES = Set.of("iceberg", "parquet");

    private static final Set<String> LOOK_UPS = Set.of("getTableHandle", "getView", "getMaterializedView");

    private static final String PLUGIN = "dev.weft.sql.lake.LakePlugin";

    private final Access access;
    private final Credentials credentials;
    private final OpenScopes scopes;
    private final TablePointers pointers;
    private final Path nodeFolder;
    private final Supplier<Map<String, ConnectorFactory>> factories = Suppliers.memoize(this::load);
    private final LakeClassLoader loader = new LakeClassLoader();
    private volatile Injector trino;

    public LakeConnectors(
            Access access, Credentials credentials, OpenScopes scopes, TablePointers pointers, Path nodeFolder) {
        this.pointers = pointers;
        this.nodeFolder = nodeFolder;
        this.access = access;
        this.credentials = credentials;
        this.scopes = scopes;
    }

    /**
     * Registers the connectors' classes. A worker must find them as it reads its first task for a catalog, before it
     * makes that catalog.
     */
    public void engineStarted(Injector engine) {
        trino = engine;
        engine.getInstance(HandleResolver.class).registerClassLoader(loader);
    }

    @Override
    public Iterable<ConnectorFactory> getConnectorFactories() {
        return NAMES.stream().<ConnectorFactory>map(Factory::new).toList();
    }

    /** Opens a catalog and lists it once, so that a wrong address or key is reported before anything is recorded. */
    void checkIsReachable(AttachedCatalog catalog, ConnectorSession session) {
        CatalogConnector trial = trino.getInstance(CatalogFactory.class)
                .createCatalog(new CatalogProperties(
                        new CatalogName(catalog.name()),
                        new CatalogVersion("trial"),
                        new ConnectorName(catalog.connector()),
                        catalog.properties()));
        try {
            Connector connector = trial.getMaterializedConnector(CatalogHandle.CatalogHandleType.NORMAL)
                    .getConnector();
            ConnectorTransactionHandle transaction =
                    connector.beginTransaction(IsolationLevel.READ_UNCOMMITTED, true, true);
            connector.getMetadata(session, transaction).listSchemaNames(session);
        } catch (RuntimeException e) {
            throw refusal(e, catalog.properties());
        } finally {
            trial.shutdown();
        }
    }

    /** Refuses a location that holds the node's folder, since no statement may reach a node's own files. */
    private void checkIsApartFromNode(String location) {
        if (!location.startsWith("/")) {
            return;
        }
        try {
            Path folder = Path.of(location).normalize().toRealPath();
            Path own = nodeFolder.toRealPath();
            Permissions.require(
                    !folder.startsWith(own) && !own.startsWith(folder),
                    "attach a folder that holds a node's own files");
        } catch (IOException _) {
            throw new TrinoException(
                    StandardErrorCode.INVALID_CATALOG_PROPERTY,
                    "There is no folder " + location + " that this node can read; all nodes must share it");
        }
    }

    private Map<String, ConnectorFactory> load() {
        try {
            Plugin plugin = (Plugin)
                    loader.loadClass(PLUGIN).getConstructor(TablePointers.class).newInstance(pointers);
            trino.getInstance(PluginInstaller.class).installPlugin(new Plugin() {
                @Override
                public Set<Class<?>> getFunctions() {
                    return plugin.getFunctions();
                }
            });
            return Maps.uniqueIndex(plugin.getConnectorFactories(), ConnectorFactory::getName);
        } catch (ReflectiveOperationException e) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "Attached catalogs need the folder lib/lake of the distribution",
                    e);
        }
    }

    /** Makes an error of one line, with neither credentials nor a cause that could hold them. */
    private TrinoException refusal(RuntimeException failure, Map<String, String> properties) {
        String message = String.valueOf(failure.getMessage());
        String root = Throwables.getRootCause(failure).getMessage();
        String whole = root == null
                        || message.contains(root)
                        || failure instanceof TrinoException known
                                && known.getErrorCode().getType() == ErrorType.USER_ERROR
                ? message
                : message + ": " + root;
        String line = credentials
                .scrub(whole, properties)
                .replaceAll("Configuration errors:|\\n\\d+\\) (Error: )?|\\d+ errors?\\s*$", " ")
                .replaceAll("\\s+", " ")
                .strip();
        return new TrinoException(StandardErrorCode.INVALID_CATALOG_PROPERTY, line);
    }

    private final class Factory implements ConnectorFactory {
        private final String name;

        Factory(String name) {
            this.name = name;
        }

        @Override
        public String getName() {
            return name;
        }

        @Override
        public Connector create(String catalog, Map<String, String> properties, ConnectorContext context) {
            Map<String, String> plain = new HashMap<>(Maps.transformValues(properties, credentials::revealed));
            // With read_only, Weft changes nothing in the catalog, even for an administrator. That is a safeguard. It
            // is off so that tables can be written. Set it for files that belong to someone else. See
            // docs/attached-catalogs.md.
            boolean readOnly = !"false".equalsIgnoreCase(plain.getOrDefault("read_only", "false"));
            plain.put("read_only", String.valueOf(readOnly));
            checkIsApartFromNode(plain.getOrDefault("location", "").replaceFirst("^file:/*", "/"));
            ConnectorFactory factory = factories.get().get(name);
            try (var _ = new ThreadContextClassLoader(factory.getClass().getClassLoader())) {
                Connector connector = factory.create(catalog, plain, context);
                return Overlay.of(
                        Connector.class,
                        connector,
                        new Guarded(
                                connector,
                                AttachedGuard.of(new AttachedDoor(catalog, access, scopes), readOnly),
                                new AttachedViews(catalog),
                                access,
                                scopes));
            } catch (RuntimeException e) {
                throw refusal(e, properties);
            }
        }
    }

    private record Guarded(
            Connector base, ConnectorAccessControl guard, AttachedViews views, Access access, OpenScopes scopes)
            implements Connector {
        @Override
        public ConnectorAccessControl getAccessControl() {
            return guard;
        }

        /** Notes when a commit begins, so that a client is never told to repeat a write that may have happened. */
        @Override
        public ConnectorMetadata getMetadata(ConnectorSession session, ConnectorTransactionHandle transaction) {
            ConnectorMetadata present = scopes.outcomes().witnessingAttached(base.getMetadata(session, transaction));
            ConnectorMetadata metadata = session.getTraceToken()
                    .flatMap(scopes::pinsOf)
                    .flatMap(pins -> pins.use(views.catalog()))
                    .map(pins -> PinnedMetadata.of(present, pins))
                    .orElse(present);
            return Reflection.newProxy(ConnectorMetadata.class, (_, method, arguments) -> {
                // Scaling would write a small result with fewer writers. It is always off, so that each node writes the
                // rows that it reads. Otherwise a copy starts on one node, and spreads only slowly. See
                // journal/attached-catalogs.md.
                if (method.getReturnType() == WriterScalingOptions.class) {
                    return WriterScalingOptions.DISABLED;
                }
                if (LOOK_UPS.contains(method.getName())) {
                    new AttachedDoor(views.catalog(), access, scopes).checkLookUp((ConnectorSession) arguments[0]);
                }
                // The engine asks only whether the user may create a table, even when that replaces another.
                if (replaces(method, arguments)) {
                    access.permissions(session.getUser())
                            .requireAdministrator("replace a table in an attached catalog");
                }
                Object target = AttachedRights.answers(method)
                        ? new AttachedRights(views.catalog(), metadata, access)
                        : metadata;
                Object result = Overlay.call(target, method, arguments);
                return access.enforced() && result instanceof Optional<?> found ? found.map(views::confine) : result;
            });
        }

        @Override
        public Set<Procedure> getProcedures() {
            return base.getProcedures().stream()
                    .map(scopes.outcomes()::witnessingAttached)
                    .collect(Collectors.toSet());
        }

        private static boolean replaces(Method method, Object[] arguments) {
            return switch (method.getName()) {
                case "beginCreateTable" -> Boolean.TRUE.equals(arguments[arguments.length - 1]);
                case "createTable" -> arguments[arguments.length - 1] == SaveMode.REPLACE;
                default -> false;
            };
        }

        @Override
        public void shutdown() {
            base.shutdown();
        }
    }
}
