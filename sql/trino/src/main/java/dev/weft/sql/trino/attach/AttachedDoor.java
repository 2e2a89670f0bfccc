package dev.weft.sql.trino.attach;

import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.SignIn;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.attached.AttachedCatalog;
import dev.weft.sql.tables.connector.scope.OpenScopes;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.security.AccessDeniedException;
import java.util.Map;

/** Decides who gets into an attached catalog at all. */
public record AttachedDoor(String catalog, Access access, OpenScopes scopes) {
    public boolean admits(String login, String queryId, Map<String, String> credentials) {
        if (readsWithoutRight(login, queryId)) {
            return true;
        }
        // To answer no for want of a majority would leave the catalog out of listings without a word.
        SignIn.requireConfirmed(credentials);
        return access.permissions(login).sees(new Securable.Attached(catalog));
    }

    /** Trino looks a table's version and columns up before it asks for any right. No user sees the errors of the system's own queries, but for a model's. */
    void checkLookUp(ConnectorSession session) {
        boolean unseen = session.getTraceToken().flatMap(scopes::pinsOf).isPresent()
                && scopes.internalQueryRunBy(session.getQueryId())
                        .filter(InternalQuery::isOfAModel)
                        .isEmpty();
        if (access.enforced()
                && !unseen
                && !admits(
                        session.getUser(),
                        session.getQueryId(),
                        session.getIdentity().getExtraCredentials())) {
            AccessDeniedException.denyCatalogAccess(catalog);
        }
    }

    /** That is so for the catalog's own views, and for a query that has frozen its tables: the right was checked then, and that user may be gone. */
    boolean readsWithoutRight(String login, String queryId) {
        return new AttachedViews(catalog).runAs(login)
                || scopes.internalQueryRunBy(queryId)
                        .filter(query -> query.frozen().attached().containsKey(catalog))
                        .filter(query -> !query.rechecks(login, AttachedCatalog.key(catalog)))
                        .isPresent();
    }
}
