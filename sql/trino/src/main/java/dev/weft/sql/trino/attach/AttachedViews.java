package dev.weft.sql.trino.attach;

import io.trino.spi.connector.ConnectorMaterializedViewDefinition;
import io.trino.spi.connector.ConnectorViewDefinition;
import java.util.Optional;

/**
 * Lets a view of an attached catalog read only that catalog. Whoever can write to the catalog's service chooses the view's text and
 * names its owner, so the view may have neither that owner's rights nor its reader's. It runs as a stand-in, whose name no user can have.
 */
public record AttachedViews(String catalog) {
    public boolean runAs(String user) {
        return user.equals(standIn());
    }

    /** Gives the stand-in to a view's definition, and returns anything else as it is. */
    Object confine(Object found) {
        return switch (found) {
            case ConnectorViewDefinition view ->
                new ConnectorViewDefinition(
                        view.getOriginalSql(),
                        view.getCatalog(),
                        view.getSchema(),
                        view.getColumns(),
                        view.getComment(),
                        Optional.of(standIn()),
                        false,
                        view.getPath());
            case ConnectorMaterializedViewDefinition view ->
                new ConnectorMaterializedViewDefinition(
                        view.getOriginalSql(),
                        view.getStorageTable(),
                        view.getCatalog(),
                        view.getSchema(),
                        view.getColumns(),
                        view.getGracePeriod(),
                        view.getWhenStaleBehavior(),
                        view.getComment(),
                        Optional.of(standIn()),
                        view.getPath());
            default -> found;
        };
    }

    private String standIn() {
        return "views of " + catalog;
    }
}
