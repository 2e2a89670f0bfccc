package dev.weft.sql.trino.attach;

import com.google.common.reflect.Reflection;
import dev.weft.sql.spi.Overlay;
import dev.weft.sql.spi.query.AttachedPins;
import dev.weft.sql.tables.catalog.Relation;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorMaterializedViewDefinition;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableVersion;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.connector.SchemaTableName;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An attached catalog as a model's query sees it. Its views are pinned here, and each connector pins its own tables. */
record PinnedMetadata(ConnectorMetadata present, AttachedPins.OfCatalog pins) implements ConnectorMetadata {
    static ConnectorMetadata of(ConnectorMetadata present, AttachedPins.OfCatalog pins) {
        ConnectorMetadata pinned = Overlay.of(ConnectorMetadata.class, present, new PinnedMetadata(present, pins));
        return Reflection.newProxy(
                ConnectorMetadata.class,
                (_, method, arguments) -> pins.during(() -> Overlay.call(pinned, method, arguments)));
    }

    @Override
    public @Nullable ConnectorTableHandle getTableHandle(
            ConnectorSession session,
            SchemaTableName name,
            Optional<ConnectorTableVersion> start,
            Optional<ConnectorTableVersion> end) {
        ConnectorTableHandle table = present.getTableHandle(session, name, start, end);
        if (table != null) {
            pins.found(name, table);
        } else if (pins.expects(name)) {
            throw pins.broken(name, "it has been dropped or moved");
        }
        return table;
    }

    /** That a name is no view's is pinned too, since a view may take a table's name. */
    @Override
    public Optional<ConnectorViewDefinition> getView(ConnectorSession session, SchemaTableName name) {
        String definition = pins.hold(
                "view " + name,
                () -> present.getView(session, name)
                        .map(view -> Relation.View.of(view).definition())
                        .orElse(""));
        if (definition.isEmpty()) {
            return Optional.empty();
        }
        ConnectorViewDefinition view = new Relation.View(definition).decoded();
        pins.identify(name, view::getOriginalSql);
        return Optional.of(view);
    }

    @Override
    public Optional<ConnectorMaterializedViewDefinition> getMaterializedView(
            ConnectorSession session, SchemaTableName name) {
        if (present.getMaterializedView(session, name).isPresent()) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "A model's query cannot read the materialized view %s, whose rows depend on whether it is fresh; read its tables"
                            .formatted(name));
        }
        return Optional.empty();
    }
}
