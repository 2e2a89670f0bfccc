package dev.weft.sql.access;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.extension.query.Queries;
import dev.weft.sql.extension.statement.StatementScope;

/**
 * The rules of access, for any code on a gateway that shows or changes something on a user's behalf. SQL that is run
 * through {@link Queries} under the user's name obeys them by itself; code that reads the catalog directly must ask.
 *
 * <pre>{@code
 * Viewer viewer = access.viewer(request.user());
 * Models.all(viewer.snapshot()).stream().filter(viewer::sees)
 * }</pre>
 */
public final class Access {
    private final Catalog catalog;
    private final boolean enforced;
    private volatile Queries queries;

    /** @param enforced if not, every name is an administrator's, with no password */
    public Access(Catalog catalog, boolean enforced) {
        this.catalog = catalog;
        this.enforced = enforced;
    }

    public boolean enforced() {
        return enforced;
    }

    /**
     * By what this gateway knows, without waiting. Signing a request in brings that up to date, unless the gateways
     * have no majority.
     */
    public Viewer viewer(String user) {
        return viewer(user, catalog.latest());
    }

    public Viewer viewer(String user, Snapshot snapshot) {
        return new Viewer(user, snapshot, enforced, queries);
    }

    public Viewer viewer(StatementScope scope) {
        return viewer(scope.user(), scope.snapshot());
    }

    void connect(Queries gatewayQueries) {
        queries = gatewayQueries;
    }
}
