package dev.weft.sql.tables.access;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import java.util.List;
import java.util.Optional;

/**
 * How formats before 4 told a table or a view from a later one of its name: by the revision of the catalog from which it had held
 * what it held. Only their migration asks.
 */
public final class ContentAge {
    private ContentAge() {}

    /** When the object under a key was created, renamed or replaced. */
    static long of(Snapshot snapshot, String key) {
        Rights rights = Rights.of(snapshot, key);
        return view(snapshot, key)
                .map(view -> ofView(view, rights))
                .or(rights::contentSince)
                .orElse(rights.since());
    }

    private static long ofView(Entry view, Rights rights) {
        // A backup's records have no revisions, and one of format 1 does not say when a view was replaced.
        if (view.revision() == 0) {
            return rights.contentSince().orElse(Long.MAX_VALUE);
        }
        // A restore writes the record anew, and gives it an age that is not above zero.
        return rights.contentSince().filter(revision -> revision <= 0).orElse(view.revision());
    }

    /**
     * When a model's inputs were fitted, which for a clone was before it existed. Earlier releases did not record that,
     * and for their models it is when the inputs' file was written. A restore writes the file anew, which leaves the age of
     * the oldest model that has the same inputs.
     */
    static long ofInputs(Snapshot snapshot, Model model) {
        Rights own = Rights.of(snapshot, Models.key(model.name()));
        long written = model.inputs().encoding().id().lease();
        return own.contentSince()
                .orElseGet(() -> Models.all(snapshot).stream()
                        .filter(other ->
                                other.inputs().encoding().equals(model.inputs().encoding()))
                        .mapToLong(other -> of(snapshot, Models.key(other.name())))
                        .reduce(Math.min(own.since(), written), Math::min));
    }

    /** Dates the models in a backup of an earlier release. That must be done before a restore gives their files new names. */
    public static List<Put> withModelsDated(List<Put> records) {
        List<Entry> entries = records.stream()
                .map(record -> new Entry(record.key(), record.json(), 0, record.roots()))
                .toList();
        Snapshot snapshot = Snapshot.EMPTY.advance(0, entries, List.of());
        return entries.stream()
                .map(entry -> Rights.objectOf(entry.key())
                        .filter(object -> object.startsWith(Models.PREFIX))
                        .flatMap(object -> snapshot.get(object, Model.class))
                        .filter(model -> !ProvenanceMigration.isDone(snapshot, model))
                        .map(model -> entry.as(Rights.class)
                                .withContentSince(ofInputs(snapshot, model))
                                .asRecord(entry.key()))
                        .orElseGet(() -> new Put(entry.key(), entry.json(), entry.roots())))
                .toList();
    }

    private static Optional<Entry> view(Snapshot snapshot, String key) {
        return snapshot.get(key)
                .filter(entry -> Tables.isRelationKey(key) && entry.as(Relation.class) instanceof Relation.View);
    }
}
