package dev.weft.sql.tables.connector.metadata;

import com.google.common.collect.MapMaker;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.TableGuard;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import dev.weft.sql.tables.connector.scope.NameResolver;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.ConnectorTableVersion;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.security.AccessDeniedException;
import io.trino.spi.type.BooleanType;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Tells a user who has no right to a table or a view only that its name is taken, whichever statement asks. */
abstract class SightedMetadata extends ReadMetadata {
    /** It is analysed before the guard refuses it, and an error in that could describe the real one. */
    private static final ConnectorViewDefinition BLANK_VIEW = new ConnectorViewDefinition(
            "SELECT true AS closed",
            Optional.empty(),
            Optional.empty(),
            List.of(new ConnectorViewDefinition.ViewColumn(
                    "closed", BooleanType.BOOLEAN.getTypeId(), Optional.empty())),
            Optional.empty(),
            Optional.empty(),
            /* runAsInvoker= */ true,
            List.of());

    final Access access;

    /** By identity, since a view's owner may get an equal handle in the same statement, which its reader's plan then uses. */
    private final Map<ConnectorTableHandle, AccessDeniedException> closed =
            new MapMaker().weakKeys().makeMap();

    SightedMetadata(
            ConnectorScope scope,
            NameResolver nameResolver,
            TableDefinitions definitions,
            ManifestTree manifestTree,
            Access access) {
        super(scope, nameResolver, definitions, manifestTree);
        this.access = access;
    }

    @Override
    public Optional<ConnectorViewDefinition> getView(ConnectorSession session, SchemaTableName name) {
        return super.getView(session, name).map(view -> objection(session, name).isPresent() ? BLANK_VIEW : view);
    }

    @Override
    public ConnectorTableHandle getTableHandle(
            ConnectorSession session,
            SchemaTableName name,
            Optional<ConnectorTableVersion> start,
            Optional<ConnectorTableVersion> end) {
        Optional<AccessDeniedException> objection = objection(session, name);
        if (objection.isPresent() && end.isPresent()) {
            throw objection.get();
        }
        ConnectorTableHandle table = super.getTableHandle(session, name, start, end);
        if (table != null) {
            objection.ifPresent(refusal -> closed.put(table, refusal));
        }
        return table;
    }

    @Override
    public ConnectorTableMetadata getTableMetadata(ConnectorSession session, ConnectorTableHandle table) {
        return super.getTableMetadata(session, unlessClosed(table));
    }

    @Override
    public Map<String, ColumnHandle> getColumnHandles(ConnectorSession session, ConnectorTableHandle table) {
        return super.getColumnHandles(session, unlessClosed(table));
    }

    private Optional<AccessDeniedException> objection(ConnectorSession session, SchemaTableName name) {
        // No user sees the errors of the system's own queries, but for a model's.
        return scope.isInternal() && !scope.isQueryOfAModel()
                ? Optional.empty()
                : TableGuard.objection(access, session.getUser(), scope, name);
    }

    private ConnectorTableHandle unlessClosed(ConnectorTableHandle table) {
        if (closed.get(table) instanceof AccessDeniedException refusal) {
            throw refusal;
        }
        return table;
    }
}
