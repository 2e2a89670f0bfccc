package dev.weft.sql.tables.access;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.model.Provenance;
import java.util.List;
import java.util.Optional;

/**
 * The revision of the catalog from which an object has held what it holds. A model remembers things of the tables and views
 * that were there when it was fitted, and a right to anything that came later under their names is no right to those.
 */
public final class ContentAge {
    private ContentAge() {}

    /** When the object under a key was created, renamed or replaced. */
    static long of(Snapshot snapshot, String key) {
        Rights rights = Rights.of(snapshot, key);
        // A view's record is written only at those moments, and by a restore, whose revisions are not above zero.
        return view(snapshot, key)
                .map(view ->
                        rights.contentSince().filter(revision -> revision <= 0).orElse(view.revision()))
                .or(rights::contentSince)
                .orElse(rights.since());
    }

    /**
     * When a model's inputs were fitted, which for a clone was before it existed. Earlier releases did not record that,
     * and for their models it is when the inputs' file was written. A restore writes the file anew, which leaves the age of
     * the oldest model that has the same inputs.
     */
    public static long ofInputs(Snapshot snapshot, Model model) {
        Rights own = Rights.of(snapshot, Models.key(model.name()));
        long written = model.inputs().encoding().id().lease();
        return own.contentSince()
                .orElseGet(() -> Models.all(snapshot).stream()
                        .filter(other ->
                                other.inputs().encoding().equals(model.inputs().encoding()))
                        .mapToLong(other -> of(snapshot, Models.key(other.name())))
                        .reduce(Math.min(own.since(), written), Math::min));
    }

    /**
     * Dates the inputs of a model that is given others, which were fitted at a revision. The model goes on to remember things of its earlier
     * tables, so its date moves forward only if none of those has been dropped or replaced.
     */
    public static Transaction.Builder redate(Transaction.Builder change, Model model, long revision) {
        Snapshot snapshot = change.snapshot();
        long before = ofInputs(snapshot, model);
        var readings = new Readings(snapshot);
        boolean intact = Provenance.of(snapshot, model).readings().stream().allMatch(reading -> {
            List<String> keys = readings.keysOf(reading).stream()
                    .filter(Tables::isRelationKey)
                    .toList();
            return keys.size() >= reading.tables().size() + reading.views().size()
                    && keys.stream().allMatch(key -> of(snapshot, key) <= before);
        });
        String key = Models.key(model.name());
        return change.requireUnchanged(Rights.key(key))
                .put(
                        Rights.key(key),
                        Rights.of(snapshot, key).withContentSince(intact ? revision : Math.min(before, revision)));
    }

    /** A record as a backup holds it. A backup keeps no revisions, so the age of a view or a model is written into its rights. */
    public static Put backedUp(Snapshot snapshot, Entry entry) {
        return Rights.objectOf(entry.key())
                .flatMap(object -> derived(snapshot, object))
                .map(age -> entry.as(Rights.class).withContentSince(age).asRecord(entry.key()))
                .orElseGet(() -> new Put(entry.key(), entry.json(), entry.roots()));
    }

    /** Dates the models in a backup of an earlier release. That must be done before a restore gives their files new names. */
    public static List<Put> withModelsDated(List<Put> records) {
        List<Entry> entries = records.stream()
                .map(record -> new Entry(record.key(), record.json(), 0, record.roots()))
                .toList();
        Snapshot snapshot = Snapshot.EMPTY.advance(0, entries, List.of());
        return entries.stream()
                .map(entry -> entry.key().startsWith(Rights.key(Models.PREFIX))
                        ? backedUp(snapshot, entry)
                        : new Put(entry.key(), entry.json(), entry.roots()))
                .toList();
    }

    /** An object's age, if that can follow from more than its rights. */
    private static Optional<Long> derived(Snapshot snapshot, String key) {
        return key.startsWith(Models.PREFIX)
                ? snapshot.get(key, Model.class).map(model -> ofInputs(snapshot, model))
                : view(snapshot, key).map(_ -> of(snapshot, key));
    }

    private static Optional<Entry> view(Snapshot snapshot, String key) {
        return snapshot.get(key)
                .filter(entry -> Tables.isRelationKey(key) && entry.as(Relation.class) instanceof Relation.View);
    }
}
