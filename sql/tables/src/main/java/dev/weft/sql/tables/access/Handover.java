package dev.weft.sql.tables.access;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.CatalogQuota;
import dev.weft.sql.tables.catalog.DroppedTable;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.model.Provenance;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorViewDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The passing of one object to another owner, which must show nobody a row that he could not see before. It is judged before it is made,
 * so that of several, none counts against the next: a former owner could grant her view only while she had its table.
 *
 * @param query the text of a view or a model, in its owner's name
 * @param shareable whether the former owner could have granted all that the query reads
 */
record Handover(
        Access access,
        Snapshot seen,
        Securable object,
        String receiver,
        Optional<SourceQuery> query,
        boolean shareable) {
    static Handover judged(Access access, Permissions giver, Securable object, String receiver) {
        Snapshot seen = giver.snapshot();
        check(giver, Transaction.on(seen), object, receiver);
        Optional<SourceQuery> query = queryOf(seen, object);
        boolean shareable = query.map(
                        text -> access.permissions(text.user(), seen).couldGrantAllOf(text))
                .orElse(true);
        return new Handover(access, seen, object, receiver, query, shareable);
    }

    void make(Permissions giver, Transaction.Builder change) {
        Snapshot now = change.snapshot();
        check(giver, change, object, receiver);
        Rights.requireSameObject(change, object.key(), seen);
        if (!queryOf(now, object).equals(query)) {
            throw new TrinoException(
                    StandardErrorCode.TRANSACTION_CONFLICT,
                    "The %s was changed meanwhile; try again".formatted(object));
        }
        Rights old = Rights.of(now, object.key());
        if (old.isOwnedBy(receiver)) {
            return;
        }
        Rights handed = old.withOwner(receiver).withGrants(keepsGrants() ? old.grants() : Map.of());
        runAs(change, object.key(), receiver);
        // A view would be open to those with rights to its schema.
        Rights.put(
                change,
                object.key(),
                handed.withInherited(object instanceof Securable.Table && (old.inherited() || !shareable)));
        if (object instanceof Securable.Model(String name)) {
            Model model = Models.get(now, name);
            Provenance.put(change, model, access.provenanceFor(receiver, now, model));
        }
        CatalogQuota.checked(change);
    }

    void releaseNextDropped(Transaction.Builder change) {
        Rights before = Rights.of(seen, object.key());
        if (object instanceof Securable.Schema(String name) && !before.isOwnedBy(receiver)) {
            DroppedTable.releaseNext(change, name, before);
        }
    }

    /** A schema's dropped tables follow it, in transactions of their own. Until then they go by the schema itself. */
    void passOnNextDropped(Transaction.Builder change) {
        if (object instanceof Securable.Schema(String name)) {
            DroppedTable.handOverNext(change, name, receiver);
        }
    }

    /** Makes a view or a model run with another's rights. The versions of a model keep the definitions that made them. */
    static void runAs(Transaction.Builder change, String key, String login) {
        Snapshot snapshot = change.snapshot();
        change.requireUnchanged(key);
        if (key.startsWith(Models.PREFIX)) {
            snapshot.get(key, Model.class)
                    .ifPresent(model -> Models.put(
                            change, model.withDefinition(model.definition().ownedBy(login))));
        } else if (Tables.isRelationKey(key)
                && snapshot.get(key, Relation.class).orElse(null) instanceof Relation.View view) {
            change.put(key, view.withDefiner(view.decoded().getOwner().map(_ -> login)));
        }
    }

    private boolean keepsGrants() {
        return shareable || runsAsItsInvoker(seen, object);
    }

    /** Such a view gets its owner's rights only inside another view or a model of that owner's. */
    static boolean runsAsItsInvoker(Snapshot snapshot, Securable object) {
        return object instanceof Securable.Table table
                && Tables.view(snapshot, table.name())
                        .filter(view -> view.decoded().getOwner().isEmpty())
                        .isPresent();
    }

    /** For the audit log. */
    String summary() {
        return "From " + Rights.of(seen, object.key()).owner().orElse("nobody")
                + droppedGrants().map(". "::concat).orElse("");
    }

    private Optional<String> droppedGrants() {
        Rights old = Rights.of(seen, object.key());
        return keepsGrants() || old.grants().isEmpty() || old.isOwnedBy(receiver)
                ? Optional.empty()
                : Optional.of("Dropped the grants to %s, since its former owner could not grant all that it reads"
                        .formatted(String.join(", ", new TreeSet<>(old.grants().keySet()))));
    }

    /** What the giver should know, once it and all that goes with it have been made. */
    Optional<String> note(Snapshot after) {
        List<String> sentences = new ArrayList<>(droppedGrants().stream().toList());
        boolean lendsNothing = runsAsItsInvoker(seen, object);
        if (!lendsNothing
                && query.filter(text -> isClosedToReceiver(text, after)).isPresent()) {
            sentences.add("Its query does not run with the rights of %s; grant what it reads".formatted(receiver));
        }
        if (object instanceof Securable.Model(String name)) {
            Models.find(after, name)
                    .filter(model -> access.enforced()
                            && !new SourceRights(access.permissions(receiver, after))
                                    .hasReadAllOf(model, Provenance.of(after, model)))
                    .ifPresent(_ ->
                            sentences.add("What it knows of its sources stays closed to %s; GRANT INSPECT opens that"
                                    .formatted(receiver)));
        } else if (Rights.of(after, object.key()).inherited()) {
            sentences.add(
                    lendsNothing
                            ? "No model, and no view for others, can read it until its owner grants on it"
                            : "Only its owner can read it, until that owner grants on it");
        }

        return sentences.isEmpty() ? Optional.empty() : Optional.of(String.join(". ", sentences));
    }

    private boolean isClosedToReceiver(SourceQuery text, Snapshot after) {
        try {
            return access.permissions(receiver, after).tryToRun(text).isEmpty();
        } catch (TrinoException _) {
            // The handover has been made, and an outage must not make it look as if it had failed.
            return false;
        }
    }

    private static void check(Permissions giver, Transaction.Builder change, Securable object, String receiver) {
        Permissions.require(giver.manages(object), "hand over " + object);
        if (change.snapshot().get(object.key()).isEmpty()) {
            throw new TrinoException(
                    StandardErrorCode.NOT_FOUND,
                    object.existsIn(change.snapshot())
                            ? "The %s is built in, and has no owner".formatted(object)
                            : "There is no " + object);
        }
        checkReceiver(giver, change, receiver);
        if (object instanceof Securable.Model(String name)) {
            Jobs.requireIdle(change, Models.get(change.snapshot(), name));
        }
    }

    static void checkReceiver(Permissions giver, Transaction.Builder change, String receiver) {
        Permissions.require(
                giver.mayGiveTo(receiver),
                receiver.equals(Accounts.PUBLIC)
                        ? "give anything to public"
                        : "give anything to %s without having that role".formatted(receiver));
        Accounts.get(change, receiver);
    }

    private static Optional<SourceQuery> queryOf(Snapshot snapshot, Securable object) {
        return switch (object) {
            case Securable.Model(String name) ->
                Models.find(snapshot, name).map(model -> model.definition().trainingSource());
            case Securable.Table table ->
                Tables.view(snapshot, table.name())
                        .map(Relation.View::decoded)
                        .flatMap(view -> queryOf(view, Rights.of(snapshot, object.key())));
            default -> Optional.empty();
        };
    }

    private static Optional<SourceQuery> queryOf(ConnectorViewDefinition view, Rights rights) {
        return view.getOwner()
                .or(rights::owner)
                .map(definer -> new SourceQuery(
                        view.getOriginalSql(),
                        view.getCatalog().orElse(Readings.OWN_CATALOG),
                        view.getSchema().orElse(Tables.DEFAULT_SCHEMA),
                        definer));
    }
}
