package dev.weft.sql.tables.access;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.tables.access.syntax.AccessStatement.SetOwner;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.audit.Audit;
import dev.weft.sql.tables.audit.AuditEvent;
import dev.weft.sql.tables.audit.AuditStream;
import dev.weft.training.model.Model;
import dev.weft.training.model.Provenance;
import io.trino.spi.connector.ConnectorSession;
import java.util.Optional;

/**
 * The rules of access, for any code on a gateway that shows or changes something on a user's behalf. SQL that is run
 * through {@link InternalQueries} under the user's name obeys them by itself; code that reads the catalog directly must ask.
 *
 * <pre>{@code
 * Permissions permissions = access.permissions(request.user());
 * Models.all(permissions.snapshot()).stream().filter(permissions::sees)
 * }</pre>
 */
public final class Access {
    private final Catalog catalog;
    private final boolean enforced;
    private final Audit audit;
    private volatile InternalQueries queries;

    /** @param enforced whether passwords and grants apply; if not, every name is an administrator's */
    public Access(Catalog catalog, boolean enforced, Audit audit) {
        this.audit = audit;
        this.catalog = catalog;
        this.enforced = enforced;
    }

    /** Makes rules that keep no audit log. */
    public Access(Catalog catalog, boolean enforced) {
        this(catalog, enforced, Audit.NONE);
    }

    public Audit audit() {
        return audit;
    }

    public boolean enforced() {
        return enforced;
    }

    /**
     * The user's permissions by this gateway's latest snapshot, without waiting. Signing a request in brings that
     * snapshot up to date, unless the gateways have no majority.
     */
    public Permissions permissions(String user) {
        return permissions(user, catalog.latest());
    }

    public Permissions permissions(String user, Snapshot snapshot) {
        return new Permissions(user, snapshot, snapshot, enforced, queries);
    }

    public Permissions permissions(StatementScope scope) {
        return permissions(scope.user(), scope);
    }

    /** The user's permissions in a statement. A transaction keeps its snapshot, but no right that has been revoked since. */
    public Permissions permissions(String user, StatementScope scope) {
        Snapshot snapshot = scope.snapshot();
        return new Permissions(
                user, snapshot, scope.spansStatements() ? catalog.latest() : snapshot, enforced, queries);
    }

    /** What has fed a model, as it is recorded when the model, or a copy of it, passes to an owner. Whoever sends it there may have read more. */
    public Provenance provenanceFor(String owner, Snapshot snapshot, Model model) {
        return new SourceRights(permissions(owner, snapshot)).takenOver(model);
    }

    /** Records that a statement has made an object another's by replacing it, if it has. It returns once that is on the disk. */
    public void recordReplacement(ConnectorSession session, Securable object, Snapshot before, String owner) {
        Rights old = Rights.of(before, object.key());
        if (object.existsIn(before) && !old.isOwnedBy(owner)) {
            recordHandover(
                    session,
                    object,
                    owner,
                    "From %s, by replacing it".formatted(old.owner().orElse("nobody")));
            audit.flush();
        }
    }

    void recordHandover(ConnectorSession session, Securable object, String receiver, String detail) {
        recordGrant(session, new SetOwner(object, receiver).changes().getFirst(), "finished", detail);
    }

    void recordGrant(ConnectorSession session, String statement, String outcome, String detail) {
        String address = Optional.ofNullable(queries)
                .flatMap(engine -> engine.senderOf(session.getQueryId()))
                .orElse(null);
        audit.record(AuditEvent.of(AuditStream.GRANTS, session.getUser(), address)
                .withStatement(session.getQueryId(), statement)
                .withOutcome(outcome, detail));
    }

    void connect(InternalQueries gatewayQueries) {
        queries = gatewayQueries;
    }
}
